#pragma once

#include "protocol/messages.hpp"

namespace bw {

// What a node tells its launcher, as a datagram that may be lost: the launcher has the ledger to
// fall back on.
struct NodeEvent {
  std::optional<Failure> refusal{};  // why it cannot take part
  std::optional<Record> record{};    // saves hundreds of launchers from fetching it all at once
  bool ended = false;
  std::optional<Hash> output{};  // see NodeHost::output_grew
};

// Neither waits.
void send_event(int socket, NodeEvent notice);
std::optional<NodeEvent> receive_event(int socket);

}  // namespace bw
