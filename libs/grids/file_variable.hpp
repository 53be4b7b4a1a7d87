#pragma once

// What the header of a file says about the place of a variable, in the terms of grids.md.

#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/io/dataset.hpp>
#include <optional>

namespace bw::grids {

// A variable and the file that has it. Both belong to a Dataset, which outlives this.
struct FileVariable {
  const DataFile* file;
  const VariableInfo* info;

  const std::string& name() const { return info->name; }
  int rank() const { return static_cast<int>(info->shape.size()); }
  std::int64_t rows() const { return info->shape.end()[-2]; }
  std::int64_t columns() const { return info->shape.back(); }
  Variable values() const { return file->variable(name()); }

  std::string written_units() const;
  std::string units() const;  // in lower case
  bool in_degrees() const { return units().starts_with("degree"); }
  bool in_degrees_toward(char direction) const;  // 'e' or 'n', in any of CF's spellings
  std::optional<double> metres() const;          // in one unit, if that is a length

  // The 1-D coordinate of one of its axes. A negative axis counts from the end.
  std::optional<FileVariable> coordinate(int axis) const;
  std::vector<std::string> named_coordinates() const;  // by its `coordinates` attribute
  // Whether its first axis is time.
  bool has_time() const;
  bool has_depth() const { return rank() == (has_time() ? 4 : 3); }

  // Whether an axis says so by its name or its coordinate's attributes.
  bool is_vertical(int axis) const;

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

// Two variables that hold coordinates, both 1-D or both on the last two axes of a field.
struct CoordinatePair {
  FileVariable x;
  FileVariable y;

  bool is_1d() const { return x.rank() == 1; }
  Coordinates2D points() const;
  bool is_swapped() const;                 // by their names or attributes, x is y and y is x
  [[noreturn]] void refuse_units() const;  // for being an angle and a length
};

// The field's last two axes, if they have coordinates in degrees or lengths.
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
