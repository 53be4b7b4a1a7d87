// The blocks of a job that only reduces. Dividing a kept axis costs nothing unless it splits
// chunks, which several workers must then share. Dividing a reduced axis multiplies the partial
// results.

#include <set>

#include "algorithms/statistics/planes.hpp"
#include "algorithms/statistics/recipe.hpp"
#include "base/arithmetic.hpp"

namespace bw {
namespace {

using statistics::Recipe;

// Several blocks for each worker even out the load, and let survivors share a dead machine's.
constexpr std::int64_t blocks_per_worker = 4;
constexpr std::int64_t min_block_cells = 1 << 16;
constexpr std::int64_t min_row_cells = 512;  // of an input that can be divided anywhere

// Partial results are allocated, serialized and merged, which is worth it only if they are small
// beside the input. A worker may hold several at once.
constexpr std::int64_t min_cells_per_partial_byte = 12;
constexpr std::int64_t partials_in_a_workers_memory = 8;
// If they would be too large, this many workers share each chunk before all of them do.
constexpr std::int64_t few_sharers = 4;

// Quantiles are quickest in blocks that hold all of their cells, twice over and perhaps as doubles.
// Blocks that follow the chunks may be larger than planned, so these are well below the limit.
constexpr std::int64_t usual_held_cells = statistics::max_held_cells / 4;
constexpr std::int64_t room_for_each_held_cell = 8;

// A block that has whole groups reads each run of their positions by itself, which must be long
// enough to hide the cost of a call. It needs no merge, so its sums may as well fit a cache.
constexpr std::int64_t min_run_cells = 1 << 14;
constexpr std::int64_t usual_local_bytes = 8 << 20;

// Near equal parts, of whole chunks if there are enough of those.
std::vector<std::int64_t> boundaries_of(std::int64_t parts, std::int64_t cells,
                                        std::span<const std::int64_t> chunk_boundaries) {
  const std::int64_t chunks = std::ssize(chunk_boundaries) + 1;
  std::vector<std::int64_t> boundaries;
  for (std::int64_t i = 1; i < parts; ++i) {
    boundaries.push_back(parts <= chunks ? chunk_boundaries[chunks * i / parts - 1]
                                         : cells * i / parts);
  }
  return boundaries;
}

// Of the accumulators for one cell of the result.
std::int64_t accumulator_bytes(const Recipe& recipe) {
  std::int64_t bytes = 0;
  for (const auto accumulator : recipe.accumulators(/*searches=*/true)) {
    statistics::with_kind<double>(accumulator,
                                  [&]<class Kind>(Kind) { bytes += sizeof Kind::empty; });
  }
  return bytes;
}

// From one cell of `of_cell` to the next.
std::int64_t count_changes(const Groups& groups) {
  const auto all = groups.of_cell.values();
  std::int64_t changes = 0;
  for (std::size_t i = 1; i < all.size(); ++i) changes += all[i] != all[i - 1] ? 1 : 0;
  return changes;
}

bool are_read_by_blocks(const Groups& groups) { return groups.field || !groups.classes.empty(); }

bool has_groups_along_one_axis(const Recipe& recipe) {
  const Groups& groups = *recipe.groups;
  const std::int64_t length = recipe.shape[groups.axis];
  return !are_read_by_blocks(groups) && groups.of_cell.box().cells() == length &&
         groups.of_cell.box().upper[groups.axis] == length;
}

class GridChooser {
 public:
  GridChooser(const Recipe& recipe, const Reduction::Chunks& boundaries, const Resources& resources)
      : recipe_(recipe),
        groups_(*recipe.groups),
        shape_(recipe.shape),
        boundaries_(boundaries),
        cells_(shape_.product()),
        group_changes_(count_changes(groups_)),
        chunks_(shape_),
        blocks_(std::vector<std::int64_t>(shape_.size(), 1)) {
    const std::int64_t workers = std::max(resources.workers, 1);
    const std::int64_t max_blocks = std::max<std::int64_t>(cells_ / min_block_cells, 1);
    needed_ = std::min(workers * std::max(resources.machines, 1), max_blocks);
    wanted_ = std::min(blocks_per_worker * needed_, max_blocks);
    room_bytes_ = std::max<std::int64_t>(
        static_cast<std::int64_t>(resources.memory_bytes / workers / partials_in_a_workers_memory),
        room_for_each_held_cell);
    max_held_cells_ = std::min(statistics::max_held_cells, room_bytes_ / room_for_each_held_cell);
    const int last = shape_.size() - 1;
    chunks_[last] = std::max<std::int64_t>(chunks_[last] / min_row_cells, 1);
    for (int axis = 0; axis < std::ssize(boundaries); ++axis)
      chunks_[axis] = std::ssize(boundaries[axis]) + 1;
  }

