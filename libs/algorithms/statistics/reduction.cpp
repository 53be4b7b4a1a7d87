#include <fmt/format.h>

#include <blockwork/algorithms/reduce.hpp>

#include "algorithms/statistics/group_runs.hpp"
#include "algorithms/statistics/planes.hpp"
#include "base/arithmetic.hpp"

namespace bw {
namespace {

using statistics::Accumulator;
using statistics::Planes;

void check_groups(const Groups& groups, const Reduction& reduction) {
  if (!reduction.reduces(groups.axis)) throw BadInput("the axis of the groups must be reduced");
  if (groups.field) {
    if (groups.field->shape() == reduction.grid_shape()) return;
    throw BadInput("a field of groups must have the grid's shape");
  }
  const Box& box = groups.of_cell.box();
  bool fits = box.lower.size() == reduction.grid_shape().size();
  for (int axis = 0; fits && axis < box.lower.size(); ++axis) {
    fits = box.lower[axis] == 0 &&
           (box.upper[axis] == 1 || box.upper[axis] == reduction.grid_shape()[axis]);
  }
  if (!fits) throw BadInput("groups must span some axes, and have length 1 along the rest");
  const auto [least, greatest] = std::ranges::minmax(groups.of_cell.values());
  if (least < -1 || greatest >= groups.count || greatest < 0) {
    throw BadInput(
        fmt::format("each cell's group must be from 0 to {}, or -1, and one at least "
                    "must not be -1",
                    groups.count - 1));
  }
}

void check_weights(const Field& weights, const Coords& grid_shape) {
  const auto fits = [](std::int64_t own, std::int64_t grid) { return own == grid || own == 1; };
  const int last = grid_shape.size() - 1;
  if (std::ranges::equal(weights.shape(), grid_shape, fits) &&
      weights.shape()[last] == grid_shape[last]) {
    return;
  }
  throw BadInput("weights must have the grid's shape, or length 1 along axes other than the last");
}

Values read_weights(const Field& field, Box box) {
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    if (field.shape()[axis] > 1) continue;
    box.lower[axis] = 0;
    box.upper[axis] = 1;
  }
  Values weights = field.read(box);
  if (field.type() != DataType::float64) weights = Values::of(weights.to_array<double>(box));
  const auto has_nan = [](auto all) {
    double found = 0;  // as a double, so that the loop is vectorized
    for (const auto weight : all) found = std::isnan(weight) ? 1 : found;
    return found > 0;
  };
  if (weights.visit(has_nan)) throw BadInput("a weight is NaN: replace those with 0");
  return weights;
}

std::int64_t bytes_of(const std::vector<Reduction::Cells>& held) {
  std::int64_t bytes = 0;
  for (const Reduction::Cells& cells : held) {
    bytes += cells.values().visit([](auto all) { return std::ssize(std::as_bytes(all)); });
  }
  return bytes;
}

}  // namespace

Values Reduced::values(std::size_t statistic) const {
  return std::visit(
      [&](const auto& all) { return Values(box, all.data() + statistic * box.cells()); }, numbers);
}

Values Reduction::Cells::values() const {
  return std::visit([&](const auto& all) { return Values(box, all.data()); }, numbers);
}

Reduction::Reduction(std::vector<Statistic> statistics, const Coords& grid_shape,
                     std::vector<int> axes, std::optional<Groups> groups,
                     std::optional<Field> weights)
    : statistics_(std::move(statistics)),
      grid_shape_(grid_shape),
      axes_(std::move(axes)),
      weights_(std::move(weights)) {
  if (statistics_.empty()) throw BadInput("a reduction needs a statistic");
  if (axes_.empty()) throw BadInput("a reduction needs an axis to reduce");
  for (const int axis : axes_) {
    if (axis >= 0 && axis < grid_shape.size() && std::ranges::count(axes_, axis) == 1) continue;
    throw BadInput(fmt::format("a reduction names axis {} twice, or the grid lacks it", axis));
  }
  if (weights_) check_weights(*weights_, grid_shape_);
  if (weights_ && has(Statistic::median)) throw BadInput("a median takes no weights");
  const auto need = [&](Statistic statistic) {
    const Accumulator accumulator = accumulator_for(statistic);
    if (std::ranges::count(accumulators_, accumulator) == 0) accumulators_.push_back(accumulator);
  };
  for (const Statistic statistic : statistics_) need(statistic);
  if (has(Statistic::median)) {
    need(Statistic::min);
    need(Statistic::max);
  }
  if (!groups) return;
  check_groups(*groups, *this);
  groups_ = std::make_shared<const Groups>(*std::move(groups));
  const auto all = groups_->of_cell.values();
  for (std::size_t i = 1; i < all.size(); ++i) group_changes_ += all[i] != all[i - 1] ? 1 : 0;
}

