#include <bit>

#include "algorithms/statistics/planes.hpp"
#include "algorithms/statistics/reduced_ranks.hpp"

namespace bw {
namespace {

using statistics::Batch;
using statistics::Planes;
using statistics::Recipe;
using statistics::Sums;

// The blocks of all windows that differ from one block only along the reduced axes, in C order.
// Unlike the blocks of one window, they do not depend on the length of the windows.
class BlocksOfAllWindows {
 public:
  BlocksOfAllWindows(const Block& block, const Reduction& reduction)
      : decomposition_(block.decomposition()),
        axis_(decomposition_.grid().windows->axis),
        position_(decomposition_.position(block.id())),
        counts_(decomposition_.blocks()) {
    Coords last_cell = decomposition_.grid().cells;
    for (int axis = 0; axis < last_cell.size(); ++axis) {
      --last_cell[axis];
      if (!reduction.reduces(axis)) counts_[axis] = 1;
    }
    std::int64_t place = 0;
    for (int axis = 0; axis < counts_.size(); ++axis) {
      if (!reduction.reduces(axis)) continue;
      place = place * counts_[axis] + std::exchange(position_[axis], 0);
    }
    const std::int64_t in_one_window = counts_.product();
    counts_[axis_] = decomposition_.window_of(last_cell) * counts_[axis_] +
                     decomposition_.position(decomposition_.owner(last_cell))[axis_] + 1;
    // A power of two makes each share a branch of the merges' fixed tree.
    const auto length = static_cast<std::int64_t>(
        std::bit_ceil(static_cast<std::uint64_t>((counts_.product() - 1) / in_one_window + 1)));
    first_ = place * length;
    count_ = std::clamp<std::int64_t>(counts_.product() - first_, 0, length);
  }

  std::size_t in_share() const { return static_cast<std::size_t>(count_); }

  Box bounds(std::size_t index_in_share) const {
    std::int64_t rest = first_ + static_cast<std::int64_t>(index_in_share);
    Coords position = position_;
    for (int axis = counts_.size() - 1; axis >= 0; --axis) {
      position[axis] += rest % counts_[axis];
      rest /= counts_[axis];
    }
    const std::int64_t window_length = decomposition_.blocks()[axis_];
    const Decomposition window = decomposition_.in_window(position[axis_] / window_length);
    position[axis_] %= window_length;
    return window.bounds(window.block_at(position));
  }

