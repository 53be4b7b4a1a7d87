#include "algorithms/components/tile_sides.hpp"

namespace bw::components {
namespace {

using detail::TileMap;
using detail::TilePatch;
using detail::TileRoutes;

// A line of a block's cells that lies on a join, and its side while cells are being added.
class SideBuilder {
 public:
  // The patch places the line's cells along that side of the block `border.to`.
  SideBuilder(Border border, TileSide entry, const TilePatch& patch, const Settings& settings)
      : patch_(patch), axis_(entry <= TileSide::east ? 0 : 1) {
    const std::size_t direction = settings.directions.size() +
                                  tile_sides.size() * settings.joins->place_of(border.to) +
                                  static_cast<std::size_t>(entry);
    side_.border = {border.from, border.to, static_cast<std::uint32_t>(direction)};
    const Box receiver = detail::plane_of(settings.decomposition.bounds(border.to));
    first_ = receiver.lower[axis_];
    length_ = receiver.shape()[axis_];
  }

  const Box& cells() const { return cells_; }

  // `plane` counts the positions along the axes before the rows.
  void add(std::int64_t plane, std::int64_t row, std::int64_t column, const LabelRun& run) {
    const std::int64_t place = patch_.point_of(row, column)[axis_] - first_;
    const auto offset = static_cast<std::uint32_t>(plane * length_ + place);
    side_.runs.push_back({offset, offset + 1, run.kind, run.component});
  }

  Side finish() {
    std::ranges::sort(side_.runs, {}, &LabelRun::begin);
    return std::move(side_);
  }

 private:
  TilePatch patch_;
  Box cells_ = patch_.cells();
  int axis_;
  std::int64_t first_ = 0;
  std::int64_t length_ = 0;
  Side side_;
};

void add_runs(Runs runs, const RunLayout& layout, std::span<SideBuilder> sides) {
  const Box& box = layout.box();
  const int y = box.lower.size() - 2;
  const int along = layout.row_axis();
  layout.for_each_run(runs, [&](std::size_t index, const Coords& first) {
    const LabelRun& run = runs[index];
    const auto end_along = [&](int axis) {
      return first[axis] + (axis == along ? run.cells() : 1);
    };
    const auto is_inside = [&](int axis) {
      return first[axis] > box.lower[axis] && end_along(axis) < box.upper[axis];
    };
    if (is_inside(y) && is_inside(y + 1)) return;
    Box cells{first, first};
    for (int axis = 0; axis < first.size(); ++axis) cells.upper[axis] = end_along(axis);
    for (SideBuilder& side : sides) {
      const Box common = cells.intersect(detail::with_plane(cells, side.cells()));
      if (common.cells() == 0) continue;
      for (Coords cell = common.lower; cell[along] < common.upper[along]; ++cell[along]) {
        std::int64_t plane = 0;
        for (int axis = 0; axis < y; ++axis)
          plane = plane * (box.upper[axis] - box.lower[axis]) + cell[axis] - box.lower[axis];
        side.add(plane, cell[y], cell[y + 1], run);
      }
    }
  });
}

}  // namespace

TileRoutes routes_across_joins(const Decomposition& decomposition) {
  const TileMap map(decomposition.grid());
  return {decomposition, [&](const Box& own) {
            std::vector<TileRoutes::Wanted> wanted;
            for (const TileSide side : tile_sides) {
              const std::optional<TilePatch> patch = map.across(own, side);
              if (!patch) continue;
              const TileJoin& join = *map.join_at(map.tile_of(own.lower[0]), side);
              if (std::tie(join.tile, join.side) > std::tie(join.other_tile, join.other_side))
                wanted.push_back({*patch, static_cast<int>(side)});
            }
            return wanted;
          }};
}

TileSides find_tile_sides(Runs runs, const RunLayout& layout, BlockId block,
                          const Settings& settings) {
  if (!settings.joins) return {};
  const TileRoutes& routes = *settings.joins;
  std::vector<SideBuilder> builders;
  for (const TileRoutes::Route& route : routes.from(block)) {
    builders.emplace_back(Border{block, routes.block_at(route.to, block)},
                          static_cast<TileSide>(route.kind), route.patch, settings);
  }
  const std::size_t exits = builders.size();
  for (const TileSide side : tile_sides) {
    if (std::ranges::count(routes.to(block), static_cast<int>(side), &TileRoutes::Route::kind) == 0)
      continue;
    const TilePatch edge{TileMap::edge_of(detail::plane_of(layout.box()), side)};
    builders.emplace_back(Border{block, block}, side, edge, settings);
  }
  if (builders.empty()) return {};
  add_runs(runs, layout, builders);
  TileSides sides;
  for (std::size_t i = 0; i < builders.size(); ++i)
    (i < exits ? sides.exits : sides.entries).push_back(builders[i].finish());
  return sides;
}

}  // namespace bw::components
