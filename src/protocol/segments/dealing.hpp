#pragma once

// Who is to work on what. These choices decide the speed of a job, and never its answer.

#include "protocol/segments/hands.hpp"

namespace bw {

// Call them in this order.

// Deals the segments whose machines have died or fallen silent, the lowest first. Returns the
// number of their windows.
std::int64_t deal_lost_segments(const ClusterSnapshot& cluster, const SegmentTable& table,
                                Hands& hands);

// A machine that is leaving may be gone before the earlier windows let its own be committed. So
// each segment that it has computed is also dealt to a machine that stays, which fetches that work.
void deal_donations(const ClusterSnapshot& cluster, const SegmentTable& table, Hands& hands,
                    Host& host);
std::optional<MachineId> donor_of(const ClusterSnapshot& cluster, const Hands& hands,
                                  const SegmentTable::Segment& segment);

// Makes segments of the next windows: first for lanes that are idle, and then for those that soon
// will be, so that their machines can read ahead.
void deal_new_segments(const ClusterSnapshot& cluster, SegmentTable& table, Hands& hands);

// Has the machines that are still idle make another attempt at a segment, alone or as a team, if
// they would clearly be the first to finish it. Returns the number of those segments' windows.
std::int64_t deal_duplicates(const ClusterSnapshot& cluster, const SegmentTable& table,
                             Hands& hands, Host& host);

}  // namespace bw
