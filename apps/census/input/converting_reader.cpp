#include "census/input/converting_reader.hpp"

#include "census/input/tile_edges.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

BW_KERNEL void mark_masked(const double* mask, std::int64_t count, float* __restrict cells) {
  for (std::int64_t i = 0; i < count; ++i) cells[i] = mask[i] >= 0.01 ? cells[i] : undefined;
}

bw::Box slice_of(const Rect& rect, std::int64_t snapshot, std::int64_t level) {
  return {{snapshot, level, rect.first_row, rect.first_column},
          {snapshot + 1, level + 1, rect.first_row + rect.rows, rect.first_column + rect.columns}};
}

}  // namespace

BW_KERNEL void mark_unusable(const std::uint8_t* usable, std::int64_t count,
                             float* __restrict cells) {
  for (std::int64_t i = 0; i < count; ++i) cells[i] = usable[i] != 0 ? cells[i] : undefined;
}

ConvertingReader::ConvertingReader(const ModelGrid& model, const ReaderBox& box)
    : model_(model),
      snapshot_(box.snapshot),
      reach_(Rect::of(box.reach)),
      watch_(model, box.own, box.snapshot) {
  for (std::size_t c = 0; c < model.fields.size(); ++c) {
    fields_.emplace_back(model, model.fields[c].values);
    rows_ahead_[c] = model.cells_read(c, box.own).upper[y_axis] - box.own.upper[y_axis];
  }
  if (model.axes.curvilinear) metrics_ = model.axes.curvilinear->metrics(box.reach);
  if (const bw::detail::TileMap* map = model.axes.tile_map())
    tile_ = Rect::of_plane(map->bounds(map->tile_of(reach_.first_row)));
  if (model.mask) mask_rows_.emplace(model, *model.mask);
}

bool ConvertingReader::make_row(std::int64_t level, std::int64_t row, float* u, float* v) {
  if (level != level_ || selected_ != reach_) select(level, reach_);
  convert_next({row, reach_.first_column, 1, reach_.columns}, u, v);
  return true;
}

Components<Plane> ConvertingReader::read(std::int64_t level, const Rect& rect) {
  // A strip for a neighbor needs only the chunks at one side of the block. The cells of tiles
  // may be put together as they are asked for, so there it takes no more rows than it needs.
  if (level != level_ || selected_.intersect(rect) != rect)
    select(level,
           tile_ ? rect : Rect{reach_.first_row, rect.first_column, reach_.rows, rect.columns});
  const std::int64_t stride = round_up(rect.columns, lanes);
  for (std::vector<float>& values : canvas_)
    values.resize(std::max<std::size_t>(values.size(), rect.rows * stride));
  // Each short row would otherwise wait for memory by itself.
  if (rect.columns <= 4 * lanes) {
    for (const ModelRows& field : fields_) field.prefetch(rect.widened(1));
  }
  for (std::int64_t j = 0; j < rect.rows; ++j) {
    convert_next({rect.first_row + j, rect.first_column, 1, rect.columns}, &canvas_[0][j * stride],
                 &canvas_[1][j * stride]);
  }
  const auto plane = [&](int c) {
    return Plane{reinterpret_cast<std::byte*>(canvas_[c].data()),
                 stride * std::int64_t{sizeof(float)}};
  };
  return {plane(0), plane(1)};
}

void ConvertingReader::apply_mask(const Rect& row, float* cells) {
  if (!mask_rows_) return;
  mask_.resize(row.columns);
  mask_rows_->unpack(row.first_row, row.first_column, row.columns, mask_.data());
  mark_masked(mask_.data(), row.columns, cells);
}

bw::Box ConvertingReader::in_this_level(const Rect& rect) const {
  return slice_of(rect, snapshot_, level_);
}

void ConvertingReader::put_beyond_ends(const Rect& row, float* cells) const {
  if (!selected_.has_row(row.first_row)) return;
  const auto put = [&](bw::TileSide side, std::int64_t column) {
    const std::vector<float>& line = beyond_[static_cast<std::size_t>(side)];
    if (!line.empty() && column >= row.first_column && column < row.first_column + row.columns)
      cells[column - row.first_column] = line[row.first_row - selected_.first_row];
  };
  put(bw::TileSide::west, -1);
  put(bw::TileSide::east, selected_.first_column + selected_.columns);
}

void ConvertingReader::put_row_beyond(const Rect& row, float* cells) const {
  const auto side = row.first_row < selected_.first_row ? bw::TileSide::south : bw::TileSide::north;
  const Rect known = row.intersect({row.first_row, selected_.first_column, 1, selected_.columns});
  std::fill_n(cells, row.columns, undefined);
  std::copy_n(
      &beyond_[static_cast<std::size_t>(side)].at(known.first_column - selected_.first_column),
      known.columns, cells + (known.first_column - row.first_column));
}

void ConvertingReader::select(std::int64_t level, const Rect& rect) {
  level_ = level;
  selected_ = rect;
  next_ = {};
  const bw::Box slice = slice_of(rect, snapshot_, level);
  for (std::size_t c = 0; c < fields_.size(); ++c)
    fields_[c].select(in_tile_of(slice, model_.axes, model_.cells_read(c, slice)),
                      watch_.range_of(c, level));
  for (const bw::TileSide side : bw::tile_sides) {
    const bool has_faces = model_.stagger != bw::Stagger::none;
    if (!tile_ || (has_faces ? bw::stores_faces(model_.stagger, side) : !model_.has_heights()))
      continue;
    beyond_[static_cast<std::size_t>(side)] = values_beyond(
        model_, slice, side, has_faces ? watch_.range_of(bw::field_across(side), level) : nullptr);
  }
  if (!mask_rows_ || !model_.mask) return;
  mask_rows_->select(
      slice_of(model_.has_heights() ? rect.widened(1) : rect, 0, level_of(*model_.mask)));
}

void ConvertingReader::convert_next(const Rect& row, float* u, float* v) {
  convert(row, row == next_, u, v);
  next_ = {row.first_row + 1, row.first_column, 1, row.columns};
}

}  // namespace census
