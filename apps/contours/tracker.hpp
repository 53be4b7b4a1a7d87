#pragma once

// Links the eddies of one polarity into tracks, as "Tracks" in docs/spec/contours.md defines.
//
// Whether an eddy may be linked depends on all earlier links, so snapshots must be linked in order.
// But the costly part, the overlaps, depends on no link, and each window finds its own.

#include "contours/overlap.hpp"

namespace contours {

// What is needed to link one snapshot.
struct Candidates {
  std::int32_t eddy_count = 0;
  std::int32_t adjacent = 0;        // 1 if no snapshot is missing before this one, and else 0
  std::vector<Overlap> overlaps{};  // with the eddies that are not too long ago; the best is first
};

void sort_best_first(std::vector<Overlap>& overlaps);

// Where an eddy belongs. Tracks are numbered in the order in which they begin.
struct Membership {
  std::int64_t track = 0;
  double overlap = 0;  // with the track's eddy before this one, if there is one
};

// The state of the tracks after some snapshots.
struct Tracker {
  // It remembers the ends of tracks for `gap` + 1 snapshots.
  std::vector<Membership> link(const Candidates& snapshot, std::int64_t gap);

  std::int64_t track_count = 0;
  // For each eddy of the latest snapshots: twice its track, plus 1 unless it is that track's first
  // eddy. It is negative once the track has gone on.
  std::vector<std::vector<std::int64_t>> ends{};
};

}  // namespace contours
