#include "algorithms/components/settings.hpp"

#include <fmt/format.h>

#include "algorithms/components/tile_sides.hpp"

namespace bw::components {
namespace {

void check_fold(const Grid& grid, const Fold& fold, const ComponentOptions& options) {
  const auto [y, x] = options.fold_axes_among(grid.cells.size());
  if (x == y || std::min(x, y) < 0 || fold.columns != grid.cells[x] || fold.row_sum < 1 ||
      fold.last_row() >= grid.cells[y] || options.track_axis == x || options.track_axis == y) {
    throw BadInput("the fold does not fit its two axes of the grid");
  }
  for (int axis = 0; options.connectivity > 1 && axis < grid.cells.size(); ++axis) {
    if (axis == y || axis == x || axis == options.track_axis || grid.cells[axis] == 1) continue;
    throw BadInput(
        "regions that also extend along a third axis cross a fold only with a connectivity of 1: "
        "give that, or `fold_is_edge`");
  }
}

void check_tiles(const Grid& grid, const ComponentOptions& options) {
  if (options.connectivity > 1) detail::refuse_tiles(grid, "a connectivity above 1");
  if (options.fold || options.track_axis >= grid.cells.size() - 2) {
    throw BadInput("the rows and columns of tiles can have neither a fold nor tracks along them");
  }
}

void check(const Decomposition& decomposition, const ComponentOptions& options) {
  const Grid& grid = decomposition.grid();
  if (options.connectivity < 1) {
    throw BadInput(fmt::format("connectivity must be 1 or more, not {}", options.connectivity));
  }
  if (grid.tiles) check_tiles(grid, options);
  if (options.fold) check_fold(grid, *options.fold, options);
  if (options.ways < 2) throw BadInput("labelling needs `ways` of 2 or more");
  if (const std::optional<int> axis = options.track_axis) {
    if (*axis < 0 || *axis >= decomposition.axes()) {
      throw BadInput(fmt::format("the grid has no axis {} to track along", *axis));
    }
    if (grid.periodic[*axis]) {
      throw BadInput("tracks have a first snapshot, so their dimension cannot be periodic");
    }
  }
  for (int axis = 0; axis < max_axes; ++axis) {
    for (const std::int64_t position : options.breaks[axis]) {
      if (axis < decomposition.axes() && position >= 0 && position < grid.cells[axis]) continue;
      throw BadInput(fmt::format("the break at {} of axis {} is outside the grid", position, axis));
    }
  }
  if (grid.windows && options.track_axis != grid.windows->axis) {
    throw BadInput(
        "regions cannot connect from one window to the next: track them along the windows' "
        "dimension, or use a grid without windows");
  }
}

// All steps that change at most `max_changes` of the axes that `may_change`, the empty one
// included.
std::vector<Step> steps_along(const std::vector<bool>& may_change, int max_changes) {
  std::vector<Step> steps{{Coords(std::vector<std::int64_t>(may_change.size()))}};
  for (int axis = 0; axis < std::ssize(may_change); ++axis) {
    if (!may_change[axis]) continue;
    for (std::size_t i = 0, count = steps.size(); i < count; ++i) {
      if (steps[i].axes == max_changes) continue;
      for (const int sign : {1, -1}) {
        Step step = steps[i];
        step.along[axis] = sign;
        if (step.axes++ == 0) step.forward = sign > 0;
        steps.push_back(step);
      }
    }
  }
  return steps;
}

}  // namespace

Settings::Settings(Decomposition decomposition_, const ComponentOptions& options_, Regroup regroup_)
    : decomposition(std::move(decomposition_)), options(options_), regroup(std::move(regroup_)) {
  check(decomposition, options);
  if (const Grid& grid = decomposition.grid(); grid.tiles) {
    joins = routes_across_joins(decomposition);
    const std::int64_t rows = detail::TileMap(grid).rows();
    for (std::int64_t tile = 1; tile < grid.tiles->count; ++tile)
      options.breaks[decomposition.axes() - 2].push_back(tile * rows);
  }
  for (std::vector<std::int64_t>& breaks : options.breaks) {
    std::ranges::sort(breaks);
    breaks.erase(std::ranges::unique(breaks).begin(), breaks.end());
  }
  std::vector<bool> has_borders(decomposition.axes());
  for (int axis = 0; axis < decomposition.axes(); ++axis) {
    has_borders[axis] = axis != options.track_axis &&
                        (decomposition.blocks()[axis] > 1 || decomposition.grid().periodic[axis]);
  }
  for (const Step& step : steps_along(has_borders, options.connectivity)) {
    if (step.forward) directions.push_back(step);
  }
  // This throws now, and not in a worker, if the blocks are too large.
  static_cast<void>(RunLayout(snapshot_box(decomposition.bounds(BlockId(0)), 0)));
}

std::int64_t Settings::first_snapshot(const Box& bounds) const {
  return options.track_axis ? bounds.lower[*options.track_axis] : 0;
}

std::int64_t Settings::snapshot_count(const Box& bounds) const {
  if (bounds.cells() == 0) return 0;
  return options.track_axis ? bounds.shape()[*options.track_axis] : 1;
}

Box Settings::snapshot_box(Box bounds, std::int64_t snapshot) const {
  if (const std::optional<int> axis = options.track_axis) {
    bounds.lower[*axis] = snapshot;
    bounds.upper[*axis] = snapshot + 1;
  }
  return bounds;
}

std::optional<BlockId> Settings::neighbor(Coords position, const Step& step, int sign) const {
  for (int axis = 0; axis < position.size(); ++axis) {
    position[axis] += sign * step.along[axis];
    const bool outside = position[axis] < 0 || position[axis] == decomposition.blocks()[axis];
    if (outside && !decomposition.grid().periodic[axis]) return std::nullopt;
  }
  return decomposition.block_at(position);
}

bool Settings::is_break(int axis, std::int64_t position) const {
  return std::ranges::binary_search(options.breaks[axis], position);
}

bool Settings::crosses_break(const Box& box, const Step& step, int sign) const {
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    if (step.along[axis] == 0 || options.breaks[axis].empty()) continue;
    const std::int64_t border = sign * step.along[axis] > 0 ? box.upper[axis] : box.lower[axis];
    if (is_break(axis, border % decomposition.grid().cells[axis])) return true;
  }
  return false;
}

std::int64_t Settings::index_of(const Coords& cell) const {
  const Coords& cells = decomposition.grid().cells;
  std::int64_t index = 0;
  for (int axis = 0; axis < cell.size(); ++axis) index = index * cells[axis] + cell[axis];
  return index;
}

}  // namespace bw::components