  // The workers must be evenly busy with whole groups and whole chunks, and a chunk must serve few
  // of the groups, since it waits in memory for the blocks of all that it serves.
  bool should_divide_groups() const {
    if (!has_groups_along_one_axis(recipe_) || groups_.count < 2) return false;
    const std::int64_t length = shape_[groups_.axis];
    if (cells_ / (group_changes_ + 1) < min_run_cells) return false;
    if (largest_group() * groups_.count > 2 * length) return false;
    if (most_groups_in_a_chunk() > std::max(groups_.count / 8, 1)) return false;
    if (recipe_.has_ranks())
      return can_hold(cells_ / along_kept_axes(shape_) / length * largest_group());
    // Plain input can be divided along the kept axes at no cost, which is as good for a small
    // result.
    if (boundaries_.empty() && partial_bytes() < cells_ / min_cells_per_partial_byte) return false;
    const std::int64_t units = groups_.count * along_kept_axes(chunks_);
    return 4 * units >= 3 * divide_up(units, needed_) * needed_;
  }

  Grid divide_groups() {
    const std::int64_t bytes = accumulator_bytes(recipe_) * along_kept_axes(shape_) * groups_.count;
    std::int64_t to_fit = bytes / room_bytes_ + 1;
    if (recipe_.has_ranks()) to_fit = std::max(to_fit, blocks_that_hold());
    blocks_[groups_.axis] = std::min<std::int64_t>(
        groups_.count, std::max({wanted_, to_fit, bytes / usual_local_bytes}));
    divide(false, chunks_, std::max(wanted_, to_fit));
    divide(false, shape_, std::max(needed_ / 2, to_fit));
    Grid chosen = grid();
    if (!boundaries_.empty())
      chosen.boundaries[groups_.axis] = boundaries_of(blocks_[groups_.axis], groups_.count, {});
    return chosen;
  }

  Grid divide_cells() {
    const bool holds = recipe_.has_ranks() && can_hold(cells_ / along_kept_axes(shape_));
    const std::int64_t to_fit =
        std::max(partial_bytes() / room_bytes_ + 1, holds ? blocks_that_hold() : 1);
    divide(false, chunks_, std::max(wanted_, to_fit));
    divide(false, shape_, to_fit);

    const Coords kept = blocks_;
    const auto max_partial_bytes =
        std::min(cells_ / min_cells_per_partial_byte, room_bytes_ * needed_);
    for (std::int64_t goal = wanted_; !holds && goal * few_sharers >= needed_; goal /= 2) {
      divide(true, chunks_, goal);
      if (partial_bytes() <= max_partial_bytes) break;
      blocks_ = kept;
    }
    divide(false, shape_, needed_);
    if (!holds) divide(true, shape_, needed_);
    return grid();
  }

 private:
  std::int64_t along_kept_axes(const Coords& counts) const {
    std::int64_t product = 1;
    for (int axis = 0; axis < shape_.size(); ++axis)
      product *= recipe_.reduces(axis) ? 1 : counts[axis];
    return product;
  }

