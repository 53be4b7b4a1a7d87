#include <bit>
#include <blockwork/io/encoding.hpp>
#include <blockwork/kernel.hpp>
#include <cmath>
#include <cstring>
#include <limits>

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
BW_KERNEL void unpack_as(const std::vector<T>& missing, double scale, double offset,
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

template <class Real>
void unpack_cells(const Encoding& encoding, const std::byte* stored, std::int64_t count,
                  Real* values) {
  std::visit(
      [&]<class T>(const std::vector<T>& missing) {
        if (encoding.swapped) {
          unpack_as<T, true>(missing, encoding.scale, encoding.offset, stored, count, values);
        } else {
          unpack_as<T, false>(missing, encoding.scale, encoding.offset, stored, count, values);
        }
      },
      encoding.missing);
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
