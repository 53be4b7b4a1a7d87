#include <gtest/gtest.h>

#include <random>

#include "io/output/chunk_grid.hpp"
#include "io/output/csv_printer.hpp"

namespace bw::io {
namespace {

template <class T>
std::string printed(const std::vector<T>& values, ColumnOptions options = {}) {
  CsvPrinter printer;
  printer.add_column({"a,b", data_type_of<T>(), std::move(options)});
  const void* const column = values.data();
  const PackedLines lines = printer.lines_of({&column, 1}, values.size());
  std::string text(lines.text_bytes + cell_chars, ' ');
  print(lines, text.data());
  return printer.header() + text.substr(0, lines.text_bytes);
}

TEST(CsvPrinter, PrintsTheExtremesOfEachType) {
  EXPECT_EQ(printed<std::int8_t>({-128, 0, 127}), "\"a,b\"\n-128\n0\n127\n");
  EXPECT_EQ(printed<std::int64_t>({INT64_MIN}), "\"a,b\"\n-9223372036854775808\n");
  EXPECT_EQ(printed<std::uint64_t>({UINT64_MAX}), "\"a,b\"\n18446744073709551615\n");
  EXPECT_EQ(printed<float>({0.1F, NAN, -INFINITY}), "\"a,b\"\n0.100000001\nnan\n-inf\n");
  EXPECT_EQ(printed<double>({1 / 3.0, -2.2250738585072014e-308}),
            "\"a,b\"\n0.3333333333333333\n-2.2250738585072014e-308\n");
  EXPECT_EQ(printed<double>({1 / 3.0}, {.nine_digits = true}), "\"a,b\"\n0.333333333\n");
}

TEST(CsvPrinter, QuotesLabelsAndRefusesAValueThatHasNone) {
  const ColumnOptions options{.labels = {{-1, "say \"no\""}, {7, std::string(99, 'x')}}};
  EXPECT_EQ(printed<int>({-1, 7}, options),
            "\"a,b\"\n\"say \"\"no\"\"\"\n" + std::string(99, 'x') + "\n");
  EXPECT_THROW(printed<int>({0}, options), std::out_of_range);
}

Grid random_grid(std::mt19937& random) {
  const auto up_to = [&](std::int64_t most) {
    return 1 + static_cast<std::int64_t>(random() % most);
  };
  Grid grid{.cells = {up_to(12), up_to(40), up_to(40)}};
  grid.blocks = grid.cells;
  for (int axis = 0; axis < 3; ++axis) grid.blocks[axis] = up_to(std::min(grid.cells[axis], 5L));
  if (random() % 2 == 0) grid.windows = {.axis = 0, .blocks = up_to(grid.blocks[0])};
  return grid;
}

// Every cell must reach the one block that finishes its chunk, in that cell's own window.
TEST(ChunkGrid, EachPartOfAChunkIsLinkedToItsOwner) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const Decomposition first(random_grid(random));
    const std::int64_t max_cells = 1 + random() % 3000;
    ChunkGrid chunks(first, max_cells);
    if (trial >= 500) chunks.join_chunks(max_cells);
    ASSERT_LE(chunks.chunk_shape().product(), max_cells);
    const std::optional<Links> links = chunks.links();
    std::int64_t cells = 0;
    for (std::int64_t window = 0; window < first.window_count(); ++window) {
      const Decomposition decomposition = first.in_window(window);
      for (BlockId block; block.value < first.block_count(); block = block + 1) {
        chunks.for_each_chunk_in(decomposition.bounds(block), [&](std::int64_t chunk) {
          const Box whole = chunks.bounds(chunk);
          const Box part = whole.intersect(decomposition.bounds(block));
          cells += part.cells();
          EXPECT_EQ(whole.intersect(decomposition.window_bounds()), whole);
          EXPECT_TRUE(part == whole || (links && std::ranges::count(links->targets(block),
                                                                    chunks.owner(chunk)) == 1));
        });
      }
    }
    ASSERT_EQ(cells, first.grid().cells.product());
  }
}

TEST(ChunkGrid, EvenBlocksShareNoChunk) {
  const Decomposition census({.cells = {1024, 42, 2400, 3600}, .blocks = {1024, 1, 8, 8}});
  const ChunkGrid chunks(census, 1 << 19);
  EXPECT_EQ(chunks.chunk_shape(), Coords({1, 3, 300, 450}));
  EXPECT_FALSE(chunks.links());
}

}  // namespace
}  // namespace bw::io
