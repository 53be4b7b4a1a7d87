#pragma once

// Finds the connected regions of a grid, measures them, and can link them into tracks through time.
// Link with Blockwork::algorithms. docs/labelling.md is the guide, and label.hpp has the usual case
// of a threshold and some statistics ready made.
//
//   struct Tile { bw::Array<float> sst; bw::Labelling warm; };
//   const auto regions = bw::connected_components(
//       job, &Tile::warm,
//       [](const Tile& tile, const bw::Coords& cell) { return tile.sst[cell] > 28; },
//       [](const Tile& tile, const bw::Coords& cell) { return double{tile.sst[cell]}; },
//       std::plus(), {.connectivity = 2});
//   const auto list = job.gather([=](Tile& tile) { return regions.take(tile.warm); });
//
// Ids, cell counts and tracks never depend on the blocks. Measures are combined in an order that
// depends only on the blocks and the options, and never on machines or faults.

#include <blockwork/algorithms/runs.hpp>
#include <blockwork/fold.hpp>
#include <blockwork/io/sparse_array.hpp>
#include <blockwork/job.hpp>

namespace bw {
namespace components {
struct BlockState;
struct Settings;
}  // namespace components

struct ComponentOptions {
  // Two cells connect if they differ by one along at most this many axes, as in SciPy's
  // generate_binary_structure. They also connect across the seams of periodic axes.
  int connectivity = 1;
  std::int64_t min_cells = 1;  // smaller regions are dropped
  // If set, each position along this axis is a snapshot, which is labelled by itself. Two regions
  // of consecutive snapshots are on one track if each is the other's largest overlap in cells. A
  // tie goes to the lowest id. The regions of one snapshot must fit in the memory of one worker.
  std::optional<int> track_axis{};
  // Lets Labelling::take_labels give each cell's label. It is off because the labels take more
  // rounds to come back down the tree; that cost was not measured by itself. Turn it on if you need
  // more than the table of regions (journal/labelling.md).
  bool keep_labels = false;
  // Without tracks: how many groups of blocks are joined in one place in each round.
  std::uint32_t ways = 16;
  // For each axis, the positions at which a cell is no neighbor of the one before it, as where a
  // coordinate has a hole. Nothing connects across a break, not even through a corner. On the track
  // axis, every track ends before one: gaps_in_time of io/calendar.hpp finds those.
  std::array<std::vector<std::int64_t>, max_axes> breaks{};
  // Regions also connect across this fold, which needs a connectivity of 1.
  // Leave the points that it repeats out of your runs, or they are counted twice. bw::label does
  // that itself, and finds the fold in the files of a Variable whose last axis is periodic.
  std::optional<Fold> fold{};
  std::array<int, 2> fold_axes{-2, -1};  // its y and x. A negative one counts from the end.
  // Keeps bw::label from looking for one. It is off since a region across the fold then counts
  // twice. Turn it on if the files have only a part of the fold (journal/halos-across-the-fold.md).
  bool fold_is_edge = false;

  std::array<int, 2> fold_axes_among(int axes) const {
    return {(fold_axes[0] + axes) % axes, (fold_axes[1] + axes) % axes};
  }
};

inline constexpr std::int64_t no_label = -1;

// A connected set of cells.
struct Component {
  std::int64_t id = 0;  // the lowest index of its cells, in the C order of the whole grid
  std::int64_t cells = 0;
};

// Some finished regions, by rising id.
struct RegionTable {
  std::int64_t snapshot = 0;  // 0 without tracks
  std::vector<Component> regions;
  Bytes measures;                    // a table with a row for each region: see Regroup
  std::vector<std::int64_t> tracks;  // the id of the first region of each one's track, if tracked
};

// The part of a block's state that labelling uses. It is empty once its results have been taken.
class Labelling {
 public:
  Labelling();
  Labelling(const Labelling& other);
  Labelling(Labelling&& other) noexcept;
  Labelling& operator=(Labelling other) noexcept;
  ~Labelling();

  // After the last round, each region is held by exactly one block, which need not be near it. With
  // tracks along the first axis, the ids rise from block to block. Otherwise they are in no order.
  // Inside slide(), regions with tracks are not finished, and this throws BadInput.
  std::vector<RegionTable> take_regions();

  // After the last round, gives each table that the block holds other measures, in any format. A
  // job that slides can so make them smaller before they wait for their tracks.
  void replace_measures(const std::function<Bytes(const RegionTable&)>& measures_of);

  // The id of the region of each of the block's cells, or `no_label`. Job::write_field takes it as
  // it is, and to_array makes it dense. Throws std::logic_error without `keep_labels`.
  SparseArray<std::int64_t> take_labels();

