#pragma once

// The usual case of connected_components.hpp: the regions in which a field lies between two bounds,
// with their extents and statistics. Python's bw.label is this. Link with Blockwork::algorithms.
//
//   struct Tile { bw::Labelling warm; };
//   const auto statistics = bw::label(job, &Tile::warm, sst, {.above = 28}, {}, {.track_axis = 0});
//   job.write_table(table, [=](Tile& tile) { return statistics.take(tile.warm); });
//
// With tracks along the windows of the grid, it can slide: see sliding_tracks.hpp.

#include <blockwork/algorithms/connected_components.hpp>
#include <blockwork/algorithms/field.hpp>

namespace bw {

// Selects the cells with above < value < below, and never NaN. For floating-point cells the bounds
// are first rounded to the cells' type, so `.above = 0.1` leaves out a float that was written as
// 0.1. Integers are compared exactly.
struct Interval {
  std::optional<long double> above{};
  std::optional<long double> below{};

  Bytes description() const;  // for a fingerprint
};

// The runs of the cells of `layout` that lie in the interval. `values` must cover them.
std::vector<LabelRun> runs_within(const Values& values, const Interval& interval,
                                  const RunLayout& layout);

// Of the values of a field in a region, leaving out NaN. If all are NaN, so are `min` and `max`.
template <class Number>
struct Summary {
  Number sum{};
  Number min{};
  Number max{};
  // What `min` and `max` lack of a 64-bit integer that a double cannot hold.
  Number min_remainder{};
  Number max_remainder{};
};

struct Statistics {
  Coords first;  // the least and the greatest position along each axis
  Coords last;
  std::vector<Summary<double>> fields;  // the labelled field, and then each measured one
};

// The same for many regions, sorted by id, with a vector for each column.
struct RegionColumns {
  std::vector<std::int64_t> id;
  std::vector<std::int64_t> cells;
  std::vector<std::int64_t> track;  // empty without tracks
  std::vector<std::vector<std::int64_t>> first;
  std::vector<std::vector<std::int64_t>> last;
  std::vector<Summary<std::vector<double>>> fields;
};

// Makes and reads tables of measures whose rows are Statistics.
class RegionStatistics {
 public:
  RegionStatistics(int axes, std::size_t fields) : axes_(axes), fields_(fields) {}

  // As Labelling::take_regions, with the measures decoded.
  std::vector<Region<Statistics>> take(Labelling& labelling) const;
  // For tables of any number of blocks. This is much quicker for millions of regions.
  RegionColumns columns(std::span<const RegionTable> tables) const;

  // These two are for a Labeller. Each of `fields` must cover the layout's box.
  Regroup regroup() const;
  Bytes measure(const RunLayout& layout, std::span<const LabelRun> runs, std::uint32_t components,
                std::span<const Values> fields) const;

 private:
  int axes_;
  std::size_t fields_;
};

namespace detail {

// The runs without the points that only repeat others across the fold, if there is one.
std::vector<LabelRun> without_repeats(std::vector<LabelRun> runs, const RunLayout& layout,
                                      const ComponentOptions& options);

// Adds the holes, the fold and the gaps in time of the field's files, if it has any.
ComponentOptions with_breaks_of(const Field* field, const Decomposition& decomposition,
                                ComponentOptions options);

// As label(), but it adds no breaks. `Interval interval_of()` is called each time that a block's
// cells have been found.
template <class State>
RegionStatistics label_by(Job<State>& job, auto member, const SourceFor<State>& field,
                          auto interval_of, std::vector<SourceFor<State>> measured,
                          const ComponentOptions& options) {
  std::vector<CellSource<State>> sources = std::move(measured);
  sources.insert(sources.begin(), field);
  for (const CellSource<State>& source : sources) {
    source.check_fits(job.decomposition());
    for (const CellSource<State>& other : sources) {
      if (source.field() && other.field()) source.field()->check_matches(*other.field());
    }
    plan_of(job).describe("label", source.description());
  }
  const RegionStatistics statistics(job.decomposition().axes(), sources.size());
  const Labeller labeller(job.decomposition(), options, statistics.regroup());
  const auto add_snapshots = [=](State& state, const Block& block) {
    if (block.bounds().cells() == 0) return;
    std::vector<Values> values{sources[0].read(state, block)};
    const Interval interval = interval_of();
    for (std::size_t i = 1; i < sources.size(); ++i)
      values.push_back(sources[i].read(state, block));
    for (const RunLayout& layout : labeller.snapshots_of(block)) {
      labeller.add_snapshot(
          std::invoke(member, state), block,
          without_repeats(runs_within(values[0], interval, layout), layout, options),
          [&](std::span<const LabelRun> runs, std::uint32_t components) {
            return statistics.measure(layout, runs, components, values);
          });
    }
  };
  const bool reads = std::ranges::any_of(sources, &CellSource<State>::field);
  reads ? job.read(add_snapshots) : job.each(add_snapshots);
  labeller.declare_rounds(job, member);
  return statistics;
}

}  // namespace detail

// Adds the steps that label `field`, and that measure it and each of `measured` in every region.
// Afterwards `member`, which is as in Labeller::declare_rounds, has the results. A Variable or a
// Field is read by the first step, and no block keeps its cells; name it in Job::load as
// Rereadable. The tracks of a Variable end at the gaps in its times, and its regions at the holes
// in its x and y. Throws BadInput if one does not have the grid's shape, and as Labeller,
// add_holes (io/adjacency.hpp) and checked_map_layout (io/map_layout.hpp) do.
template <class State>
RegionStatistics label(Job<State>& job, auto member, const SourceFor<State>& field,
                       Interval interval, std::vector<SourceFor<State>> measured = {},
                       const ComponentOptions& options = {}) {
  detail::plan_of(job).describe("interval", interval.description());
  return detail::label_by(
      job, member, field, [interval] { return interval; }, std::move(measured),
      detail::with_breaks_of(field.field(), job.decomposition(), options));
}

}  // namespace bw