  // Whether blocks should hold their cells, of which `series` bear on one cell of the result.
  bool can_hold(std::int64_t series) const {
    return series <= max_held_cells_ && 2 * (cells_ / series) >= needed_;
  }
  std::int64_t blocks_that_hold() const {
    return cells_ / std::min(max_held_cells_, usual_held_cells) + 1;
  }

  std::int64_t largest_group() const {
    std::vector<std::int64_t> sizes(groups_.count);
    for (const std::int32_t group : groups_.of_cell.values()) {
      if (group >= 0) ++sizes[group];
    }
    return std::ranges::max(sizes);
  }

  std::int64_t most_groups_in_a_chunk() const {
    if (boundaries_.empty()) return 1;
    std::vector<std::int64_t> ends = boundaries_[groups_.axis];
    ends.push_back(shape_[groups_.axis]);
    const auto all = groups_.of_cell.values().begin();
    std::int64_t most = 0;
    std::int64_t begin = 0;
    for (const std::int64_t end : ends) {
      most = std::max(most, std::ssize(std::set(all + std::exchange(begin, end), all + end)));
    }
    return most;
  }

  // An upper bound on the size of all blocks' partial results together.
  std::int64_t partial_bytes() const {
    const std::int64_t bytes = accumulator_bytes(recipe_) * along_kept_axes(shape_);
    const std::int64_t sharers = blocks_.product() / along_kept_axes(blocks_);
    if (are_read_by_blocks(groups_)) return bytes * sharers * groups_.count;
    std::int64_t sharers_of_a_run = 1;  // of cells in one group
    for (const int axis : recipe_.axes) {
      if (groups_.of_cell.box().upper[axis] == 1) sharers_of_a_run *= blocks_[axis];
    }
    return bytes * std::min(sharers * groups_.count, sharers + sharers_of_a_run * group_changes_);
  }

  // Makes up to `goal` blocks, by dividing the reduced or the kept axes up to `limits`.
  void divide(bool reduced, const Coords& limits, std::int64_t goal) {
    for (int axis = 0; axis < shape_.size(); ++axis) {
      const std::int64_t others = blocks_.product() / blocks_[axis];
      if (recipe_.reduces(axis) != reduced) continue;
      blocks_[axis] = std::max(blocks_[axis], std::min(divide_up(goal, others), limits[axis]));
    }
  }

  Grid grid() const {
    Grid chosen{.cells = recipe_.divided_shape(), .blocks = blocks_};
    for (int axis = 0; axis < std::ssize(boundaries_); ++axis) {
      chosen.boundaries.push_back(boundaries_of(blocks_[axis], shape_[axis], boundaries_[axis]));
    }
    return chosen;
  }

  const Recipe& recipe_;
  const Groups& groups_;
  const Coords& shape_;
  const Reduction::Chunks& boundaries_;
  std::int64_t cells_;
  std::int64_t group_changes_;
  Coords chunks_;
  Coords blocks_;
  std::int64_t needed_ = 0;  // blocks, to keep all workers busy
  std::int64_t wanted_ = 0;
  std::int64_t room_bytes_ = 0;  // for one partial result
  std::int64_t max_held_cells_ = 0;
};

}  // namespace

Grid Reduction::choose_grid(const Chunks& chunk_boundaries, const Resources& resources) const {
  GridChooser chooser(*recipe_, chunk_boundaries, resources);
  return recipe_->divides_groups ? chooser.divide_groups() : chooser.divide_cells();
}

bool Reduction::should_divide_groups(const Chunks& chunk_boundaries,
                                     const Resources& resources) const {
  return GridChooser(*recipe_, chunk_boundaries, resources).should_divide_groups();
}

Reduction Reduction::dividing_groups() const {
  if (!has_groups_along_one_axis(*recipe_))
    throw BadInput("blocks can divide only groups that lie along one axis");
  const auto recipe = std::make_shared<Recipe>(*recipe_);
  recipe->divides_groups = true;
  Reduction dividing = *this;
  dividing.recipe_ = recipe;
  return dividing;
}

}  // namespace bw
