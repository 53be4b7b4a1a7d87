#include "io/lz4_block.hpp"

#include <gtest/gtest.h>
#include <lz4.h>

#include "deflating.hpp"
#include "unit/guarded_buffer.hpp"
#include "unit/instruction_sets.hpp"

namespace bw::deflating {
namespace {

char* chars(std::span<std::byte> bytes) { return reinterpret_cast<char*>(bytes.data()); }

Buffer compressed(Buffer data) {
  Buffer stored(LZ4_compressBound(data.size()));
  stored.resize(LZ4_compress_default(chars(data), chars(stored), data.size(), stored.size()));
  return stored;
}

TEST(Lz4Block, DecodesWhatTheLibraryWrites) {
  const GuardedBuffer in(400'000);
  const GuardedBuffer out(400'000);
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    const Buffer data = mixed_data(seed < 3 ? 300'000 : seed * seed, seed);
    const std::span stored = in.copy_of(compressed(data));
    for_each_instruction_set([&] {
      const std::span got = out.copy_of(Buffer(data.size()));
      EXPECT_TRUE(io::decode_lz4(stored, got) && std::ranges::equal(got, data)) << seed;
    });
  }
}

TEST(Lz4Block, TakesADamagedBlockOnlyAsTheLibraryDoes) {
  const GuardedBuffer in(10'000);
  const GuardedBuffer out(10'000);
  std::mt19937 random(1);
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    const Buffer sound = compressed(mixed_data(5000, seed));
    for (int trial = 0; trial < 1000; ++trial) {
      const std::span stored = in.copy_of(
          std::span(sound).first(trial % 4 == 0 ? 1 + random() % sound.size() : sound.size()));
      const std::span rest = stored.subspan(random() % stored.size());
      rest[0] = std::byte(random());
      if (trial % 7 == 0) std::ranges::fill(rest, std::byte{0xFF});
      Buffer theirs(trial % 5 == 0 ? 1 + random() % 5000 : 5000);
      const std::span ours = out.copy_of(theirs);
      if (!io::decode_lz4(stored, ours)) continue;
      ASSERT_EQ(LZ4_decompress_safe(chars(stored), chars(theirs), stored.size(), theirs.size()),
                theirs.size());
      ASSERT_TRUE(std::ranges::equal(ours, theirs)) << seed << ", " << trial;
    }
  }
}

}  // namespace
}  // namespace bw::deflating
