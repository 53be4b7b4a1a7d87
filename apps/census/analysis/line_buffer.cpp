#include "census/analysis/line_buffer.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "census/kernel.hpp"

namespace census {

LineBuffer::LineBuffer(std::int64_t passes, std::int64_t columns, std::int64_t aligned_column)
    : passes_(passes),
      columns_(columns),
      aligned_at_(round_up(aligned_column - 1, lanes)),
      first_column_(aligned_at_ - aligned_column),
      groups_(divide_up(first_column_ + columns - 1, lanes)),
      words_(divide_up(groups_, 64)),
      v_offset_((groups_ + 2) * lanes),
      slots_(2 * passes + 2 + step_rows),
      masks_(words_ * (divide_up(passes + 1, step_rows) + 1)) {
  // An odd number of cache lines keeps the rows of a column from competing for one set of the
  // cache.
  const std::int64_t stride = 2 * v_offset_ + lanes;
  storage_.assign(slots_.size() * stride + 2 * lanes, undefined);
  float* next = aligned(storage_.data()) + lanes;
  for (float*& slot : slots_) slot = std::exchange(next, next + stride);
}

void LineBuffer::advance() {
  std::array<float*, step_rows> oldest{};
  std::copy_n(slots_.begin(), step_rows, oldest.begin());
  std::ranges::copy(oldest, std::shift_left(slots_.begin(), slots_.end(), step_rows));
  std::shift_right(masks_.begin(), masks_.end(), words_);
  std::fill_n(masks_.begin(), words_, LandMask());
  stretches_of_ = {};
}

Components<float*> LineBuffer::newest(int row) const {
  float* u = slots_.end()[row - step_rows] + first_column_;
  return {u, u + v_offset_};
}

void LineBuffer::mask_land(Land land) {
  may_overflow_ |= census::mask_land(lines_from(step_rows), land, masks_.data());
}

void LineBuffer::smooth(std::int64_t pass, PrefetchQueue::Cursor& ahead) {
  const std::pair masks(mask_of(step_rows - 1 - pass), mask_of(-2 - pass));
  if (std::exchange(stretches_of_, masks) != masks) find_stretches(masks.first, masks.second);
  smooth_lines(lines_from(step_rows + 2 + 2 * pass), stretches_, ahead);
}

void LineBuffer::find_stretches(const LandMask* latest, const LandMask* oldest) {
  stretches_.clear();
  for (std::int64_t word = 0; word < words_; ++word) {
    LandMask joined{.land = may_overflow_ ? UINT64_MAX : 0};
    for (const LandMask* mask = latest; mask <= oldest; mask += words_) {
      joined.sea |= mask[word].sea;
      joined.land |= mask[word].land;
    }
    while (joined.sea != 0) {
      const int first = std::countr_zero(joined.sea);
      const bool is_near_land = (joined.land >> first & 1) != 0;
      const int count =
          std::countr_one((joined.sea & (is_near_land ? joined.land : ~joined.land)) >> first);
      const auto column = static_cast<std::int32_t>((word * 64 + first) * lanes);
      stretches_.push_back({column, column + count * std::int32_t{lanes}, is_near_land});
      joined.sea &= first + count == 64 ? 0 : UINT64_MAX << (first + count);
    }
  }
}

bool LineBuffer::has_sea(std::int64_t row) const {
  return std::ranges::any_of(std::span(mask_of(row), words_), &LandMask::sea);
}

Rows LineBuffer::smoothed(int row, int component, std::int64_t column) const {
  const auto south = slots_.end() + (row - step_rows - 2 - 2 * passes_);
  const std::int64_t offset = component * v_offset_ + first_column_ + column;
  return {south[0] + offset, south[1] + offset, south[2] + offset};
}

Lines LineBuffer::lines_from(std::int64_t slot_from_end) const {
  return {&slots_.end()[-slot_from_end], v_offset_, groups_, first_column_,
          first_column_ + columns_};
}

const LandMask* LineBuffer::mask_of(std::int64_t row) const {
  return &masks_[(step_rows - 1 - row) / step_rows * words_];
}

}  // namespace census
