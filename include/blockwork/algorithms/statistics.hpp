#pragma once

// Statistics of all the cells of a grid, as steps of a job. Absent cells (NaN) are skipped. Each
// result is exact and does not depend on the blocks. Later steps read it with Block::get, and
// main() with Result::get. Link with Blockwork::algorithms.
//
//   const auto limits = bw::quantile(job, sst, {0.1, 0.9});
//   job.each([=](Tile& tile, const bw::Block& block) { clip(tile, block.get(limits).values()); });
//
// Inside Job::each_window they cover the present window, and outside it the whole grid. A mistake
// in the arguments throws BadInput when the step is declared.

#include <blockwork/algorithms/field.hpp>
#include <blockwork/algorithms/quantile_search.hpp>
#include <blockwork/job.hpp>

namespace bw {

// The least and the greatest value; infinite, and in the wrong order, if there is none.
struct ValueRange {
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();

  void add(const Values& values, const Box& cells);
  void merge(const ValueRange& other);
};

// A bin includes its lower edge, and the last one its upper edge too, as in NumPy.
struct Histogram {
  std::vector<double> edges;
  std::vector<std::int64_t> counts;  // one fewer than there are edges

  // These throw BadInput unless the edges are in order, or the range is finite.
  static Histogram with_edges(std::vector<double> edges);
  static Histogram with_even_bins(std::int64_t count, ValueRange range);

  void add(const Values& values, const Box& cells);
  void merge(const Histogram& other);
};

struct RankedCell {
  std::int64_t id = 0;  // the position in the C order of the grid
  double value = 0;
  double remainder = 0;  // what `value` lacks of a 64-bit integer that a double cannot hold
};

// The cells with the largest values. Of equal values, that with the lower id comes first.
class TopCells {
 public:
  TopCells() = default;
  explicit TopCells(std::int64_t count);  // BadInput if it is negative

  // The largest first. There are fewer than were asked for only if the grid has no more.
  const std::vector<RankedCell>& cells() const { return cells_; }

  // Call it for boxes in C order, and then call sort().
  void add(const Values& values, const Box& cells, const Coords& grid_shape);
  void sort();
  void merge(const TopCells& other);
  void serialize(auto& archive) { archive(count_, cells_); }

 private:
  std::uint64_t count_ = 0;
  std::vector<RankedCell> cells_;
  double threshold_ = -std::numeric_limits<double>::infinity();  // no lower value can be among them
};

namespace detail {

// Merges a `T start(const Block&)` of every block, to which the block's cells have been added.
template <class State>
auto merge_summaries(Job<State>& job, const CellSource<State>& source, auto start,
                     std::optional<Site> site = std::nullopt) {
  source.check_fits(job.decomposition());
  plan_of(job).describe("summary", source.description());
  return job.merge(
      [=](State& state, const Block& block) {
        auto summary = start(block);
        source.for_each_batch(state, site ? block.seen_from(*site) : block,
                              std::bind_front(&decltype(summary)::add, &summary));
        return summary;
      },
      [](auto& earlier, const auto& later) { earlier.merge(later); });
}

}  // namespace detail

// One merge.
template <class State>
Merged<ValueRange> value_range(Job<State>& job, const SourceFor<State>& source) {
  return detail::merge_summaries(job, source, [](const Block&) { return ValueRange(); });
}

// One merge. Values outside the edges are not counted.
template <class State>
Merged<Histogram> histogram(Job<State>& job, const SourceFor<State>& source,
                            std::vector<double> edges) {
  const Histogram empty = Histogram::with_edges(std::move(edges));
  detail::plan_of(job).describe("histogram", empty.edges);
  return detail::merge_summaries(job, source, [empty](const Block&) { return empty; });
}

// With bins of equal width from the least value to the greatest, which takes two merges and reads
// the cells twice. The job fails with BadInput if a value is infinite.
template <class State>
Merged<Histogram> histogram(Job<State>& job, const SourceFor<State>& source, std::int64_t bins) {
  Histogram::with_even_bins(bins, {});                         // refuses a bad count now
  const detail::Site site = detail::plan_of(job).next_site();  // both must see the same cells
  detail::plan_of(job).describe("histogram", bins);
  const Merged<ValueRange> range = value_range(job, source);
  return detail::merge_summaries(
      job, source,
      [=](const Block& block) { return Histogram::with_even_bins(bins, block.get(range)); }, site);
}

// One merge.
template <class State>
Merged<TopCells> top(Job<State>& job, const SourceFor<State>& source, std::int64_t count) {
  source.check_fits(job.decomposition());
  detail::plan_of(job).describe("top", source.description(), count);
  return job.merge(
      [source, empty = TopCells(count)](State& state, const Block& block) {
        TopCells best = empty;
        source.for_each_batch(state, block, [&](const Values& values, const Box& cells) {
          best.add(values, cells, block.decomposition().grid().cells);
        });
        best.sort();
        return best;
      },
      [](TopCells& earlier, const TopCells& later) { earlier.merge(later); });
}

// The quantiles at fractions from 0 to 1, with the bits that NumPy's nanquantile gives for the
// values as doubles. Read them with QuantileSearch::values. It is a loop of merges, each of which
// reads the cells: usually two of them.
template <class State>
Merged<QuantileSearch> quantile(Job<State>& job, const SourceFor<State>& source,
                                std::vector<double> fractions) {
  source.check_fits(job.decomposition());
  detail::plan_of(job).describe("quantile", source.description(), fractions);
  const QuantileSearch start(std::move(fractions), job.decomposition().block_count());
  const auto merged = std::make_shared<Merged<QuantileSearch>>();  // each pass reads the last one's
  const detail::Site site = detail::plan_of(job).next_site();
  const auto count = [=](State& state, const Block& block) {
    QuantileSearch::Pass pass(block.iteration() == 0 ? start : block.get(*merged));
    source.for_each_batch(state, block.seen_from(site),
                          std::bind_front(&QuantileSearch::Pass::add, &pass));
    return pass.finish();
  };
  const auto combine = [](QuantileSearch& earlier, const QuantileSearch& later) {
    earlier.merge(later);
  };
  job.repeat_while([&] { return *merged = job.merge(count, combine); },
                   [](const QuantileSearch& search) { return !search.is_done(); });
  return *merged;
}

}  // namespace bw
