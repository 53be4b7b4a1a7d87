#include "io/cache/spilled_chunks.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <random>
#include <vector>

namespace bw::io {
namespace {

class SpilledChunksTest : public testing::Test {
 protected:
  SpilledChunksTest() {
    for (std::byte& one : cells) one = static_cast<std::byte>(random());
    EXPECT_TRUE(spilled.write(place, cells));
  }
  ~SpilledChunksTest() override { std::fclose(file); }

  bool reads(std::size_t first, std::size_t count) {
    std::vector<std::byte> out(count);
    if (!spilled.read(place, first, out)) return false;
    EXPECT_TRUE(std::ranges::equal(out, std::span(cells).subspan(first, count)));
    return true;
  }

  std::mt19937 random{1};
  std::FILE* file = std::tmpfile();
  SpilledChunks spilled{fileno(file)};
  std::vector<std::byte> cells = std::vector<std::byte>(300'001);
  SpilledChunks::Place place{.offset = 8192, .chunk_bytes = cells.size(), .seed = 1};
};

TEST_F(SpilledChunksTest, AnyRangeComesBack) {
  EXPECT_TRUE(reads(0, cells.size()) && reads(4096, 4096) && reads(cells.size() - 1, 1));
  for (int turn = 0; turn < 300; ++turn) {
    const std::size_t first = random() % cells.size();
    ASSERT_TRUE(reads(first, 1 + random() % std::min<std::size_t>(cells.size() - first, 20'000)));
  }
  EXPECT_LE(lseek(fileno(file), 0, SEEK_END), place.offset + SpilledChunks::room_for(cells.size()));
}

TEST_F(SpilledChunksTest, ADamagedPageIsNeverGivenOut) {
  for (const std::size_t at : {std::size_t{10'000}, cells.size() - 1}) {
    const std::byte wrong = ~cells[at];
    ASSERT_EQ(pwrite(fileno(file), &wrong, 1, place.offset + at), 1);
    EXPECT_FALSE(reads(at, 1));
    EXPECT_FALSE(reads(at - 5000, 5001));
  }
  EXPECT_TRUE(reads(0, 8192));
}

TEST_F(SpilledChunksTest, NorIsWhatALostWriteLeftThere) {
  ++place.seed;  // of a later chunk
  EXPECT_FALSE(reads(0, 1));
  ASSERT_EQ(ftruncate(fileno(file), 0), 0);
  EXPECT_FALSE(reads(0, 1));
  ASSERT_EQ(ftruncate(fileno(file), 1 << 20), 0);
  EXPECT_FALSE(reads(0, 1));
}

}  // namespace
}  // namespace bw::io
