#pragma once

#include <blockwork/algorithms/runs.hpp>

#include "census/analysis/measured_sums.hpp"
#include "census/analysis/slice.hpp"
#include "census/geometry.hpp"

namespace census {

// The eddy-core cells of one snapshot of a block, in the levels that have been looked at so far.
struct Cores {
  std::vector<bw::LabelRun> runs;  // of kind 1 where the vorticity is positive, and else 0
  std::vector<float> min_w;        // of each run
  std::vector<double> vorticity;   // summed over each run, weighted by the width of its cells
  // On a curvilinear grid, `vorticity` is weighted by area, and these are summed over each run too.
  std::vector<bw::CurvilinearGrid::AreaMoments> moments;
  std::vector<MeasuredSums> measured;  // weighted by area
  std::int64_t levels = 0;
};

// That of the runs of any one snapshot of the block `bounds`.
bw::RunLayout layout_of_cores(bw::Box bounds);

// Step 3 of census.md for the next level of the block `bounds`.
void add_cores(Cores& cores, const Slice& slice, float threshold, const bw::Box& bounds,
               const Geometry& geometry);

}  // namespace census