  components::BlockState& state() { return *state_; }  // for the library's own use

  void serialize(auto& archive) {
    if constexpr (requires { transfer(archive); }) transfer(archive);
  }

 private:
  void transfer(Writer& out) const;
  void transfer(Reader& in);

  std::unique_ptr<components::BlockState> state_;
};

// The labelling itself knows measures only as tables, of any format, that have a row for each
// component. A Regroup makes a table of `groups` rows from the rows of `tables`, taken in order:
// row i is combined into row `group_of[i]`, or left out if that is LabelRun::no_component. Every
// group gets at least one row. A table with no rows may be empty Bytes.
using Regroup = std::function<Bytes(std::span<const Bytes> tables,
                                    std::span<const std::uint32_t> group_of, std::uint32_t groups)>;

// The Regroup for tables that are `to_bytes(std::vector<Measure>)`. `combine` is as in Job::merge.
template <class Measure>
Regroup regroup_by(auto combine) {
  return [combine](std::span<const Bytes> tables, std::span<const std::uint32_t> group_of,
                   std::uint32_t groups) {
    std::vector<Measure> combined(groups);
    std::vector<bool> begun(groups);
    auto next = group_of.begin();
    for (const Bytes& table : tables) {
      if (table.empty()) continue;
      for (Measure& measure : from_bytes<std::vector<Measure>>(table)) {
        const std::uint32_t group = *next++;
        if (group == LabelRun::no_component) continue;
        if (begun[group]) {
          detail::combine_into(combined[group], std::move(measure), combine);
        } else {
          combined[group] = std::move(measure);
          begun[group] = true;
        }
      }
    }
    return to_bytes(combined);
  };
}

// The steps of one labelling, for a job that finds its runs itself. It is immutable and cheap to
// copy. In a step of its own the job calls add_snapshot; then come the rounds of declare_rounds;
// and then it takes the results from each block's Labelling.
class Labeller {
 public:
  // Throws BadInput for options that make no sense on this grid. If the grid has windows, they must
  // lie along the track axis, and all the steps must be inside Job::each_window or slide(). For
  // the latter, see sliding_tracks.hpp.
  Labeller(const Decomposition& decomposition, const ComponentOptions& options, Regroup regroup);

  // The layout of each of the block's snapshots. Without tracks, the whole block is one snapshot.
  std::vector<RunLayout> snapshots_of(const Block& block) const;

  // Given the runs in the order in which they were added, with their components set, it returns a
  // table of `components` rows. Runs of components that are certain to be dropped have none. A run
  // that crossed a break has been split in two.
  using MeasureRuns = std::function<Bytes(std::span<const LabelRun>, std::uint32_t components)>;

  // Labels the runs of the block's next snapshot, within the block. Call it for each in turn.
  void add_snapshot(Labelling& labelling, const Block& block, std::vector<LabelRun> runs,
                    const MeasureRuns& measure) const;

  // One exchange. There are O(log blocks) of them, whatever the shape of the regions.
  struct Exchange {
    Links links;
    std::function<void(Labelling&, Outbox<Bytes>&, const Block&)> send;
    std::function<void(Labelling&, Inbox<Bytes>&, const Block&)> receive;
  };
  std::vector<Exchange> exchanges() const;

  // Adds the exchanges to a job. `member` is a pointer to a Labelling in the state, or a function
  // that returns a reference to one. If the grid has windows, it throws BadInput unless it is
  // directly inside Job::each_window or slide().
  template <class State>
  void declare_rounds(Job<State>& job, auto member) const {
    const std::vector<Exchange> rounds = exchanges_in(detail::plan_of(job));
    detail::plan_of(job).describe("components", options(), detail::offset_of(member));
    for (const Exchange& exchange : rounds) {
      job.template exchange<Bytes>(
          exchange.links,
          [member, send = exchange.send](State& state, Outbox<Bytes>& outbox, const Block& block) {
            send(std::invoke(member, state), outbox, block);
          },
          [member, receive = exchange.receive](State& state, Inbox<Bytes>& inbox,
                                               const Block& block) {
            receive(std::invoke(member, state), inbox, block);
          });
    }
  }

 private:
  const ComponentOptions& options() const;
  std::vector<Exchange> exchanges_in(const detail::Plan& plan) const;

