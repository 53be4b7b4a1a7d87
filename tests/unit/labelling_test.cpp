// The steps of labelling against a flood fill. tests/python/test_label.py checks whole jobs against
// SciPy.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/algorithms/field.hpp>
#include <blockwork/algorithms/sliding_tracks.hpp>
#include <map>
#include <random>

#include "algorithms/components/packed_runs.hpp"
#include "algorithms/components/tracks.hpp"
#include "labelling_rig.hpp"
#include "layout/axis.hpp"

namespace bw {
namespace {

// The cells, the track and the sum of the cells' indices, by id; and the label of each cell.
struct Answer {
  std::map<std::int64_t, std::array<std::int64_t, 3>> regions;
  std::vector<std::int64_t> labels;
};

struct Problem {
  Grid grid;
  ComponentOptions options;
  std::vector<int> kinds;  // of each cell

  std::int64_t index_of(const Coords& cell) const {
    std::int64_t index = 0;
    for (int axis = 0; axis < cell.size(); ++axis) index = index * grid.cells[axis] + cell[axis];
    return index;
  }
  bool has_break(int axis, std::int64_t position) const {
    return std::ranges::count(options.breaks[axis], position) > 0;
  }
  void fill(const auto& kind_of) {
    grid.periodic.resize(grid.cells.size());
    for_each_index(grid.cells, [&](const Coords& cell) { kinds.push_back(kind_of(cell)); });
  }
};

// The cells that the points around a cell repeat.
std::vector<Coords> twins_around(const Coords& cell, const Fold& fold, int connectivity) {
  const int x = cell.size() - 1;
  std::vector<Coords> twins;
  for (const auto [rows, columns] : {std::array{1, 0}, {0, 1}, {0, -1}, {1, 1}, {1, -1}}) {
    if (rows + std::abs(columns) > connectivity) continue;
    if (!fold.repeats(cell[x - 1] + rows, cell[x] + columns)) continue;
    Coords& twin = twins.emplace_back(cell);
    twin[x - 1] = fold.row_sum - cell[x - 1] - rows;
    twin[x] = fold.twin_column(cell[x] + columns);
  }
  return twins;
}

std::vector<Coords> neighbors_of(const Coords& cell, const Problem& problem) {
  std::vector<Coords> neighbors;
  if (problem.options.fold)
    neighbors = twins_around(cell, *problem.options.fold, problem.options.connectivity);
  for_each_index(Coords(std::vector<std::int64_t>(cell.size(), 3)), [&](Coords next) {
    int changes = 0;
    for (int axis = 0; axis < cell.size(); ++axis) {
      if (next[axis] != 1 && axis == problem.options.track_axis) return;
      changes += next[axis] != 1 ? 1 : 0;
      const std::int64_t length = problem.grid.cells[axis];
      const std::int64_t step = next[axis] - 1;
      next[axis] = cell[axis] + step;
      if (problem.grid.periodic[axis]) next[axis] = (next[axis] + length) % length;
      if (next[axis] < 0 || next[axis] >= length) return;
      if (step != 0 && problem.has_break(axis, step > 0 ? next[axis] : cell[axis])) return;
    }
    if (changes <= problem.options.connectivity) neighbors.push_back(next);
  });
  return neighbors;
}

void link_tracks(const Problem& problem, int axis, Answer& answer) {
  std::map<std::pair<std::int64_t, std::int64_t>, int> overlaps;
  for_each_index(problem.grid.cells, [&](Coords cell) {
    const std::int64_t a = problem.index_of(cell);
    if (++cell[axis] == problem.grid.cells[axis] || problem.has_break(axis, cell[axis])) return;
    const std::int64_t b = problem.index_of(cell);
    if (answer.labels[a] < 0 || answer.labels[b] < 0) return;
    if (problem.kinds[a] == problem.kinds[b]) ++overlaps[{answer.labels[a], answer.labels[b]}];
  });
  std::map<std::int64_t, std::pair<int, std::int64_t>> next, previous;  // cells, and minus the id
  for (const auto& [pair, cells] : overlaps) {
    next[pair.first] = std::max(next[pair.first], {cells, -pair.second});
    previous[pair.second] = std::max(previous[pair.second], {cells, -pair.first});
  }
  for (auto& [id, region] : answer.regions) {
    std::int64_t first = id;
    while (previous.contains(first) && -next[-previous[first].second].second == first) {
      first = -previous[first].second;
    }
    region[1] = first;
  }
}

Answer flood_fill(const Problem& problem) {
  Answer answer{.labels = std::vector(problem.kinds.size(), no_label)};
  std::vector<bool> seen(problem.kinds.size());
  for_each_index(problem.grid.cells, [&](const Coords& first) {
    const std::int64_t id = problem.index_of(first);
    if (seen[id] || problem.kinds[id] == 0) return;
    seen[id] = true;
    std::vector<Coords> cells{first};
    for (std::size_t i = 0; i < cells.size(); ++i) {
      for (const Coords& next : neighbors_of(cells[i], problem)) {
        const std::int64_t index = problem.index_of(next);
        if (seen[index] || problem.kinds[index] != problem.kinds[id]) continue;
        seen[index] = true;
        cells.push_back(next);
      }
    }
    if (std::ssize(cells) < problem.options.min_cells) return;
    auto& region = answer.regions[id] = {std::ssize(cells), no_label, 0};
    for (const Coords& cell : cells) {
      answer.labels[problem.index_of(cell)] = id;
      region[2] += problem.index_of(cell);
    }
  });
  if (problem.options.track_axis) link_tracks(problem, *problem.options.track_axis, answer);
  return answer;
}

void take_regions(Labelling& labelling, const Problem& problem, Answer& answer) {
  for (const auto& [id, cells, track, sum] : Regions<std::int64_t>::take(labelling)) {
    if (problem.options.track_axis == 0 && !answer.regions.empty()) {
      EXPECT_GT(id, answer.regions.rbegin()->first);
    }
    EXPECT_TRUE(answer.regions.insert({id, {cells, track, sum}}).second);
  }
}

void take_labels(Labelling& labelling, const Problem& problem, Answer& answer) {
  if (!problem.options.keep_labels) return;
  const Array<std::int64_t> labels = labelling.take_labels().to_array();
  if (labels.box().cells() == 0) return;
  for_each_index(labels.box().shape(), [&](Coords cell) {
    for (int axis = 0; axis < cell.size(); ++axis) cell[axis] += labels.box().lower[axis];
    answer.labels[problem.index_of(cell)] = labels[cell];
  });
}

void expect_as_flood_fill(const Answer& answer, const Problem& problem) {
  const Answer expected = flood_fill(problem);
  EXPECT_EQ(answer.regions, expected.regions);
  if (problem.options.keep_labels) {
    EXPECT_EQ(answer.labels, expected.labels);
  }
}

struct Cost {
  std::size_t rounds = 0;
  std::size_t peak_bytes = 0;
  std::size_t regions = 0;
};

Cost expect_flood_fills_answer(const Problem& problem) {
  const Decomposition decomposition(problem.grid);
  const Labeller labeller(decomposition, problem.options, regroup_by<std::int64_t>(std::plus()));
  const std::vector<Labeller::Exchange> exchanges = labeller.exchanges();
  const auto index_of = [&](const Coords& cell) { return problem.index_of(cell); };
  const auto kind_of = [&](const Coords& cell) { return problem.kinds[index_of(cell)]; };
  Answer answer{.labels = std::vector<std::int64_t>(problem.kinds.size(), -2)};
  LabellingRig rig(decomposition);
  for (std::int64_t window = 0; window < decomposition.window_count(); ++window) {
    rig.enter_window(window);
    rig.each([&](Labelling& labelling, const Block& block) {
      for (const RunLayout& layout : labeller.snapshots_of(block)) {
        const auto measure = [&](std::span<const LabelRun> runs, std::uint32_t) {
          return detail::measure_cells<std::int64_t>(layout, runs, index_of, std::plus());
        };
        labeller.add_snapshot(labelling, block, detail::runs_of_cells(layout, kind_of), measure);
      }
    });
    rig.run(exchanges);
    rig.each([&](Labelling& labelling, const Block&) {
      take_regions(labelling, problem, answer);
      take_labels(labelling, problem, answer);
    });
  }
  rig.each([](Labelling& left, const Block&) { EXPECT_EQ(to_bytes(left), to_bytes(Labelling())); });
  expect_as_flood_fill(answer, problem);
  return {exchanges.size(), rig.peak_bytes(), answer.regions.size()};
}

void label_kinds(Job<Labelling>& job, const Problem& problem) {
  const auto index_of = [&](const Labelling&, const Coords& at) { return problem.index_of(at); };
  const auto kind_of = [&](const Labelling&, const Coords& cell) {
    return problem.kinds[problem.index_of(cell)];
  };
  connected_components(job, std::identity(), kind_of, index_of, std::plus(), problem.options);
}

Job<Labelling> job_for(const Problem& problem) {
  Job<Labelling> job({}, problem.grid);
  job.load([](const Block&) { return Labelling(); }, Rereadable());
  return job;
}

void expect_flood_fills_answer_by_sliding(const Problem& problem) {
  Answer answer{.labels = std::vector<std::int64_t>(problem.kinds.size(), -2)};
  Job<Labelling> job = job_for(problem);
  Sliding<Labelling> sliding = slide(job, [&] {
    label_kinds(job, problem);
    job.each([&](Labelling& labelling) { take_labels(labelling, problem, answer); });
  });
  join_tracks(sliding, std::identity());
  detail::Slide& declared = detail::plan_of(job).slide.value();
  declared.finish = [&](const Bytes& state, const Bytes& carry, const Block&) {
    auto window = from_bytes<Labelling>(state);
    finish_tracks(window, from_bytes<OpenTracks>(carry));
    take_regions(window, problem, answer);
  };
  const std::vector<Bytes> values = slide_serially(detail::plan_of(job));
  expect_as_flood_fill(answer, problem);

  // A carry that the scan predicts from the values of segments must have the bytes of the real one.
  for (std::size_t end = 3; end <= values.size(); ++end) {
    const std::span prefix = std::span(values).first(end);
    EXPECT_EQ(declared.fold(std::array{declared.fold(prefix.first(end / 2)),
                                       declared.fold(prefix.subspan(end / 2))}),
              declared.fold(prefix));
  }
}

Problem random_problem(std::uint32_t seed) {
  std::mt19937 random(seed);
  const auto up_to = [&](std::int64_t most) -> std::int64_t { return 1 + random() % most; };
  const int axes = up_to(4);
  Problem problem;
  std::vector<std::int64_t> cells, blocks;
  for (int axis = 0; axis < axes; ++axis) {
    cells.push_back(up_to(std::array{150, 40, 11, 6}[axes - 1]));
    blocks.push_back(up_to(up_to(cells.back())));
    problem.grid.periodic.push_back(up_to(3) == 1);
  }
  problem.grid.cells = Coords(cells);
  problem.grid.blocks = Coords(blocks);
  problem.options = {.connectivity = static_cast<int>(up_to(axes)),
                     .min_cells = up_to(up_to(6)),
                     .keep_labels = up_to(3) > 1,
                     .ways = static_cast<std::uint32_t>(1 + up_to(20))};
  if (up_to(2) == 1) {
    const int axis = up_to(axes) - 1;
    problem.options.track_axis = axis;
    problem.grid.periodic[axis] = false;
    if (up_to(2) == 1) problem.grid.windows = {.axis = axis, .blocks = up_to(blocks[axis])};
  }
  const std::int64_t percent = up_to(up_to(100));
  const std::int64_t kinds = up_to(up_to(3));
  problem.fill([&](const Coords&) { return up_to(100) <= percent ? up_to(kinds) : 0; });
  return problem;
}

void add_random_breaks(Problem& problem, std::uint32_t seed) {
  std::mt19937 random(seed);
  for (int axis = 0; axis < problem.grid.cells.size(); ++axis) {
    for (auto count = random() % 4; count > 0; --count) {
      problem.options.breaks[axis].push_back(random() % problem.grid.cells[axis]);
    }
  }
}

TEST(Labelling, AgreesWithAFloodFillOnRandomGrids) {
  for (std::uint32_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    expect_flood_fills_answer(random_problem(seed));
  }
}

TEST(Labelling, ConnectsNothingAcrossBreaksAndEndsTracksThere) {
  for (std::uint32_t seed = 0; seed < 700 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem = random_problem(seed);
    add_random_breaks(problem, seed + 1);
    expect_flood_fills_answer(problem);
  }
}

TEST(Labelling, ConnectsAcrossAFold) {
  for (std::uint32_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem = random_problem(seed);
    const Coords& cells = problem.grid.cells;
    const int x = cells.size() - 1;
    if (x < 1 || cells[x - 1] < 3 || problem.options.track_axis >= x - 1) continue;
    const Fold fold{2 * cells[x - 1] - 1 - seed % 4, seed / 4 % cells[x], cells[x]};
    problem.grid.periodic[x] = true;
    problem.options.connectivity = 1;
    problem.options.fold = fold;
    for_each_index(cells, [&](const Coords& cell) {
      if (fold.repeats(cell[x - 1], cell[x])) problem.kinds[problem.index_of(cell)] = 0;
    });
    expect_flood_fills_answer(problem);
    problem.options.connectivity = 2;
    if (x == (problem.options.track_axis ? 2 : 1)) expect_flood_fills_answer(problem);
  }
}

TEST(Labelling, WindowsThatSlideAgreeWithAFloodFill) {
  for (std::uint32_t seed = 0; seed < 700 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem = random_problem(seed);
    const int axis = problem.options.track_axis.value_or(0);
    problem.options.track_axis = axis;
    problem.grid.periodic[axis] = false;
    problem.grid.windows = {.axis = axis, .blocks = std::array{1, 1, 2, 3, 12}[seed % 5]};
    if (seed % 3 > 0) problem.grid.windows->max_block_cells = seed % 3;
    if (seed % 2 > 0) add_random_breaks(problem, seed + 1);
    expect_flood_fills_answer_by_sliding(problem);
  }
}

TEST(Labelling, RefusesToSlideInAWayThatWouldCutTracks) {
  Problem problem{{.cells = {4, 3}, .blocks = {4, 1}, .windows = Windows()}, {.track_axis = 0}};
  problem.fill([](const Coords&) { return 1; });
  const auto run = [&](const auto& declare) {
    Job<Labelling> job = job_for(problem);
    Sliding<Labelling> sliding = slide(job, [&] { declare(job); });
    join_tracks(sliding, std::identity());
    slide_serially(detail::plan_of(job));
  };
  const auto label = [&](Job<Labelling>& job) { label_kinds(job, problem); };
  const auto take_early = [&](Job<Labelling>& job) {
    label(job);
    job.each([](Labelling& labelling) { labelling.take_regions(); });
  };
  EXPECT_NO_THROW(run(label));
  EXPECT_THROW(run(take_early), BadInput);
  EXPECT_THROW(run([&](Job<Labelling>& job) { job.repeat(2, [&] { label(job); }); }), BadInput);
  EXPECT_THROW(run([](Job<Labelling>&) {}), BadInput);
}

TEST(Labelling, ARegionThatWindsThroughEveryBlockTakesLogarithmicRounds) {
  Problem problem{{.cells = {128, 128}, .blocks = {64, 64}}, {.keep_labels = true}};
  problem.fill([](const Coords& at) { return at[0] % 2 == 0 || at[1] == at[0] % 4 / 2 * 127; });
  const Cost cost = expect_flood_fills_answer(problem);
  EXPECT_EQ(cost.regions, 1);
  EXPECT_EQ(cost.rounds, 1 + 3 + 3);  // the borders, and up and down a tree of 16^3 blocks
}

TEST(Labelling, ATrackThroughEverySnapshotTakesRoundsByTheLogarithmOfTheBlocks) {
  Problem problem{{.cells = {1000, 3}, .blocks = {500, 1}}, {.track_axis = 0}};
  problem.fill([](const Coords& at) { return at[1] != 1; });
  EXPECT_EQ(expect_flood_fills_answer(problem).rounds, 3 + 3);  // 500 is below 8^3
}

TEST(Labelling, NoBlockHoldsMuchOfTheAnswerOfACheckerboard) {
  for (const std::optional<int> track_axis : {std::optional<int>(), std::optional(0)}) {
    Problem problem{track_axis ? Grid{.cells = {64, 4096}, .blocks = {16, 16}}
                               : Grid{.cells = {512, 512}, .blocks = {16, 16}},
                    {.track_axis = track_axis}};
    problem.fill([](const Coords& at) { return (at[0] + at[1]) % 2; });
    const Cost cost = expect_flood_fills_answer(problem);
    const std::size_t answer_bytes = cost.regions * (sizeof(Component) + sizeof(std::int64_t));
    EXPECT_LT(cost.peak_bytes, answer_bytes / 20);
  }
}

// The offsets of a large block need all of their 32 bits.
TEST(Labelling, OverlapsCountCellsOfTheSameKindOnly) {
  using namespace components;
  const std::vector<LabelRun> earlier{
      {0, 10, 0, 1}, {10, 12, 1, 2}, {20, 30, 0, 1}, {4'000'000'000, 4'000'000'009, 1, 2}};
  const std::vector<LabelRun> later{
      {5, 12, 0, 0}, {19, 22, 0, 0}, {25, 26, 1, 1}, {4'000'000'008, 4'000'000'020, 1, 1}};
  const std::vector<Overlap> overlaps = overlaps_between(unpack_runs(pack_runs(earlier)), later, 2);
  EXPECT_EQ(to_bytes(overlaps), to_bytes(std::vector<Overlap>{{1, 0, 7}, {2, 1, 1}}));
}

TEST(Labelling, RunsComeBackAsTheyWerePackedWhateverTheirRows) {
  using namespace components;
  std::mt19937 random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const std::uint32_t scale = trial % 3 == 0 ? 50 : 4;
    std::vector<LabelRun> runs;
    for (std::uint32_t end = trial % 2 == 0 ? 0 : UINT32_MAX - 20'000;
         runs.size() < trial % 200U;) {
      const auto draw = [&](std::uint32_t count) -> std::uint32_t { return random() % count; };
      const std::uint32_t begin = end + draw(scale);
      end = begin + 1 + draw(scale);
      runs.push_back({begin, end, draw(9) == 0 ? UINT32_MAX : 0, draw(2) * 1000});
    }
    const Bytes packed = pack_runs(runs, random() % (5 * scale));
    ASSERT_EQ(to_bytes(unpack_runs(packed)), to_bytes(runs));
    const std::string_view shorter = packed.text().substr(0, random() % packed.size());
    ASSERT_THROW(unpack_runs(Bytes::copy_of(shorter)), Malformed);
  }
}

TEST(Labelling, ARunThatIsLikeOneInTheRowBeforeTakesOneByte) {
  constexpr std::uint32_t stride = 451;
  std::vector<LabelRun> runs;
  for (std::uint32_t row = 0; row < 1000; ++row) {
    for (std::uint32_t disc = 0; disc < 5; ++disc) {
      const std::uint32_t middle = row * stride + 40 + 80 * disc;
      runs.push_back({middle - 5 - row % 3, middle + 5 + row % 4, disc % 2, 200 * disc});
    }
  }
  EXPECT_LT(components::pack_runs(runs, stride).size(), runs.size() + 30);
}

TEST(Labelling, RefusesOptionsThatMakeNoSense) {
  const auto refusal = [](const Grid& grid, const ComponentOptions& options) -> std::string {
    try {
      Labeller(Decomposition(grid), options, nullptr);
    } catch (const BadInput& error) {
      return error.what();
    }
    return "accepted";
  };
  using testing::HasSubstr;
  const Grid windows{.cells = {8, 8}, .blocks = {4, 1}, .windows = Windows{}};
  EXPECT_THAT(refusal({.cells = 8}, {.connectivity = 0}), HasSubstr("connectivity"));
  EXPECT_THAT(refusal({.cells = 8}, {.track_axis = 1}), HasSubstr("no axis 1"));
  EXPECT_THAT(refusal({.cells = 8, .periodic = {true}}, {.track_axis = 0}), HasSubstr("periodic"));
  EXPECT_THAT(refusal({.cells = 8}, {.breaks = {{{8}}}}), HasSubstr("outside the grid"));
  EXPECT_THAT(refusal(windows, {}), HasSubstr("window"));
  EXPECT_THAT(refusal(windows, {.track_axis = 1}), HasSubstr("window"));
  EXPECT_THAT(refusal({.cells = {100'000, 100'000}}, {}), HasSubstr("more blocks"));
}

TEST(Labelling, CutsNoKindAndRoundsNoInteger) {
  EXPECT_NE(detail::kind_in_32_bits(std::int64_t{-1}), 0);
  EXPECT_THROW(detail::kind_in_32_bits(std::int64_t{1} << 32), BadInput);
  EXPECT_THROW(detail::kind_in_32_bits(0.5), BadInput);
  EXPECT_EQ(Values::of(Array<long long>(Box{{0}, {1}})).type(), data_type_of<std::int64_t>());
}

}  // namespace
}  // namespace bw
