#pragma once

#include <blockwork/io/dataset.hpp>

#include "census/input/source.hpp"

namespace census {

// The grid on which one file holds u and v.
struct FileAxes {
  Axes axes;
  std::vector<Axis> stored;  // the axis that each of their dimensions stands for
};

// Throws bw::BadInput for a grid that census.md refuses.
FileAxes read_axes(const bw::DataFile& file, const bw::VariableInfo& u, const bw::VariableInfo& v);

// The 1-D coordinate variable of a dimension. The second refuses missing values; the third also
// units other than degrees or lengths, and values that neither rise nor fall. They throw
// bw::BadInput.
Coordinate read_coordinate(const bw::DataFile& file, const std::string& name);
Coordinate read_spatial(const bw::DataFile& file, const std::string& name);
Coordinate read_horizontal(const bw::DataFile& file, const std::string& name);

// Throws bw::BadInput if the file's 1-D axes only stand for a curvilinear grid. It may inflate a
// whole 2-D variable, which is too slow to do for each of many files.
void refuse_if_curvilinear(const bw::DataFile& file, const bw::VariableInfo& u, const Axes& axes);

// Adds the snapshots of a later file. Throws bw::BadInput if it has another grid.
void join_axes(Axes& joined, const Axes& later, const std::string& first_path,
               const std::string& later_path);

}  // namespace census