  std::shared_ptr<const components::Settings> settings_;
};

template <class Measure>
struct Region {
  std::int64_t id = 0;
  std::int64_t cells = 0;
  std::int64_t track = no_label;  // only with a track axis
  Measure measure{};
};

// What connected_components returns, for the steps that follow it.
template <class Measure>
struct Regions {
  // As Labelling::take_regions, with the measures decoded.
  static std::vector<Region<Measure>> take(Labelling& labelling) {
    std::vector<Region<Measure>> all;
    for (const RegionTable& table : labelling.take_regions()) {
      auto measures = from_bytes<std::vector<Measure>>(table.measures);
      for (std::size_t i = 0; i < measures.size(); ++i) {
        const std::int64_t track = table.tracks.empty() ? no_label : table.tracks[i];
        all.push_back({table.regions[i].id, table.regions[i].cells, track, std::move(measures[i])});
      }
    }
    return all;
  }
};

namespace detail {

// A run has 32 bits for its kind. Kinds that were cut to fit would be joined, or lost.
template <class Kind>
std::uint32_t kind_in_32_bits(Kind kind) {
  if constexpr (std::is_enum_v<Kind>) {
    return kind_in_32_bits(static_cast<std::underlying_type_t<Kind>>(kind));
  } else if constexpr (std::is_floating_point_v<Kind> ||
                       (std::is_integral_v<Kind> && sizeof kind > 4)) {
    using Narrow = std::conditional_t<std::is_signed_v<Kind>, std::int32_t, std::uint32_t>;
    const auto exact = static_cast<long double>(kind);
    if (!(exact >= std::numeric_limits<Narrow>::min() &&
          exact <= std::numeric_limits<Narrow>::max()) ||
        static_cast<Narrow>(kind) != exact) {
      throw BadInput("a cell's kind must be a whole number that fits in 32 bits: number the kinds");
    }
    return static_cast<std::uint32_t>(static_cast<Narrow>(kind));
  } else {
    return static_cast<std::uint32_t>(kind);
  }
}

std::vector<LabelRun> runs_of_cells(const RunLayout& layout, const auto& kind_of) {
  std::vector<LabelRun> runs;
  layout.for_each_row([&](Coords cell, std::uint32_t row) {
    for (std::uint32_t at = row; at < row + layout.row_cells(); ++at, ++cell[layout.row_axis()]) {
      const std::uint32_t kind = kind_in_32_bits(kind_of(std::as_const(cell)));
      if (kind == 0) continue;
      if (runs.empty() || runs.back().end != at || runs.back().kind != kind) {
        runs.push_back({at, at, kind});
      }
      ++runs.back().end;
    }
  });
  return runs;
}

template <class Measure>
Bytes measure_cells(const RunLayout& layout, std::span<const LabelRun> runs, const auto& measure_of,
                    const auto& combine) {
  std::vector<Measure> measures;  // components are numbered in the order of their first runs
  layout.for_each_run(runs, [&](std::size_t index, Coords cell) {
    const LabelRun& run = runs[index];
    if (run.component == LabelRun::no_component) return;
    for (std::uint32_t at = run.begin; at < run.end; ++at, ++cell[layout.row_axis()]) {
      Measure measure = measure_of(std::as_const(cell));
      if (run.component == measures.size()) {
        measures.push_back(std::move(measure));
      } else {
        combine_into(measures[run.component], std::move(measure), combine);
      }
    }
  });
  return to_bytes(measures);
}

}  // namespace detail

// Adds the steps that label the job's grid. They need no ghost cells. Throws BadInput as Labeller.
//
// `kind_of(const State&, const Coords& cell)` returns false or 0 for a cell of the background, and
// else true or any other integer of 32 bits. Neighbors of the same kind are connected.
// `Measure measure_of(const State&, const Coords& cell)` is called for the cells of regions, and
// `combine` adds up two Measures as in Job::merge. It must be associative and commutative.
template <
    class State, class MeasureOf,
    class Measure = std::decay_t<std::invoke_result_t<MeasureOf, const State&, const Coords&>>>
Regions<Measure> connected_components(Job<State>& job, auto member, auto kind_of,
                                      MeasureOf measure_of, auto combine,
                                      const ComponentOptions& options = {}) {
  const Labeller labeller(job.decomposition(), options, regroup_by<Measure>(combine));
  job.each([=](State& state, const Block& block) {
    const auto kind = [&](const Coords& cell) { return kind_of(std::as_const(state), cell); };
    const auto measure = [&](const Coords& cell) { return measure_of(std::as_const(state), cell); };
    for (const RunLayout& layout : labeller.snapshots_of(block)) {
      labeller.add_snapshot(std::invoke(member, state), block, detail::runs_of_cells(layout, kind),
                            [&](std::span<const LabelRun> runs, std::uint32_t /*components*/) {
                              return detail::measure_cells<Measure>(layout, runs, measure, combine);
                            });
    }
  });
  labeller.declare_rounds(job, member);
  return {};
}

}  // namespace bw
