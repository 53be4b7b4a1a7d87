#include "io/cache/read_predictor.hpp"

#include <gtest/gtest.h>

namespace bw::io {
namespace {

using Guesses = std::vector<ReadPredictor::Guess>;

ReadPredictor::Guess at(std::uint32_t block, std::int64_t window = 0) {
  return {BlockId(block), window};
}

std::vector<BlockId> first_blocks(std::uint32_t count) {
  std::vector<BlockId> blocks;
  while (blocks.size() < count) blocks.emplace_back(blocks.size());
  return blocks;
}

TEST(ReadPredictor, NamesEachBlockOnceAndGoesOnIntoTheNextWindow) {
  ReadPredictor predictor;
  const auto read = [&](auto reader) { return predictor.on_read(reader, first_blocks(3), 2, 2); };
  EXPECT_EQ(read(at(0)), (Guesses{at(1), at(2)}));
  EXPECT_EQ(read(at(1)), Guesses{at(0, 1)});
  EXPECT_EQ(read(at(2)), Guesses{at(1, 1)});
  EXPECT_EQ(read(at(0, 1)), Guesses{at(2, 1)});
  EXPECT_EQ(read(at(1, 1)), Guesses{});
}

TEST(ReadPredictor, NeverNamesABlockThatHasReadAlreadyUnlessASecondPassHasBegun) {
  ReadPredictor predictor;
  const auto read = [&](auto reader) { return predictor.on_read(reader, first_blocks(3), 1, 1); };
  EXPECT_EQ(read(at(2)), Guesses{});
  EXPECT_EQ(read(at(1)), Guesses{});
  EXPECT_EQ(read(at(0)), Guesses{});
  EXPECT_EQ(read(at(0)), Guesses{at(1)});
}

TEST(ReadPredictor, GivesUpOnAJobThatSkipsBlocks) {
  ReadPredictor predictor;
  std::size_t guesses = 0;
  for (std::uint32_t block = 0; block < 100; block += 2) {
    guesses += predictor.on_read(at(block), first_blocks(100), 1, 1).size();
  }
  EXPECT_EQ(guesses, 2U);
}

}  // namespace
}  // namespace bw::io
