#include "protocol/role_lease.hpp"

#include <gtest/gtest.h>

#include <blockwork/serialize.hpp>

#include "fake_registers.hpp"

namespace bw {
namespace {

using Answer = RoleLease::Answer;

class Lease : public testing::Test {
 protected:
  // How long it takes `waiter` to find that the role has lapsed, while `meanwhile` is called.
  Duration time_to_lapse(
      RoleLease& waiter, const std::function<void()>& meanwhile = [] {}) {
    const Time start = now;
    for (; now < start + 1h; now += LeaseRenewal::interval) {
      meanwhile();
      waiter.refresh(now);
      if (waiter.has_lapsed(now)) break;
    }
    return now - start;
  }

  Time now = 5s;
  FakeRegisters registers;
  RoleLease ash{registers, {"role"}, "ash", 1};
  RoleLease birch{registers, {"role"}, "birch", 2};
};

TEST_F(Lease, AHolderThatHasBeenReplacedCannotFinish) {
  ASSERT_EQ(ash.try_take(now), Answer::yes);
  ASSERT_EQ(birch.try_take(now), Answer::no);
  ASSERT_EQ(birch.try_take(now), Answer::yes);
  EXPECT_TRUE(ash.is_held()) << "as far as it knows";
  EXPECT_EQ(ash.try_finish(now, {}), Answer::no);
  EXPECT_FALSE(ash.is_held());
  EXPECT_EQ(birch.try_finish(now, to_bytes(7)), Answer::yes);
  ash.refresh(now);
  EXPECT_TRUE(ash.is_done() && ash.entries().back().note == to_bytes(7));
}

TEST_F(Lease, AClaimThatWasNotAnsweredIsRecognizedWhenItIsRepeated) {
  registers.answers = false;
  ASSERT_EQ(ash.try_take(now), Answer::unanswered);
  registers.answers = true;
  EXPECT_EQ(birch.try_take(now), Answer::no);
  EXPECT_EQ(ash.try_take(now), Answer::yes);
}

TEST_F(Lease, AHolderThatReturnsIsWaitedForTwiceAsLong) {
  ash.try_take(now);
  EXPECT_EQ(time_to_lapse(birch), 2s);
  birch.try_take(now);
  EXPECT_EQ(time_to_lapse(ash), 2s);
  ash.try_take(now);
  EXPECT_EQ(time_to_lapse(birch), 4s);
}

// As when a job is resumed again and again while its output's disk is full.
TEST_F(Lease, TheClaimsOfDeadLaunchersDoNotLengthenTheWait) {
  for (std::uint64_t process = 10; process < 20; ++process) {
    RoleLease resumed(registers, {"role"}, "ash", process);
    resumed.refresh(now);
    ASSERT_EQ(resumed.try_take(now), Answer::yes);
  }
  EXPECT_EQ(time_to_lapse(birch), 2s);
}

TEST_F(Lease, EachTakeoverOfABriefRoleDoublesTheWait) {
  for (const int process : {1, 2, 3}) {
    RoleLease lease(registers, {.name = "part", .is_brief = true}, std::to_string(process),
                    process);
    EXPECT_EQ(time_to_lapse(lease), process < 3 ? 2s : 4s);
    lease.try_take(now);
  }
}

TEST_F(Lease, LastsWhileItsHolderMakesProgressAndTenSecondsLonger) {
  ash.try_take(now);
  LeaseRenewal renewal = ash.renewal();
  std::uint64_t progress = 0;
  EXPECT_EQ(time_to_lapse(birch, [&] { renewal.tick(registers, now, ++progress); }), 1h);
  const Duration stalled = time_to_lapse(birch, [&] { renewal.tick(registers, now, progress); });
  EXPECT_TRUE(stalled > 9s && stalled <= 10s);
}

TEST_F(Lease, IsNotKeptAliveByAnEarlierHolder) {
  ash.try_take(now);
  LeaseRenewal renewal = ash.renewal();
  birch.refresh(now);
  birch.try_take(now);
  RoleLease cedar(registers, {"role"}, "cedar", 3);
  EXPECT_EQ(time_to_lapse(cedar, [&] { renewal.tick(registers, now, now.count()); }), 2s);
}

TEST_F(Lease, DoesNotLapseWhileTheLedgerIsSilent) {
  ash.try_take(now);
  birch.refresh(now);
  registers.answers = false;
  EXPECT_EQ(time_to_lapse(birch), 1h);
}

TEST_F(Lease, IsNotWaitedForByTheNextLauncherOfItsMachine) {
  ash.try_take(now);
  RoleLease restarted(registers, {"role"}, "ash", 3);
  EXPECT_EQ(time_to_lapse(restarted), 0s);
  EXPECT_FALSE(restarted.is_held());
}

// As when a supervisor starts a holder whose disk was wiped again and again.
TEST_F(Lease, IsNotKeptForEverByAMachineWhoseLaunchersFailAtOnce) {
  for (std::uint64_t process = 10; process < 100 && !birch.has_lapsed(now); ++process) {
    RoleLease restarted(registers, {"role"}, "ash", process);
    time_to_lapse(restarted, [&] { birch.refresh(now); });
    if (process == 10 || !birch.has_lapsed(now)) restarted.try_take(now);
    birch.refresh(now);
    now += 1s;
  }
  EXPECT_TRUE(birch.has_lapsed(now));
}

}  // namespace
}  // namespace bw
