#include "runtime/machine/log_pool.hpp"

#include <gtest/gtest.h>

#include <array>

namespace bw {
namespace {

constexpr std::uint64_t mb = 1 << 20;

bool never() { return false; }

TEST(LogPool, LendsWhatOthersDoNotUseButNeverTakesAnEvenShare) {
  std::array<std::atomic<std::uint64_t>, 4> claims{};
  LogPool hot(40 * mb, claims, 0, never);
  LogPool cold(40 * mb, claims, 1, never);
  EXPECT_TRUE(hot.claim(35 * mb));
  EXPECT_TRUE(cold.claim(10 * mb));
  EXPECT_FALSE(hot.claim(36 * mb));
  EXPECT_TRUE(hot.claim(0));
  EXPECT_TRUE(cold.claim(40 * mb));
}

TEST(LogPool, ANewIncarnationFreesTheClaimOfTheLast) {
  std::array<std::atomic<std::uint64_t>, 2> claims{};
  EXPECT_TRUE(LogPool(40 * mb, claims, 0, never).claim(39 * mb));
  const LogPool reborn(40 * mb, claims, 0, never);
  EXPECT_TRUE(LogPool(40 * mb, claims, 1, never).claim(39 * mb));
}

TEST(LogPool, ALogOutgrowsThePoolOnlyWhileMemoryIsSpare) {
  std::array<std::atomic<std::uint64_t>, 2> claims{};
  bool spare = true;
  LogPool pool(40 * mb, claims, 0, [&] { return spare; });
  EXPECT_TRUE(pool.claim(41 * mb));
  EXPECT_TRUE(pool.claim(400 * mb));
  spare = false;
  EXPECT_FALSE(pool.claim(420 * mb));
  EXPECT_TRUE(pool.claim(0));
  EXPECT_FALSE(pool.claim(41 * mb));
}

}  // namespace
}  // namespace bw
