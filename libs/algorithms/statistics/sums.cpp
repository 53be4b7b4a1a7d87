#include "algorithms/statistics/sums.hpp"

#include <bit>

#include "algorithms/statistics/planes.hpp"

namespace bw::statistics {
namespace {

// Groups with few places share a page, so that a million bins are not a million allocations.
constexpr std::int64_t usual_page_places = 256;
// Shorter runs of one group are added more quickly cell by cell.
constexpr std::size_t min_mean_run_cells = 32;

int page_bits_for(std::int64_t places, std::int64_t groups) {
  const std::int64_t most = std::min(usual_page_places / std::max<std::int64_t>(places, 1), groups);
  return static_cast<int>(std::bit_width(static_cast<std::uint64_t>(most / 2)));
}

BW_KERNEL std::size_t count_changes(const std::int32_t* groups, std::size_t size) {
  std::size_t changes = 0;
  for (std::size_t i = 1; i < size; ++i) changes += groups[i] != groups[i - 1] ? 1 : 0;
  return changes;
}

// Returns whether any is NaN.
template <class T>
BW_KERNEL bool widen(const T* weights, std::span<double> to) {
  std::uint32_t has_nan = 0;
  for (std::size_t i = 0; i < to.size(); ++i) {
    to[i] = static_cast<double>(weights[i]);
    has_nan |= std::isnan(weights[i]) ? 1 : 0;
  }
  return has_nan != 0;
}

// The weights of a batch, as doubles, a row at a time.
class RowWeights {
 public:
  RowWeights(const std::optional<Field>& field, Box box) {
    if (!field) return;
    const int last = box.lower.size() - 1;
    row_.resize(box.shape()[last]);
    for (int axis = 0; axis <= last; ++axis) {
      if (field->shape()[axis] > 1) continue;
      box.lower[axis] = 0;
      box.upper[axis] = 1;
    }
    own_length_ = box.shape()[last];
    all_ = field->read(box);
  }

  // Null if there are none.
  const double* from(const Coords& first) {
    if (!all_) return nullptr;
    const std::int64_t offset = broadcast_offset(all_->box(), first);
    if (std::exchange(offset_, offset) == offset) return row_.data();
    if (all_->visit(
            [&](auto all) { return widen(&all[offset], std::span(row_).first(own_length_)); })) {
      throw BadInput("a weight is NaN: replace those with 0");
    }
    std::fill(row_.begin() + own_length_, row_.end(), double{row_[0]});
    return row_.data();
  }

