#pragma once

// The order in which a merge tree visits the cells: from the most extreme to the least.

#include <bit>
#include <blockwork/algorithms/persistence.hpp>
#include <cmath>

namespace bw::merge_tree {

// A cell's place in that order. No two cells share one.
struct Level {
  std::uint64_t rank = UINT64_MAX;  // stands for the value; see Ranking
  std::int64_t index = INT64_MAX;

  friend auto operator<=>(const Level&, const Level&) = default;
};
inline constexpr Level never;

// Maps values of any type to whole numbers that are lower for the more extreme, and back.
class Ranking {
 public:
  Ranking(DataType type, Extrema of) : type_(type), flip_(of == Extrema::maxima ? UINT64_MAX : 0) {}

  // Both zeros get one rank. A float keeps its low bits constant, so a radix sort can skip them.
  template <ValueType T>
  std::uint64_t rank_of(T value) const {
    if constexpr (std::is_floating_point_v<T>) {
      const auto magnitude = std::bit_cast<std::uint64_t>(std::abs(static_cast<double>(value)));
      return (value < 0 ? middle - magnitude : middle + magnitude) ^ flip_;
    } else {
      return (static_cast<std::uint64_t>(value) + (std::is_signed_v<T> ? middle : 0)) ^ flip_;
    }
  }

  double value_of(std::uint64_t rank) const {
    const std::uint64_t key = rank ^ flip_;
    if (type_ == data_type_of<std::uint64_t>()) return static_cast<double>(key);
    if (is_whole()) return static_cast<double>(static_cast<std::int64_t>(key - middle));
    return key < middle ? -std::bit_cast<double>(middle - key)
                        : std::bit_cast<double>(key - middle);
  }

  // Whole numbers are subtracted first, since a double cannot tell large neighbors apart.
  double distance(std::uint64_t earlier, std::uint64_t later) const {
    if (is_whole() || earlier == later) return static_cast<double>(later - earlier);
    return std::abs(value_of(earlier) - value_of(later));
  }

  // The death of an extremum that never dies.
  double end() const { return flip_ == 0 ? INFINITY : -INFINITY; }

 private:
  static constexpr std::uint64_t middle = std::uint64_t{1} << 63;

  bool is_whole() const {
    return type_ == data_type_of<std::int64_t>() || type_ == data_type_of<std::uint64_t>();
  }

  DataType type_;
  std::uint64_t flip_;
};

}  // namespace bw::merge_tree
