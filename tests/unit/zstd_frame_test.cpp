#include <gtest/gtest.h>

#include "io/codecs.hpp"
#include "io/zstd/frame.hpp"
#include "unit/guarded_buffer.hpp"
#include "zstd_frames.hpp"

namespace bw::zstd_frames {
namespace {

using io::zstd::try_decompress;

TEST(ZstdFrame, TakesNoiseInBlocksOfAnySize) {
  int taken = 0;
  for (std::uint32_t seed = 0; seed < 90; ++seed) {
    const std::size_t block_bytes = seed < 10 ? 128 << 10 : 3000 + 37 * seed;
    const Buffer data = skewed_noise((seed % 7 + 3) * block_bytes + 7 * seed, seed);
    const Buffer stored = compressed(data, block_bytes, seed);
    Buffer out(data.size());
    const std::optional size = try_decompress(stored, out);
    EXPECT_TRUE(!size || (size == data.size() && out == data)) << seed;
    taken += size ? 1 : 0;
  }
  EXPECT_GT(taken, 60) << "the rest have words that are short, or none";
}

TEST(ZstdFrame, TakesADamagedFrameOnlyAsTheLibraryDoes) {
  const GuardedBuffer in(20'000);
  const GuardedBuffer out(20'000);
  std::mt19937 random(1);
  int taken = 0;
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    const Buffer sound = compressed(skewed_noise(9100, seed), 3000, seed);
    for (int trial = 0; trial < 1000; ++trial) {
      const std::span stored = in.copy_of(std::span(sound).first(
          trial % 9 == 0 ? 100 + random() % (sound.size() - 100) : sound.size()));
      stored[random() % (trial % 2 == 0 ? 100 : stored.size())] ^= std::byte(1 << random() % 8);
      const std::span room = out.last(trial % 7 == 0 ? random() % 9100 : 9100);
      const std::optional size = try_decompress(stored, room);
      ASSERT_TRUE(!size || library_gives(stored, room.first(*size))) << seed << ", " << trial;
      taken += size ? 1 : 0;
    }
  }
  EXPECT_GT(taken, 500) << "without a checksum, many a flipped bit only changes a literal";
}

TEST(ZstdFrame, SeveralFramesGoToTheLibrary) {
  std::mt19937 random(1);
  Buffer data(9000);
  for (std::byte& one : data) one = static_cast<std::byte>(random() % 100);
  Buffer stored = compressed(data, 3000, 2);
  Buffer out(2 * data.size());
  ASSERT_EQ(try_decompress(stored, out), data.size());
  for (Buffer* bytes : {&data, &stored})
    std::ranges::copy(Buffer(*bytes), std::back_inserter(*bytes));
  EXPECT_FALSE(try_decompress(stored, out));
  io::decode_chunk(std::vector{io::Codec{io::Codec::Kind::zstd}}, 0, {18'000}, stored, out);
  EXPECT_TRUE(out == data);
}

}  // namespace
}  // namespace bw::zstd_frames
