#pragma once

// What a field's axes are, by CF's attributes and the usual names. The census, the joining of files
// and the library's calls in Python all ask here. Link with Blockwork::io.
//
// These are pure functions of headers and of 1-D coordinates. What those do not tell is `unknown`,
// and the caller then names the option that settles it. For units see units.hpp, and for the values
// that are missing see encoding.hpp.

#include <blockwork/io/units.hpp>
#include <blockwork/io/variable.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace bw {

enum class AxisRole : std::uint8_t {
  unknown,
  time,
  vertical,
  y,
  x,
  tiles,  // the faces of a cube or the like, whose cells of equal index are not neighbors
  other,  // the members of an ensemble, or the bounds of a cell
};

// Where a vector's component points. `x` and `y` are along the grid's own axes.
enum class Direction : std::uint8_t { unknown, east, north, up, x, y };

enum class Angle : std::uint8_t { longitude, latitude };

// The role that a variable would have as a coordinate, by its attributes or else its name. Units of
// length alone do not make it vertical.
AxisRole role_of(const VariableInfo& coordinate);
// The unit of a coordinate. A longitude or a latitude that states none is in degrees.
std::optional<Unit> unit_of(const VariableInfo& coordinate);
// Which of them a coordinate of any rank is. It may be in radians, or about a rotated pole.
std::optional<Angle> angle_of(const VariableInfo& coordinate);
// By its standard name, such as eastward_sea_water_velocity or sea_water_x_velocity. If it has
// none, by "eastward" or "northward" in its long name.
Direction direction_of(const VariableInfo& field);

struct AxisDescription {
  std::string dimension;
  std::int64_t length = 1;
  AxisRole role = AxisRole::unknown;
  // The 1-D variable that says where its cells are, or null. That named after the dimension gives
  // way to another on that axis if it is a bare index, as ECCO's `k` does to `Z(k)`.
  const VariableInfo* coordinate = nullptr;
  std::optional<Unit> unit{};   // of the coordinate
  bool is_unit_stated = false;  // rather than told by a name such as `lon`

  bool is_angle() const { return unit && unit->quantity == Quantity::angle; }
  bool is_longitude() const { return role == AxisRole::x && is_angle(); }
};

struct FieldDescription {
  std::vector<AxisDescription> axes;  // in the field's order
  // Coordinates of one value that lie on none of its axes, or null.
  const VariableInfo* scalar_time = nullptr;
  const VariableInfo* scalar_level = nullptr;
  std::optional<Unit> unit{};
  Direction direction = Direction::unknown;

  // The axis that has the role. Of several, the first that is longer than 1, or else the first.
  std::optional<int> find(AxisRole role) const;
};

// `others` are the variables beside it, such as DataFile::variables(). The result points into them.
// An axis before or beside y and x is also vertical if it is in units of length, and time if it is
// in those of a duration.
FieldDescription describe(const VariableInfo& field, std::span<const VariableInfo> others);
// One dimension by itself. Its length is left at 1.
AxisDescription describe_axis(const std::string& dimension, std::span<const VariableInfo> others);

// The axes of length 1 that a variable of more than four is read without, in rising order. They are
// as few as will do, and are never time or one of the last two. None if it has too few such axes.
// The reader of files goes by their names alone, and adds those to the attribute `coordinates`.
std::vector<int> surplus_axes(const VariableInfo& variable,
                              std::span<const VariableInfo> others = {});

// How the cells of a horizontal 1-D axis lie.
//
//   longitudes            closed  repeated  holes  first
//   0 ... 359             yes     0         none   0
//   20 ... 420            yes     41        none   0
//   350 ... 359, 0 ... 9  no      0         none   0      positions are 350 ... 369
//   0 ... 9, 350 ... 359  yes     0         10     10     a box that was sorted
struct AxisLayout {
  // The coordinate of every cell, with whole periods added so that it rises or falls throughout.
  // The values are untouched if they already do.
  std::vector<double> positions;
  // Whether they do so. If not, or if one is not finite, the other members keep their defaults.
  bool is_ordered = false;
  // How many cells at the end lie a whole period or more beyond the first, and so repeat others.
  std::int64_t repeated = 0;
  // Whether the first cell is the neighbor of the last one that is not repeated.
  bool is_closed = false;
  // The cells that are not neighbors of the cell before them, in rising order. A hole is a step of
  // over 5 times those around it, or of over 1.75 times on an axis that is evenly spaced otherwise.
  std::vector<std::int64_t> holes;
  // On a closed axis with holes, the cell after the widest. Read from there and around the end, the
  // axis is an ordinary box that has the other holes. Otherwise 0.
  std::int64_t first = 0;
};

// `period` is 360 for longitudes in degrees, and nothing for an axis that is not known to wrap.
AxisLayout layout_of(std::span<const double> values, std::optional<double> period);
// The same with the axis's own period, for the values of its coordinate. A `lon` without units that
// counts 0, 1, 2 and so on beyond 360 is an index, and has none.
AxisLayout layout_of(std::span<const double> values, const AxisDescription& axis);

}  // namespace bw
