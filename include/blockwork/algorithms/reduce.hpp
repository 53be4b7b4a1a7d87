#pragma once

// Sums, means and the like along some axes of a grid, as steps of a job. Absent cells (NaN) are
// skipped, and sums are in double. For given blocks, no bit of a result depends on the machines.
// Link with Blockwork::algorithms.
//
//   const bw::Reduction time_mean(bw::Statistic::mean, sst.shape(), {0});
//   bw::reduce(job, sst, time_mean, [](Tile& tile, bw::Reduced mean) { tile.mean = mean; });

#include <blockwork/algorithms/field.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/job.hpp>

namespace bw {

namespace statistics {
struct Recipe;
}

// Where every cell is absent, the sum and the counts are 0, and the others NaN. `count` is an
// integer. `count_or_nan` is a double, which is NaN for a group without cells, as the sum is. The
// variance divides by the count. Medians and quantiles are exact, and interpolated as in NumPy.
enum class Statistic : std::uint8_t {
  sum,
  mean,
  standard_deviation,
  min,
  max,
  count,
  count_or_nan,
  variance,
  median,
  quantile  // gives a result for each of ReductionOptions::fractions
};

using Numbers = std::variant<std::vector<double>, std::vector<float>, std::vector<std::int64_t>,
                             std::vector<std::uint64_t>>;

namespace detail {

// For one quantile of one cell of a result: the keys of the least and the greatest candidate.
struct RankSearch {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  std::int64_t count = 0;  // of all the values
  std::int64_t rank = 0;   // of the value at or below the quantile, among the candidates
};

// How many values lie in a part of a search's range, and the keys of the least and the greatest.
struct RankBin {
  std::int64_t count = 0;
  std::uint64_t first = UINT64_MAX;
  std::uint64_t last = 0;

  void merge(const RankBin& other) {
    *this = {count + other.count, std::min(first, other.first), std::max(last, other.last)};
  }
};

}  // namespace detail

// A box of a reduction's result. Counts alone are 64-bit integers, and minima and maxima alone have
// the type of the cells. Anything else is doubles.
struct Reduced {
  Box box;
  Numbers numbers;                             // for each statistic in turn, in C order
  std::vector<detail::RankSearch> searches{};  // empty once the step has ended

  bool is_set() const { return box.lower.size() > 0; }
  Values values(std::size_t statistic = 0) const;  // a view of them
};

// Sorts cells into classes by their values in a field, such as density. It has either `edges` or
// `labels`. A cell whose value fits none is left out.
struct Classes {
  std::optional<Field> field{};  // of the grid's shape; by default, the cells that are reduced
  std::vector<double> edges{};   // as in NumPy, each bin has its lower edge, and the last has both
  std::vector<double> labels{};  // a class for each of these values
};

// Cells that are reduced apart from each other, such as those of each month.
struct Groups {
  // Each cell's group, from 0; or -1 to leave the cell out. The array has the grid's axes, with
  // length 1 along those on which the group does not depend.
  Array<std::int32_t> of_cell{};
  std::int32_t count = 0;
  int axis = 0;  // a reduced axis, along which the result has the groups
  // In place of `of_cell`, for groups as large as the grid: the blocks read them with their cells.
  // It has the grid's shape.
  std::optional<Field> field{};
  // In place of both: a group for each combination of these classes, in C order.
  std::vector<Classes> classes{};
  // Must be set if they do, as classes of density do in a sum over depth. A group then counts as
  // having no cells wherever it has no values, and minima and maxima of integers are doubles.
  bool vary_along_kept_axes = false;
  bool empty_sums_are_zero = false;  // and not NaN, as in a histogram
};

struct ReductionOptions {
  std::optional<Groups> groups{};
  // For sums, means, variances and standard deviations. They have the grid's axes, with length 1
  // along those on which they do not depend. One that is NaN fails the job.
  std::optional<Field> weights{};
  std::vector<double> fractions{};  // of Statistic::quantile, from 0 to 1
};

// What to compute, and the work on each block. It is immutable and cheap to copy.
//
// The result has the grid's axes. A reduced axis has length 1, or else one cell for each group. A
// group that has no cells gives NaN, or 0 if the result holds integers.
class Reduction {
 public:
  // Both throw BadInput for an axis that the grid lacks, or options that do not fit. Several
  // statistics are computed from one reading of the cells.
  Reduction(Statistic statistic, const Coords& grid_shape, std::vector<int> axes,
            std::optional<Groups> groups = std::nullopt);
  Reduction(const std::vector<Statistic>& statistics, const Coords& grid_shape,
            std::vector<int> axes, ReductionOptions options = {});

  const Coords& grid_shape() const;
  const std::vector<int>& axes() const;
  bool reduces(int axis) const;
  std::size_t result_count() const;        // of statistics, with one for each quantile
  Box result_box(const Box& cells) const;  // the part of the result that these cells bear on
  Coords result_shape() const;
  Bytes description() const;  // for a fingerprint

