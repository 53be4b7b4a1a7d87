#pragma once

// What a Reduction computes, and how a block reads the cells for it.

#include "algorithms/statistics/accumulators.hpp"
#include "algorithms/statistics/classifier.hpp"

namespace bw::statistics {

// A block finds quantiles in one reading if it has no more cells than this.
inline constexpr std::int64_t max_held_cells = 1 << 24;

// The offset in a box's array of the cell that stands for `cell`: an axis of length 1 is broadcast.
inline std::int64_t broadcast_offset(const Box& box, const Coords& cell) {
  std::int64_t offset = 0;
  for (int axis = 0; axis < cell.size(); ++axis) {
    const std::int64_t length = box.upper[axis] - box.lower[axis];
    if (length > 1) offset = offset * length + cell[axis] - box.lower[axis];
  }
  return offset;
}

// One of a reduction's results.
struct Wanted {
  Statistic statistic;
  double fraction = 0.5;

  bool is_ranked() const {
    return statistic == Statistic::median || statistic == Statistic::quantile;
  }
};

// Some of a block's cells, and their groups.
struct Batch {
  Values values;
  Box cells;
  std::shared_ptr<const Array<std::int32_t>> groups;  // of length 1 where they do not vary

  const std::int32_t* groups_from(const Coords& cell) const {
    return &groups->values()[broadcast_offset(groups->box(), cell)];
  }
  bool has_one_group_in_a_row() const {
    const int last = cells.lower.size() - 1;
    return groups->box().upper[last] - groups->box().lower[last] == 1;
  }
};

struct Recipe {
  using Visit = std::function<void(const Batch&)>;

  Recipe(const std::vector<Statistic>& statistics, const Coords& grid_shape,
         std::vector<int> reduced_axes, ReductionOptions options);

  bool reduces(int axis) const { return std::ranges::count(axes, axis) > 0; }
  bool reduces_rows() const { return reduces(shape.size() - 1); }
  bool has(Statistic statistic) const {
    return std::ranges::count(wanted, statistic, &Wanted::statistic) > 0;
  }
  bool has_ranks() const { return std::ranges::any_of(wanted, &Wanted::is_ranked); }
  // Whether a sum or a count must be made NaN wherever there are no values.
  bool marks_empty_places() const;
  Accumulator accumulator_for(Statistic statistic) const;
  // If it `searches`, they include those with which a search begins.
  std::vector<Accumulator> accumulators(bool searches) const;

  // What the job's blocks divide: the cells, but perhaps with the groups in place of their axis.
  Coords divided_shape() const;
  Box share_of(const Decomposition& decomposition, const Box& bounds) const;
  Box result_box(const Box& share) const;
  // The part of a box of the result that one group has.
  Box places_in(Box result) const;

  void for_each_batch(const Reduction::BlockCells& cells, const Visit& visit) const;
  void for_each_batch(const Field& field, const Box& share, const Visit& visit) const;

  std::vector<Wanted> wanted;
  Coords shape;
  std::vector<int> axes;
  std::shared_ptr<const Groups> groups;  // all cells are in one if none were given
  std::optional<Field> weights;
  bool divides_groups = false;

 private:
  void check_groups() const;
  Batch batch_of(const Values& values, const Box& cells) const;

  std::vector<Classifier> classifiers_;
};

}  // namespace bw::statistics
