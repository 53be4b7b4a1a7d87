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
enum class Accumulator : std::uint8_t;
}

// Where every cell is absent, the sum and the count are 0, and the others NaN. The variance divides
// by the count. The median is exact.
enum class Statistic : std::uint8_t {
  sum,
  mean,
  standard_deviation,
  min,
  max,
  count,
  variance,
  median
};

using Numbers = std::variant<std::vector<double>, std::vector<float>, std::vector<std::int64_t>,
                             std::vector<std::uint64_t>>;

// A box of a reduction's result. Counts alone are 64-bit integers, and minima and maxima alone have
// the type of the cells. Anything else is doubles.
struct Reduced {
  // For one median: the keys of the least and the greatest value that may still be in the middle.
  struct Search {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::int64_t rank = 0;  // of the lower middle value, among those in that range
    bool is_even = false;
    double median = std::numeric_limits<double>::quiet_NaN();  // once the range is closed
  };

  Box box;
  Numbers numbers;                 // for each statistic in turn, in C order
  std::vector<Search> searches{};  // empty once the step has ended

  Values values(std::size_t statistic = 0) const;  // a view of them
};

// Cells that are reduced apart from each other, such as those of each month.
struct Groups {
  // Each cell's group, from 0; or -1 to leave the cell out. The array has the grid's axes, with
  // length 1 along those on which the group does not depend.
  Array<std::int32_t> of_cell;
  std::int32_t count = 0;
  int axis = 0;  // a reduced axis, along which the result has the groups
  // In place of `of_cell`, for groups as large as the grid: the blocks read them with their cells.
  // It has the grid's shape.
  std::optional<Field> field{};
  // Must be set if they do, as classes of density do in a sum over depth. A group then sums to 0
  // wherever it has no cells.
  bool vary_along_kept_axes = false;
};

// What to compute, and the work on each block. It is immutable and cheap to copy.
//
// The result has the grid's axes. A reduced axis has length 1, or else one cell for each group. A
// group that has no cells has the count 0, and otherwise gives NaN, or 0 among integers.
class Reduction {
 public:
  // Several statistics are computed from one reading of the cells. `weights` apply to sums, means,
  // variances and standard deviations, and fail the job if one is NaN. They have the grid's shape,
  // or length 1 along axes other than the last. Throws BadInput if any of this does not fit.
  Reduction(std::vector<Statistic> statistics, const Coords& grid_shape, std::vector<int> axes,
            std::optional<Groups> groups = std::nullopt,
            std::optional<Field> weights = std::nullopt);
  Reduction(Statistic statistic, const Coords& grid_shape, std::vector<int> axes,
            std::optional<Groups> groups = std::nullopt,
            std::optional<Field> weights = std::nullopt)
      : Reduction(std::vector{statistic}, grid_shape, std::move(axes), std::move(groups),
                  std::move(weights)) {}

  const std::vector<Statistic>& statistics() const { return statistics_; }
  const Coords& grid_shape() const { return grid_shape_; }
  const std::vector<int>& axes() const { return axes_; }
  bool reduces(int axis) const { return std::ranges::count(axes_, axis) > 0; }
  Box result_box(const Box& cells) const;  // the part of the result that these cells bear on
  Coords result_shape() const;

  // Blocks that suit a job which does only this. They follow the chunks, given as for grid_like,
  // but are few along the reduced axes if each would otherwise hold a large partial result.
  Grid choose_grid(const std::vector<std::vector<std::int64_t>>& chunk_boundaries,
                   const Resources& resources) const;

  // A median takes one reading if no reduced axis is divided, and no block is larger than this.
  // Otherwise it is searched for, in a few more readings that hold none of the cells.
  static constexpr std::int64_t max_held_cells = 1 << 24;
  bool searches(const Decomposition& decomposition) const;

  // The rest is for the steps below.

  struct Cells {
    Box box;
    Numbers numbers;
    Array<std::int32_t> groups;  // if those are a field