  using Chunks = std::vector<std::vector<std::int64_t>>;  // their boundaries, as for grid_like

  // Blocks that suit a job which does only this. They follow the chunks, but are few along the
  // reduced axes if each would otherwise hold a large partial result.
  Grid choose_grid(const Chunks& chunk_boundaries, const Resources& resources) const;

  // The same reduction, for a job whose grid has the groups in place of their axis. A block then
  // reads all positions of its groups, such as every January, and needs no merge along that axis.
  // The cells must be a field, and Groups::of_cell may vary only along that axis.
  Reduction dividing_groups() const;
  bool should_divide_groups(const Chunks& chunk_boundaries, const Resources& resources) const;

  // The rest is for the steps below.

  // What some blocks have summed up so far.
  struct Partial {
    // Of a few consecutive groups: which have been met, and an array of each kind of accumulator.
    struct Page {
      std::vector<std::uint8_t> is_met;
      std::vector<Numbers> sums;
    };
    Box box;  // of the result
    std::map<std::int32_t, Page> pages{};
    std::optional<Numbers> type{};     // an empty list of the cells' type, once there have been any
    std::int32_t variance_index = -1;  // in Page::sums

    // The sums in a form that depends on the grouping of the blocks only by rounding, for --check.
    std::map<std::int32_t, Page> comparable_pages() const;
    void serialize(auto& archive) {
      if constexpr (std::is_same_v<decltype(archive), Writer&>) {
        if (archive.splits_floats()) return archive(box, comparable_pages());
      }
      archive(box, pages, type, variance_index);
    }
  };
  // Reads a block's cells, as CellSource::for_each_batch does.
  using Batches = std::function<void(const std::function<void(const Values&, const Box&)>&)>;
  struct BlockCells {
    template <class State>
    BlockCells(const CellSource<State>& source, State& state, const Block& own)
        : block(own),
          field(source.field()),
          batches([&](const auto& visit) { source.for_each_batch(state, own, visit); }) {}

    const Block& block;
    const Field* field;  // null if they are in the state
    Batches batches;
  };

  // Throws BadInput unless the step can be declared in a job with this grid. `field` may be null.
  void check_fits(const Decomposition& decomposition, const Field* field = nullptr) const;
  Box result_box(const Decomposition& decomposition, BlockId block) const;
  std::vector<int> merged_axes() const;
  // Whether each block can compute its part of the result alone, and in one reading.
  bool is_local(const Decomposition& decomposition) const;
  // If not, quantiles are searched for, in a few more readings that hold none of the cells.
  bool searches(const Decomposition& decomposition) const;

  Reduced reduce_locally(const BlockCells& cells) const;
  Partial sum_up(const BlockCells& cells) const;
  void merge(Partial& earlier, Partial later) const;
  Reduced finish(Partial partial) const;

  std::vector<detail::RankBin> count_in_bins(const Reduced& part, const BlockCells& cells) const;
  void narrow(Reduced& part, std::span<const detail::RankBin> bins) const;

