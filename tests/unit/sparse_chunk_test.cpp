#include "io/output/sparse_chunk.hpp"

#include <gtest/gtest.h>

#include <random>

namespace bw::io {
namespace {

// Runs of any length, which may go on over rows and through ghosts.
SparseArray<std::int16_t> random_runs(const Box& box, std::mt19937& random) {
  SparseArray<std::int16_t> array{box, -1};
  for (std::int64_t begin = random() % 5; begin < box.cells(); begin += random() % 9) {
    const std::int64_t end = std::min<std::int64_t>(begin + random() % 30, box.cells());
    array.add({std::exchange(begin, end), end}, static_cast<std::int16_t>(random()));
  }
  return array;
}

TEST(SparseChunk, PaintsWhatCopyingTheWholeArrayWould) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const auto up_to = [&](int most) { return static_cast<std::int64_t>(1 + random() % most); };
    const Decomposition decomposition({.cells = {2 + up_to(3), 4 + up_to(9), 4 + up_to(20)},
                                       .blocks = {up_to(3), up_to(4), up_to(4)},
                                       .ghost = up_to(2) - 1});
    const ChunkGrid chunks(decomposition, up_to(100));
    const BlockId block(random() % decomposition.block_count());
    const Box bounds = decomposition.bounds(block);
    const SparseArray<std::int16_t> sparse = random_runs(decomposition.ghost_bounds(block), random);
    Array<std::int16_t> dense(sparse.box, -1);
    for (std::size_t i = 0; i < sparse.runs.size(); ++i) {
      const auto [begin, end] = sparse.runs[i];
      std::ranges::fill(dense.values().subspan(begin, end - begin), sparse.values[i]);
    }

    auto parts = SparseChunk::split(FieldOutput::cells_of(sparse)[0], bounds, chunks);
    chunks.for_each_chunk_in(bounds, [&](std::int64_t chunk) {
      Array<std::int16_t> painted(chunks.extent(chunk), -1);
      Array<std::int16_t> copied = painted;
      parts[chunk].paint(painted.cells().data, 2);
      copy_cells(bounds.intersect(copied.box()), dense.box(), dense.cells().data, copied.box(),
                 copied.cells().data, 2);
      EXPECT_TRUE(std::ranges::equal(painted.values(), copied.values())) << "trial " << trial;
      std::vector<std::int16_t> covered;
      for (const auto [end, value] : parts[chunk].cover(copied.box().cells(), "\xff\xff")) {
        covered.resize(end, static_cast<std::int16_t>(value));
      }
      EXPECT_TRUE(std::ranges::equal(covered, copied.values())) << "trial " << trial;
      parts.erase(chunk);
    });
    EXPECT_TRUE(parts.empty());
  }
}

TEST(SparseChunk, RefusesARunOutsideItsArray) {
  const Decomposition decomposition({.cells = {4, 4}});
  const SparseArray<float> array{decomposition.bounds(BlockId(0)), 0, {{10, 17}}, {1}};
  EXPECT_THROW(SparseChunk::split(FieldOutput::cells_of(array)[0], array.box, {decomposition, 16}),
               std::logic_error);
}

}  // namespace
}  // namespace bw::io
