#include <fmt/format.h>

#include <bit>
#include <blockwork/algorithms/reduce.hpp>
#include <blockwork/kernel.hpp>

#include "algorithms/statistics/accumulators.hpp"

namespace bw {
namespace {

// An array of one kind of accumulator; see accumulators.hpp.
template <class Kind>
struct Planes {
  using Sums = typename Kind::Sums;
  using Number = typename Sums::value_type;
  static constexpr std::size_t count = Kind::empty.size();

  static std::vector<Number> make(std::size_t cells) {
    std::vector<Number> numbers;
    numbers.reserve(count * cells);
    for (const Number number : Kind::empty) numbers.insert(numbers.end(), cells, number);
    return numbers;
  }
  static Planes in(Numbers& numbers) {
    auto* typed = std::get_if<std::vector<Number>>(&numbers);
    if (typed == nullptr) throw BadInput("blocks gave a reduction cells of different types");
    return {typed->data(), typed->size() / count};
  }

  [[gnu::always_inline]] Sums get(std::size_t cell) const {
    Sums sums;
    for (std::size_t i = 0; i < count; ++i) sums[i] = first[i * stride + cell];
    return sums;
  }
  [[gnu::always_inline]] void set(std::size_t cell, const Sums& sums) const {
    for (std::size_t i = 0; i < count; ++i) first[i * stride + cell] = sums[i];
  }
  Planes from(std::size_t cell) const { return {first + cell, stride}; }

