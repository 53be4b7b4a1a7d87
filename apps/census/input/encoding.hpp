#pragma once

#include <cstddef>
#include <cstdint>
#include <variant>
#include <vector>

namespace census {

// How one variable's numbers are stored. Blocks hold and swap them in this form, so that packed
// input stays small, and unpack each row just before it is used.
struct Encoding {
  template <class... Numbers>
  using ListOfOne = std::variant<std::vector<Numbers>...>;

  // The values that mean "missing". Their type is the variable's.
  ListOfOne<float, double, std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t,
            std::uint32_t, std::int64_t, std::uint64_t>
      missing;
  double scale = 1;
  double offset = 0;
  bool swapped = false;  // the byte order is not this processor's

  std::int64_t cell_bytes() const;

  // Sets cells, in this processor's byte order, to a value that is missing.
  void fill_missing(std::byte* stored, std::int64_t count) const;

  // Missing values come out as `undefined`.
  void unpack(const std::byte* stored, std::int64_t count, float* values) const;
};

}  // namespace census
