#include "io/blosc_lz4.hpp"

#include <blosc.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "io/codecs.hpp"

namespace bw::io {
namespace {

using Buffer = std::vector<std::byte>;

// Every other byte is noise, so that some planes are stored and some are compressed.
Buffer cells_of(std::size_t size) {
  std::mt19937 random(1);
  Buffer cells(size);
  for (std::size_t i = 0; i < size; ++i) cells[i] = std::byte(i % 2 == 0 ? random() : i / 1000);
  return cells;
}

Buffer compress(const Buffer& cells, std::size_t element_bytes, int shuffle = BLOSC_SHUFFLE,
                const char* codec = "lz4") {
  Buffer stored(cells.size() + BLOSC_MAX_OVERHEAD);
  const int size = blosc_compress_ctx(1, shuffle, element_bytes, cells.size(), cells.data(),
                                      stored.data(), stored.size(), codec, 0, 1);
  return {stored.begin(), stored.begin() + size};
}

TEST(BloscLz4, DecodesTheUsualKind) {
  for (const std::size_t size : {4096, 65'536, 262'144, 300'000, 300'003}) {
    const Buffer cells = cells_of(size);
    for (const std::size_t element_bytes : {2, 4, 8}) {
      Buffer out(size);
      EXPECT_TRUE(try_decode_blosc_lz4(compress(cells, element_bytes), out) && out == cells)
          << size << " bytes in elements of " << element_bytes;
    }
  }
}

TEST(BloscLz4, LeavesOtherKindsToTheLibrary) {
  const Buffer cells = cells_of(100'000);
  for (const Buffer& stored :
       {compress(cells, 1), compress(cells, 6), compress(cells, 4, BLOSC_NOSHUFFLE),
        compress(cells, 4, BLOSC_BITSHUFFLE), compress(cells, 4, BLOSC_SHUFFLE, "zstd")}) {
    Buffer out(cells.size());
    EXPECT_FALSE(try_decode_blosc_lz4(stored, out));
    decode_chunk(std::vector{Codec{Codec::Kind::blosc}}, 0, {25'000}, stored, out);
    EXPECT_TRUE(out == cells);
  }
}

TEST(BloscLz4, TakesADamagedChunkOnlyAsTheLibraryDoes) {
  const Buffer cells = cells_of(70'000);
  const Buffer sound = compress(cells, 2);
  std::mt19937 random(1);
  int declined = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    Buffer stored = sound;
    stored[random() % (trial % 2 == 0 ? 32 : stored.size())] ^= std::byte(1 << random() % 8);
    Buffer ours(cells.size());
    Buffer theirs(cells.size());
    if (try_decode_blosc_lz4(stored, ours)) {
      ASSERT_EQ(blosc_decompress_ctx(stored.data(), theirs.data(), theirs.size(), 1), 70'000);
      ASSERT_TRUE(ours == theirs);
    } else {
      ++declined;
    }
  }
  EXPECT_GT(declined, 500);
}

}  // namespace
}  // namespace bw::io
