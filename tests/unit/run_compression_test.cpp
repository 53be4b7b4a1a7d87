#include "io/output/run_compression.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "io/output/compression.hpp"

namespace bw::io {
namespace {

using Cells = std::vector<std::uint64_t>;

std::vector<ValueRun> runs_of(const Cells& cells) {
  std::vector<ValueRun> runs;
  for (std::int64_t end = 0; const std::uint64_t value : cells) {
    if (!runs.empty() && runs.back().value == value) runs.pop_back();
    runs.push_back({++end, value});
  }
  return runs;
}

// Blosc itself decodes the chunk. Returns its size, if it was compressed.
std::optional<std::size_t> round_trip(const Cells& cells, std::int64_t row_cells,
                                      std::size_t value_bytes) {
  const std::optional<Bytes> encoded = compress_runs(runs_of(cells), row_cells, value_bytes);
  if (!encoded) return std::nullopt;
  std::vector<std::byte> expected(cells.size() * value_bytes);
  for (std::size_t i = 0; i < cells.size(); ++i) {
    std::memcpy(&expected[i * value_bytes], &cells[i], value_bytes);
  }
  std::vector<std::byte> decoded(expected.size());
  blosc_decode(*encoded, decoded);
  EXPECT_TRUE(decoded == expected);
  return encoded->size();
}

// Each row is the one before it, with a few stretches painted over.
Cells drifting_rows(std::int64_t rows, std::int64_t columns, std::mt19937& random) {
  const auto changes = random() % 20;
  const auto longest = 1 + random() % (random() % 2 == 0 ? 4 : 400);
  const auto values = 1 + random() % 250;
  Cells cells;
  Cells row(columns);
  for (; rows > 0; --rows) {
    for (auto count = random() % (changes + 1); count > 0; --count) {
      const auto first = random() % columns;
      std::fill_n(&row[first], std::min(1 + random() % longest, columns - first),
                  random() % values);
    }
    cells.insert(cells.end(), row.begin(), row.end());
  }
  return cells;
}

TEST(RunCompression, BloscDecodesTheCells) {
  std::mt19937 random(1);
  int compressed = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    // Some rows are longer than a match can reach.
    const int most = trial % 50 == 0 ? 70'000 : std::array{3, 40, 600}[trial % 3];
    const auto columns = static_cast<std::int64_t>(1 + random() % most);
    const Cells cells = drifting_rows(1 + random() % (columns > 600 ? 3 : 30), columns, random);
    compressed += round_trip(cells, columns, 1 << random() % 4) ? 1 : 0;
  }
  EXPECT_GT(compressed, 1500);
}

TEST(RunCompression, ARowThatRepeatsCostsAlmostNothing) {
  Cells cells;
  for (int i = 0; i < 100 * 200; ++i) cells.push_back(i % 200 / 5);
  EXPECT_LT(round_trip(cells, 200, 8).value(), cells.size() * 8 / 100);
}

TEST(RunCompression, DeclinesCellsThatNeverRepeat) {
  Cells cells;
  for (int i = 0; i < 1000; ++i) cells.push_back(i);
  EXPECT_FALSE(round_trip(cells, 10, 8));
}

}  // namespace
}  // namespace bw::io
