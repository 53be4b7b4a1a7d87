#pragma once

#include "census/analysis/runs.hpp"
#include "census/analysis/slice.hpp"
#include "census/geometry.hpp"

namespace census {

// Cores that are connected inside one block: an eddy, or a part of one.
struct Fragment {
  std::int64_t first_cell = INT64_MAX;  // in C order through the whole snapshot
  std::int64_t cells = 0;
  // The sum of the cells' weights, and weighted sums. Those of the position are of x, nothing and y
  // on a plane; of the sine and cosine of longitude, and latitude, on 1-D axes in degrees; and of
  // P1, P0 and P2 of grids.md on 2-D ones.
  double weight = 0;
  double x = 0;
  double cos = 0;
  double y = 0;
  double vorticity = 0;
  float min_w = 0;
  std::int32_t rotation = 0;
  std::int32_t first_level = INT32_MAX;
  std::int32_t end_level = 0;

  void add(const Fragment& other);
};

// Fragment `ours` touches fragment `theirs` of another block, or of its own across the seam.
struct Join {
  bw::BlockId block;
  std::uint32_t theirs = 0;
  std::uint32_t ours = 0;
};

// What one block found in one snapshot, for the snapshot's collector.
struct BlockComponents {
  std::int64_t snapshot = 0;
  std::vector<Fragment> fragments;
  std::vector<double> areas;  // at each level of each fragment in turn
  std::vector<Join> joins;
  std::vector<Overlap> overlaps;  // with the fragments at the same place in the snapshot before
};

// The runs on a block's sides, by axis. Along time, the side of a snapshot is all of it.
struct FaceRuns {
  std::array<std::vector<Run>, bw::max_axes> lower;
  std::array<std::vector<Run>, bw::max_axes> upper;  // none for time, as it would equal `lower`
};

struct Labelled {
  BlockComponents findings;
  FaceRuns outline;
};

// The cores of one snapshot of a block, in the levels that have been looked at so far.
struct Cores {
  std::vector<Run> runs;
  std::vector<float> min_w;       // of each run
  std::vector<double> vorticity;  // summed over each run, weighted by the width of its cells
  // On a curvilinear grid, `vorticity` is weighted by area, and these are summed over each run too.
  std::vector<bw::CurvilinearGrid::AreaMoments> moments;
  std::vector<std::size_t> level_starts{0};
};

// Step 3 of census.md for the next level of the block `bounds`.
void add_cores(Cores& cores, const Slice& slice, float threshold, const bw::Box& bounds,
               const Geometry& geometry);

// Step 4 inside the block, once it has the cores of all its levels. A fragment that is too small is
// dropped here, unless it may go on in another block.
Labelled label_cores(Cores cores, const bw::Box& bounds, const Geometry& geometry,
                     std::int64_t min_cells);

}  // namespace census
