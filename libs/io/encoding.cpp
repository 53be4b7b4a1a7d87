#include <algorithm>
#include <bit>
#include <blockwork/io/encoding.hpp>
#include <blockwork/kernel.hpp>
#include <cmath>
#include <cstring>
#include <limits>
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

template <class T, bool Swapped, class Real>
BW_KERNEL void unpack_as(std::span<const T> missing, double scale, double offset,
                         const std::byte* __restrict stored, std::int64_t count,
                         Real* __restrict values) {
  if (scale == 1 && offset == 0 && sizeof(T) <= sizeof(Real)) {
    for (std::int64_t i = 0; i < count; ++i) {
      values[i] = static_cast<Real>(load<T, Swapped>(stored, i));
    }
  } else {
    for (std::int64_t i = 0; i < count; ++i) {
      const auto value = static_cast<double>(load<T, Swapped>(stored, i));
      values[i] = static_cast<Real>(value * scale + offset);
    }
  }
  constexpr Real nan = std::numeric_limits<Real>::quiet_NaN();
  for (const T absent : missing) {
    if (std::isnan(absent)) continue;  // it equals no cell, and stays what it is
    for (std::int64_t i = 0; i < count; ++i) {
      values[i] = load<T, Swapped>(stored, i) == absent ? nan : values[i];
    }
  }
}

template <class T, bool Swapped, class Real>
BW_KERNEL void mask_outside(T least, T greatest, const std::byte* __restrict stored,
                            std::int64_t count, Real* __restrict values) {
  constexpr Real nan = std::numeric_limits<Real>::quiet_NaN();
  for (std::int64_t i = 0; i < count; ++i) {
    const T value = load<T, Swapped>(stored, i);
    values[i] = ((value < least) | (value > greatest)) ? nan : values[i];
  }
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
void unpack_cells(const Encoding& encoding, const std::byte* stored, std::int64_t count,
                  Real* values) {
  with_cell_type(encoding, [&]<class T, class Swapped>(std::span<const T> missing, Swapped) {
    unpack_as<T, Swapped::value>(missing, encoding.scale, encoding.offset, stored, count, values);
    if (std::isfinite(encoding.valid_min) || std::isfinite(encoding.valid_max)) {
      mask_outside<T, Swapped::value>(nearest<T>(encoding.valid_min),
                                      nearest<T>(encoding.valid_max), stored, count, values);
    }
  });
}

}  // namespace

std::int64_t Encoding::cell_bytes() const {
  return std::visit([]<class T>(const std::vector<T>&) { return sizeof(T); }, missing);
}

void Encoding::unpack(const std::byte* stored, std::int64_t count, float* values) const {
  unpack_cells(*this, stored, count, values);
}

void Encoding::unpack(const std::byte* stored, std::int64_t count, double* values) const {
  unpack_cells(*this, stored, count, values);
}

}  // namespace bw
