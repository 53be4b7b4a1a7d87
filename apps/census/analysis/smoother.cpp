#include "census/analysis/smoother.hpp"

namespace census {

Smoother::Smoother(const Field& field, const Geometry& geometry, std::int64_t passes,
                   std::int64_t lead, bool zero_is_land)
    : field_(field),
      grid_rows_(std::ssize(geometry.ay)),
      passes_(passes),
      reach_(passes + lead),
      land_(field.unpacked ? Land::marked
            : zero_is_land ? Land::also_zero
                           : Land::not_finite) {}

void Smoother::unpack() {
  const std::int64_t end = std::min(own_.first_row + own_.rows + reach_, grid_rows_);
  lines_.advance();
  const std::int64_t first = own_.first_row + first_;
  std::array<Components<float*>, step_rows> inside;
  std::size_t count = 0;
  for (int i = 0; i < step_rows; ++i) {
    if (first + i >= 0 && first + i < end) {
      inside[count++] = lines_.newest(i);
      continue;
    }
    for (float* cells : lines_.newest(i))
      std::fill_n(cells, own_.columns + 2 * field_.ghost_width, undefined);
  }
  feed_.unpack(std::max<std::int64_t>(first, 0), {inside.data(), count});
  for (int i = 0; i < step_rows; i += band_rows) lines_.mask_land(i, land_);
}

void Smoother::smooth() {
  queue_.clear();
  feed_.expect(own_.first_row + first_ + step_rows, step_rows, queue_);
  PrefetchQueue::Cursor ahead = queue_.begin(2 * passes_ * lines_.groups());
  // A pass starts once the passes before it have left it three rows.
  lines_.smooth(std::min(passes_, (first_ + reach_ + step_rows - 1) / 2), ahead);
  ahead.take_all();
}

}  // namespace census
