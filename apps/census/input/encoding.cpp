#include "census/input/encoding.hpp"

#include <bit>
#include <cmath>
#include <cstring>

#include "census/kernel.hpp"

namespace census {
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

template <class T, bool Swapped>
CENSUS_KERNEL void unpack_as(const std::vector<T>& missing, double scale, double offset,
                             const std::byte* __restrict stored, std::int64_t count,
                             float* __restrict values) {
  if (scale == 1 && offset == 0 && sizeof(T) <= sizeof(float)) {
    for (std::int64_t i = 0; i < count; ++i) {
      values[i] = static_cast<float>(load<T, Swapped>(stored, i));
    }
  } else {
    for (std::int64_t i = 0; i < count; ++i) {
      const auto value = static_cast<double>(load<T, Swapped>(stored, i));
      values[i] = static_cast<float>(value * scale + offset);
    }
  }
  for (const T absent : missing) {
    for (std::int64_t i = 0; i < count; ++i) {
      values[i] = load<T, Swapped>(stored, i) == absent ? undefined : values[i];
    }
  }
}

}  // namespace

std::int64_t Encoding::cell_bytes() const {
  return std::visit([]<class T>(const std::vector<T>&) { return sizeof(T); }, missing);
}

void Encoding::fill_missing(std::byte* stored, std::int64_t count) const {
  std::visit(
      [&]<class T>(const std::vector<T>& list) {
        const T value = list.empty() ? std::numeric_limits<T>::quiet_NaN() : list[0];
        for (std::int64_t i = 0; i < count; ++i)
          std::memcpy(stored + i * sizeof(T), &value, sizeof(T));
      },
      missing);
}

void Encoding::unpack(const std::byte* stored, std::int64_t count, float* values) const {
  std::visit(
      [&]<class T>(const std::vector<T>& list) {
        if (swapped) {
          unpack_as<T, true>(list, scale, offset, stored, count, values);
        } else {
          unpack_as<T, false>(list, scale, offset, stored, count, values);
        }
      },
      missing);
}

}  // namespace census
