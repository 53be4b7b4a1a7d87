#pragma once

// The medians and quantiles of a Reduction. A block that has all the cells of its part of the
// result selects among them. Otherwise each cell of the result has a search.

#include "algorithms/statistics/ranks.hpp"
#include "algorithms/statistics/sums.hpp"

namespace bw::statistics {

// Both take a part that has all of its other statistics.
void select_ranks(const Recipe& recipe, std::span<const Batch> batches, Reduced& part);
void start_searches(const Recipe& recipe, const Sums& sums, Reduced& part);

// The result, from the values at the two ranks of its position. NumPy rounds a median differently
// from the quantile 0.5. Which of two zeros is selected would depend on the blocks.
inline double ranked_result(const Wanted& wanted, const Position& position, double low,
                            double high) {
  if (wanted.statistic == Statistic::quantile) return position.interpolate(low + 0.0, high + 0.0);
  return (position.weight == 0 ? low : (low + high) / 2) + 0.0;
}

// Finds the cells of a box of the result that cells of the grid bear on.
class ResultIndex {
 public:
  ResultIndex(const Recipe& recipe, const Box& result)
      : result_(result), axis_(recipe.groups->axis) {
    for (int axis = axis_ + 1; axis < result.lower.size(); ++axis)
      group_stride_ *= result.shape()[axis];
    step_ = recipe.reduces_rows() ? 0 : 1;
  }

  std::int64_t of(Coords cell, std::int32_t group) const {
    cell[axis_] = result_.lower[axis_];
    return broadcast_offset(result_, cell) + (group - result_.lower[axis_]) * group_stride_;
  }

  // Calls `visit(index, value)` for each cell that is present and in a group.
  void for_each_value(const Batch& batch, const auto& visit) const {
    const std::int64_t group_step = batch.has_one_group_in_a_row() ? 0 : 1;
    batch.values.for_each_row(
        batch.cells, [&, step = step_, stride = group_stride_](const Coords& first, auto row) {
          const std::int32_t* groups = batch.groups_from(first);
          const std::int64_t start = of(first, 0);
          for (std::int64_t i = 0; i < std::ssize(row); ++i) {
            const std::int32_t group = groups[i * group_step];
            if (group >= 0 && !std::isnan(row[i])) visit(start + group * stride + i * step, row[i]);
          }
        });
  }

 private:
  Box result_;
  int axis_;  // of the groups
  std::int64_t group_stride_ = 1;
  std::int64_t step_ = 0;  // from one cell of a row to the next
};

}  // namespace bw::statistics
