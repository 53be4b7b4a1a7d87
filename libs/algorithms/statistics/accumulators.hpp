#pragma once

// How each statistic is accumulated. An accumulator is a few numbers. An array of accumulators is
// stored as one plane for each of those, `stride` apart, so that loops over it can be vectorized.

#include <algorithm>
#include <array>
#include <blockwork/algorithms/reduce.hpp>
#include <cmath>
#include <cstdint>
#include <limits>

namespace bw::statistics {

enum class Accumulator : std::uint8_t {
  total,
  count,
  mean,
  weighted_mean,
  variance,
  weighted_variance,
  min,
  max
};

template <class Number>
struct Sum {
  using Sums = std::array<Number, 1>;
  static constexpr Sums empty{};

  static void merge(Sums& sums, const Sums& later) { sums[0] += later[0]; }
  static Number result(const Sums& sums, Statistic) { return sums[0]; }
};

struct Total : Sum<double> {
  static void add(Sums& sums, auto value) {
    sums[0] += std::isnan(value) ? 0 : static_cast<double>(value);
  }
};

struct Count : Sum<std::int64_t> {
  static void add(Sums& sums, auto value) { sums[0] += std::isnan(value) ? 0 : 1; }
};

struct Mean {
  using Sums = std::array<double, 2>;  // the total and the count
  static constexpr Sums empty{};

  static void add(Sums& sums, auto value) {
    merge(sums, {std::isnan(value) ? 0 : static_cast<double>(value), std::isnan(value) ? 0. : 1.});
  }
  static void merge(Sums& sums, const Sums& later) {
    sums = {sums[0] + later[0], sums[1] + later[1]};
  }
  static double result(const Sums& sums, Statistic statistic) {
    if (statistic != Statistic::mean) return sums[statistic == Statistic::sum ? 0 : 1];
    return sums[1] == 0 ? std::numeric_limits<double>::quiet_NaN() : sums[0] / sums[1];
  }
};

// Its count is the sum of the weights.
struct WeightedMean : Mean {
  static void add(Sums& sums, auto value, double weight) {
    const bool is_absent = std::isnan(value);
    merge(sums, {is_absent ? 0 : static_cast<double>(value) * weight, is_absent ? 0 : weight});
  }
};

// Sums of squares lose all precision if the mean is large beside the spread. So values are summed
// as differences from an origin: the first of them, and after a merge their mean (Chan et al.
// 1983).
struct Variance {
  using Sums =
      std::array<double, 4>;  // the count, the origin, and the differences and their squares
  static constexpr Sums empty{};

  static void add(Sums& sums, auto stored) {
    const auto value = static_cast<double>(stored);
    const bool is_absent = std::isnan(value);
    const double origin = sums[0] == 0 && !is_absent ? value : sums[1];
    const double difference = is_absent ? 0 : value - origin;
    sums = {sums[0] + (is_absent ? 0 : 1), origin, sums[2] + difference,
            sums[3] + difference * difference};
  }
  static void merge(Sums& sums, const Sums& later) {
    const double count = sums[0] + later[0];
    const double gap = (later[1] - sums[1]) + (later[2] / later[0] - sums[2] / sums[0]);
    const double offset = sums[2] / sums[0] + gap * (later[0] / count);
    const double origin = sums[1] + offset;
    const double rounded_off = offset - (origin - sums[1]);
    const Sums both{count, origin, rounded_off * count,
                    squares(sums) + squares(later) + gap * gap * (sums[0] * later[0] / count) +
                        rounded_off * rounded_off * count};
    for (std::size_t i = 0; i < sums.size(); ++i) {
      sums[i] = later[0] == 0 ? sums[i] : count == later[0] ? later[i] : both[i];
    }
  }
  static double result(const Sums& sums, Statistic statistic) {
    const double variance = std::max(squares(sums) / sums[0], 0.0);
    return statistic == Statistic::variance ? variance : std::sqrt(variance);
  }
  // Without the origin's rounding error, which differs wholly from one grouping to the next.
  static Sums about_the_mean(const Sums& sums) {
    return sums[0] == 0 ? empty : Sums{sums[0], sums[1] + sums[2] / sums[0], 0, squares(sums)};
  }

 private:
  // The sum of the squared differences from the mean.
  static double squares(const Sums& sums) { return sums[3] - sums[2] * sums[2] / sums[0]; }
};

// Weights may be negative, and then any part of them may sum to 0. So the origin stays at the first
// value that has a weight, and a merge divides by nothing.
struct WeightedVariance {
  using Sums = std::array<double, 4>;  // as those of Variance, weighted
  static constexpr Sums empty{0, std::numeric_limits<double>::quiet_NaN(), 0, 0};

  static void add(Sums& sums, auto stored, double weight) {
    const auto value = static_cast<double>(stored);
    const bool is_absent = std::isnan(value) || weight == 0;
    const double origin = std::isnan(sums[1]) && !is_absent ? value : sums[1];
    const double difference = is_absent ? 0 : value - origin;
    sums = {sums[0] + (is_absent ? 0 : weight), origin, sums[2] + weight * difference,
            sums[3] + weight * difference * difference};
  }
  static void merge(Sums& sums, const Sums& later) {
    const double gap = std::isnan(sums[1]) || std::isnan(later[1]) ? 0 : later[1] - sums[1];
    sums = {sums[0] + later[0], std::isnan(sums[1]) ? later[1] : sums[1],
            sums[2] + (later[2] + gap * later[0]),
            sums[3] + (later[3] + gap * (2 * later[2] + gap * later[0]))};
  }
  static double result(const Sums& sums, Statistic statistic) {
    if (sums[0] == 0) return std::numeric_limits<double>::quiet_NaN();
    double variance = (sums[3] - sums[2] * sums[2] / sums[0]) / sums[0];
    const bool is_rounding = variance < 0 && variance > -1e-12 * std::abs(sums[3] / sums[0]);
    if (is_rounding) variance = 0;
    return statistic == Statistic::variance ? variance : std::sqrt(variance);
  }
};

template <class T, bool IsMin>
struct Extreme {
  using Limits = std::numeric_limits<T>;
  using Sums = std::array<T, 1>;
  static constexpr Sums empty{Limits::has_quiet_NaN ? Limits::quiet_NaN()
                              : IsMin               ? Limits::max()
                                                    : Limits::min()};

  static void add(Sums& sums, T value) {
    const bool is_beyond = IsMin ? value < sums[0] : value > sums[0];
    sums[0] = is_beyond || std::isnan(sums[0]) ? value : sums[0];
  }
  static void merge(Sums& sums, const Sums& later) { add(sums, later[0]); }
  static T result(const Sums& sums, Statistic) { return sums[0]; }
};

}  // namespace bw::statistics
