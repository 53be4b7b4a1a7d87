#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <utility>
#include <variant>
#include <vector>

namespace bw {

// The type in which a variable or an attribute is stored. Only numbers can be read as cells.
enum class DataType : std::uint8_t {
  float32,
  float64,
  int8,
  uint8,
  int16,
  uint16,
  int32,
  uint32,
  int64,
  uint64,
  text,
  other,
};

constexpr bool is_number(DataType type) { return type < DataType::text; }

// How the stored cells of one variable in one file turn into values, by the CF conventions.
struct Encoding {
  template <class... Numbers>
  using ListOfOne = std::variant<std::vector<Numbers>...>;

  // The stored values that mean "missing". The alternative that it holds is the stored type, in the
  // order of DataType.
  ListOfOne<float, double, std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t,
            std::uint32_t, std::int64_t, std::uint64_t>
      missing;
  double scale = 1;
  double offset = 0;
  bool swapped = false;      // the byte order is not this processor's
  bool is_unsigned = false;  // `_Unsigned` says that the signed type holds unsigned numbers
  // From `valid_range`, `valid_min` and `valid_max`, as stored.
  double valid_min = -std::numeric_limits<double>::infinity();
  double valid_max = std::numeric_limits<double>::infinity();
  // Whether the user has said that all cells outside the range are missing. If not, one that is
  // finite and is none of `missing` contradicts the range.
  bool is_range_trusted = false;

  DataType type() const { return static_cast<DataType>(missing.index()); }
  std::int64_t cell_bytes() const;

  // Computes `stored * scale + offset` in float64 for `count` adjacent cells, and rounds it to the
  // type of `values`. A missing cell becomes NaN. So does one outside the valid range, and the
  // result is true if such a cell may contradict it. `stored` need not be aligned.
  bool unpack(const std::byte* stored, std::int64_t count, float* values) const;
  bool unpack(const std::byte* stored, std::int64_t count, double* values) const;
  // The index and the unpacked value of each of those cells that contradicts the valid range.
  std::vector<std::pair<std::int64_t, double>> contradictions(const std::byte* stored,
                                                              std::int64_t count) const;

  friend bool operator==(const Encoding&, const Encoding&) = default;
};

}  // namespace bw