    Values values() const;
  };
  // What some blocks have summed up so far.
  struct Partial {
    Box box;                        // of the result, but with length 1 along the axis of the groups
    std::optional<Numbers> type{};  // none of the cells, if there are any
    // For each group that they have met, an array of each kind of accumulator.
    std::map<std::int32_t, std::vector<Numbers>> sums{};
    // In place of `sums`, the cells themselves while they are smaller, as one map of a series is.
    std::vector<Cells> held{};
    std::vector<double> medians{};  // in the order of the result, unless they are searched for
  };
  // How many values lie in a part of a search's range, and the keys of the least and the greatest.
  struct Bin {
    std::int64_t count = 0;
    std::uint64_t first = UINT64_MAX;
    std::uint64_t last = 0;

    void merge(const Bin& other) {
      *this = {count + other.count, std::min(first, other.first), std::max(last, other.last)};
    }
  };
  // Reads a block's cells, as CellSource::for_each_batch does.
  using Batches = std::function<void(const std::function<void(const Values&, const Box&)>&)>;

  // Throws BadInput unless the step can be declared in a job with this grid. `field` may be null.
  void check_fits(const Decomposition& decomposition, const Field* field) const;
  // The block's bounds; or for a field of another shape than the job's grid, as large a share.
  Box cells_of(const Decomposition& decomposition, BlockId block) const;
  template <class State>
  Batches batches_of(const CellSource<State>& source, State& state, const Block& block) const {
    return [&](const auto& visit) {
      if (block.decomposition().grid().cells == grid_shape_)
        return source.for_each_batch(state, block, visit);
      source.field()->for_each_batch(cells_of(block.decomposition(), block.id()),
                                     [&](const Values& batch) { visit(batch, batch.box()); });
    };
  }

  Partial sum_up(const Block& block, const Batches& batches, bool selects_medians) const;
  void merge(Partial& earlier, Partial later) const;
  Reduced finish(Partial partial) const;

  std::vector<Bin> count_in_bins(const std::vector<Reduced::Search>& searches, const Block& block,
                                 const Batches& batches) const;
  static void merge_bins(std::vector<Bin>& earlier, const std::vector<Bin>& later);
  static void narrow(Reduced& part, std::span<const Bin> bins);
  static bool is_searching(const Reduced& part);
  void end_searches(Reduced& part) const;

 private:
  using Place = std::function<void(std::int64_t from, std::int64_t to, std::int64_t count)>;

  bool has(Statistic statistic) const { return std::ranges::count(statistics_, statistic) > 0; }
  bool reduces_rows() const { return reduces(grid_shape_.size() - 1); }
  std::int64_t group_count() const { return groups_ ? groups_->count : 1; }
  statistics::Accumulator accumulator_for(Statistic statistic) const;
  std::int64_t accumulator_bytes() const;
  std::int64_t partial_bytes(const Coords& blocks) const;
  bool is_small_beside(const Partial& partial, std::int64_t bytes) const;

  Array<std::int32_t> read_groups(const Box& cells) const;  // empty unless they are a field
  const Array<std::int32_t>* groups_or(const Array<std::int32_t>& read) const;
  void add(Partial& partial, const Values& values, const Box& cells,
           const Array<std::int32_t>& groups) const;
  void add_held(Partial& partial, std::vector<Cells>& held) const;
  void for_each_place(const Box& box, std::int32_t group, const Place& visit) const;
  template <class Number>
  void write_results(Partial& partial, Statistic statistic, Number* results) const;
  std::vector<double> results_of(Partial& partial, Statistic statistic) const;

  void for_each_value(const Values& values, const Box& cells, const Array<std::int32_t>& groups,
                      const Box& result, const auto& visit) const;
  void select_medians(Partial& partial) const;
  std::vector<Reduced::Search> start_searches(Partial& partial) const;

  std::vector<Statistic> statistics_;
  std::vector<statistics::Accumulator> accumulators_;
  Coords grid_shape_;
  std::vector<int> axes_;
  std::optional<Field> weights_;
  std::shared_ptr<const Groups> groups_;  // null if there are none
  std::int64_t group_changes_ = 0;        // from one cell of `of_cell` to the next
};

