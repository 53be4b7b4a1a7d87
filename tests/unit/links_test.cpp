#include <gmock/gmock.h>

#include <blockwork/algorithms/persistence.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/links.hpp>
#include <set>

#include "census/analysis/ghosts.hpp"
#include "layout/link_count.hpp"
#include "link_checks.hpp"
#include "random_grids.hpp"

namespace bw::test {
namespace {

using testing::ElementsAreArray;

// The owners of the cells just outside a block.
std::set<BlockId> touching(const Decomposition& decomposition, BlockId block, Neighbors neighbors,
                           const std::vector<int>& axes) {
  const Box inside = decomposition.bounds(block);
  Box around = inside;
  for (const int axis : axes) {
    if (decomposition.grid().periodic[axis] || inside.lower[axis] > 0) --around.lower[axis];
    if (decomposition.grid().periodic[axis] ||
        inside.upper[axis] < decomposition.grid().cells[axis]) {
      ++around.upper[axis];
    }
  }
  std::set<BlockId> owners;
  for (const Coords& cell : cells_of(around)) {
    const int outside = axes_outside(inside, cell);
    if (outside == 1 || (outside > 1 && neighbors == Neighbors::all))
      owners.insert(decomposition.owner(cell));
  }
  return owners;
}

TEST(Links, AdjacentBlocksAreThoseThatTouch) {
  std::mt19937 random(3);
  for (int trial = 0; trial < 400; ++trial) {
    const Decomposition decomposition(random_grid(random));
    const Neighbors neighbors = trial % 2 == 0 ? Neighbors::faces : Neighbors::all;
    std::vector<int> axes(decomposition.axes());
    std::iota(axes.begin(), axes.end(), 0);
    std::ranges::shuffle(axes, random);
    axes.resize(pick(random, 1, decomposition.axes()));
    const Links links =
        Links::adjacent(decomposition, neighbors,
                        std::ssize(axes) == decomposition.axes() ? std::vector<int>() : axes);
    for (const BlockId block : blocks_of(decomposition)) {
      const std::set<BlockId> expected = touching(decomposition, block, neighbors, axes);
      ASSERT_THAT(links.targets(block), ElementsAreArray(expected));
      ASSERT_THAT(links.partners(block), ElementsAreArray(expected));
    }
  }
}

TEST(Links, PartnersAreLinkedInEitherDirection) {
  std::mt19937 random(4);
  for (int trial = 0; trial < 200; ++trial) {
    const int count = pick(random, 1, 20);
    std::vector<std::vector<BlockId>> declared(count);
    std::vector<std::set<BlockId>> targets(count);
    std::vector<std::set<BlockId>> partners(count);
    for (int links = pick(random, 0, 40); links > 0; --links) {
      const int from = pick(random, 0, count - 1);
      const int to = pick(random, 0, count - 1);
      declared[from].emplace_back(to);
      targets[from].emplace(to);
      partners[from].emplace(to);
      partners[to].emplace(from);
    }
    const Links links(count, [&](BlockId block) { return declared[block.value]; });
    for (int block = 0; block < count; ++block) {
      ASSERT_THAT(links.targets(BlockId(block)), ElementsAreArray(targets[block]));
      ASSERT_THAT(links.partners(BlockId(block)), ElementsAreArray(partners[block]));
    }
  }
}

TEST(Links, ARuleIsAskedOnlyAboutBlocksNearThoseInUse) {
  int calls = 0;
  const auto step = [&](int by, BlockId block) {
    ++calls;
    return std::vector{BlockId(block.value + by)};
  };
  const Links::Rule rule{Bytes::copy_of("next"), std::bind_front(step, 1),
                         std::bind_front(step, -1)};
  const Links links = Links::by_rule(1 << 20, rule);
  const std::span<const BlockId> targets = links.targets(BlockId(500));
  EXPECT_THAT(links.partners(BlockId(900'000)),
              ElementsAreArray({BlockId(899'999), BlockId(900'001)}));
  EXPECT_THAT(targets, ElementsAreArray({BlockId(501)}));
  EXPECT_NE(links.fingerprint(), Links::by_rule(1 << 20, rule.reversed()).fingerprint());
  EXPECT_LE(calls, 64);
}

TEST(Links, TheRulesOfGhostsAndMergeTreesKnowTheirSources) {
  std::mt19937 random(5);
  for (int trial = 0; trial < 200; ++trial) {
    const Decomposition decomposition(random_grid(random));
    for (const Neighbors neighbors : {Neighbors::faces, Neighbors::all})
      expect_partners_to_follow_from_targets(detail::GhostSwap(decomposition, neighbors).links());
    const MergeTreeSteps steps(decomposition, {});
    expect_partners_to_follow_from_targets(steps.face_links());
    for (std::size_t level = 0; level < steps.levels(); ++level) {
      expect_partners_to_follow_from_targets(steps.links_up(level));
      expect_partners_to_follow_from_targets(steps.links_down(level));
    }
  }
}

TEST(Links, TheRuleOfTheCensusKnowsItsSourcesAcrossAFold) {
  std::mt19937 random(6);
  for (int trial = 0; trial < 400; ++trial) {
    const std::int64_t rows = pick(random, 8, 30);
    const std::int64_t columns = 2 * pick(random, 4, 15);
    const std::int64_t ghost = pick(random, 1, 7);
    const Decomposition decomposition({.cells = {2, 1, rows, columns},
                                       .blocks = {2, 1, pick(random, 1, 8), pick(random, 1, 8)},
                                       .ghost = {0, 0, ghost, ghost},
                                       .periodic = {false, false, false, true}});
    census::GhostRoutes routes{.only_seam = trial % 2 == 0};
    if (trial % 5 != 0)
      routes.fold = {2 * rows - pick(random, 1, 4), columns - pick(random, 0, 2), columns};
    expect_partners_to_follow_from_targets(census::ghost_links(decomposition, routes));
  }
}

TEST(Links, ThoseOfAVeryLargeJobAreCountedFromASample) {
  constexpr int side = 1024;
  const Decomposition decomposition({.blocks = {side, side}});
  const Links links = Links::adjacent(decomposition, Neighbors::faces);
  Owners owners;  // a quarter of a row for each worker, and four rows for each machine
  for (int block = 0; block < side * side; ++block)
    owners.push_back({MachineId(block / side / 4), static_cast<std::uint16_t>(block % side / 256)});
  const LinkCount count = count_links(owners, {&links, 1});
  EXPECT_NEAR(count.all / (4.0 * side * (side - 1)), 1, 0.01);
  EXPECT_NEAR(count.between_machines / (2.0 * side * 255), 1, 0.02);
  EXPECT_NEAR((count.between_workers - count.between_machines) / (2.0 * side * 3), 1, 0.1);
}

TEST(Links, RefusesBlocksAndAxesThatDoNotExist) {
  EXPECT_THROW(Links(3, [](BlockId block) { return std::vector{block + 1}; }), BadInput);
  EXPECT_THROW(Links::adjacent(Decomposition({.blocks = 3}), Neighbors::all, {1}), BadInput);
}

}  // namespace
}  // namespace bw::test