 private:
  std::shared_ptr<const statistics::Recipe> recipe_;
};

namespace detail {

// The first reading of the cells, which is the only one unless there are searches.
template <class State>
void sum_up(Job<State>& job, const CellSource<State>& source, const Reduction& reduction,
            auto receive, Receivers receivers) {
  using Partial = Reduction::Partial;
  reduction.check_fits(job.decomposition(), source.field());
  plan_of(job).describe("reduce", source.description(), reduction.description());
  if (reduction.is_local(job.decomposition())) {
    job.each([=](State& state, const Block& block) {
      receive(state, reduction.reduce_locally({source, state, block}));
    });
    return;
  }
  job.merge_along(
      reduction.merged_axes(),
      [=](State& state, const Block& block) {
        return reduction.sum_up({source, state, block});
      },
      [=](Partial& earlier, Partial later) { reduction.merge(earlier, std::move(later)); },
      [=](State& state, Partial& all) { receive(state, reduction.finish(std::move(all))); },
      {.receivers = receivers, .ways = 4});  // the values may be large
}

// The first of the blocks that share a part of the result narrows its searches, and tells the rest.
template <class State>
void search_for_ranks(Job<State>& job, const CellSource<State>& source, const Reduction& reduction,
                      auto held) {
  using Searches = std::vector<RankSearch>;
  using Bins = std::vector<RankBin>;
  const auto count = [=, site = plan_of(job).next_site()](State& state, const Block& block) {
    Bins bins = reduction.count_in_bins(held(state), {source, state, block.seen_from(site)});
    if (!held(state).is_set()) held(state).searches = {};
    return bins;
  };
  const auto one_pass = [&] {
    job.merge_along(
        reduction.merged_axes(), [=](State& state) { return held(state).searches; },
        [](Searches& earlier, Searches later) {
          if (earlier.empty()) earlier = std::move(later);
        },
        [=](State& state, Searches& all) { held(state).searches = std::move(all); });
    job.merge_along(
        reduction.merged_axes(), count,
        [](Bins& earlier, const Bins& later) {
          for (std::size_t i = 0; i < earlier.size(); ++i) earlier[i].merge(later.at(i));
        },
        [=](State& state, Bins& all) { reduction.narrow(held(state), all); },
        {.receivers = Receivers::first, .ways = 4});
    return job.merge([=](State& state) { return !held(state).searches.empty(); },
                     std::logical_or());
  };
  job.repeat_while(one_pass, [](bool is_searching) { return is_searching; });
}

}  // namespace detail

// A merge along the reduced axes, after which `void receive(State&, Reduced)` is given the part of
// the result that the block's cells bear on: in every block, or in only the first that shares it.
// Inside Job::each_window it covers the present window. Outside, the windows' axis must be reduced.
// A field may have another shape than the job's grid, and a block then takes as large a share of
// it. For a median or a quantile, which may need a place in the state, call reduce_into.
template <class State>
void reduce(Job<State>& job, const SourceFor<State>& source, const Reduction& reduction,
            auto receive, Receivers receivers = Receivers::all) {
  if (reduction.searches(job.decomposition())) {
    throw BadInput("with these blocks a quantile needs a place in the state: call reduce_into");
  }
  detail::sum_up(job, source, reduction, receive, receivers);
}

// The same, but it leaves the part in the Reduced that `member` gives, as `&Tile::median` does. In
// blocks that are not receivers, that is not set.
template <class State>
void reduce_into(Job<State>& job, const SourceFor<State>& source, const Reduction& reduction,
                 auto member, Receivers receivers = Receivers::all) {
  const auto held = [member](State& state) -> Reduced& { return std::invoke(member, state); };
  const auto keep = [=](State& state, Reduced part) { held(state) = std::move(part); };
  const bool searches = reduction.searches(job.decomposition());
  detail::plan_of(job).describe("reduce_into", detail::offset_of(member));
  job.each([=](State& state) { held(state) = {}; });
  detail::sum_up(job, source, reduction, keep, searches ? Receivers::first : receivers);
  if (!searches) return;
  detail::search_for_ranks(job, source, reduction, held);
  if (receivers == Receivers::first) return;
  job.merge_along(
      reduction.merged_axes(), [=](State& state) { return held(state); },
      [](Reduced& earlier, Reduced later) {
        if (!earlier.is_set()) earlier = std::move(later);
      },
      [=](State& state, Reduced& part) { keep(state, std::move(part)); });
}

// A file for the result of a reduction, which the blocks write in parallel. Declare its one
// variable, and any coordinates, through file().
class ReducedOutput {
 public:
  // `dimensions` names each axis of the result; an empty name leaves out one of length 1.
  ReducedOutput(const std::string& path, const Decomposition& decomposition,
                const Reduction& reduction, std::vector<std::string> dimensions);

  FieldOutput& file() { return file_; }

  // The rest is for write_reduced. The result is divided into tiles of one shape, so that no chunk
  // of the file is shared, and each tile is put together by the block at the same position.
  Links links_to_tiles() const;
  void send_to_tiles(const Reduced& part, Outbox<Reduced>& outbox) const;
  Reduced join_tile(Inbox<Reduced>& inbox, const Block& block) const;

  // As Job::write_field asks of a field.
  std::shared_ptr<Output> output() const { return file_.output(); }
  static std::optional<Links> links() { return std::nullopt; }
  static const Reduced& cells_of(const Reduced& tile) { return tile; }
  void send(const Reduced& tile, const Block& block, Outbox<Bytes>*, const EmitPiece& emit) const;
  static void receive(Inbox<Bytes>&, const EmitPiece&) {}

 private:
  std::vector<BlockId> tiles_meeting(const Box& box) const;
  BlockId writer_of(BlockId tile) const;

  Decomposition decomposition_;
  Reduction reduction_;
  Decomposition tiles_;
  FieldOutput file_;
};

// Computes a reduction, and writes it. `member` gives a Reduced in the state, as `&Tile::mean`
// does, which holds a block's part of the result meanwhile. It may not stand in a loop.
template <class State>
void write_reduced(Job<State>& job, const SourceFor<State>& source, const Reduction& reduction,
                   auto member, const ReducedOutput& output) {
  const auto held = [member](State& state) -> Reduced& { return std::invoke(member, state); };
  reduce_into(job, source, reduction, member, Receivers::first);
  job.template exchange<Reduced>(
      output.links_to_tiles(),
      [=](State& state, Outbox<Reduced>& outbox) {
        output.send_to_tiles(std::exchange(held(state), {}), outbox);
      },
      [=](State& state, Inbox<Reduced>& inbox, const Block& block) {
        held(state) = output.join_tile(inbox, block);
      });
  job.write_field(output, [=](State& state) { return std::exchange(held(state), {}); });
}

}  // namespace bw