// Statistics share an accumulator only where that changes no bit of them.
Accumulator Reduction::accumulator_for(Statistic statistic) const {
  const bool has_mean = has(Statistic::mean) || (has(Statistic::sum) && has(Statistic::count));
  switch (statistic) {
    case Statistic::sum:
    case Statistic::mean:
      return weights_   ? Accumulator::weighted_mean
             : has_mean ? Accumulator::mean
                        : Accumulator::total;
    case Statistic::standard_deviation:
    case Statistic::variance:
      return weights_ ? Accumulator::weighted_variance : Accumulator::variance;
    case Statistic::min:
      return Accumulator::min;
    case Statistic::max:
      return Accumulator::max;
    case Statistic::count:
    case Statistic::median:
      break;
  }
  return has_mean && !weights_ ? Accumulator::mean : Accumulator::count;
}

Box Reduction::result_box(const Box& cells) const {
  Box box = cells;
  for (const int axis : axes_) {
    box.lower[axis] = 0;
    box.upper[axis] = groups_ && groups_->axis == axis ? groups_->count : 1;
  }
  return box;
}

Coords Reduction::result_shape() const { return result_box({grid_shape_, grid_shape_}).upper; }

// Of the accumulators for one cell of the result.
std::int64_t Reduction::accumulator_bytes() const {
  std::int64_t bytes = 0;
  for (const Accumulator accumulator : accumulators_) {
    statistics::with_kind<double>(accumulator,
                                  [&]<class Kind>(Kind) { bytes += sizeof Kind::empty; });
  }
  return bytes;
}

