#include "census/analysis/smoother.hpp"

namespace census {
namespace {

// Beyond a fold, all rows come again.
std::int64_t rows_with_values(const Axes& axes) {
  const std::optional<bw::Fold> fold = axes.fold();
  return fold ? fold->row_sum + 1 : std::ssize(axes.y.values);
}

}  // namespace

Smoother::Smoother(const Field& field, const Geometry& geometry, std::int64_t passes,
                   std::int64_t lead, bool zero_is_land)
    : field_(field),
      rows_with_values_{.rows = rows_with_values(geometry.axes)},
      passes_(passes),
      reach_(passes + lead),
      land_(field.unpacked ? Land::marked
            : zero_is_land ? Land::also_zero
                           : Land::not_finite) {
  const bw::detail::TileMap* const map = geometry.axes.tile_map();
  if (map == nullptr || field.bounds.cells() == 0) return;
  rows_with_values_ = own_.widened(reach_);
  whole_rows_ = Rect::of_plane(map->bounds(map->tile_of(own_.first_row)));
  Tears tears(*map, own_, field.ghost_width);
  if (tears.empty() || passes == 0) return;
  tears_.emplace(std::move(tears)).take(field.ghosts);
}

void Smoother::unpack() {
  const std::int64_t first = own_.first_row + first_;
  const std::int64_t columns = own_.columns + 2 * field_.ghost_width;
  const std::int64_t end = std::min(own_.first_row + own_.rows + reach_,
                                    rows_with_values_.first_row + rows_with_values_.rows);
  const std::int64_t first_read =
      std::clamp<std::int64_t>(rows_with_values_.first_row - first, 0, step_rows);
  const std::int64_t end_read = std::clamp<std::int64_t>(end - first, first_read, step_rows);
  lines_.advance();
  std::array<Components<float*>, step_rows> rows;
  for (int i = 0; i < step_rows; ++i) rows[i] = lines_.newest(i);
  for (std::int64_t i = first_read; i < end_read; ++i) {
    if (whole_rows_.has_row(first + i)) continue;
    for (float* const row : rows[i]) std::fill_n(row, columns, undefined);
  }
  feed_.unpack(first + first_read, std::span(rows).subspan(first_read, end_read - first_read));
  for (int i = 0; i < step_rows; ++i) {
    if (i >= first_read && i < end_read) continue;
    for (const int c : {0, 1}) {
      // No result depends on a row beyond the reach. As land, it would make a coast of the whole
      // step.
      first_ + i >= own_.rows + reach_ ? std::copy_n(rows[i - 1][c], columns, rows[i][c])
                                       : std::fill_n(rows[i][c], columns, undefined);
    }
  }
  for (int i = 0; i < step_rows; i += band_rows) lines_.mask_land(i, land_);
}

void Smoother::smooth() {
  // A pass starts once the passes before it have left it three rows.
  lines_.smooth(std::min(passes_, (first_ + reach_ + step_rows - 1) / 2));
  for (int i = 0; tears_ && i < step_rows; ++i) {
    const std::int64_t row = first_ + i - passes_;
    if (row >= passes_ - reach_) tears_->mend(row, lines_.latest_smoothed(i, field_.ghost_width));
  }
}

}  // namespace census
