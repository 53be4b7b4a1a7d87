// From cells to runs. This is the only part of labelling that looks at every cell.

#include <fmt/format.h>

#include <bit>
#include <blockwork/algorithms/label.hpp>
#include <cmath>

#include "algorithms/components/strides.hpp"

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

// A bit for each of up to 64 cells. Comparing into bytes lets the compiler use vectors.
template <class T>
[[gnu::always_inline]] inline std::uint64_t bits_within(const T* cells, std::int64_t stride,
                                                        std::uint32_t count, T least, T greatest) {
  static_assert(std::endian::native == std::endian::little);
  std::array<std::uint8_t, 64> within{};
  for (std::uint32_t i = 0; i < count; ++i) {
    const T value = cells[i * stride];
    within[i] = static_cast<int>(value >= least) & static_cast<int>(value <= greatest);
  }
  std::uint64_t bits = 0;
  for (int shift = 0;
       const std::uint64_t bytes : std::bit_cast<std::array<std::uint64_t, 8>>(within)) {
    // The product gathers the lowest bit of each byte in its highest byte.
    bits |= (bytes * 0x0102'0408'1020'4080) >> 56 << shift;
    shift += 8;
  }
  return bits;
}

template <class T>
void add_runs_of_row(const T* cells, std::int64_t stride, std::uint32_t count, std::uint32_t offset,
                     std::pair<T, T> closed, std::vector<LabelRun>& runs) {
  const auto [least, greatest] = closed;
  bool in_run = false;
  std::uint32_t begin = 0;
  // It goes one cell past the row, where the last run ends.
  for (std::uint32_t first = 0; first <= count; first += 64) {
    const std::uint32_t left = std::min(count - first, 64U);
    const std::uint64_t bits =
        stride == 1 && left == 64 ? bits_within(cells + first, 1, 64, least, greatest)
        : left > 0 ? bits_within(cells + first * stride, stride, left, least, greatest)
                   : 0;
    std::uint64_t changes = bits ^ (bits << 1 | (in_run ? 1 : 0));
    for (; changes != 0; changes &= changes - 1, in_run = !in_run) {
      const std::uint32_t at = offset + first + std::countr_zero(changes);
      if (in_run) runs.push_back({begin, at});
      begin = at;
    }
  }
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
  std::vector<LabelRun> runs;
  values.visit([&]<class T>(std::span<const T> cells) {
    const std::optional<std::pair<T, T>> closed = closed_interval<T>(interval);
    if (!closed) return;
    layout.for_each_row([&](const Coords& first, std::uint32_t offset) {
      add_runs_of_row(&cells[Values::offset_in(values.box(), first)], stride, layout.row_cells(),
                      offset, *closed, runs);
    });
  });
  return runs;
}

}  // namespace bw
