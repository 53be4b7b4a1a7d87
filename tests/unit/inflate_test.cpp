#include <gtest/gtest.h>
#include <libdeflate.h>

#include <blockwork/errors.hpp>

#include "deflating.hpp"
#include "io/codecs.hpp"
#include "io/inflate/byte_runs.hpp"
#include "unit/guarded_buffer.hpp"
#include "unit/instruction_sets.hpp"

namespace bw::deflating {
namespace {

void expect_round_trip(const Buffer& data, const Settings& settings) {
  const Buffer stored = deflate_with_zlib(data, settings);
  for_each_instruction_set([&] {
    EXPECT_TRUE(inflate_with_ours(stored, settings.frame, data.size()) == data)
        << data.size() << " bytes at level " << settings.level << " by " << settings.strategy;
  });
}

Buffer through_codec(const Buffer& stored, io::Codec::Kind kind, std::int64_t size) {
  Buffer out(size);
  io::decode_chunk(std::vector{io::Codec{kind}}, 0, {size}, stored, out);
  return out;
}

TEST(Inflate, TakesWhatZlibWrites) {
  std::uint32_t seed = 0;
  for (const std::size_t size : {0, 1, 33, 1000, 70'000, 300'000}) {
    for (const int level : {0, 1, 4, 9}) {
      expect_round_trip(mixed_data(size, ++seed), {.level = level});
    }
    for (const int strategy : {Z_FIXED, Z_HUFFMAN_ONLY, Z_RLE}) {
      expect_round_trip(mixed_data(size, ++seed), {.strategy = strategy});
    }
    expect_round_trip(mixed_data(size, ++seed), {.frame = Frame::gzip, .memory_level = 9});
    expect_round_trip(Buffer(size), {});
  }
}

TEST(Inflate, TakesTheLongBlocksThatLibdeflateWrites) {
  const Buffer data = mixed_data(500'000, 1);
  Buffer stored(2 * data.size());
  libdeflate_compressor* deflater = libdeflate_alloc_compressor(6);
  stored.resize(
      libdeflate_zlib_compress(deflater, data.data(), data.size(), stored.data(), stored.size()));
  libdeflate_free_compressor(deflater);
  EXPECT_TRUE(inflate_with_ours(stored, Frame::zlib, data.size()) == data);
}

// With words of nearly one length, a lane that begins out of step stays so for long.
TEST(Inflate, TakesCodesInWhichLanesSeldomFallIntoStep) {
  std::mt19937 random(1);
  for (const int alphabet : {8, 31, 32, 127, 128, 240}) {
    Buffer data(100'000);
    for (std::byte& one : data) one = static_cast<std::byte>(random() % alphabet);
    expect_round_trip(data, {.strategy = Z_HUFFMAN_ONLY});
  }
}

TEST(Inflate, TakesBlocksOfEvenNoiseInRunsOfBytes) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    expect_round_trip(even_noise(3000 + 3001 * seed, seed), {.level = 1 + int(seed % 9)});
  }
  const Buffer stored = deflate_with_zlib(even_noise(40'000, 1));
  io::BitReader in(stored);
  in.skip(16 + 3);
  const auto codes = io::deflate::BlockCodes::read(in);
  io::deflate::TokenTable table;
  table.build(codes);
  std::vector<std::uint8_t> bytes(40'000);
  io::deflate::Output out{bytes.data(), bytes.data(), bytes.data() + bytes.size()};
  EXPECT_TRUE(inflate_byte_runs(codes.main, table, in, out)) << "the first block is of that kind";
}

TEST(Inflate, RunsOfBytesKeepWithinADamagedStreamAndItsRoom) {
  const Buffer data = even_noise(5000, 2);
  const Buffer sound = deflate_with_zlib(data);
  const GuardedBuffer in(sound.size());
  const GuardedBuffer out(data.size());
  const auto inflates = [&](std::span<const std::byte> stored, std::size_t room) {
    return io::deflate::try_inflate(in.copy_of(stored), Frame::zlib, out.last(room)).has_value();
  };
  for (std::size_t room = 0; room < data.size(); ++room) ASSERT_FALSE(inflates(sound, room));
  for (std::size_t at = 0; at < sound.size(); ++at) {
    ASSERT_FALSE(inflates(std::span(sound).first(at), data.size()));
    Buffer stored = sound;
    stored[at] ^= static_cast<std::byte>(1 << at % 8);
    ASSERT_TRUE(!inflates(stored, data.size()) ||
                inflate_with_zlib(stored, Frame::zlib, data.size()));
  }
}

TEST(Inflate, DeclinesAStreamThatIsCutShortOrDoesNotFit) {
  const Buffer data = mixed_data(3000, 1);
  for (const Frame frame : {Frame::zlib, Frame::gzip}) {
    const Buffer stored = deflate_with_zlib(data, {.frame = frame});
    for (auto end = stored.begin(); end != stored.end(); ++end) {
      ASSERT_FALSE(inflate_with_ours(Buffer(stored.begin(), end), frame, data.size()));
    }
    for (std::size_t room = 0; room < data.size(); room += 7) {
      ASSERT_FALSE(inflate_with_ours(stored, frame, room));
    }
  }
}

// Matches are not checked one by one while they are far from the end.
TEST(Inflate, WritesNothingBeyondItsRoom) {
  const Buffer stored = deflate_with_zlib(Buffer(200'000, std::byte{1}));
  for (std::size_t room = 30'000; room < 60'000; room += 101) {
    Buffer out(room + 100);
    ASSERT_FALSE(io::deflate::try_inflate(stored, Frame::zlib, std::span(out).first(room)));
    ASSERT_EQ(std::count(out.end() - 100, out.end(), std::byte{0}), 100) << room;
  }
}

TEST(Inflate, TakesAStreamWithAFlippedBitOnlyAsZlibDoes) {
  const Buffer data = mixed_data(1500, 2);
  for (const Frame frame : {Frame::zlib, Frame::gzip}) {
    const Buffer sound = deflate_with_zlib(data, {.frame = frame});
    for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
      Buffer stored = sound;
      stored[bit / 8] ^= static_cast<std::byte>(1 << bit % 8);
      const std::optional ours = inflate_with_ours(stored, frame, data.size());
      ASSERT_TRUE(!ours || ours == inflate_with_zlib(stored, frame, data.size())) << bit;
    }
  }
}

TEST(Inflate, WhatItDeclinesGoesToLibdeflate) {
  const Buffer data = mixed_data(400'000, 3);
  Buffer stored = deflate_with_zlib(data, {.memory_level = 1});
  ASSERT_FALSE(inflate_with_ours(stored, Frame::zlib, data.size())) << "its blocks are short";
  EXPECT_TRUE(through_codec(stored, io::Codec::Kind::zlib, std::ssize(data)) == data);

  stored = deflate_with_zlib(data);
  stored.back() ^= std::byte{1};
  EXPECT_THROW(through_codec(stored, io::Codec::Kind::zlib, std::ssize(data)), Malformed);
}

}  // namespace
}  // namespace bw::deflating
