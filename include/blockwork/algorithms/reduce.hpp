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

// Where every cell is absent, the sum and the counts are 0, and the others NaN. `count` is an
// integer. `count_or_nan` is a double, which is NaN for a group without cells, as the sum is.
enum class Statistic : std::uint8_t {
  sum,
  mean,
  standard_deviation,
  min,
  max,
  count,
  count_or_nan
};

using Numbers = std::variant<std::vector<double>, std::vector<float>, std::vector<std::int64_t>,
                             std::vector<std::uint64_t>>;

// A box of a reduction's result. Counts are 64-bit integers, minima and maxima have the type of the
// cells, and the rest are doubles.
struct Reduced {
  Box box;
  Numbers numbers;  // in C order

  Values values() const;  // a view of them
};

// Cells that are reduced apart from each other, such as those of each month.
struct Groups {
  // Each cell's group, from 0; or -1 to leave the cell out. The array has the grid's axes, with
  // length 1 along those on which the group does not depend. The others must all be reduced.
  Array<std::int32_t> of_cell;
  std::int32_t count = 0;
  int axis = 0;  // a reduced axis, along which the result has the groups
  // In place of `of_cell`, for groups as large as the grid: the blocks read them with their cells.
  // It has the grid's shape, and may vary only along reduced axes.
  std::optional<Field> field{};
};

// What to compute, and the work on each block. It is immutable and cheap to copy.
//
// The result has the grid's axes. A reduced axis has length 1, or else one cell for each group. A
// group that has no cells gives NaN, or 0 if the result holds integers.
class Reduction {
 public:
  // What some blocks have summed up so far.
  struct Partial {
    Box box;  // of the result, but with length 1 along the axis of the groups
    std::map<std::int32_t, Numbers> sums;  // for each group that they have met
    Statistic statistic = Statistic::sum;

    // The sums in a form that depends on the grouping of the blocks only by rounding, for --check.
    std::map<std::int32_t, Numbers> comparable_sums() const;
    void serialize(auto& archive) {
      if constexpr (std::is_same_v<decltype(archive), Writer&>) {
        if (archive.splits_floats()) return archive(box, comparable_sums());
      }
      archive(box, sums, statistic);
    }
  };

  // Throws BadInput for an axis that the grid lacks, or groups that do not fit.
  Reduction(Statistic statistic, const Coords& grid_shape, std::vector<int> axes,
            std::optional<Groups> groups = std::nullopt);

  const Coords& grid_shape() const { return grid_shape_; }
  const std::vector<int>& axes() const { return axes_; }
  bool reduces(int axis) const { return std::ranges::count(axes_, axis) > 0; }
  Box result_box(const Box& cells) const;  // the part of the result that these cells bear on
  Coords result_shape() const;
  Bytes description() const;  // for a fingerprint

  // Blocks that suit a job which does only this. They follow the chunks, given as for grid_like,
  // but are few along the reduced axes if each would otherwise hold a large partial result.
  Grid choose_grid(const std::vector<std::vector<std::int64_t>>& chunk_boundaries,
                   const Resources& resources) const;

  // Throws BadInput unless the step can be declared in a job with this grid.
  void check_fits(const Decomposition& decomposition) const;
  void check_groups_match(const Field& field) const;  // as Field::check_matches
  Partial start(const Block& block) const;
  void add(Partial& partial, const Values& values, const Box& cells) const;
  // For a step outside the loop over the grid's windows: the block's share of the whole field.
  Partial add_share(const Field& field, const Block& block) const;
  void merge(Partial& earlier, Partial later) const;
  Reduced finish(Partial partial) const;

 private:
  std::int64_t partial_bytes(const Coords& blocks) const;

  Statistic statistic_;
  Coords grid_shape_;
  std::vector<int> axes_;
  std::shared_ptr<const Groups> groups_;  // null if there are none
  std::int64_t group_changes_ = 0;        // from one cell of `of_cell` to the next
};

// A merge along the reduced axes, after which `void receive(State&, Reduced)` is given the part of
// the result that the block's cells bear on: in every block, or in only the first that shares it.
// Inside Job::each_window it covers the present window. Outside, the windows' axis must be reduced.
template <class State>
void reduce(Job<State>& job, const SourceFor<State>& source, const Reduction& reduction,
            auto receive, Receivers receivers = Receivers::all) {
  using Partial = Reduction::Partial;
  source.check_fits(job.decomposition());
  reduction.check_fits(job.decomposition());
  if (source.field()) reduction.check_groups_match(*source.field());
  detail::plan_of(job).describe("reduce", source.description(), reduction.description());
  job.merge_along(
      reduction.axes(),
      [=](State& state, const Block& block) {
        if (source.field() && block.decomposition().is_outside_windows()) {
          return reduction.add_share(*source.field(), block);
        }
        Partial partial = reduction.start(block);
        source.for_each_batch(state, block, [&](const Values& values, const Box& cells) {
          reduction.add(partial, values, cells);
        });
        return partial;
      },
      [=](Partial& earlier, Partial later) { reduction.merge(earlier, std::move(later)); },
      [=](State& state, Partial& all) { receive(state, reduction.finish(std::move(all))); },
      {.receivers = receivers, .ways = 4});  // the values may be large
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
  detail::plan_of(job).describe("write_reduced", detail::offset_of(member));
  job.each([=](State& state) { held(state) = {}; });
  reduce(
      job, source, reduction, [=](State& state, Reduced part) { held(state) = std::move(part); },
      Receivers::first);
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
