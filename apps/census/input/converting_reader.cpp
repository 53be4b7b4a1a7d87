#include "census/input/converting_reader.hpp"

#include "census/kernel.hpp"

namespace census {
namespace {

BW_KERNEL void mark_masked(const double* mask, std::int64_t count, float* __restrict cells) {
  for (std::int64_t i = 0; i < count; ++i) cells[i] = mask[i] >= 0.01 ? cells[i] : undefined;
}

bw::Box slice_of(const bw::Box& box, std::int64_t snapshot, std::int64_t level) {
  return {{snapshot, level, box.lower[y_axis], box.lower[x_axis]},
          {snapshot + 1, level + 1, box.upper[y_axis], box.upper[x_axis]}};
}

}  // namespace

BW_KERNEL void mark_unusable(const std::uint8_t* usable, std::int64_t count,
                             float* __restrict cells) {
  for (std::int64_t i = 0; i < count; ++i) cells[i] = usable[i] != 0 ? cells[i] : undefined;
}

ConvertingReader::ConvertingReader(const ModelGrid& model, const bw::Box& box,
                                   std::int64_t snapshot)
    : model_(model), box_(box), snapshot_(snapshot) {
  if (model.axes.curvilinear) metrics_ = model.axes.curvilinear->metrics(box);
  if (model.mask) mask_rows_.emplace(model, *model.mask);
}

bool ConvertingReader::make_row(std::int64_t level, std::int64_t row, float* u, float* v) {
  const Rect own = Rect::of(box_);
  if (level != level_ || !in_hand_.has_row(row) || in_hand_.columns != own.columns) {
    const Rect rest{row, own.first_column, own.first_row + own.rows - row, own.columns};
    start_band(level, rest.first_rows(rows_at_once));
  }
  convert(row, u, v);
  return true;
}

Components<Plane> ConvertingReader::read(std::int64_t level, const Rect& rect) {
  constexpr std::int64_t cells_at_once = 2048;
  const std::int64_t stride = round_up(rect.columns, lanes);
  for (std::vector<float>& values : canvas_)
    values.resize(std::max<std::size_t>(values.size(), rect.rows * stride));
  const std::int64_t band_rows = std::max(cells_at_once / rect.columns, rows_at_once);
  for (std::int64_t j = 0; j < rect.rows; ++j) {
    const Rect rest{rect.first_row + j, rect.first_column, rect.rows - j, rect.columns};
    if (j % band_rows == 0) start_band(level, rest.first_rows(band_rows));
    convert(rest.first_row, &canvas_[0][j * stride], &canvas_[1][j * stride]);
  }
  const auto plane = [&](int c) {
    return Plane{reinterpret_cast<std::byte*>(canvas_[c].data()),
                 stride * std::int64_t{sizeof(float)}};
  };
  return {plane(0), plane(1)};
}

void ConvertingReader::apply_mask(std::int64_t row, const Rect& rect, float* cells) {
  if (!mask_rows_) return;
  mask_.resize(rect.columns);
  mask_rows_->unpack(row, rect.first_column, rect.columns, mask_.data());
  mark_masked(mask_.data(), rect.columns, cells);
}

void ConvertingReader::start_band(std::int64_t level, const Rect& rect) {
  if (std::exchange(level_, level) != level) {
    select(slice_of(box_, snapshot_, level));
    if (mask_rows_ && model_.mask) {
      const bw::Box cells = model_.has_heights() ? model_.cells_read(0, box_) : box_;
      mask_rows_->select(slice_of(cells, 0, model_.mask->shape()[depth_axis] > 1 ? level : 0));
    }
  }
  in_hand_ = rect;
  unpack();
}

}  // namespace census
