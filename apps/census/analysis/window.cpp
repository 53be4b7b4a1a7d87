#include "census/analysis/window.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "census/kernel.hpp"

namespace census {
namespace {

constexpr int step_rows = Window::step_rows;

// A pass sums eight values and then divides by eight, so values below this never overflow.
constexpr float safe_from_overflow = 1e37F;

// Bits for what some cells hold.
constexpr int sea = 1;
constexpr int land = 2;
constexpr int land_in_the_west = 4;  // in the first column of a group
constexpr int land_in_the_east = 8;
constexpr int huge = 16;

template <bool Marked>
[[gnu::always_inline]] inline int chart_cell(float& u, float& v, bool zero_is_land, int if_land) {
  const auto huge_if = [](float value) { return std::abs(value) > safe_from_overflow ? huge : 0; };
  const int if_huge = huge_if(u) | huge_if(v);
  if constexpr (Marked)
    return (std::isnan(u) ? if_land : sea) | (std::isnan(v) ? if_land : sea) | if_huge;
  const bool wet = is_sea(u, v, zero_is_land);
  u = wet ? u : undefined;
  v = wet ? v : undefined;
  return wet ? sea | if_huge : if_land;
}

// Makes land undefined in a step's rows, unless it is `Marked` already, and fills in their `chart`.
// True if any value is huge.
template <bool Marked>
CENSUS_KERNEL bool chart_step(float* const* slots, std::int64_t v_offset, std::int64_t groups,
                              bool zero_is_land, Waters* chart) {
  std::array<float*, step_rows> rows{};
  std::copy_n(slots, step_rows, rows.begin());
  const auto chart_column = [&](std::int64_t i, int if_land) __attribute__((always_inline)) {
    int found = 0;
#pragma GCC unroll step_rows
    for (float* u : rows) found |= chart_cell<Marked>(u[i], u[i + v_offset], zero_is_land, if_land);
    return found;
  };
  const auto mark = [&](std::uint64_t Waters::*what, std::int64_t group, int found) {
    chart[group / 64].*what |= static_cast<std::uint64_t>(found != 0) << group % 64;
  };
  static constexpr auto if_land = [] {
    std::array<int, lanes> bits{};
    bits.fill(land);
    bits.front() |= land_in_the_west;
    bits.back() |= land_in_the_east;
    return bits;
  }();

  int before = chart_column(-1, land_in_the_east);
  int all = before;
  for (std::int64_t group = 0; group < groups; ++group) {
    int found = 0;
#pragma GCC ivdep
#pragma GCC unroll 1
    for (int lane = 0; lane < lanes; ++lane)
      found |= chart_column(group * lanes + lane, if_land[lane]);
    mark(&Waters::sea, group, found & sea);
    mark(&Waters::land, group, (found & land) | (before & land_in_the_east));
    if (group > 0) mark(&Waters::land, group - 1, found & land_in_the_west);
    all |= before = found;
  }
  const int after = chart_column(groups * lanes, land);
  mark(&Waters::land, groups - 1, after & land);
  return ((all | after) & huge) != 0;
}

template <bool NearLand>
[[gnu::always_inline]] inline void smooth_group(float* south, const float* center,
                                                const float* north) {
#pragma GCC ivdep
#pragma GCC unroll 1
  for (int i = 0; i < lanes; ++i) {
    const float c = center[i];
    const auto at = [c](float value) { return NearLand ? defined_or(value, c) : value; };
    south[i] = (((at(center[i - 1]) + at(center[i + 1])) + (at(south[i]) + at(north[i]))) + 4 * c) *
               0.125F;
  }
}

template <bool NearLand, bool Prefetches>
[[gnu::always_inline]] inline void smooth_groups(float* south, const float* center,
                                                 const float* north, std::int64_t v_offset,
                                                 std::int64_t first, std::uint64_t groups,
                                                 const float* ahead) {
  for (; groups != 0; groups &= groups - 1) {
    const std::int64_t u = (first + std::countr_zero(groups)) * lanes;
    const std::int64_t v = u + v_offset;
    if constexpr (Prefetches) __builtin_prefetch(ahead + u, 0, 2);
    smooth_group<NearLand>(south + u, center + u, north + u);
    smooth_group<NearLand>(south + v, center + v, north + v);
  }
}

template <bool Prefetches>
CENSUS_KERNEL void smooth_step(float* const* slots, std::int64_t v_offset,
                               std::span<const Waters> chart, RowsAhead ahead) {
  for (float* const* row = slots; row < slots + step_rows; ++row, ahead.first += ahead.stride) {
    for (std::int64_t word = 0; word < std::ssize(chart); ++word) {
      const Waters waters = chart[word];
      smooth_groups<false, Prefetches>(row[0], row[1], row[2], v_offset, word * 64,
                                       waters.sea & ~waters.land, ahead.first);
      smooth_groups<true, Prefetches>(row[0], row[1], row[2], v_offset, word * 64,
                                      waters.sea & waters.land, ahead.first);
    }
  }
}

}  // namespace

Window::Window(std::int64_t passes, std::int64_t columns)
    : passes_(passes),
      groups_(divide_up(columns - 2, lanes)),
      words_(divide_up(groups_, 64)),
      v_offset_((groups_ + 2) * lanes),
      slots_(2 * passes + 2 + step_rows),
      charts_(words_ * (divide_up(passes + 1, step_rows) + 1)),
      joined_(words_) {
  storage_.assign(slots_.size() * 2 * v_offset_ + 2 * lanes, undefined);
  const auto misplaced = reinterpret_cast<std::uintptr_t>(storage_.data()) / sizeof(float) % lanes;
  float* next = storage_.data() + 2 * lanes - misplaced;
  for (float*& slot : slots_) slot = std::exchange(next, next + 2 * v_offset_);
}

void Window::advance() {
  std::array<float*, step_rows> oldest{};
  std::copy_n(slots_.begin(), step_rows, oldest.begin());
  std::ranges::copy(oldest, std::shift_left(slots_.begin(), slots_.end(), step_rows));
  std::shift_right(charts_.begin(), charts_.end(), words_);
  std::fill_n(charts_.begin(), words_, Waters());
}

Components<float*> Window::newest(int row) const {
  float* u = slots_.end()[row - step_rows] - 1;
  return {u, u + v_offset_};
}

void Window::chart(Land land) {
  const auto step = land == Land::marked ? chart_step<true> : chart_step<false>;
  may_overflow_ |=
      step(&slots_.end()[-step_rows], v_offset_, groups_, land == Land::also_zero, charts_.data());
}

void Window::smooth(std::int64_t pass, RowsAhead ahead) {
  const Waters* const oldest = chart_of(-2 - pass);
  const Waters* const latest = chart_of(step_rows - 1 - pass);
  for (std::int64_t word = 0; word < words_; ++word) {
    Waters joined{.land = may_overflow_ ? UINT64_MAX : 0};
    for (const Waters* chart = latest; chart <= oldest; chart += words_) {
      joined.sea |= chart[word].sea;
      joined.land |= chart[word].land;
    }
    joined_[word] = joined;
  }
  const auto step = ahead.first != nullptr ? smooth_step<true> : smooth_step<false>;
  step(&slots_.end()[-step_rows - 2 - 2 * pass], v_offset_, joined_, ahead);
}

bool Window::has_sea(std::int64_t row) const {
  return std::ranges::any_of(std::span(chart_of(row), words_), &Waters::sea);
}

Rows Window::smoothed(int row, int component, std::int64_t column) const {
  const auto south = slots_.end() + (row - step_rows - 2 - 2 * passes_);
  const std::int64_t offset = component * v_offset_ + column - 1;
  return {south[0] + offset, south[1] + offset, south[2] + offset};
}

const Waters* Window::chart_of(std::int64_t row) const {
  return &charts_[(step_rows - 1 - row) / step_rows * words_];
}

}  // namespace census
