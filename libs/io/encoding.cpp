#include <algorithm>
#include <bit>
#include <blockwork/io/encoding.hpp>
#include <blockwork/kernel.hpp>
#include <cmath>
#include <cstring>
#include <limits>
#include <optional>
#include <span>

namespace bw {
namespace {

template <class T, bool Swapped>
[[gnu::always_inline]] inline T load(const std::byte* stored, std::int64_t index) {
  T value;
  std::memcpy(&value, stored + index * sizeof(T), sizeof(T));
  if constexpr (!Swapped || sizeof(T) == 1) {
    return value;
  } else if constexpr (sizeof(T) == 2) {
    return std::bit_cast<T>(__builtin_bswap16(std::bit_cast<std::uint16_t>(value)));
  } else if constexpr (sizeof(T) == 4) {
    return std::bit_cast<T>(__builtin_bswap32(std::bit_cast<std::uint32_t>(value)));
  } else {
    return std::bit_cast<T>(__builtin_bswap64(std::bit_cast<std::uint64_t>(value)));
  }
}

// Calls `visit` for each index, and for some of the last ones twice. That spares the compiler's
// vector loop a tail of single cells, which takes as long as all the rest of a short row.
[[gnu::always_inline]] inline void for_each_index(std::int64_t count, const auto& visit) {
  constexpr std::int64_t group = 32;
  if (count < group) {
    for (std::int64_t i = 0; i < count; ++i) visit(i);
    return;
  }
  for (std::int64_t next = 0; next < count; next += group) {
    const std::int64_t first = std::min(next, count - group);
    for (std::int64_t i = 0; i < group; ++i) visit(first + i);
  }
}

template <class T, bool Swapped, class Real>
BW_KERNEL bool unpack_as(std::span<const T> missing, std::optional<std::pair<T, T>> valid,
                         double scale, double offset, const std::byte* __restrict stored,
                         std::int64_t count, Real* __restrict values) {
  constexpr Real nan = std::numeric_limits<Real>::quiet_NaN();
  // Most variables have one missing value, so the first is tested for as the cells are converted.
  // If there is none, the test puts in the place of 1 what was there.
  const bool has_fill = !missing.empty();
  const T fill = has_fill ? missing[0] : T{1};
  const auto convert_with = [&](auto convert) __attribute__((always_inline)) {
    const Real for_fill = has_fill ? nan : static_cast<Real>(convert(fill));
    for_each_index(
        count, [&](std::int64_t i) __attribute__((always_inline)) {
          const T value = load<T, Swapped>(stored, i);
          const Real converted = static_cast<Real>(convert(value));
          values[i] = value == fill ? for_fill : converted;
        });
  };
  if (scale == 1 && offset == 0 && sizeof(T) <= sizeof(Real)) {
    convert_with([](T value) { return value; });
  } else {
    convert_with([=](T value) { return static_cast<double>(value) * scale + offset; });
  }
  for (const T absent : missing.subspan(has_fill ? 1 : 0)) {
    if (std::isnan(absent) || absent == fill) continue;  // NaN equals no cell, and stays what it is
    for_each_index(
        count, [&](std::int64_t i) __attribute__((always_inline)) {
          values[i] = load<T, Swapped>(stored, i) == absent ? nan : values[i];
        });
  }
  if (!valid) return false;
  int has_outliers = 0;
  for_each_index(
      count, [&, range = *valid ](std::int64_t i) __attribute__((always_inline)) {
        const T value = load<T, Swapped>(stored, i);
        const Real unpacked = values[i];
        const int is_outside = (value < range.first) | (value > range.second);
        has_outliers |= is_outside & static_cast<int>(!std::isnan(unpacked));
        values[i] = is_outside != 0 ? nan : unpacked;
      });
  return has_outliers != 0;
}

template <class T>
T nearest(double value) {
  using Limits = std::numeric_limits<T>;
  constexpr T top = Limits::has_infinity ? Limits::infinity() : Limits::max();
  constexpr T bottom = Limits::has_infinity ? -Limits::infinity() : Limits::lowest();
  if (value <= static_cast<double>(Limits::lowest())) return bottom;
  if (value >= static_cast<double>(Limits::max())) return top;
  return static_cast<T>(std::is_integral_v<T> ? std::round(value) : value);
}

// Calls `function(missing, swapped)`, with the type that the cells are meant to have.
auto with_cell_type(const Encoding& encoding, auto function) {
  const auto in_order = [&](auto missing) {
    return encoding.swapped ? function(missing, std::true_type())
                            : function(missing, std::false_type());
  };
  return std::visit(
      [&]<class T>(const std::vector<T>& missing) {
        if constexpr (std::signed_integral<T>) {
          const auto* as_unsigned =
              reinterpret_cast<const std::make_unsigned_t<T>*>(missing.data());
          if (encoding.is_unsigned) return in_order(std::span(as_unsigned, missing.size()));
        }
        return in_order(std::span(missing));
      },
      encoding.missing);
}

template <class Real>
bool unpack_cells(const Encoding& encoding, const std::byte* stored, std::int64_t count,
                  Real* values) {
  return with_cell_type(encoding, [&]<class T, class Swapped>(std::span<const T> missing, Swapped) {
    std::optional<std::pair<T, T>> valid;
    if (std::isfinite(encoding.valid_min) || std::isfinite(encoding.valid_max)) {
      valid = {nearest<T>(encoding.valid_min), nearest<T>(encoding.valid_max)};
    }
    return unpack_as<T, Swapped::value>(missing, valid, encoding.scale, encoding.offset, stored,
                                        count, values) &&
           !encoding.is_range_trusted;
  });
}

}  // namespace

std::int64_t Encoding::cell_bytes() const {
  return std::visit([]<class T>(const std::vector<T>&) { return sizeof(T); }, missing);
}

bool Encoding::unpack(const std::byte* stored, std::int64_t count, float* values) const {
  return unpack_cells(*this, stored, count, values);
}

bool Encoding::unpack(const std::byte* stored, std::int64_t count, double* values) const {
  return unpack_cells(*this, stored, count, values);
}

std::vector<std::pair<std::int64_t, double>> Encoding::contradictions(const std::byte* stored,
                                                                      std::int64_t count) const {
  std::vector<double> valid(count);
  if (!unpack(stored, count, valid.data())) return {};
  std::vector<double> all(count);
  Encoding{missing, scale, offset, swapped, is_unsigned}.unpack(stored, count, all.data());
  std::vector<std::pair<std::int64_t, double>> found;
  for (std::int64_t i = 0; i < count; ++i) {
    if (std::isnan(valid[i]) && std::isfinite(all[i])) found.emplace_back(i, all[i]);
  }
  return found;
}

}  // namespace bw