 private:
  Decomposition decomposition_;
  int axis_;         // of the windows
  Coords position_;  // of the first of them
  Coords counts_;
  std::int64_t first_ = 0;
  std::int64_t count_ = 0;
};

Reduction::Partial empty_partial(const Reduction& reduction, const Block& block) {
  const Decomposition& decomposition = block.decomposition();
  if (decomposition.is_outside_windows() &&
      std::ranges::count(reduction.merged_axes(), decomposition.grid().windows->axis) == 0) {
    throw BadInput("a reduction that keeps the axis of the windows must stand inside each_window");
  }
  return {reduction.result_box(decomposition, block.id())};
}

}  // namespace

Values Reduced::values(std::size_t statistic) const {
  return std::visit(
      [&](const auto& all) { return Values(box, all.data() + statistic * box.cells()); }, numbers);
}

Reduction::Reduction(Statistic statistic, const Coords& grid_shape, std::vector<int> axes,
                     std::optional<Groups> groups)
    : Reduction(std::vector{statistic}, grid_shape, std::move(axes),
                ReductionOptions{std::move(groups)}) {}

Reduction::Reduction(const std::vector<Statistic>& statistics, const Coords& grid_shape,
                     std::vector<int> axes, ReductionOptions options)
    : recipe_(
          std::make_shared<Recipe>(statistics, grid_shape, std::move(axes), std::move(options))) {}

const Coords& Reduction::grid_shape() const { return recipe_->shape; }
const std::vector<int>& Reduction::axes() const { return recipe_->axes; }
bool Reduction::reduces(int axis) const { return recipe_->reduces(axis); }
std::size_t Reduction::result_count() const { return recipe_->wanted.size(); }
Box Reduction::result_box(const Box& cells) const { return recipe_->result_box(cells); }

Box Reduction::result_box(const Decomposition& decomposition, BlockId block) const {
  return result_box(recipe_->share_of(decomposition, decomposition.bounds(block)));
}

Coords Reduction::result_shape() const {
  return result_box({grid_shape(), recipe_->divided_shape()}).upper;
}

Bytes Reduction::description() const {
  const auto described = [](const std::optional<Field>& field) {
    return field ? field->description() : Bytes();
  };
  const auto& [of_cell, count, axis, field, classes, vary, are_zero] = *recipe_->groups;
  std::vector<Bytes> lists;
  for (const auto& [own, edges, labels] : classes)
    lists.push_back(to_bytes(described(own), edges, labels));
  for (const auto& [statistic, fraction] : recipe_->wanted)
    lists.push_back(to_bytes(statistic, fraction));
  return to_bytes(grid_shape(), axes(), of_cell, count, axis, described(field), vary, are_zero,
                  lists, described(recipe_->weights), recipe_->divides_groups);
}

std::vector<int> Reduction::merged_axes() const {
  std::vector<int> merged = axes();
  if (recipe_->divides_groups) std::erase(merged, recipe_->groups->axis);
  return merged;
}

void Reduction::check_fits(const Decomposition& decomposition, const Field* field) const {
  const Grid& grid = decomposition.grid();
  const bool merges_windows =
      grid.windows && std::ranges::count(merged_axes(), grid.windows->axis) > 0;
  const bool may_differ =
      field != nullptr && !merges_windows && grid.cells.size() == grid_shape().size();
  if (!may_differ && (grid.cells != grid_shape() || recipe_->divides_groups)) {
    throw BadInput("a reduction was made for another shape than that of the job's grid");
  }
  if (field == nullptr) return;
  if (field->shape() != grid_shape()) {
    detail::check_field_fits(*field, decomposition);
    throw BadInput("a reduction was made for another shape than that of its field");
  }
  const auto check = [&](const std::optional<Field>& other) {
    if (other && other->shape() == field->shape()) field->check_matches(*other);
  };
  check(recipe_->weights);
  check(recipe_->groups->field);
  for (const Classes& classes : recipe_->groups->classes) check(classes.field);
}

bool Reduction::is_local(const Decomposition& decomposition) const {
  const Grid& grid = decomposition.grid();
  const auto is_divided = [&](int axis) {
    return decomposition.blocks()[axis] > 1 || (grid.windows && grid.windows->axis == axis);
  };
  if (std::ranges::any_of(merged_axes(), is_divided)) return false;
  if (!recipe_->has_ranks() || recipe_->divides_groups) return true;
  const Decomposition first = grid.windows ? decomposition.in_window(0) : decomposition;
  for (std::uint32_t block = 0; block < first.block_count(); ++block) {
    if (recipe_->share_of(first, first.bounds(BlockId{block})).cells() > statistics::max_held_cells)
      return false;
  }
  return true;
}

bool Reduction::searches(const Decomposition& decomposition) const {
  return recipe_->has_ranks() && !is_local(decomposition);
}

std::map<std::int32_t, Reduction::Partial::Page> Reduction::Partial::comparable_pages() const {
  using statistics::Variance;
  std::map<std::int32_t, Page> comparable = pages;
  if (variance_index < 0) return comparable;
  for (auto& [number, page] : comparable) {
    const auto planes = Planes<Variance>::in(page.sums.at(variance_index));
    for (std::size_t cell = 0; cell < planes.stride; ++cell) {
      planes.set(cell, Variance::about_the_mean(planes.get(cell)));
    }
  }
  return comparable;
}

Reduced Reduction::reduce_locally(const BlockCells& cells) const {
  Partial partial = empty_partial(*this, cells.block);
  Sums sums(*recipe_, partial, /*searches=*/false);
  std::vector<Batch> held;
  recipe_->for_each_batch(cells, [&](const Batch& batch) {
    sums.add(batch);
    if (recipe_->has_ranks()) held.push_back(batch);
  });
  Reduced part = sums.results();
  select_ranks(*recipe_, held, part);
  return part;
}

Reduction::Partial Reduction::sum_up(const BlockCells& cells) const {
  const auto sum_of = [&](const auto&... source) {
    Partial partial = empty_partial(*this, cells.block);
    Sums sums(*recipe_, partial, /*searches=*/true);
    recipe_->for_each_batch(source..., [&](const Batch& batch) { sums.add(batch); });
    return partial;
  };
  if (cells.field == nullptr || !cells.block.decomposition().is_outside_windows())
    return sum_of(cells);

  // The length of the windows follows the workers, so no sum may go by the windows.
  Partial empty = empty_partial(*this, cells.block);
  const BlocksOfAllWindows blocks(cells.block, *this);
  const auto fold = [&](const auto& self, std::size_t first, std::size_t count) -> Partial {
    if (count == 1) return sum_of(*cells.field, blocks.bounds(first));
    const std::size_t half = detail::left_branch(count);
    Partial earlier = self(self, first, half);
    merge(earlier, self(self, first + half, count - half));
    return earlier;
  };
  if (blocks.in_share() == 0) return empty;
  return fold(fold, 0, blocks.in_share());
}

void Reduction::merge(Partial& earlier, Partial later) const {
  if (!earlier.type) earlier.type = later.type;
  earlier.variance_index = std::max(earlier.variance_index, later.variance_index);
  earlier.pages.merge(later.pages);  // the pages that both have stay in `later`
  const auto accumulators = recipe_->accumulators(/*searches=*/true);
  for (auto& entry : later.pages) {
    Partial::Page& to = earlier.pages.at(entry.first);
    Partial::Page& from = entry.second;
    std::ranges::transform(to.is_met, from.is_met, to.is_met.begin(), std::bit_or());
    for (std::size_t i = 0; i < accumulators.size(); ++i) {
      statistics::with_kind_of(from.sums[i], accumulators[i], [&]<class Kind>(Kind) {
        merge_each(Planes<Kind>::in(to.sums[i]), Planes<Kind>::in(from.sums[i]));
      });
    }
  }
}

Reduced Reduction::finish(Partial partial) const {
  const Sums sums(*recipe_, partial, /*searches=*/true);
  Reduced part = sums.results();
  if (recipe_->has_ranks()) start_searches(*recipe_, sums, part);
  return part;
}

}  // namespace bw
