#include "layout/schedule.hpp"

#include <gmock/gmock.h>

#include <bit>

namespace bw {
namespace {

Placement placed(std::uint32_t blocks, std::uint16_t workers) {
  return place(blocks, {}, std::array{Capacity{MachineId(0), workers}}, Epoch(1));
}

auto is_refused_with(const char* words) {
  return testing::ThrowsMessage<BadInput>(testing::HasSubstr(words));
}

TEST(CheckSchedule, SuggestsOneThatMultipliesToTheCount) {
  EXPECT_NO_THROW(check_schedule({3, 4}, 12));
  EXPECT_NO_THROW(check_schedule({1}, 1));
  EXPECT_THAT([] { check_schedule({4, 4}, 256); }, is_refused_with("try 8,8,4"));
  EXPECT_THAT([] { check_schedule({0}, 22); }, is_refused_with("try 2,11"));
  // 641 * 6700417 wraps round to 1 in 32 bits.
  EXPECT_THAT([] { check_schedule({641, 6700417}, 1); }, is_refused_with("try 1"));
}

TEST(ChooseSchedule, MultipliesToTheNextPowerOfTwo) {
  for (const std::uint32_t blocks : {1, 2, 3, 7, 64, 100, 4093, 65'536}) {
    for (const std::uint16_t workers : {1, 3, 16, 4096}) {
      for (const MergeSample sample : {MergeSample{64}, {4 << 20}, {1000, 2}}) {
        std::uint32_t product = 1;
        for (const std::uint32_t size : choose_schedule(sample, placed(blocks, workers), {})) {
          EXPECT_GT(size, 1U);
          product *= size;
        }
        EXPECT_EQ(product, std::bit_ceil(blocks));
      }
    }
  }
}

TEST(ChooseSchedule, FoldsInsideWorkersFirst) {
  const Placement placement = placed(1024, 16);  // runs of 16
  EXPECT_EQ(choose_schedule({64}, placement, {}), (Schedule{16, 8, 8}));
  EXPECT_EQ(choose_schedule({4 << 20}, placement, {}), (Schedule{16, 4, 4, 4}));
  EXPECT_EQ(choose_schedule({.value_bytes = 1000, .growth = 2}, placement, {}), (Schedule{16, 64}));
}

TEST(ChooseSchedule, JudgesLocalityInTheMergeOrder) {
  std::vector<BlockId> order;
  for (int rank = 0; rank < 1024; ++rank) order.emplace_back(rank % 64 * 16 + rank / 64);
  EXPECT_EQ(choose_schedule({.growth = 2}, placed(1024, 16), order), Schedule{1024});
}

}  // namespace
}  // namespace bw
