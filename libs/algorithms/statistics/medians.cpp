// Exact medians. A block that has all the cells of its part of the result selects among them.
// Otherwise each cell of the result has a search: every pass counts the values of a range in bins,
// and narrows the range to the bin that has the middle of them.

#include <algorithm>
#include <bit>
#include <blockwork/algorithms/reduce.hpp>
#include <cmath>
#include <numeric>

#include "algorithms/statistics/group_runs.hpp"
#include "algorithms/statistics/keys.hpp"
#include "base/require.hpp"

namespace bw {
namespace {

using statistics::key_of;
using statistics::Run;
using statistics::value_of;
using Search = Reduced::Search;
using Bin = Reduction::Bin;

// A block's bins take 6 MB, unless it has so many searches that each would get too few.
constexpr std::size_t usual_bins = 1 << 18;
constexpr std::size_t min_bins_per_search = 8;
constexpr std::size_t max_bins_per_search = 1 << 16;

bool is_open(const Search& search) { return search.first < search.last; }

std::size_t bins_per_search(const std::vector<Search>& searches) {
  const std::size_t open = std::ranges::count_if(searches, is_open);
  return std::clamp(std::bit_floor(usual_bins / std::max<std::size_t>(open, 1)),
                    min_bins_per_search, max_bins_per_search);
}

// As in NumPy, only the middle of an even number of values is a mean.
double middle_of(double lower, double upper, bool is_even) {
  return is_even ? (lower + upper) / 2 : lower;
}

void close(Search& search, std::uint64_t lower, std::uint64_t upper) {
  search = {.median = middle_of(value_of(lower), value_of(upper), search.is_even)};
}

void narrow_search(Search& search, std::span<const Bin> bins) {
  const auto bin_of = [&](std::int64_t& rank) -> const Bin& {
    for (const Bin& bin : bins) {
      if (rank < bin.count) return bin;
      rank -= bin.count;
    }
    throw std::runtime_error("the cells changed between two passes of a search for medians");
  };
  std::int64_t upper_rank = search.rank + (search.is_even ? 1 : 0);
  const Bin& upper = bin_of(upper_rank);
  const Bin& lower = bin_of(search.rank);
  if (&lower != &upper) return close(search, lower.last, upper.first);
  if (lower.first == lower.last || lower.count == 2) {
    return close(search, search.rank == 0 ? lower.first : lower.last, lower.last);
  }
  search.first = lower.first;
  search.last = lower.last;
}

// As std::nth_element, but its partitions have no branch that the values decide. Those are
// mispredicted half of the time, which would take longer than to inflate the values.
template <class T>
void select(std::span<T> values, std::size_t rank) {
  const auto move_to_front = [&](auto belongs) {
    std::size_t front = 0;
    for (T& value : values) {
      const T moved = std::exchange(value, values[front]);
      values[front] = moved;
      front += belongs(moved) ? 1 : 0;
    }
    return front;
  };
  constexpr int max_partitions = 48;  // which bounds the work for the worst order of values
  for (int i = 0; i < max_partitions && values.size() > 3; ++i) {
    const T a = values[values.size() / 4];
    const T b = values[values.size() / 2];
    const T pivot = std::clamp(values[values.size() * 3 / 4], std::min(a, b), std::max(a, b));
    std::size_t front = move_to_front([&](T value) { return value < pivot; });
    if (front == 0) {
      front = move_to_front([&](T value) { return value == pivot; });
      if (rank < front) return;
    }
    values = rank < front ? values.first(front) : values.subspan(front);
    if (rank >= front) rank -= front;
  }
  std::ranges::nth_element(values, values.begin() + rank);
}

template <class T>
double median_of(std::span<T> values) {
  if (values.empty()) return std::nan("");
  const std::size_t rank = (values.size() - 1) / 2;
  const bool is_even = values.size() % 2 == 0;
  select(values, rank);
  const T upper = is_even ? std::ranges::min(values.subspan(rank + 1)) : values[rank];
  // Which of two zeros is selected would depend on the blocks.
  return middle_of(static_cast<double>(values[rank]) + 0.0, static_cast<double>(upper) + 0.0,
                   is_even);
}

}  // namespace

bool Reduction::searches(const Decomposition& decomposition) const {
  if (!has(Statistic::median)) return false;
  const auto is_divided = [&](int axis) {
    return decomposition.blocks()[axis] > 1 && grid_shape_[axis] > 1;
  };
  if (decomposition.grid().windows || std::ranges::any_of(axes_, is_divided)) return true;
  for (std::uint32_t block = 0; block < decomposition.block_count(); ++block) {
    if (cells_of(decomposition, BlockId{block}).cells() > max_held_cells) return true;
  }
  return false;
}

// Calls `visit(index, value)` for each cell that is present, with the index in `result` of the cell
// that it bears on.
void Reduction::for_each_value(const Values& values, const Box& cells,
                               const Array<std::int32_t>& groups, const Box& result,
                               const auto& visit) const {
  std::int64_t group_stride = 1;
  for (int axis = groups_ ? groups_->axis + 1 : 0; axis < grid_shape_.size(); ++axis) {
    group_stride *= result.shape()[axis];
  }
  const std::int64_t step = reduces_rows() ? 0 : 1;
  statistics::for_each_run(
      values, cells, groups_or(groups), result, reduces_rows(), [&](const Run& run, auto row) {
        Coords place = run.row;
        for (const int axis : axes_) place[axis] = 0;
        std::int64_t index = Values::offset_in(result, place) + run.group * group_stride +
                             step * static_cast<std::int64_t>(run.begin);
        for (const auto value : row) {
          if (!std::isnan(value)) visit(index, value);
          index += step;
        }
      });
}

// Sorts the held cells by the cell of the result that they bear on, whose counts are known.
void Reduction::select_medians(Partial& partial) const {
  if (!partial.type) return;
  const std::vector<double> counts = results_of(partial, Statistic::count);
  std::vector<std::uint32_t> next(counts.size());
  std::exclusive_scan(counts.begin(), counts.end(), next.begin(), 0.0);
  const auto select_all = [&]<class T>(const std::vector<T>&) {
    std::vector<T> sorted(next.back() + static_cast<std::size_t>(counts.back()));
    for (const Cells& cells : std::exchange(partial.held, {})) {
      for_each_value(
          cells.values(), cells.box, cells.groups, result_box(partial.box),
          [&](std::int64_t index, auto value) { sorted[next[index]++] = static_cast<T>(value); });
    }
    for (std::size_t i = 0; i < counts.size(); ++i) {
      const auto count = static_cast<std::size_t>(counts[i]);
      partial.medians.push_back(median_of(std::span(sorted).subspan(next[i] - count, count)));
    }
  };
  std::visit(select_all, *partial.type);
}

std::vector<Search> Reduction::start_searches(Partial& partial) const {
  const std::vector<double> counts = results_of(partial, Statistic::count);
  const std::vector<double> least = results_of(partial, Statistic::min);
  const std::vector<double> greatest = results_of(partial, Statistic::max);
  std::vector<Search> searches(counts.size());
  for (std::size_t i = 0; i < searches.size(); ++i) {
    const auto count = static_cast<std::int64_t>(counts[i]);
    if (count == 0) continue;
    Search& search = searches[i];
    search = {key_of(least[i]), key_of(greatest[i]), (count - 1) / 2, count % 2 == 0};
    if (!is_open(search) || count == 2) close(search, search.first, search.last);
  }
  return searches;
}

std::vector<Bin> Reduction::count_in_bins(const std::vector<Search>& searches, const Block& block,
                                          const Batches& batches) const {
  struct Range {
    std::uint64_t first = UINT64_MAX;  // which is the key of no number
    std::uint64_t span = 0;
    std::size_t first_bin = 0;
    int shift = 0;
  };
  const std::size_t count = bins_per_search(searches);
  std::vector<Range> ranges(searches.size());
  std::size_t total = 0;
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const Search& search = searches[i];
    if (!is_open(search)) continue;
    const std::uint64_t span = search.last - search.first;
    ranges[i] = {search.first, span, total, static_cast<int>(std::bit_width(span / count))};
    total += count;
  }
  std::vector<Bin> bins(total);
  if (bins.empty()) return bins;
  const Box result = result_box(cells_of(block.decomposition(), block.id()));
  batches([&](const Values& values, const Box& cells) {
    for_each_value(values, cells, read_groups(cells), result, [&](std::int64_t index, auto value) {
      const Range& range = ranges[index];
      const std::uint64_t key = key_of(static_cast<double>(value));
      if (key - range.first > range.span) return;
      bins[range.first_bin + ((key - range.first) >> range.shift)].merge({1, key, key});
    });
  });
  return bins;
}

void Reduction::merge_bins(std::vector<Bin>& earlier, const std::vector<Bin>& later) {
  BW_REQUIRE(earlier.size() == later.size());
  for (std::size_t i = 0; i < earlier.size(); ++i) earlier[i].merge(later[i]);
}

void Reduction::narrow(Reduced& part, std::span<const Bin> bins) {
  const std::size_t count = bins_per_search(part.searches);
  for (Search& search : part.searches) {
    if (!is_open(search)) continue;
    narrow_search(search, bins.first(count));
    bins = bins.subspan(count);
  }
}

bool Reduction::is_searching(const Reduced& part) {
  return std::ranges::any_of(part.searches, is_open);
}

void Reduction::end_searches(Reduced& part) const {
  const std::vector<Search> searches = std::exchange(part.searches, {});
  for (std::size_t i = 0; i < statistics_.size() && !searches.empty(); ++i) {
    if (statistics_[i] != Statistic::median) continue;
    std::ranges::transform(searches,
                           &std::get<std::vector<double>>(part.numbers)[i * searches.size()],
                           &Search::median);
  }
}

}  // namespace bw