namespace detail {

template <class State>
void merge_partials(Job<State>& job, const CellSource<State>& source, const Reduction& reduction,
                    auto receive, Receivers receivers) {
  using Partial = Reduction::Partial;
  reduction.check_fits(job.decomposition(), source.field());
  const bool selects_medians = !reduction.searches(job.decomposition());
  job.merge_along(
      reduction.axes(),
      [=](State& state, const Block& block) {
        return reduction.sum_up(block, reduction.batches_of(source, state, block), selects_medians);
      },
      [=](Partial& earlier, Partial later) { reduction.merge(earlier, std::move(later)); },
      [=](State& state, Partial& all) { receive(state, reduction.finish(std::move(all))); },
      {.receivers = receivers, .ways = 4, .has_several_forms = true});  // and may be large
}

// The first of the blocks that share a part of the result narrows its searches, and tells the rest.
template <class State>
void search_medians(Job<State>& job, const CellSource<State>& source, const Reduction& reduction,
                    auto held) {
  using Bins = std::vector<Reduction::Bin>;
  const auto share = [&] {
    job.merge_along(
        reduction.axes(), [=](State& state) { return std::exchange(held(state).searches, {}); },
        [](auto& earlier, auto later) {
          if (earlier.empty()) earlier = std::move(later);
        },
        [=](State& state, std::vector<Reduced::Search>& all) {
          held(state).searches = std::move(all);
        });
  };
  const auto count = [=](State& state, const Block& block) {
    Reduced& part = held(state);
    Bins bins =
        reduction.count_in_bins(part.searches, block, reduction.batches_of(source, state, block));
    if (part.box.lower.size() == 0) part.searches = {};
    return bins;
  };
  job.repeat_while(
      [&] {
        share();
        job.merge_along(
            reduction.axes(), count,
            [](Bins& earlier, const Bins& later) { Reduction::merge_bins(earlier, later); },
            [=](State& state, Bins& all) { Reduction::narrow(held(state), all); },
            {.receivers = Receivers::first, .ways = 4});
        return job.merge([=](State& state) { return Reduction::is_searching(held(state)); },
                         std::logical_or());
      },
      [](bool is_searching) { return is_searching; });
  job.each([=](State& state) { reduction.end_searches(held(state)); });
}

}  // namespace detail

// A merge along the reduced axes, after which `void receive(State&, Reduced)` is given the part of
// the result that the block's cells bear on: in every block, or in only the first that shares it.
// Inside Job::each_window it covers the present window. Outside, the windows' axis must be reduced.
// A field may have another shape than the job's grid, but as many axes. For a median, which may
// need a place in the state, call reduce_into.
template <class State>
void reduce(Job<State>& job, const SourceFor<State>& source, const Reduction& reduction,
            auto receive, Receivers receivers = Receivers::all) {
  if (reduction.searches(job.decomposition())) {
    throw BadInput("with these blocks a median needs a place in the state: call reduce_into");
  }
  detail::merge_partials(job, source, reduction, receive, receivers);
}

// The same, but it leaves the part in the Reduced that `member` gives, as `&Tile::median` does. In
// blocks that are not receivers, that has a box without axes.
template <class State>
void reduce_into(Job<State>& job, const SourceFor<State>& source, const Reduction& reduction,
                 auto member, Receivers receivers = Receivers::all) {
  const auto held = [member](State& state) -> Reduced& { return std::invoke(member, state); };
  const auto keep = [=](State& state, Reduced part) { held(state) = std::move(part); };
  const bool searches = reduction.searches(job.decomposition());
  job.each([=](State& state) { held(state) = {}; });
  detail::merge_partials(job, source, reduction, keep, searches ? Receivers::first : receivers);
  if (!searches) return;
  detail::search_medians(job, source, reduction, held);
  if (receivers == Receivers::first) return;
  job.merge_along(
      reduction.axes(), [=](State& state) { return std::exchange(held(state), {}); },
      [](Reduced& earlier, Reduced later) {
        if (earlier.box.lower.size() == 0) earlier = std::move(later);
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
