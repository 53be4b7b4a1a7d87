// Medians and quantiles of cells that no block holds. Each cell of the result has a search for
// each. Every pass counts the values of a range in bins, and narrows it to the bin with the rank.

#include "algorithms/statistics/reduced_ranks.hpp"

namespace bw {
namespace {

using detail::RankBin;
using detail::RankSearch;
using statistics::key_of;
using statistics::Position;
using statistics::Recipe;
using statistics::Wanted;

// A block's bins take 6 MB, unless it has so many searches that each would get too few.
constexpr std::size_t usual_bins = 1 << 18;
constexpr std::size_t min_bins_per_search = 8;
constexpr std::size_t max_bins_per_search = 1 << 14;

bool is_open(const RankSearch& search) { return search.first < search.last; }

std::size_t bins_per_search(const std::vector<RankSearch>& searches) {
  const std::size_t open = std::ranges::count_if(searches, is_open);
  if (open == 0) return 0;
  const auto most_values =
      static_cast<std::size_t>(std::ranges::max(searches, {}, &RankSearch::count).count);
  return std::clamp(std::bit_floor(std::min(usual_bins / open, most_values)), min_bins_per_search,
                    max_bins_per_search);
}

// Ends a search whose two ranks have these keys, and returns its result.
double close(RankSearch& search, const Wanted& wanted, std::uint64_t low, std::uint64_t high) {
  return ranked_result(wanted, Position(wanted.fraction, std::exchange(search, {}).count),
                       statistics::value_of(low), statistics::value_of(high));
}

// The two ranks stay in one range until they fall into different bins. Then they are the greatest
// of one and the least of the other.
void narrow_search(RankSearch& search, const Wanted& wanted, std::span<const RankBin> bins,
                   double& result) {
  const auto bin_of = [&](std::int64_t& rank) -> const RankBin& {
    for (const RankBin& bin : bins) {
      if (rank < bin.count) return bin;
      rank -= bin.count;
    }
    throw std::runtime_error("the cells changed between two passes of a search for quantiles");
  };
  const Position position(wanted.fraction, search.count);
  std::int64_t upper_rank = search.rank + position.above - position.below;
  const RankBin& upper = bin_of(upper_rank);
  const RankBin& lower = bin_of(search.rank);
  search.first = lower.first;
  search.last = lower.last;
  if (&lower != &upper) {
    result = close(search, wanted, lower.last, upper.first);
  } else if (lower.first == lower.last || lower.count == 2) {
    result = close(search, wanted, search.rank == 0 ? lower.first : lower.last, lower.last);
  }
}

// Calls `visit(search, wanted, cell, result)` for each search, and drops them all once none is
// open.
void update_searches(const Recipe& recipe, Reduced& part, const auto& visit) {
  if (part.searches.empty()) return;
  const std::int64_t cells = part.box.cells();
  double* results = std::get<std::vector<double>>(part.numbers).data();
  auto search = part.searches.begin();
  for (const Wanted& wanted : recipe.wanted) {
    for (std::int64_t i = 0; wanted.is_ranked() && i < cells; ++i)
      visit(*search++, wanted, i, results[i]);
    results += cells;
  }
  if (std::ranges::none_of(part.searches, is_open)) part.searches = std::vector<RankSearch>();
}

}  // namespace

void statistics::start_searches(const Recipe& recipe, const Sums& sums, Reduced& part) {
  const std::vector<double> counts = sums.results_of(Statistic::count);
  const std::vector<double> least = sums.results_of(Statistic::min);
  const std::vector<double> greatest = sums.results_of(Statistic::max);
  part.searches.resize(counts.size() * std::ranges::count_if(recipe.wanted, &Wanted::is_ranked));
  update_searches(recipe, part,
                  [&](RankSearch& search, const Wanted& wanted, std::int64_t cell, double& result) {
                    const auto count = static_cast<std::int64_t>(counts[cell]);
                    if (count == 0) return;
                    search = {key_of(least[cell]), key_of(greatest[cell]), count,
                              Position(wanted.fraction, count).below};
                    if (!is_open(search)) result = close(search, wanted, search.first, search.last);
                  });
}

std::vector<RankBin> Reduction::count_in_bins(const Reduced& part, const BlockCells& cells) const {
  struct Range {
    std::uint64_t first = UINT64_MAX;  // which is the key of no number
    std::uint64_t span = 0;
    std::size_t first_bin = 0;
    int shift = 0;
  };
  const std::size_t count = bins_per_search(part.searches);
  if (count == 0) return {};
  std::vector<Range> ranges(part.searches.size());
  std::size_t total = 0;
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const RankSearch& search = part.searches[i];
    if (!is_open(search)) continue;
    const std::uint64_t span = search.last - search.first;
    ranges[i] = {search.first, span, total, static_cast<int>(std::bit_width(span / count))};
    total += count;
  }
  std::vector<RankBin> bins(total);
  const Box result = result_box(cells.block.decomposition(), cells.block.id());
  const statistics::ResultIndex index(*recipe_, result);
  const auto add = [&, stride = result.cells()](std::size_t cell, auto value) {
    const std::uint64_t key = key_of(static_cast<double>(value));
    for (; cell < ranges.size(); cell += stride) {
      const Range& range = ranges[cell];
      if (key - range.first > range.span) continue;
      bins[range.first_bin + ((key - range.first) >> range.shift)].merge({1, key, key});
    }
  };
  recipe_->for_each_batch(
      cells, [&](const statistics::Batch& batch) { index.for_each_value(batch, add); });
  return bins;
}

void Reduction::narrow(Reduced& part, std::span<const RankBin> bins) const {
  const std::size_t count = bins_per_search(part.searches);
  update_searches(*recipe_, part,
                  [&](RankSearch& search, const Wanted& wanted, std::int64_t, double& result) {
                    if (!is_open(search)) return;
                    narrow_search(search, wanted, bins.first(count), result);
                    bins = bins.subspan(count);
                  });
}

}  // namespace bw
