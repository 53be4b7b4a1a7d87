#pragma once

// One line for each thing that a trace shows.

#include <string>

#include "protocol/messages/node.hpp"

namespace bw::sim {

std::string describe(IncarnationId incarnation);
std::string describe(Hash hash);
std::string describe(const BlockRanges& blocks);
std::string describe(const Record& record);
std::string describe(const PeerMessage& message);
std::string describe(const ToWorker& message);
std::string describe(const FromWorker& message);
std::string describe(const NodeMessage& message);

}  // namespace bw::sim
