#include "io/fetching/fetch_policy.hpp"

#include <gtest/gtest.h>

#include <array>

namespace bw::io {
namespace {

using namespace std::chrono_literals;

constexpr FetchPolicy::Time start;
constexpr std::array<std::uint16_t, 2> two_machines{1, 2};

TEST(FetchPolicy, SilentMachinesAreGivenUpOnTogetherAndWithinTheFailureTimeout) {
  FetchPolicy policy(1500ms);
  policy.on_waited(900ms, two_machines);
  EXPECT_FALSE(policy.is_silent(1));
  policy.on_waited(100ms, two_machines);
  EXPECT_TRUE(policy.is_silent(1) && policy.is_silent(2) && !policy.is_silent(3));
  policy.on_heard(1);
  EXPECT_TRUE(!policy.is_silent(1) && policy.is_silent(2));
}

TEST(FetchPolicy, WaitingForSlowStoragePaysButWaitingForASlowNetworkDoesNot) {
  for (const bool storage_is_slow : {true, false}) {
    FetchPolicy policy(1500ms);
    for (int chunk = 0; chunk < 20; ++chunk) {
      policy.on_waited(100ms, two_machines);
      policy.on_cells(1000, 10ms, /*in_transit=*/storage_is_slow ? 1ms : 300ms);
    }
    EXPECT_EQ(policy.pays(start + 2s), storage_is_slow);
    EXPECT_TRUE(policy.pays(start + 1min));
  }
}

TEST(FetchPolicy, MoreIsAskedForAtOnceOnlyWhileThatPays) {
  FetchPolicy policy(1500ms);
  const std::int64_t initial = policy.max_unanswered_bytes();
  policy.on_cells(initial, 10ms, 1ms);
  EXPECT_EQ(policy.max_unanswered_bytes(), 2 * initial);
  policy.on_waited(300ms, two_machines);
  policy.on_cells(initial, 10ms, 300ms);
  EXPECT_EQ(policy.max_unanswered_bytes(), 2 * initial);
  policy.start_slowly();
  EXPECT_EQ(policy.max_unanswered_bytes(), initial);
}

TEST(FetchPolicy, EvenASlowNetworkPaysIfTheChunksCostMore) {
  FetchPolicy policy(1500ms);
  policy.on_waited(900ms, two_machines);
  policy.on_cells(1000, 1s, 900ms);
  EXPECT_TRUE(policy.pays(start + 1s));
}

TEST(FetchPolicy, TheWaitForADeadMachineIsForgottenOnceItIsEvicted) {
  FetchPolicy policy(1500ms);
  policy.on_epoch(1, start);
  policy.on_waited(1s, two_machines);
  policy.on_cells(1000, 1ms, 1s);
  policy.on_epoch(1, start);
  EXPECT_FALSE(policy.pays(start));
  policy.on_epoch(2, start);
  EXPECT_TRUE(policy.pays(start) && !policy.is_silent(1));
}

}  // namespace
}  // namespace bw::io
