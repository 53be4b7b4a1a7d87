#pragma once

// Who folds what, so that each open segment learns its carry in a number of steps that grows only
// with the logarithm of how many are open.
//
// Every k-th segment is of level 1, every k-th of those of level 2, and so on. A segment's machine
// folds the *span* of all segments since the last one of at least its own level, out of k smaller
// spans. Its carry is that of the last segment of a higher level, folded with fewer than k spans.
// So a machine fetches about four values for each segment. The lowest open segment is told its
// carry. As that one moves on, the others only come to need fewer values, from the same machines.

#include <span>

#include "protocol/messages/segments.hpp"

namespace bw {

inline constexpr std::uint64_t scan_ways = 4;

struct ScanSegment {
  std::int64_t first = 0;
  std::uint64_t number = 0;
  MachineId machine;
};

// Returns the part of each of these consecutive segments.
std::vector<ScanPart> plan_scan(std::span<const ScanSegment> segments);

}  // namespace bw
