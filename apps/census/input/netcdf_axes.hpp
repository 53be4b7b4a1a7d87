#pragma once

#include "census/input/netcdf_file.hpp"
#include "census/input/source.hpp"

namespace census {

// The grid on which one file holds u and v.
struct FileAxes {
  Axes axes;
  std::vector<Axis> stored;  // the axis that each of their dimensions stands for
};

// Throws bw::BadInput for a grid that census.md refuses.
FileAxes read_axes(const NetcdfFile& file, const Components<int>& variables);

// Throws bw::BadInput if the file's 1-D axes only stand for a curvilinear grid. It may inflate a
// whole 2-D variable, which is too slow to do for each of many files.
void refuse_if_curvilinear(const NetcdfFile& file, int u, const Axes& axes);

// Adds the snapshots of a later file. Throws bw::BadInput if it has another grid.
void join_axes(Axes& joined, const Axes& later, const std::string& first_path,
               const std::string& later_path);

}  // namespace census
