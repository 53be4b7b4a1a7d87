#include "protocol/coordinator/full_stores.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;
using Ids = std::vector<MachineId>;

class FullStoresTest : public testing::Test {
 protected:
  FullStoresTest() {
    for (std::uint16_t i = 0; i < 8; ++i)
      machines.push_back({MachineId(i), IncarnationId(i), true});
  }

  // Returns whether it was evicted. If so it comes back without blocks, as the node has it.
  bool refuse(std::size_t index, bool passes_probe) {
    FullStores::Machine& machine = machines[index];
    machine.is_failing = true;
    machine.is_writable = false;
    if (stores.review(machines, job, now += 1s) != Ids{machine.id}) return false;
    machine = {machine.id, machine.incarnation + 100, false, !passes_probe, passes_probe};
    return true;
  }

  FullStores stores;
  std::vector<FullStores::Machine> machines;
  FullStores::Job job{.is_finished = true};
  Time now{};
};

TEST_F(FullStoresTest, StoresThatFailTogetherGetTimeToRecoverTogether) {
  job.is_finished = false;
  for (FullStores::Machine& machine : machines) machine.is_failing = true;
  EXPECT_EQ(stores.review(machines, job, now += 1min), Ids());
  for (std::size_t index = 0; index < 7; ++index) {
    machines[index].is_failing = false;
    EXPECT_EQ(stores.review(machines, job, now += 400ms), Ids());
  }
  EXPECT_EQ(stores.review(machines, job, now += 3s), Ids{MachineId(7)});
}

TEST_F(FullStoresTest, AResultThatThreeWorkingStoresRefusePausesTheJob) {
  EXPECT_TRUE(refuse(0, true));
  EXPECT_TRUE(refuse(1, true));
  EXPECT_EQ(stores.paused_for(), Ids());
  EXPECT_FALSE(refuse(2, true));
  EXPECT_EQ(stores.paused_for(), Ids{MachineId(2)});
  EXPECT_EQ(stores.retry_interval(now), 2s);
  EXPECT_EQ(stores.retry_interval(now + 1h), 30s);

  machines[0].is_writable = machines[1].is_writable = false;  // they were asked for a replica
  EXPECT_FALSE(refuse(2, true));

  machines[2].is_failing = false;
  stores.review(machines, job, now + 1min);
  EXPECT_EQ(stores.paused_for(), Ids());
}

TEST_F(FullStoresTest, APausedJobTriesOtherMachinesAtIntervalsThatDouble) {
  EXPECT_TRUE(refuse(0, true) && refuse(1, true));
  for (const auto& [index, seconds] : {std::pair(2, 10), {3, 20}, {4, 40}}) {
    for (int i = 0; i < seconds; ++i) ASSERT_FALSE(refuse(index, true)) << index << " " << i;
    EXPECT_TRUE(refuse(index, true)) << index;
    EXPECT_EQ(stores.paused_for(), Ids());
  }
  for (FullStores::Machine& machine : machines) machine.is_writable = false;
  for (int i = 0; i < 200; ++i) ASSERT_FALSE(refuse(5, true)) << i;
}

TEST_F(FullStoresTest, ManyDisksThatRecoverLateDoNotPutOffTheFirstTry) {
  for (std::size_t i = 0; i < 5; ++i) EXPECT_TRUE(refuse(i, false));
  for (std::size_t i = 0; i < 5; ++i) {
    machines[i].is_failing = false;
    machines[i].is_writable = true;
    stores.review(machines, job, now);
  }
  for (int i = 0; i < 10; ++i) ASSERT_FALSE(refuse(5, true)) << i;
  EXPECT_TRUE(refuse(5, true));
}

TEST_F(FullStoresTest, DisksThatAreSimplyFullAreEvictedUntilNoneIsLeft) {
  for (std::size_t i = 0; i < 7; ++i) EXPECT_TRUE(refuse(i, false)) << i;
  EXPECT_FALSE(refuse(7, false));
  EXPECT_EQ(stores.paused_for(), Ids{MachineId(7)});
}

TEST_F(FullStoresTest, ALostBlobIsNoWantOfRoom) {
  machines.resize(1);
  machines[0].is_failing = true;
  EXPECT_EQ(stores.review(machines, job, now), Ids());
  EXPECT_EQ(stores.paused_for(), Ids());
}

TEST_F(FullStoresTest, RefusedCheckpointsNeverPauseTheJob) {
  job = {};
  for (std::size_t i = 0; i < 7; ++i) EXPECT_TRUE(refuse(i, true)) << i;
  EXPECT_EQ(stores.paused_for(), Ids());
}

TEST_F(FullStoresTest, RefusalsOfOutputAreForgottenAtEachCommit) {
  job = {.has_outputs = true};
  EXPECT_TRUE(refuse(0, true) && refuse(1, true));
  stores.on_commit();
  EXPECT_TRUE(refuse(2, true) && refuse(3, true));
  EXPECT_FALSE(refuse(4, true));
  EXPECT_EQ(stores.paused_for(), Ids{MachineId(4)});
}

}  // namespace
}  // namespace bw
