#include "algorithms/statistics/recipe.hpp"

#include <fmt/format.h>

#include "base/arithmetic.hpp"

namespace bw::statistics {
namespace {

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

bool broadcasts_to(const Coords& own, const Coords& grid) {
  return std::ranges::equal(own, grid,
                            [](std::int64_t a, std::int64_t b) { return a == b || a == 1; });
}

std::vector<Wanted> wanted_of(const std::vector<Statistic>& statistics,
                              const std::vector<double>& fractions) {
  std::vector<Wanted> wanted;
  for (const Statistic statistic : statistics) {
    if (statistic != Statistic::quantile) {
      wanted.push_back({statistic});
      continue;
    }
    if (fractions.empty()) throw BadInput("a quantile needs a fraction, from 0 to 1");
    for (const double fraction : fractions) {
      const bool fits = fraction >= 0 && fraction <= 1;
      if (!fits)
        throw BadInput(fmt::format("a quantile must be from 0 to 1, and not {}", fraction));
      wanted.push_back({statistic, fraction});
    }
  }
  if (wanted.empty()) throw BadInput("a reduction needs a statistic");
  return wanted;
}

Groups one_group(int rank, int axis) {
  const auto corner = [&](std::int64_t value) { return Coords(std::vector(rank, value)); };
  return {Array<std::int32_t>({corner(0), corner(1)}), 1, axis};
}

}  // namespace

Recipe::Recipe(const std::vector<Statistic>& statistics, const Coords& grid_shape,
               std::vector<int> reduced_axes, ReductionOptions options)
    : wanted(wanted_of(statistics, options.fractions)),
      shape(grid_shape),
      axes(std::move(reduced_axes)),
      weights(std::move(options.weights)) {
  if (axes.empty()) throw BadInput("a reduction needs an axis to reduce");
  for (const int axis : axes) {
    if (axis >= 0 && axis < shape.size() && std::ranges::count(axes, axis) == 1) continue;
    throw BadInput(fmt::format("a reduction names axis {} twice, or the grid lacks it", axis));
  }
  if (weights && has_ranks()) throw BadInput("a median or a quantile takes no weights");
  if (weights && !broadcasts_to(weights->shape(), shape)) {
    throw BadInput("weights must have the grid's length along each axis, or length 1");
  }
  groups = std::make_shared<const Groups>(options.groups
                                              ? *std::move(options.groups)
                                              : one_group(shape.size(), std::ranges::min(axes)));
  for (const Classes& classes : groups->classes) classifiers_.emplace_back(classes);
  check_groups();
}

void Recipe::check_groups() const {
  const auto check_shape = [&](const std::optional<Field>& field) {
    if (field && field->shape() != shape)
      throw BadInput("a field of groups must have the grid's shape");
  };
  if (!reduces(groups->axis)) throw BadInput("the axis of the groups must be reduced");
  check_shape(groups->field);
  double combinations = 1;
  for (const Classes& classes : groups->classes) check_shape(classes.field);
  for (const Classifier& classifier : classifiers_) combinations *= classifier.count();
  if (!classifiers_.empty() && (groups->field || combinations != groups->count)) {
    throw BadInput(
        "groups of classes have no `field`, and their count is that of the combinations");
  }
  if (groups->field || !classifiers_.empty()) return;
  const Box& box = groups->of_cell.box();
  bool fits = box.shape() == box.upper && broadcasts_to(box.upper, shape);
  for (int axis = 0; fits && axis < shape.size(); ++axis) {
    fits = box.upper[axis] == 1 || reduces(axis) || groups->vary_along_kept_axes;
  }
  if (!fits) throw BadInput("groups must span some reduced axes, and have length 1 along the rest");
  const auto [least, greatest] = std::ranges::minmax(groups->of_cell.values());
  if (least < -1 || greatest >= groups->count || greatest < 0) {
    throw BadInput(fmt::format(
        "each cell's group must be from 0 to {}, or -1, and one at least must not be -1",
        groups->count - 1));
  }
}

bool Recipe::marks_empty_places() const {
  return groups->vary_along_kept_axes && !groups->empty_sums_are_zero &&
         (has(Statistic::sum) || has(Statistic::count_or_nan));
}

// Statistics share an accumulator only where that changes no bit of them.
Accumulator Recipe::accumulator_for(Statistic statistic) const {
  const bool counts = has(Statistic::count) || has(Statistic::count_or_nan) || marks_empty_places();
  const bool has_mean = has(Statistic::mean) || (has(Statistic::sum) && counts);
  switch (statistic) {
    case Statistic::sum:
    case Statistic::mean:
      if (weights) return Accumulator::weighted_mean;
      return has_mean ? Accumulator::mean : Accumulator::total;
    case Statistic::standard_deviation:
    case Statistic::variance:
      return weights ? Accumulator::weighted_variance : Accumulator::variance;
    case Statistic::min:
      return Accumulator::min;
    case Statistic::max:
      return Accumulator::max;
    default:
      return has_mean && !weights ? Accumulator::mean : Accumulator::count;
  }
}

std::vector<Accumulator> Recipe::accumulators(bool searches) const {
  std::vector<Accumulator> all;
  const auto need = [&](Statistic statistic) {
    const Accumulator accumulator = accumulator_for(statistic);
    if (std::ranges::count(all, accumulator) == 0) all.push_back(accumulator);
  };
  for (const Wanted& one : wanted) {
    if (!one.is_ranked()) need(one.statistic);
  }
  if (marks_empty_places()) need(Statistic::count);
  if (searches && has_ranks()) {
    for (const Statistic one : {Statistic::count, Statistic::min, Statistic::max}) need(one);
  }
  return all;
}

Coords Recipe::divided_shape() const {
  Coords divided = shape;
  if (divides_groups) divided[groups->axis] = groups->count;
  return divided;
}

Box Recipe::share_of(const Decomposition& decomposition, const Box& bounds) const {
  const Coords divided = divided_shape();
  Box share = bounds;
  for (int axis = 0; axis < shape.size(); ++axis) {
    const std::int64_t length = decomposition.grid().cells[axis];
    if (length == divided[axis]) continue;
    share.lower[axis] = divide_up(bounds.lower[axis] * divided[axis], length);
    share.upper[axis] = divide_up(bounds.upper[axis] * divided[axis], length);
  }
  return share;
}

Box Recipe::result_box(const Box& share) const {
  Box box = share;
  for (const int axis : axes) {
    if (divides_groups && axis == groups->axis) continue;
    box.lower[axis] = 0;
    box.upper[axis] = axis == groups->axis ? groups->count : 1;
  }
  return box;
}

Box Recipe::places_in(Box result) const {
  result.upper[groups->axis] = result.lower[groups->axis] + 1;
  return result;
}

Batch Recipe::batch_of(const Values& values, const Box& cells) const {
  Batch batch{values, cells, {groups, &groups->of_cell}};
  if (groups->field) {
    batch.groups = std::make_shared<Array<std::int32_t>>(read_groups(*groups, cells));
  } else if (!classifiers_.empty()) {
    const auto found = std::make_shared<Array<std::int32_t>>(cells);
    for (std::size_t i = 0; i < classifiers_.size(); ++i) {
      const std::optional<Field>& field = groups->classes[i].field;
      classifiers_[i].refine(*found, field ? field->read(cells) : values);
    }
    batch.groups = found;
  }
  // An integer has no NaN for a place at which a group has no cells.
  const bool are_integers = values.type() == DataType::int64 || values.type() == DataType::uint64;
  if (groups->vary_along_kept_axes && are_integers)
    batch.values = Values::of(values.to_array<double>(cells));
  return batch;
}

void Recipe::for_each_batch(const Reduction::BlockCells& cells, const Visit& visit) const {
  const Decomposition& decomposition = cells.block.decomposition();
  if (cells.field != nullptr && !decomposition.is_outside_windows()) {
    return for_each_batch(*cells.field, share_of(decomposition, cells.block.bounds()), visit);
  }
  cells.batches([&](const Values& values, const Box& box) { visit(batch_of(values, box)); });
}

void Recipe::for_each_batch(const Field& field, const Box& share, const Visit& visit) const {
  std::vector<Field> others;
  for (const std::optional<Field>& one : {weights, groups->field}) {
    if (one) others.push_back(*one);
  }
  for (const Classes& classes : groups->classes) {
    if (classes.field) others.push_back(*classes.field);
  }
  const auto read = [&, all = field.prefetching(others)](const Box& box) {
    all.for_each_batch(box, [&](const Values& values) { visit(batch_of(values, values.box())); });
  };
  if (!divides_groups) return read(share);
  const int axis = groups->axis;
  const auto is_own = [&](std::int32_t group) {
    return group >= share.lower[axis] && group < share.upper[axis];
  };
  const auto all = groups->of_cell.values();
  for (auto end = all.begin(); end != all.end();) {
    const auto begin = std::find_if(end, all.end(), is_own);
    end = std::find_if_not(begin, all.end(), is_own);
    Box run = share;
    run.lower[axis] = begin - all.begin();
    run.upper[axis] = end - all.begin();
    read(run);
  }
}

}  // namespace bw::statistics
