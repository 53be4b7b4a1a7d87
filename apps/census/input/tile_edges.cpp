#include "census/input/tile_edges.hpp"

#include "census/input/stored_level.hpp"

namespace census {

using bw::detail::plane_of;
using bw::detail::TileMap;

bw::Box in_tile_of(const bw::Box& own, const Axes& axes, const bw::Box& box) {
  const TileMap* const map = axes.tile_map();
  if (map == nullptr) return box;
  const bw::Box tile = map->bounds(map->tile_of(own.lower[y_axis]));
  return bw::detail::with_plane(box, plane_of(box).intersect(tile));
}

std::vector<float> heights_at_sea(const ModelGrid& model, const bw::Box& slice) {
  const StoredLevel stored(model, slice.lower[time_axis], slice.lower[depth_axis]);
  const Rect rect = Rect::of(slice);
  const bw::Array<float> values = stored.values(0, rect);
  const bw::Array<double> mask = stored.mask(rect);
  const auto& grid = model.axes.curvilinear;
  const auto metrics = grid ? std::optional(grid->metrics(slice)) : std::nullopt;
  std::vector<float> heights(rect.cells());
  for (std::int64_t at = 0; at < rect.cells(); ++at) {
    const bool is_usable =
        !metrics || *metrics->at(at / rect.columns, at % rect.columns).usable != 0;
    heights[at] = is_usable && mask.values()[at] >= 0.01 ? values.values()[at] : undefined;
  }
  return heights;
}

std::vector<float> values_beyond(const ModelGrid& model, const bw::Box& slice, bw::TileSide side,
                                 ValueRange* range) {
  const TileMap& map = *model.axes.tile_map();
  const bw::Box line = TileMap::beyond(plane_of(slice), side);
  const std::int64_t tile = map.tile_of(slice.lower[y_axis]);
  if (line.intersect(map.bounds(tile)).cells() > 0) return {};
  const std::optional<bw::detail::TilePatch> patch = map.across(plane_of(slice), side);
  if (!patch) return std::vector<float>(line.cells(), undefined);
  const bw::TileJoin& join = *map.join_at(tile, side);
  const bw::Box cells = bw::detail::with_plane(slice, patch->cells());
  std::vector<float> values;
  if (model.has_heights()) {
    values = heights_at_sea(model, cells);
  } else {
    const Rect rect = Rect::of(cells);
    ModelRows rows(model, model.fields[bw::field_across(join.other_side)].values);
    rows.select(cells, range);
    values.resize(rect.cells());
    for (std::int64_t j = 0; j < rect.rows; ++j)
      rows.unpack(rect.first_row + j, rect.first_column, rect.columns, &values[j * rect.columns]);
  }
  if (join.is_reversed) std::ranges::reverse(values);
  return values;
}

}  // namespace census
