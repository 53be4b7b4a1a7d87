#include <gmock/gmock.h>

#include <blockwork/errors.hpp>
#include <blockwork/links.hpp>
#include <set>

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

TEST(Links, RefusesBlocksAndAxesThatDoNotExist) {
  EXPECT_THROW(Links(3, [](BlockId block) { return std::vector{block + 1}; }), BadInput);
  EXPECT_THROW(Links::adjacent(Decomposition({.blocks = 3}), Neighbors::all, {1}), BadInput);
}

}  // namespace
}  // namespace bw::test
