#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/links.hpp>
#include <numeric>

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

}  // namespace

std::vector<Neighbor> neighbors_of(const Decomposition& decomposition, BlockId block,
                                   Neighbors neighbors, const std::vector<int>& axes) {
  std::vector<Neighbor> found;
  for_each_neighbor(decomposition, block, steps_to_neighbors(decomposition, neighbors, axes),
                    [&](BlockId id, const Coords& step) {
                      found.push_back({id, step});
                    });
  return found;
}

Links::Links(std::uint32_t block_count, const TargetsOf& targets_of) {
  Table table{.starts = {0}};
  for (BlockId block; block.value < block_count; ++block.value) {
    std::vector<BlockId> targets = targets_of(block);
    std::ranges::sort(targets);
    if (!targets.empty() && targets.back().value >= block_count) {
      throw BadInput(fmt::format("block {} links to block {}, but the blocks are 0 to {}",
                                 block.value, targets.back().value, block_count - 1));
    }
    std::ranges::unique_copy(targets, std::back_inserter(table.blocks));
    table.starts.push_back(table.blocks.size());
  }
  targets_ = std::make_shared<const Table>(std::move(table));

  const Table sources = targets_->reversed();
  partners_ =
      sources == *targets_ ? targets_ : std::make_shared<const Table>(targets_->united(sources));
}

Links Links::adjacent(const Decomposition& decomposition, Neighbors neighbors,
                      const std::vector<int>& axes) {
  const std::vector<Coords> steps = steps_to_neighbors(decomposition, neighbors, axes);
  return {decomposition.block_count(), [&](BlockId block) {
            std::vector<BlockId> targets;
            targets.reserve(steps.size());
            for_each_neighbor(decomposition, block, steps,
                              [&](BlockId id, const Coords&) { targets.push_back(id); });
            return targets;
          }};
}

Links::Table Links::Table::reversed() const {
  Table reverse{std::vector<std::size_t>(starts.size()), std::vector<BlockId>(blocks.size())};
  for (const BlockId to : blocks) ++reverse.starts[to.value + 1];
  std::partial_sum(reverse.starts.begin(), reverse.starts.end(), reverse.starts.begin());
  std::vector<std::size_t> next = reverse.starts;
  for (BlockId from; from.value + 1 < starts.size(); ++from.value) {
    for (const BlockId to : of(from)) reverse.blocks[next[to.value]++] = from;
  }
  return reverse;
}

Links::Table Links::Table::united(const Table& other) const {
  Table both{.starts = {0}};
  for (BlockId block; block.value + 1 < starts.size(); ++block.value) {
    std::ranges::set_union(of(block), other.of(block), std::back_inserter(both.blocks));
    both.starts.push_back(both.blocks.size());
  }
  return both;
}

}  // namespace bw