  Number* first;
  std::size_t stride;
};

template <class Kind, class T>
[[gnu::always_inline]] inline void add_each_inline(Planes<Kind> to, const T* row,
                                                   std::size_t size) {
#pragma GCC ivdep
  for (std::size_t i = 0; i < size; ++i) {
    typename Kind::Sums sums = to.get(i);
    Kind::add(sums, row[i]);
    to.set(i, sums);
  }
}

template <class Kind>
[[gnu::always_inline]] inline void merge_each_inline(Planes<Kind> to, Planes<Kind> later,
                                                     std::size_t size) {
#pragma GCC ivdep
  for (std::size_t i = 0; i < size; ++i) {
    typename Kind::Sums sums = to.get(i);
    Kind::merge(sums, later.get(i));
    to.set(i, sums);
  }
}

// Adds each cell of a row to its own accumulator.
template <class Kind, class T>
BW_KERNEL void add_each(Planes<Kind> to, std::span<const T> row) {
  add_each_inline(to, row.data(), row.size());
}

template <class Kind>
BW_KERNEL void merge_each(Planes<Kind> to, Planes<Kind> later) {
  merge_each_inline(to, later, to.stride);
}

// Adds all cells of a row to the first accumulator. A long row goes through a fixed number of
// lanes, so that the order of the additions is the same on every processor.
template <class Kind, class T>
BW_KERNEL void add_all(Planes<Kind> to, std::span<const T> row) {
  constexpr std::size_t lane_count = 16;
  typename Kind::Sums sums = to.get(0);
  std::size_t next = 0;
  if (row.size() >= 4 * lane_count) {
    std::array<typename Planes<Kind>::Number, Planes<Kind>::count * lane_count> numbers{};
    const Planes<Kind> lanes{numbers.data(), lane_count};
    for (std::size_t lane = 0; lane < lane_count; ++lane) lanes.set(lane, Kind::empty);
    for (; next + lane_count <= row.size(); next += lane_count) {
      add_each_inline(lanes, &row[next], lane_count);
    }
    for (std::size_t half = lane_count / 2; half > 0; half /= 2) {
      merge_each_inline(lanes, lanes.from(half), half);
    }
    Kind::merge(sums, lanes.get(0));
  }
  for (; next < row.size(); ++next) Kind::add(sums, row[next]);
  to.set(0, sums);
}

// Calls `use` with the kind of accumulator for a statistic of cells of type T.
template <class T>
void with_kind(Statistic statistic, const auto& use) {
  switch (statistic) {
    case Statistic::sum:
      return use(statistics::Total());
    case Statistic::mean:
      return use(statistics::Mean());
    case Statistic::standard_deviation:
      return use(statistics::StandardDeviation());
    case Statistic::min:
      return use(statistics::Extreme<T, true>());
    case Statistic::max:
      return use(statistics::Extreme<T, false>());
    case Statistic::count:
      return use(statistics::Count<std::int64_t>());
    case Statistic::count_or_nan:
      return use(statistics::Count<double>());
  }
}

// The same for the accumulators that `numbers` holds.
void with_kind_of(const Numbers& numbers, Statistic statistic, const auto& use) {
  std::visit([&]<class T>(const std::vector<T>&) { with_kind<T>(statistic, use); }, numbers);
}

// The offset in a box's array of the cell that stands for `cell`: an axis of length 1 is broadcast.
std::int64_t broadcast_offset(const Box& box, Coords cell) {
  for (int axis = 0; axis < cell.size(); ++axis) {
    if (box.upper[axis] - box.lower[axis] == 1) cell[axis] = box.lower[axis];
  }
  return Values::offset_in(box, cell);
}

// Calls `visit(group, cells)` for each run of a row's cells that are in one group.
template <class T>
void for_each_run(const Array<std::int32_t>* groups, const Coords& first, std::span<const T> row,
                  const auto& visit) {
  if (groups == nullptr) return visit(0, row);
  const Box& box = groups->box();
  const std::int32_t* group = &groups->values()[broadcast_offset(box, first)];
  const bool is_constant = box.shape()[first.size() - 1] == 1;
  for (std::size_t begin = 0, end = 0; begin < row.size(); begin = end) {
    end = is_constant ? row.size() : begin + 1;
    while (end < row.size() && group[end] == group[begin]) ++end;
    if (group[begin] >= 0) visit(group[begin], row.subspan(begin, end - begin));
  }
}

Array<std::int32_t> read_groups(const Groups& groups, const Box& cells) {
  Array<std::int32_t> of_cell(cells);
  groups.field->read(cells).for_each_row(cells, [&](const Coords& first, auto row) {
    std::ranges::transform(row, &of_cell[first], [&](auto value) {
      const auto group = static_cast<double>(value);
      if (group >= -1 && group < groups.count) return static_cast<std::int32_t>(group);
      throw BadInput(fmt::format("a cell's group is {}, and must be from 0 to {}, or -1", group,
                                 groups.count - 1));
    });
  });
  return of_cell;
}

void check_groups(const Groups& groups, const Reduction& reduction) {
  if (groups.field) {
    if (groups.field->shape() == reduction.grid_shape() && reduction.reduces(groups.axis)) return;
    throw BadInput("a field of groups must have the grid's shape, and their axis must be reduced");
  }
  const Box& box = groups.of_cell.box();
  bool fits = box.lower.size() == reduction.grid_shape().size() && reduction.reduces(groups.axis);
  for (int axis = 0; fits && axis < box.lower.size(); ++axis) {
    const bool spans = box.upper[axis] == reduction.grid_shape()[axis] && reduction.reduces(axis);
    fits = box.lower[axis] == 0 && (box.upper[axis] == 1 || spans);
  }
  if (!fits) throw BadInput("groups must span some reduced axes, and have length 1 along the rest");
  const auto [least, greatest] = std::ranges::minmax(groups.of_cell.values());
  if (least < -1 || greatest >= groups.count || greatest < 0) {
    throw BadInput(
        fmt::format("each cell's group must be from 0 to {}, or -1, and one at least "
                    "must not be -1",
                    groups.count - 1));
  }
}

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

}  // namespace

Values Reduced::values() const {
  return std::visit([&](const auto& all) { return Values(box, all.data()); }, numbers);
}

Reduction::Reduction(Statistic statistic, const Coords& grid_shape, std::vector<int> axes,
                     std::optional<Groups> groups)
    : statistic_(statistic), grid_shape_(grid_shape), axes_(std::move(axes)) {
  if (axes_.empty()) throw BadInput("a reduction needs an axis to reduce");
  for (const int axis : axes_) {
    if (axis >= 0 && axis < grid_shape.size() && std::ranges::count(axes_, axis) == 1) continue;
    throw BadInput(fmt::format("a reduction names axis {} twice, or the grid lacks it", axis));
  }
  if (!groups) return;
  check_groups(*groups, *this);
  groups_ = std::make_shared<const Groups>(*std::move(groups));
  const auto all = groups_->of_cell.values();
  for (std::size_t i = 1; i < all.size(); ++i) group_changes_ += all[i] != all[i - 1] ? 1 : 0;
}

Box Reduction::result_box(const Box& cells) const {
  Box box = cells;
  for (const int axis : axes_) {
    box.lower[axis] = 0;
    box.upper[axis] = groups_ && groups_->axis == axis ? groups_->count : 1;
  }
  return box;
}

Bytes Reduction::description() const {
  if (!groups_) return to_bytes(statistic_, grid_shape_, axes_);
  const auto& [of_cell, count, axis, field] = *groups_;
  return to_bytes(statistic_, grid_shape_, axes_, of_cell, count, axis,
                  field ? field->description() : Bytes());
}

Coords Reduction::result_shape() const { return result_box({grid_shape_, grid_shape_}).upper; }

// An upper bound on the size of all blocks' partial results together.
std::int64_t Reduction::partial_bytes(const Coords& blocks) const {
  std::int64_t bytes = 0;
  with_kind<double>(statistic_, [&]<class Kind>(Kind) { bytes = sizeof Kind::empty; });
  if (groups_ && groups_->field) return bytes * result_shape().product() * blocks.product();
  std::int64_t sharers = 1;
  std::int64_t sharers_of_a_run = 1;  // of cells in one group
  for (int axis = 0; axis < blocks.size(); ++axis) {
    (reduces(axis) ? sharers : bytes) *= reduces(axis) ? blocks[axis] : grid_shape_[axis];
    const bool is_constant = groups_ && groups_->of_cell.box().upper[axis] == 1;
    if (reduces(axis) && is_constant) sharers_of_a_run *= blocks[axis];
  }
  return bytes * std::min(sharers * (groups_ ? groups_->count : 1),
                          sharers + sharers_of_a_run * group_changes_);
}

void Reduction::check_fits(const Decomposition& decomposition) const {
  if (decomposition.grid().cells == grid_shape_) return;
  throw BadInput("a reduction was made for another shape than that of the job's grid");
}

void Reduction::check_groups_match(const Field& field) const {
  if (groups_ && groups_->field) field.check_matches(*groups_->field);
}

std::map<std::int32_t, Numbers> Reduction::Partial::comparable_sums() const {
  using statistics::StandardDeviation;
  std::map<std::int32_t, Numbers> comparable = sums;
  if (statistic != Statistic::standard_deviation) return comparable;
  for (auto& [group, numbers] : comparable) {
    const auto planes = Planes<StandardDeviation>::in(numbers);
    for (std::size_t cell = 0; cell < planes.stride; ++cell) {
      planes.set(cell, StandardDeviation::about_the_mean(planes.get(cell)));
    }
  }
  return comparable;
}

Reduction::Partial Reduction::start(const Block& block) const {
  const Decomposition& decomposition = block.decomposition();
  if (decomposition.is_outside_windows() && !reduces(decomposition.grid().windows->axis)) {
    throw BadInput("a reduction that keeps the axis of the windows must stand inside each_window");
  }
  Partial partial{result_box(block.bounds()), {}, statistic_};
  if (groups_) partial.box.upper[groups_->axis] = 1;
  return partial;
}

void Reduction::add(Partial& partial, const Values& values, const Box& cells) const {
  const bool reduces_rows = reduces(grid_shape_.size() - 1);
  const bool reads_groups = groups_ && groups_->field;
  const auto read = reads_groups ? read_groups(*groups_, cells) : Array<std::int32_t>();
  const Array<std::int32_t>* groups = reads_groups ? &read : groups_ ? &groups_->of_cell : nullptr;
  values.for_each_row(cells, [&]<class T>(const Coords& first, std::span<const T> row) {
    const std::int64_t offset = broadcast_offset(partial.box, first);
    with_kind<T>(statistic_, [&]<class Kind>(Kind) {
      for_each_run(groups, first, row, [&](std::int32_t group, std::span<const T> run) {
        const auto [found, is_new] = partial.sums.try_emplace(group);
        if (is_new) found->second = Planes<Kind>::make(partial.box.cells());
        const auto sums = Planes<Kind>::in(found->second).from(offset);
        reduces_rows ? add_all(sums, run) : add_each(sums, run);
      });
    });
  });
}

// The length of the windows follows the workers, so no sum may go by the windows.
Reduction::Partial Reduction::add_share(const Field& field, const Block& block) const {
  Partial empty = start(block);
  const BlocksOfAllWindows blocks(block, *this);
  const auto fold = [&](const auto& self, std::size_t first, std::size_t count) -> Partial {
    if (count == 1) {
      Partial partial = empty;
      field.for_each_batch(blocks.bounds(first),
                           [&](const Values& batch) { add(partial, batch, batch.box()); });
      return partial;
    }
    const std::size_t half = detail::left_branch(count);
    Partial earlier = self(self, first, half);
    merge(earlier, self(self, first + half, count - half));
    return earlier;
  };
  if (blocks.in_share() == 0) return empty;
  return fold(fold, 0, blocks.in_share());
}

void Reduction::merge(Partial& earlier, Partial later) const {
  earlier.sums.merge(later.sums);  // the groups that both have stay in `later`
  for (auto& entry : later.sums) {
    with_kind_of(entry.second, statistic_, [&]<class Kind>(Kind) {
      merge_each(Planes<Kind>::in(earlier.sums.at(entry.first)), Planes<Kind>::in(entry.second));
    });
  }
}

Reduced Reduction::finish(Partial partial) const {
  Reduced reduced{result_box(partial.box), {}};
  if (partial.sums.empty()) {  // in a window that has no cells here, or none in any group
    reduced.numbers = std::vector<double>(reduced.box.cells(), std::nan(""));
    if (statistic_ == Statistic::count)
      reduced.numbers = std::vector<std::int64_t>(reduced.box.cells());
    return reduced;
  }
  const std::int64_t group_count = groups_ ? groups_->count : 1;
  std::int64_t run = 1;  // so many cells of one group are adjacent in the result
  for (int axis = groups_ ? groups_->axis : 0; axis < grid_shape_.size(); ++axis) {
    run *= partial.box.shape()[axis];
  }
  with_kind_of(partial.sums.begin()->second, statistic_, [&]<class Kind>(Kind) {
    using Number = typename Planes<Kind>::Number;
    std::vector<Number> all(reduced.box.cells(), std::numeric_limits<Number>::quiet_NaN());
    for (auto& [group, numbers] : partial.sums) {
      const auto sums = Planes<Kind>::in(numbers);
      for (std::int64_t first = 0; first < partial.box.cells(); first += run) {
        Number* out = &all[first * group_count + group * run];
        for (std::int64_t i = 0; i < run; ++i) out[i] = Kind::result(sums.get(first + i));
      }
      numbers = {};
    }
    reduced.numbers = std::move(all);
  });
  return reduced;
}

}  // namespace bw