 private:
  std::optional<Values> all_;
  std::int64_t own_length_ = 0;
  std::vector<double> row_;
  std::int64_t offset_ = -1;  // of that row
};

}  // namespace

Sums::Sums(const Recipe& recipe, Reduction::Partial& partial, bool searches)
    : recipe_(recipe),
      partial_(partial),
      accumulators_(recipe.accumulators(searches)),
      reduces_rows_(recipe.reduces_rows()),
      places_(recipe.places_in(partial.box)),
      place_count_(places_.cells()),
      first_group_(partial.box.lower[recipe.groups->axis]),
      group_count_(partial.box.upper[recipe.groups->axis] - first_group_),
      page_bits_(page_bits_for(place_count_, group_count_)) {
  for (std::int32_t i = 0; i < std::ssize(accumulators_); ++i) {
    if (accumulators_[i] == Accumulator::variance) partial.variance_index = i;
  }
}

template <class T>
void Sums::meet(std::int64_t group) {
  const std::int64_t number = group >> page_bits_;
  Reduction::Partial::Page& page = partial_.pages[static_cast<std::int32_t>(number)];
  page.is_met.resize(std::size_t{1} << page_bits_);
  page.is_met[group - (number << page_bits_)] = is_met_[group] = 1;
  for (std::size_t i = 0; i < accumulators_.size(); ++i) {
    with_kind<T>(accumulators_[i], [&]<class Kind>(Kind) {
      if (page.sums.size() == i)
        page.sums.emplace_back(Planes<Kind>::make(place_count_ << page_bits_));
      planes_[number * accumulators_.size() + i] = Planes<Kind>::in(page.sums[i]).first;
    });
  }
}

template <class T>
void Sums::add_run(const Row<T>& row, std::int32_t group) {
  if (group < 0) return;
  const std::int64_t own = group - first_group_;
  if (is_met_[own] == 0) meet<T>(own);
  const std::int64_t page = own >> page_bits_;
  const std::int64_t cell = (own - (page << page_bits_)) * place_count_ + row.place;
  for (std::size_t i = 0; i < accumulators_.size(); ++i) {
    with_kind<T>(accumulators_[i], [&]<class Kind>(Kind) {
      const auto to =
          Planes<Kind>::at(planes_[page * accumulators_.size() + i], place_count_ << page_bits_)
              .from(cell);
      reduces_rows_ ? add_all(to, row.values, row.weights) : add_each(to, row.values, row.weights);
    });
  }
}

template <class Kind, class T>
void Sums::add_scattered(Row<T> row, const std::int32_t* groups, std::size_t accumulator) {
  // These copies can stay in registers, since no sum may alias them.
  const auto [values, weights, place] = row;
  const std::int64_t step = reduces_rows_ ? 0 : 1;
  const std::int64_t first_group = first_group_;
  const std::int64_t places = place_count_;
  const std::size_t kinds = accumulators_.size();
  const int bits = page_bits_;
  const std::int64_t mask = (std::int64_t{1} << bits) - 1;
  const std::uint8_t* is_met = is_met_.data();
  void* const* planes = &planes_[accumulator];
  for (std::int64_t i = 0; i < std::ssize(values); ++i) {
    if (groups[i] < 0) continue;
    const std::int64_t own = groups[i] - first_group;
    if (is_met[own] == 0) meet<T>(own);
    const std::int64_t cell = (own & mask) * places + place + i * step;
    const auto to = Planes<Kind>::at(planes[(own >> bits) * kinds], places << bits);
    typename Kind::Sums sums = to.get(cell);
    add_one<Kind>(sums, values.data(), weights, i);
    to.set(cell, sums);
  }
}

template <class T>
void Sums::add_mixed(const Row<T>& row, const std::int32_t* groups) {
  const std::int64_t size = std::ssize(row.values);
  if (count_changes(groups, size) * min_mean_run_cells > row.values.size()) {
    for (std::size_t i = 0; i < accumulators_.size(); ++i) {
      with_kind<T>(accumulators_[i],
                   [&]<class Kind>(Kind) { add_scattered<Kind>(row, groups, i); });
    }
    return;
  }
  for (std::int64_t begin = 0, end = 0; begin < size; begin = end) {
    while (end < size && groups[end] == groups[begin]) ++end;
    add_run<T>({row.values.subspan(begin, end - begin), row.weights ? row.weights + begin : nullptr,
                row.place + (reduces_rows_ ? 0 : begin)},
               groups[begin]);
  }
}

void Sums::add(const Batch& batch) {
  batch.values.visit([&]<class T>(std::span<const T>) { partial_.type = std::vector<T>(); });
  if (accumulators_.empty()) return;
  is_met_.resize(group_count_);
  planes_.resize(((group_count_ >> page_bits_) + 1) * accumulators_.size());
  RowWeights weights(recipe_.weights, batch.cells);
  const bool has_one_group = batch.has_one_group_in_a_row();
  batch.values.for_each_row(
      batch.cells, [&]<class T>(const Coords& first, std::span<const T> values) {
        const Row<T> row{values, weights.from(first), broadcast_offset(places_, first)};
        has_one_group ? add_run(row, *batch.groups_from(first))
                      : add_mixed(row, batch.groups_from(first));
      });
}

template <class Number>
void Sums::append(Statistic statistic, std::vector<Number>& results) const {
  const bool is_sum = statistic == Statistic::sum || statistic == Statistic::count_or_nan;
  const bool starts_at_zero =
      statistic == Statistic::count || (is_sum && recipe_.groups->empty_sums_are_zero);
  const Number none = starts_at_zero ? 0 : std::numeric_limits<Number>::quiet_NaN();
  const std::int64_t cells = partial_.box.cells();
  results.resize(results.size() + cells, none);
  if (Wanted{statistic}.is_ranked()) return;
  Number* const out = results.data() + results.size() - cells;

  std::int64_t run = 1;  // so many places of one group are adjacent in the result
  for (int axis = recipe_.groups->axis; axis < recipe_.shape.size(); ++axis)
    run *= places_.shape()[axis];
  const auto write_group = [&]<class Kind>(Planes<Kind> sums, std::int64_t group) {
    for (std::int64_t first = 0; first < place_count_; first += run) {
      Number* to = out + first * group_count_ + group * run;
      for (std::int64_t i = 0; i < run; ++i)
        to[i] = static_cast<Number>(Kind::result(sums.get(first + i), statistic));
    }
  };
  const Accumulator accumulator = recipe_.accumulator_for(statistic);
  const auto index = std::ranges::find(accumulators_, accumulator) - accumulators_.begin();
  for (auto& entry : partial_.pages) {
    Reduction::Partial::Page& page = entry.second;
    with_kind_of(page.sums.at(index), accumulator, [&]<class Kind>(Kind) {
      const auto sums = Planes<Kind>::in(page.sums[index]);
      for (std::int64_t i = 0; i < std::ssize(page.is_met); ++i) {
        if (page.is_met[i] != 0)
          write_group(sums.from(i * place_count_), (entry.first << page_bits_) + i);
      }
    });
  }
  if (!is_sum || !recipe_.marks_empty_places()) return;
  const std::vector<double> counts = results_of(Statistic::count);
  for (std::int64_t i = 0; i < cells; ++i) out[i] = counts[i] == 0 ? none : out[i];
}

std::vector<double> Sums::results_of(Statistic statistic) const {
  std::vector<double> results;
  append(statistic, results);
  return results;
}

Reduced Sums::results() const {
  const auto are_all = [&](auto... kinds) {
    return std::ranges::all_of(
        recipe_.wanted, [&](const Wanted& one) { return ((one.statistic == kinds) || ...); });
  };
  Reduced reduced{partial_.box, std::vector<double>()};
  if (partial_.type && are_all(Statistic::min, Statistic::max)) reduced.numbers = *partial_.type;
  if (are_all(Statistic::count)) reduced.numbers = std::vector<std::int64_t>();
  const auto fill = [&](auto& all) {
    all.reserve(partial_.box.cells() * recipe_.wanted.size());
    for (const Wanted& one : recipe_.wanted) append(one.statistic, all);
  };
  std::visit(fill, reduced.numbers);
  return reduced;
}

}  // namespace bw::statistics
