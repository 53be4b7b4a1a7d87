#include <fmt/format.h>

#include <blockwork/io/adjacency.hpp>
#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"
#include "io/variable_layout.hpp"

namespace bw {
namespace {

// The stored axis that lies along a view's axis. It points into the segment's file.
AxisDescription axis_in(const io::Segment& segment, int axis) {
  const std::vector<VariableInfo>& variables = segment.array->shared_file()->variables;
  const VariableInfo& info = variables[segment.array->variable()];
  const std::int64_t stored = segment.axes[axis];
  if (stored == Variable::new_axis || info.shape.empty()) return {};
  return describe(info, variables).axes[stored];
}

// The layout, if it is known and the grid does not count a cell twice.
AxisLayout checked_layout(const Variable& variable, const Grid& grid, int axis) {
  AxisLayout layout = layout_along(variable, axis).value_or(AxisLayout());
  if (layout.repeated == 0 || !grid.periodic[axis]) return layout;
  throw BadInput(fmt::format(
      "{} goes beyond one turn, so it cannot be periodic: take its first {} cells with slice()",
      variable.dimensions()[axis], variable.shape()[axis] - layout.repeated));
}

}  // namespace

std::optional<AxisLayout> layout_along(const Variable& variable, int axis) {
  std::span<const io::Segment> segments = variable.layout().segments;
  if (axis != variable.layout().join_axis) segments = segments.first(1);
  std::vector<double> values;
  AxisDescription about;
  for (const io::Segment& segment : segments) {
    about = axis_in(segment, axis);
    if ((about.role != AxisRole::x && about.role != AxisRole::y) || about.coordinate == nullptr ||
        about.coordinate->shape[0] != about.length) {
      return std::nullopt;
    }
    const std::int64_t first = segment.origin[static_cast<int>(segment.axes[axis])];
    const Array<double> own =
        DataFile(segment.array->shared_file())
            .variable(about.coordinate->name)
            .sample<double>({Coords{first}, Coords{first + segment.box.shape()[axis]}});
    values.insert(values.end(), own.values().begin(), own.values().end());
  }
  return layout_of(values, about);
}

void add_holes(Breaks& breaks, const Variable& variable, const Grid& grid, std::optional<int> but) {
  for (int axis = 0; axis < variable.shape().size(); ++axis) {
    if (axis == but || variable.shape()[axis] < 2) continue;
    const std::string& name = variable.dimensions()[axis];
    const AxisRole role = axis_in(variable.layout().segments[0], axis).role;
    if (role == AxisRole::tiles || role == AxisRole::other) {
      throw BadInput(fmt::format(
          "{} counts {}, so cells that follow each other along it are no neighbors: take one with "
          "slice()",
          name, role == AxisRole::tiles ? "tiles" : "separate fields"));
    }
    const AxisLayout layout = checked_layout(variable, grid, axis);
    if (layout.first != 0 && !grid.periodic[axis]) {
      throw BadInput(fmt::format(
          "{0} has the halves of a box at its two ends, which are neighbors: make {0} periodic",
          name));
    }
    breaks[axis].insert(breaks[axis].end(), layout.holes.begin(), layout.holes.end());
  }
}

void check_halo_fits(const Variable& variable, const Grid& grid, const Coords& depth) {
  for (int axis = 0; axis < std::min(depth.size(), variable.shape().size()); ++axis) {
    if (depth[axis] <= 0 && !grid.periodic[axis]) continue;
    const AxisLayout layout = checked_layout(variable, grid, axis);
    if (depth[axis] <= 0 || layout.holes.empty()) continue;
    throw BadInput(fmt::format(
        "{} has a hole before its cell {}, and a halo or ghost cells would reach across it: {}",
        variable.dimensions()[axis], layout.holes[0],
        layout.first != 0 && layout.holes.size() == 1
            ? "bring its halves together with slice() and Variable::join"
            : "take one side at a time with slice()"));
  }
}

}  // namespace bw
