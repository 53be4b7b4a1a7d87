#include <fmt/format.h>

#include <algorithm>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/ghosts.hpp>
#include <blockwork/links.hpp>
#include <blockwork/serialize.hpp>

#include "layout/axis.hpp"

namespace bw {
namespace {

// The steps from a block to those that touch it, along `axes` only.
std::vector<Coords> steps_to_neighbors(const Decomposition& decomposition, Neighbors neighbors,
                                       const std::vector<int>& axes) {
  Coords choices = decomposition.blocks();
  for (int axis = 0; axis < choices.size(); ++axis) choices[axis] = axes.empty() ? 3 : 1;
  for (const int axis : axes) {
    if (axis < 0 || axis >= choices.size()) {
      throw BadInput(fmt::format("links cannot follow axis {}: the grid has axes 0 to {}", axis,
                                 choices.size() - 1));
    }
    choices[axis] = 3;
  }
  std::vector<Coords> steps;
  for_each_index(choices, [&](Coords step) {
    for (int axis = 0; axis < step.size(); ++axis) step[axis] -= choices[axis] / 2;
    const auto moves = step.size() - std::ranges::count(step, 0);
    if (moves == 1 || (moves > 1 && neighbors == Neighbors::all)) steps.push_back(step);
  });
  return steps;
}

// Calls `visit(neighbor, step)` for each of the steps that does not leave the grid.
void for_each_neighbor(const Decomposition& decomposition, BlockId block,
                       const std::vector<Coords>& steps, const auto& visit) {
  const std::vector<bool>& periodic = decomposition.grid().periodic;
  const Coords from = decomposition.position(block);
  for (const Coords& step : steps) {
    Coords to = step;
    bool exists = true;
    for (int axis = 0; axis < to.size(); ++axis) {
      to[axis] += from[axis];
      exists &= periodic[axis] || (to[axis] >= 0 && to[axis] < decomposition.blocks()[axis]);
    }
    if (exists) visit(decomposition.block_at(to), step);
  }
}

// Blocks of tiles need not line up, so they are adjacent if a ghost layer of one cell has any of
// the other's cells.
Links adjacent_on_tiles(const Decomposition& decomposition, Neighbors neighbors,
                        const std::vector<int>& axes) {
  Grid window = decomposition.grid();
  if (const std::optional<Windows> windows = std::exchange(window.windows, std::nullopt)) {
    const int axis = windows->axis;
    window.cells[axis] = window.blocks[axis] = decomposition.blocks()[axis];
    window.boundaries[axis].clear();
  }
  for (int axis = 0; axis < decomposition.axes(); ++axis)
    window.ghost[axis] = axes.empty() || std::ranges::count(axes, axis) > 0 ? 1 : 0;
  return detail::GhostSwap(Decomposition(window), neighbors).links();
}

}  // namespace

std::vector<Neighbor> neighbors_of(const Decomposition& decomposition, BlockId block,
                                   Neighbors neighbors, const std::vector<int>& axes) {
  detail::refuse_tiles(decomposition.grid(), "a list of neighbors by their directions");
  std::vector<Neighbor> found;
  for_each_neighbor(decomposition, block, steps_to_neighbors(decomposition, neighbors, axes),
                    [&](BlockId id, const Coords& step) {
                      found.push_back({id, step});
                    });
  return found;
}

Links Links::adjacent(const Decomposition& decomposition, Neighbors neighbors,
                      const std::vector<int>& axes) {
  const std::vector<Coords> steps = steps_to_neighbors(decomposition, neighbors, axes);
  if (decomposition.grid().tiles) return adjacent_on_tiles(decomposition, neighbors, axes);
  const auto targets_of = [decomposition, steps](BlockId block) {
    std::vector<BlockId> targets;
    targets.reserve(steps.size());
    for_each_neighbor(decomposition, block, steps,
                      [&](BlockId id, const Coords&) { targets.push_back(id); });
    return targets;
  };
  return by_rule(decomposition.block_count(),
                 {to_bytes(std::string("adjacent"), decomposition.blocks(),
                           decomposition.grid().periodic, steps),
                  targets_of});
}

}  // namespace bw
