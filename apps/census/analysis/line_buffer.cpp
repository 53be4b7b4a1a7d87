#include "census/analysis/line_buffer.hpp"

#include <algorithm>
#include <cstring>
#include <span>
#include <stdexcept>
#include <utility>

#include "census/kernel.hpp"

namespace census {
namespace {

// The distance between rows. Addresses that differ by about a multiple of 4 KiB compete for the
// same sets of the cache, and a load from one waits for a store to the other. No two rows of a pass
// do.
std::int64_t stride_for(std::int64_t columns) {
  constexpr std::int64_t page_lines = 4096 / cache_line_bytes;
  constexpr std::int64_t near_lines = 3;
  for (std::int64_t lines = divide_up(columns, lanes) + 1;; ++lines) {
    bool collides = false;
    for (int rows = 1; rows < step_rows + 2; ++rows)
      collides |= (rows * lines + near_lines) % page_lines <= 2 * near_lines;
    if (!collides) return lines * lanes;
  }
}

// Makes whole vectors of columns undefined.
BW_KERNEL void wipe(const std::array<float*, step_rows>& slots, std::int64_t v_offset,
                    std::int64_t first, std::int64_t end) {
  for (; first < end; first += lanes) {
    for (float* slot : slots) {
      std::fill_n(slot + first, lanes, undefined);
      std::fill_n(slot + v_offset + first, lanes, undefined);
    }
  }
}

}  // namespace

LineBuffer::LineBuffer(std::int64_t passes, std::int64_t columns, std::int64_t aligned_column)
    : passes_(passes),
      columns_(columns),
      aligned_at_(round_up(aligned_column, lanes)),
      first_column_(aligned_at_ - aligned_column),
      groups_(divide_up(first_column_ + columns, group_columns_)),
      stride_(stride_for(groups_ * group_columns_)),
      v_offset_((2 * passes + 2 + step_rows) * stride_),
      slots_(2 * passes + 2 + step_rows),
      masks_(groups_) {
  if (passes + step_rows >= 32 * band_rows) throw std::logic_error("too many passes for one sweep");
  storage_.make_room(2 * v_offset_ + (passes * step_rows + 2) * lanes);
  std::memset(storage_.data(), 0xFF, storage_.size() * sizeof(float));  // These floats are NaN.
  float* next = aligned(storage_.data()) + lanes;
  for (float*& slot : slots_) slot = std::exchange(next, next + stride_);
  seams_ = next + v_offset_;
}

void LineBuffer::restart() {
  defers_divisions_ = passes_ <= most_deferred_divisions;
  may_overflow_ = false;
  std::ranges::fill(masks_, LandMask{});
}

void LineBuffer::advance() {
  std::array<float*, step_rows> oldest{};
  std::copy_n(slots_.begin(), step_rows, oldest.begin());
  std::ranges::copy(oldest, std::shift_left(slots_.begin(), slots_.end(), step_rows));
  const std::int64_t margin = aligned_at_ - first_column_;
  const std::int64_t east = std::max<std::int64_t>(first_column_ + columns_ - margin, 0);
  wipe(oldest, v_offset_, 0, aligned_at_);
  wipe(oldest, v_offset_, east / lanes * lanes, groups_ * group_columns_);
}

Components<float*> LineBuffer::newest(int row) const {
  float* u = slots_.end()[row - step_rows] + first_column_;
  return {u, u + v_offset_};
}

void LineBuffer::mask_land(int first_row, Land land) {
  const BandSummary band =
      census::mask_land(lines_from(step_rows - first_row), land, masks_.data());
  sea_ = sea_ << 1 | std::uint32_t{band.has_sea};
  if (defers_divisions_ && (band.has_tiny_value || band.has_huge_value)) divide_now();
  may_overflow_ |= band.has_huge_value;
  if (!may_overflow_) return;
  for (LandMask& mask : masks_) mask.land = UINT32_MAX;
}

// Two rows wait for each pass from the step before.
void LineBuffer::divide_now() {
  defers_divisions_ = false;
  float scale = 1;
  for (std::int64_t pass = 1; pass < passes_; ++pass) {
    scale /= 8;
    for (float* slot : std::span(slots_.end() - (step_rows + 2 + 2 * pass), 2)) {
      for (float& cell : std::span(slot, stride_)) cell *= scale;
      for (float& cell : std::span(slot + v_offset_, stride_)) cell *= scale;
    }
  }
}

void LineBuffer::smooth(std::int64_t passes) {
  if ((sea_ & bands_of(0, passes + step_rows)) == 0) return;
  smooth_lines(lines_from(step_rows + 2), masks_.data(), passes, defers_divisions_, seams_);
}

bool LineBuffer::has_sea(std::int64_t row) const {
  return (sea_ & bands_of(step_rows - 1 - row, step_rows - 1 - row)) != 0;
}

Rows LineBuffer::smoothed(int row, int component, std::int64_t column) const {
  const auto south = slots_.end() + (row - step_rows - 2 - 2 * passes_);
  const std::int64_t offset = component * v_offset_ + first_column_ + column;
  return {south[0] + offset, south[1] + offset, south[2] + offset};
}

Components<float*> LineBuffer::latest_smoothed(int row, std::int64_t column) {
  float* const u = slots_.end()[row - step_rows - 2 * passes_] + first_column_ + column;
  return {u, u + v_offset_};
}

Lines LineBuffer::lines_from(std::int64_t slot_from_end) const {
  return {&slots_.end()[-slot_from_end], v_offset_, groups_, first_column_,
          first_column_ + columns_,      passes_};
}

}  // namespace census
