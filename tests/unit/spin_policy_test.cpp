#include "runtime/machine/spin_policy.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;

// How many of these waits end in sleep.
int count_sleeps(SpinPolicy& policy, Clock::duration wait, int waits) {
  int sleeps = 0;
  for (int i = 0; i < waits; ++i) {
    const bool sleeps_now = wait > policy.next_spin();
    sleeps_now ? policy.on_sleep(wait) : policy.on_spin(wait);
    sleeps += sleeps_now ? 1 : 0;
  }
  return sleeps;
}

TEST(SpinPolicy, StaysAwakeThroughShortWaitsAndGivesUpOnLongOnes) {
  SpinPolicy policy;
  const Clock::duration shortest = policy.next_spin();
  EXPECT_LE(count_sleeps(policy, 500us, 1000), 3);
  EXPECT_EQ(count_sleeps(policy, 5ms, 3), 3);
  EXPECT_EQ(policy.next_spin(), shortest);

  count_sleeps(policy, 500us, 10);
  policy.on_slow_work();
  EXPECT_EQ(policy.next_spin(), shortest);
}

TEST(SpinPolicy, StopsWhileOthersWantTheCoreButNotForTheOddInterruption) {
  SpinPolicy policy;
  Clock::time_point now(1h);
  for (int i = 0; i < 1000; ++i) {
    policy.on_interrupted(now += 10ms, 200us);
    ASSERT_FALSE(policy.is_core_shared(now));
  }
  for (int i = 0; i < 10; ++i) policy.on_interrupted(now += 1ms, 200us);
  EXPECT_TRUE(policy.is_core_shared(now));

  policy.on_interrupted(now += 1min, 1min);  // as if the worker had been stopped
  EXPECT_FALSE(policy.is_core_shared(now + 100ms));
}

}  // namespace
}  // namespace bw