// An upper bound on the size of all blocks' partial results together.
std::int64_t Reduction::partial_bytes(const Coords& blocks) const {
  std::int64_t bytes = accumulator_bytes();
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

void Reduction::check_fits(const Decomposition& decomposition, const Field* field) const {
  const Grid& grid = decomposition.grid();
  const bool may_differ =
      field != nullptr && !grid.windows && grid.cells.size() == grid_shape_.size();
  if ((field != nullptr && field->shape() != grid_shape_) ||
      (!may_differ && grid.cells != grid_shape_)) {
    throw BadInput("a reduction was made for another shape than that of its cells");
  }
}

Box Reduction::cells_of(const Decomposition& decomposition, BlockId block) const {
  Box box = decomposition.bounds(block);
  for (int axis = 0; axis < grid_shape_.size(); ++axis) {
    const std::int64_t length = decomposition.grid().cells[axis];
    if (length == grid_shape_[axis]) continue;
    box.lower[axis] = divide_up(box.lower[axis] * grid_shape_[axis], length);
    box.upper[axis] = divide_up(box.upper[axis] * grid_shape_[axis], length);
  }
  return box;
}

Reduction::Partial Reduction::sum_up(const Block& block, const Batches& batches,
                                     bool selects_medians) const {
  const Decomposition& decomposition = block.decomposition();
  if (decomposition.is_outside_windows() && !reduces(decomposition.grid().windows->axis)) {
    throw BadInput("a reduction that keeps the axis of the windows must stand inside each_window");
  }
  Partial partial{.box = result_box(cells_of(decomposition, block.id()))};
  if (groups_) partial.box.upper[groups_->axis] = 1;
  const bool selects = has(Statistic::median) && selects_medians;
  const bool may_hold = !selects && !weights_ && !(groups_ && groups_->field) &&
                        !decomposition.grid().windows &&
                        is_small_beside(partial, cells_of(decomposition, block.id()).cells() * 8);
  batches([&](Values values, const Box& cells) {
    // An integer has no NaN for a place at which a group has no cells.
    if (groups_ && groups_->vary_along_kept_axes && values.type() != DataType::float32 &&
        values.type() != DataType::float64) {
      values = Values::of(values.to_array<double>(cells));
    }
    values.visit([&]<class T>(std::span<const T>) { partial.type = std::vector<T>(); });
    Array<std::int32_t> groups = read_groups(cells);
    if (!may_hold) add(partial, values, cells, groups);
    if (!may_hold && !selects) return;
    Cells& held = partial.held.emplace_back(Cells{cells, *partial.type, std::move(groups)});
    values.for_each_row(cells, [&]<class T>(const Coords&, std::span<const T> row) {
      auto& all = std::get<std::vector<T>>(held.numbers);
      all.reserve(cells.cells());
      all.insert(all.end(), row.begin(), row.end());
    });
  });
  if (selects) select_medians(partial);
  return partial;
}

bool Reduction::is_small_beside(const Partial& partial, std::int64_t bytes) const {
  return bytes < partial.box.cells() * accumulator_bytes();
}

Array<std::int32_t> Reduction::read_groups(const Box& cells) const {
  if (!groups_ || !groups_->field) return {};
  const Groups& groups = *groups_;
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

const Array<std::int32_t>* Reduction::groups_or(const Array<std::int32_t>& read) const {
  return !groups_ ? nullptr : groups_->field ? &read : &groups_->of_cell;
}

void Reduction::add(Partial& partial, const Values& values, const Box& cells,
                    const Array<std::int32_t>& groups) const {
  const std::optional<Values> weights =
      weights_ ? std::optional(read_weights(*weights_, cells)) : std::nullopt;
  const auto* all_weights = static_cast<const double*>(
      weights ? weights->visit([](auto all) -> const void* { return all.data(); }) : nullptr);
  const auto add_run = [&]<class T>(const statistics::Run& run, std::span<const T> row) {
    const auto [found, is_new] = partial.sums.try_emplace(run.group);
    const double* its_weights =
        weights ? all_weights + statistics::broadcast_offset(weights->box(), run.row) + run.begin
                : nullptr;
    for (std::size_t i = 0; i < accumulators_.size(); ++i) {
      statistics::with_kind<T>(
          accumulators_[i], [&, &all = found->second, is_new = is_new]<class Kind>(Kind) {
            if (is_new) all.emplace_back(Planes<Kind>::make(partial.box.cells()));
            const auto sums = Planes<Kind>::in(all[i]).from(run.offset);
            reduces_rows() ? add_all(sums, row, its_weights) : add_each(sums, row, its_weights);
          });
    }
  };
  statistics::for_each_run(values, cells, groups_or(groups), partial.box, reduces_rows(), add_run);
}

void Reduction::add_held(Partial& partial, std::vector<Cells>& held) const {
  for (const Cells& cells : std::exchange(held, {}))
    add(partial, cells.values(), cells.box, cells.groups);
}

void Reduction::merge(Partial& earlier, Partial later) const {
  if (!earlier.type) earlier.type = later.type;
  if (earlier.medians.empty()) earlier.medians = std::move(later.medians);
  if (earlier.sums.empty() && later.sums.empty() &&
      is_small_beside(earlier, bytes_of(earlier.held) + bytes_of(later.held))) {
    std::ranges::move(later.held, std::back_inserter(earlier.held));
    return;
  }
  add_held(earlier, earlier.held);
  add_held(earlier, later.held);
  earlier.sums.merge(later.sums);  // the groups that both have stay in `later`
  for (auto& entry : later.sums) {
    for (std::size_t i = 0; i < accumulators_.size(); ++i) {
      statistics::with_kind_of(entry.second[i], accumulators_[i], [&]<class Kind>(Kind) {
        merge_each(Planes<Kind>::in(earlier.sums.at(entry.first)[i]),
                   Planes<Kind>::in(entry.second[i]));
      });
    }
  }
}

// Calls `visit(from, to, count)` for each run of one group's cells that is adjacent in the result:
// with its offsets in the box of a Partial, and in that of the result.
void Reduction::for_each_place(const Box& box, std::int32_t group, const Place& visit) const {
  std::int64_t run = 1;
  for (int axis = groups_ ? groups_->axis : 0; axis < grid_shape_.size(); ++axis) {
    run *= groups_ && axis == groups_->axis ? 1 : box.shape()[axis];
  }
  const std::int64_t cells = result_box(box).cells() / group_count();
  for (std::int64_t first = 0; first < cells; first += run) {
    visit(first, first * group_count() + group * run, run);
  }
}

// Writes one statistic of the groups that have been met, in the order of the result.
template <class Number>
void Reduction::write_results(Partial& partial, Statistic statistic, Number* results) const {
  const Accumulator accumulator = accumulator_for(statistic);
  const auto index = std::ranges::find(accumulators_, accumulator) - accumulators_.begin();
  for (auto& entry : partial.sums) {
    statistics::with_kind_of(entry.second[index], accumulator, [&]<class Kind>(Kind) {
      const auto sums = Planes<Kind>::in(entry.second[index]);
      for_each_place(partial.box, entry.first, [&](auto from, auto to, auto count) {
        for (std::int64_t i = 0; i < count; ++i) {
          results[to + i] = static_cast<Number>(Kind::result(sums.get(from + i), statistic));
        }
      });
    });
  }
}

std::vector<double> Reduction::results_of(Partial& partial, Statistic statistic) const {
  std::vector<double> results(result_box(partial.box).cells());
  write_results(partial, statistic, results.data());
  return results;
}

Reduced Reduction::finish(Partial partial) const {
  add_held(partial, partial.held);
  Reduced reduced{result_box(partial.box), std::vector<double>()};
  const auto is_extreme = [](Statistic one) {
    return one == Statistic::min || one == Statistic::max;
  };
  if (partial.type && std::ranges::all_of(statistics_, is_extreme)) reduced.numbers = *partial.type;
  if (statistics_ == std::vector{Statistic::count}) reduced.numbers = std::vector<std::int64_t>();
  if (has(Statistic::median) && partial.medians.empty() && partial.type)
    reduced.searches = start_searches(partial);
  const std::int64_t cells = reduced.box.cells();
  const auto fill = [&]<class Number>(std::vector<Number>& all) {
    all.reserve(cells * statistics_.size());
    for (const Statistic statistic : statistics_) {
      if (statistic == Statistic::median && !partial.medians.empty()) {
        all.insert(all.end(), partial.medians.begin(), partial.medians.end());
        continue;
      }
      const bool starts_at_zero =
          statistic == Statistic::count ||
          (statistic == Statistic::sum && groups_ && groups_->vary_along_kept_axes);
      all.resize(all.size() + cells, starts_at_zero ? 0 : std::numeric_limits<Number>::quiet_NaN());
      if (statistic != Statistic::median)
        write_results(partial, statistic, all.data() + all.size() - cells);
    }
  };
  std::visit(fill, reduced.numbers);
  return reduced;
}

}  // namespace bw
