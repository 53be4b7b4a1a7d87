#pragma once

// A coordinator that names its own successor, so that no election is needed.

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// The record that makes a machine that stays the coordinator. There must be one.
Record hand_over(const ClusterSnapshot& cluster, std::string_view why);

// The same, if this machine's link or disk is slow, and another machine is sound.
std::optional<Record> hand_over_if_slow(const ClusterSnapshot& cluster);

// The same, if this machine lacks the folder of the lasting copies, and a sound one sees it. Only a
// coordinator removes old copies, and notices when one that is set aside is there again.
std::optional<Record> hand_over_if_without_folder(const ClusterSnapshot& cluster);

}  // namespace bw
