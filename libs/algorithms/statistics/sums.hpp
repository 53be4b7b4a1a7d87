#pragma once

// Adds cells to the accumulators of a Reduction::Partial, and reads the results from those.

#include "algorithms/statistics/recipe.hpp"

namespace bw::statistics {

// It refers to its recipe and its partial result, which nothing else may change meanwhile.
class Sums {
 public:
  Sums(const Recipe& recipe, Reduction::Partial& partial, bool searches);

  void add(const Batch& batch);

  // Every statistic, with NaN for medians and quantiles.
  Reduced results() const;
  std::vector<double> results_of(Statistic statistic) const;

 private:
  // Cells that are adjacent along the last axis.
  template <class T>
  struct Row {
    std::span<const T> values;
    const double* weights;
    std::int64_t place;  // that the first bears on
  };

  template <class T>
  void meet(std::int64_t group);
  template <class T>
  void add_run(const Row<T>& row, std::int32_t group);
  template <class Kind, class T>
  void add_scattered(Row<T> row, const std::int32_t* groups, std::size_t accumulator);
  template <class T>
  void add_mixed(const Row<T>& row, const std::int32_t* groups);
  template <class Number>
  void append(Statistic statistic, std::vector<Number>& results) const;

  const Recipe& recipe_;
  Reduction::Partial& partial_;
  std::vector<Accumulator> accumulators_;
  bool reduces_rows_;
  Box places_;
  std::int64_t place_count_;
  std::int64_t first_group_;  // from which the others are counted here
  std::int64_t group_count_;
  int page_bits_;  // a page has 2 to this power of groups

  std::vector<std::uint8_t> is_met_;
  std::vector<void*> planes_;  // for each accumulator and page, once one of its groups is met
};

}  // namespace bw::statistics
