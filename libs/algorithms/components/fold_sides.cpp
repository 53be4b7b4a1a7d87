#include "algorithms/components/fold_sides.hpp"

namespace bw::components {
namespace {

// The row that has the northern neighbors of the last row's cells.
std::int64_t facing_row(const Fold& fold) { return fold.row_sum - 1 - fold.last_row(); }

int y_of(const Settings& settings) {
  return settings.options.fold_axes_among(settings.decomposition.axes())[0];
}
int x_of(const Settings& settings) {
  return settings.options.fold_axes_among(settings.decomposition.axes())[1];
}

bool has_row(const Box& box, int y, std::int64_t row) {
  return row >= box.lower[y] && row < box.upper[y];
}

// A side while its cells are being added.
class SideBuilder {
 public:
  SideBuilder(BlockId from, BlockId to, const Settings& settings) {
    const Decomposition& decomposition = settings.decomposition;
    const int x = x_of(settings);
    const std::size_t direction = settings.directions.size() + decomposition.position(to)[x];
    side_.border = {from, to, static_cast<std::uint32_t>(direction)};
    west_ = decomposition.bounds(to).lower[x];
    east_ = decomposition.bounds(to).upper[x];
  }

  // `plane` counts the positions along the other axes.
  void add_if_received(std::int64_t plane, std::int64_t column, const LabelRun& run) {
    if (column < west_ || column >= east_) return;
    const auto offset = static_cast<std::uint32_t>(plane * (east_ - west_) + column - west_);
    side_.runs.push_back({offset, offset + 1, run.kind, run.component});
  }

  Side finish() {
    std::ranges::sort(side_.runs, {}, &LabelRun::begin);
    return std::move(side_);
  }

 private:
  Side side_;
  std::int64_t west_ = 0;
  std::int64_t east_ = 0;
};

}  // namespace

std::vector<BlockId> blocks_across_fold(BlockId block, const Settings& settings) {
  const std::optional<Fold>& fold = settings.options.fold;
  const Decomposition& decomposition = settings.decomposition;
  const int y = y_of(settings);
  if (!fold || !has_row(decomposition.bounds(block), y, fold->last_row())) return {};
  const int x = x_of(settings);
  const Box bounds = decomposition.bounds(block);
  Coords position = decomposition.position(block);
  Coords neighbor(std::vector<std::int64_t>(decomposition.axes()));
  neighbor[y] = facing_row(*fold);
  std::vector<BlockId> blocks;
  for (std::int64_t column = bounds.lower[x]; column < bounds.upper[x];) {
    neighbor[x] = fold->twin_column(column);
    const BlockId owner = decomposition.owner(neighbor);
    for (const int axis : {y, x}) position[axis] = decomposition.position(owner)[axis];
    const BlockId across = decomposition.block_at(position);
    if (std::ranges::find(blocks, across) == blocks.end()) blocks.push_back(across);
    column += neighbor[x] + 1 - decomposition.bounds(owner).lower[x];
  }
  return blocks;
}

std::vector<BlockId> senders_across_fold(BlockId block, const Settings& settings) {
  const std::optional<Fold>& fold = settings.options.fold;
  const Decomposition& decomposition = settings.decomposition;
  const int y = y_of(settings);
  if (!fold || !has_row(decomposition.bounds(block), y, facing_row(*fold))) return {};
  const int x = x_of(settings);
  Coords last_row(std::vector<std::int64_t>(decomposition.axes()));
  last_row[y] = fold->last_row();
  Coords position = decomposition.position(block);
  position[y] = decomposition.position(decomposition.owner(last_row))[y];
  std::vector<BlockId> senders;
  for (position[x] = 0; position[x] < decomposition.blocks()[x]; ++position[x]) {
    const BlockId other = decomposition.block_at(position);
    if (std::ranges::count(blocks_across_fold(other, settings), block) > 0)
      senders.push_back(other);
  }
  return senders;
}

FoldSides find_fold_sides(Runs runs, const RunLayout& layout, BlockId block,
                          const Settings& settings) {
  if (!settings.options.fold) return {};
  const Fold& fold = *settings.options.fold;
  const Box& box = layout.box();
  const int y = y_of(settings);
  const int x = x_of(settings);
  if (!has_row(box, y, fold.last_row()) && !has_row(box, y, facing_row(fold))) return {};
  std::vector<SideBuilder> exits;
  for (const BlockId to : blocks_across_fold(block, settings))
    exits.emplace_back(block, to, settings);
  SideBuilder entry(block, block, settings);
  const auto add_cell = [&](const Coords& cell, const LabelRun& run) {
    std::int64_t plane = 0;
    for (int axis = 0; axis < cell.size(); ++axis) {
      if (axis == y || axis == x) continue;
      plane = plane * (box.upper[axis] - box.lower[axis]) + cell[axis] - box.lower[axis];
    }
    if (cell[y] == facing_row(fold)) entry.add_if_received(plane, cell[x], run);
    if (cell[y] != fold.last_row()) return;
    for (SideBuilder& exit : exits) exit.add_if_received(plane, fold.twin_column(cell[x]), run);
  };
  layout.for_each_run(runs, [&](std::size_t index, Coords cell) {
    // In a block of one column, runs may lie along y.
    if (layout.row_axis() != y && cell[y] < facing_row(fold)) return;
    for (std::uint32_t i = 0; i < runs[index].cells(); ++i, ++cell[layout.row_axis()])
      add_cell(cell, runs[index]);
  });
  FoldSides sides{.entry = entry.finish()};
  for (SideBuilder& exit : exits) sides.exits.push_back(exit.finish());
  return sides;
}

}  // namespace bw::components
