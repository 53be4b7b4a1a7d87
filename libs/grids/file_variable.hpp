#pragma once

// What the header of a file says about the place of a variable, in the terms of grids.md.

#include <algorithm>
#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/description.hpp>
#include <optional>

namespace bw::grids {

// A variable and the file that has it. Both belong to a Dataset, which outlives this.
struct FileVariable {
  // A view of some of the variable's axes, in another order.
  struct Arrangement {
    VariableInfo info;      // with those axes
    std::vector<int> axes;  // their places in the file
    bool has_time = false;
  };

  const DataFile* file;
  const VariableInfo* info;
  std::shared_ptr<const Arrangement> arrangement{};  // which then owns `info`

  const std::string& name() const { return info->name; }
  int rank() const { return static_cast<int>(info->shape.size()); }
  std::int64_t rows() const { return info->shape.end()[-2]; }
  std::int64_t columns() const { return info->shape.back(); }
  // How many axes before the last two have another length than 1.
  std::int64_t long_leading_axes() const {
    return std::count_if(info->shape.begin(), info->shape.end() - 2, [](auto n) { return n != 1; });
  }
  // Here and below, a negative axis counts from the end.
  const std::string& dimension(int axis) const {
    return info->dimensions[axis < 0 ? rank() + axis : axis];
  }
  Variable values() const;

  // The view whose axis i is `axes[i]`. Those that are left out have length 1.
  FileVariable with_axes(const std::vector<int>& axes, bool first_is_time) const;
  FileVariable transposed() const;  // along its last two axes
  // Whether the cells of a row follow each other in the file.
  bool has_stored_rows() const;

  std::string written_units() const { return bw::written_units(*info); }
  std::optional<double> degrees() const;  // in one unit, if it is an angle
  std::optional<double> metres() const;   // in one unit, if it is a length
  bool in_degrees() const { return degrees() == 1; }
  bool has_units_of(Angle angle) const;  // degrees east or north, in any of CF's spellings

  AxisRole role(int axis) const { return describe_axis(dimension(axis), file->variables()).role; }
  std::optional<FileVariable> coordinate(int axis) const;  // its 1-D coordinate
  std::vector<std::string> named_coordinates() const;      // by its `coordinates` attribute
  // Whether its first axis is time.
  bool has_time() const;
  bool has_depth() const { return rank() == (has_time() ? 4 : 3); }

  // As in 'uo'(time: 12, y: 300, x: 400).
  std::string describe() const;
  // For before anything is kept for each index of an axis. Throws BadInput if one is absurdly long.
  void check_lengths() const;
  // Throws BadInput, naming the file.
  [[noreturn]] void refuse(const std::string& why) const;
};

// In the order of the files.
std::vector<FileVariable> variables_named(const Dataset& dataset, const std::string& name);
// The same, but throws BadInput if there is none, with `option` as the remedy.
std::vector<FileVariable> required_variables(const Dataset& dataset, const std::string& name,
                                             const std::string& option);

// A map or a mask, with the axes that are named like these rows and columns last, and in that
// order.
FileVariable ordered_like(const FileVariable& variable, const std::string& rows,
                          const std::string& columns);

// Two variables that hold coordinates, both 1-D or both on the last two axes of a field.
struct CoordinatePair {
  FileVariable x;
  FileVariable y;

  bool is_1d() const { return x.rank() == 1; }
  Coordinates2D points() const;
  [[noreturn]] void refuse_units() const;  // for being an angle and a length
};

// The field's last two axes, if they have coordinates in degrees or lengths. A 1-D longitude and
// latitude that it names take the place of lengths.
std::optional<CoordinatePair> own_axes(const FileVariable& field);
// The longitude and latitude that belong to the field, or else its own axes.
std::optional<CoordinatePair> own_coordinates(const FileVariable& field, const Dataset& dataset);
// The first longitude and latitude that are in one file, and are maps for which `fits` holds.
std::optional<CoordinatePair> maps_on(const std::function<bool(const FileVariable&)>& fits,
                                      const Dataset& dataset);
// After arithmetic, xarray makes a field name all the maps on its axes, so the first of them may be
// that of other points.
void check_one_longitude(const FileVariable& field, const FileVariable& chosen,
                         const Dataset& dataset, bool is_height);
// Whether the field names a 2-D latitude that varies along a row, so that its 1-D axes in degrees
// are only nominal.
bool has_nominal_axes(const FileVariable& field, const CoordinatePair& axes);

}  // namespace bw::grids
