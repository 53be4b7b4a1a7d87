// From cells to runs. This is the only part of labelling that looks at every cell.

#include <fmt/format.h>

#include <bit>
#include <blockwork/algorithms/label.hpp>
#include <blockwork/detail/simd.hpp>
#include <cmath>

#include "algorithms/components/strides.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "algorithms/components/interval.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace bw::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A bit for each of 64 cells.
template <class T>
HWY_INLINE std::uint64_t bits_within(const T* cells, T least, T greatest) {
  static_assert(std::endian::native == std::endian::little);
  constexpr hn::CappedTag<T, 64> tag;
  std::uint64_t bits = 0;
  for (std::size_t first = 0; first < 64; first += hn::MaxLanes(tag)) {
    const auto values = hn::LoadU(tag, cells + first);
    auto within = hn::Not(
        hn::Or(hn::Lt(values, hn::Set(tag, least)), hn::Gt(values, hn::Set(tag, greatest))));
    if constexpr (std::floating_point<T>) within = hn::And(within, hn::Eq(values, values));
    std::uint64_t own = 0;
    hn::StoreMaskBits(tag, within, reinterpret_cast<std::uint8_t*>(&own));
    bits |= own << first;
  }
  return bits;
}

// `cells` goes from the row's first cell to the end of its array. The cells that are `ahead` on
// are prefetched, since each mispredicted end of a run stops the processor from reading on.
template <class T>
void add_runs_of_row(std::span<const T> cells, std::size_t stride, std::size_t ahead,
                     std::uint32_t count, std::uint32_t offset, std::pair<T, T> closed,
                     std::vector<LabelRun>& runs) {
  const auto [least, greatest] = closed;
  bool in_run = false;
  std::uint32_t begin = 0;
  // It goes one cell past the row, where the last run ends.
  for (std::uint32_t first = 0; first <= count; first += 64) {
    const std::uint32_t left = std::min(count - first, 64U);
    std::uint64_t bits = 0;
    if (left > 0 && stride == 1 && first + 64 <= cells.size()) {
      bits = bits_within(&cells[first], least, greatest);
      if (first + ahead + 64 <= cells.size()) {
        for (std::size_t i = 0; i < 64; i += 64 / sizeof(T))
          __builtin_prefetch(&cells[first + ahead + i]);
      }
    } else if (left > 0) {
      std::array<T, 64> copy{};
      for (std::size_t i = 0; i < left; ++i) copy[i] = cells[(first + i) * stride];
      bits = bits_within(copy.data(), least, greatest);
    }
    if (left < 64) bits &= ~(UINT64_MAX << left);
    std::uint64_t changes = bits ^ (bits << 1 | (in_run ? 1 : 0));
    for (; changes != 0; changes &= changes - 1, in_run = !in_run) {
      const std::uint32_t at = offset + first + std::countr_zero(changes);
      if (in_run) runs.push_back({begin, at});
      begin = at;
    }
  }
}

}  // namespace
}  // namespace bw::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw {
namespace {

// The least and the greatest T in the interval, if there are any.
template <class T>
std::optional<std::pair<T, T>> closed_interval(const Interval& interval) {
  using Limits = std::numeric_limits<T>;
  constexpr T top = Limits::has_infinity ? Limits::infinity() : Limits::max();
  constexpr T bottom = Limits::has_infinity ? -Limits::infinity() : Limits::min();
  const auto rounded = [](long double bound) -> long double {
    return std::floating_point<T> ? static_cast<T>(bound) : bound;
  };
  std::pair<T, T> closed{bottom, top};
  if (interval.above) {
    const long double above = rounded(*interval.above);
    if (!(above < top)) return std::nullopt;
    if constexpr (std::floating_point<T>) {
      closed.first = std::nextafter(static_cast<T>(above), top);
    } else if (above >= bottom) {
      closed.first = static_cast<T>(std::floor(above)) + 1;
    }
  }
  if (interval.below) {
    const long double below = rounded(*interval.below);
    if (!(below > bottom)) return std::nullopt;
    if constexpr (std::floating_point<T>) {
      closed.second = std::nextafter(static_cast<T>(below), bottom);
    } else if (below <= top) {
      closed.second = static_cast<T>(std::ceil(below)) - 1;
    }
  }
  return closed;
}

}  // namespace

// Not all the bytes of a long double are set, so the bounds are spelled out.
Bytes Interval::description() const {
  const auto text_of = [](const std::optional<long double>& bound) {
    return bound ? fmt::format("{:a}", *bound) : "";
  };
  const auto& [lower, upper] = *this;
  return to_bytes(text_of(lower), text_of(upper));
}

std::vector<LabelRun> runs_within(const Values& values, const Interval& interval,
                                  const RunLayout& layout) {
  const std::int64_t stride = components::row_stride(values, layout);
  // About this many of the layout's cells on, in whole rows of the array unless they are long.
  constexpr std::int64_t lead = 1024;
  const std::int64_t rows = lead / std::max<std::int64_t>(layout.row_cells(), 1);
  const std::size_t ahead = rows > 0 ? rows * values.box().shape()[layout.row_axis()] : lead;
  std::vector<LabelRun> runs;
  values.visit([&]<class T>(std::span<const T> cells) {
    const std::optional<std::pair<T, T>> closed = closed_interval<T>(interval);
    if (!closed) return;
    const auto add_row = BW_DISPATCH(add_runs_of_row<T>);
    layout.for_each_row([&](const Coords& first, std::uint32_t offset) {
      add_row(cells.subspan(Values::offset_in(values.box(), first)), stride, ahead,
              layout.row_cells(), offset, *closed, runs);
    });
  });
  return runs;
}

}  // namespace bw
#endif
