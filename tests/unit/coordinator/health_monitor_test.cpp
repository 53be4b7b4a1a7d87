#include "coordinator_rig.hpp"

namespace bw {
namespace {

using Kind = Incident::Kind;
constexpr CallSite site{BlockId(4), Round(6), 0};

void throw_on_m1(TestCluster& c) {
  c.heartbeats[1].progress.failure = Failure{OutcomeKind::failed, "block 4 failed: no", site};
}

void crash_on_m1(TestCluster& c) {
  c.heartbeats[1].crashes = {{c.heartbeats[1].incarnation, site, 11}};
  c.replace_workers(1);
}

TEST(HealthMonitor, BlamesTheMachineFirstAndTheJobOnlyOnceThatHasNotHelped) {
  check_rows<std::string>(
      {{"healthy", {}, ""},
       {"a first exception", throw_on_m1, "evict m1"},
       {"the same exception on a second machine",
        [](TestCluster& c) {
          c.record.health.add({Kind::threw, "m2", site});
          throw_on_m1(c);
        },
        "evict m1"},
       {"and on a third",
        [](TestCluster& c) {
          for (const char* name : {"m2", "m3"}) c.record.health.add({Kind::threw, name, site});
          throw_on_m1(c);
        },
        "fail"},
       {"an exception after a replay",
        [](TestCluster& c) {
          c.record.replayed = true;
          throw_on_m1(c);
        },
        "roll back"},
       {"a second crash",
        [](TestCluster& c) {
          c.record.health.add({Kind::crashed, "m2", site});
          crash_on_m1(c);
        },
        ""},
       {"a third crash",
        [](TestCluster& c) {
          for (const char* name : {"m2", "m3"}) c.record.health.add({Kind::crashed, name, site});
          crash_on_m1(c);
        },
        "fail"},
       {"a long callback",
        [](TestCluster& c) {
          c.heartbeats[1].callbacks.running = {site, 20};
        },
        ""},
       {"a hang",
        [](TestCluster& c) {
          c.heartbeats[1].callbacks.running = {site, 40};
        },
        "evict m1"}},
      [](TestCluster& c) -> std::string {
        const ClusterSnapshot cluster = c.snapshot();
        if (HealthMonitor::fail_job(cluster)) return "fail";
        if (HealthMonitor::suspects_replay(cluster)) return "roll back";
        EpochChange change(c.record);
        HealthMonitor::evict_failing_machines(cluster, change);
        return change.evicted[1] && change.health.of("m1").quarantined ? "evict m1" : "";
      });
}

TEST(HealthMonitor, CountsALossAgainstItsMachineUnlessMostWereLost) {
  for (const auto& [lost, failures] : {std::pair{1, 1}, {2, 1}, {3, 0}}) {
    TestCluster c;
    EpochChange change(c.record);
    for (int machine = 1; machine <= lost; ++machine) {
      c.replace_workers(machine);
      change.evict(MachineId(machine), "lost its workers");
    }
    HealthMonitor::count_losses(c.snapshot(), change);
    EXPECT_EQ(change.health.of("m1").failures, failures) << lost;
  }
}

TEST(HealthMonitor, CountsASilenceAgainstItsMachineUnlessMostWereSilent) {
  for (const auto& [silent, silences] : {std::pair{1, 1}, {2, 1}, {3, 0}}) {
    TestCluster c;
    EpochChange change(c.record);
    for (int machine = 1; machine <= silent; ++machine) change.evict(MachineId(machine), "died");
    HealthMonitor::count_losses(c.snapshot(), change);
    EXPECT_EQ(change.health.of("m1").excused_silences, silences) << silent;
    EXPECT_EQ(change.health.of("m1").failures, 0);
  }
}

TEST(HealthMonitor, ReleasesAMachineWhenItsQuarantineExpires) {
  TestCluster c;
  c.record.health.add({Kind::threw, "m1", site});
  c.snapshot();
  c.pass(29s);
  EXPECT_FALSE(HealthMonitor::release_machines(c.snapshot()));
  c.pass(1s);
  EXPECT_FALSE(HealthMonitor::release_machines(c.snapshot()).value().health.of("m1").quarantined);
  EXPECT_THAT(c.notes, testing::ElementsAre(testing::Field(&Note::event, Event::release)));
}

TEST(HealthMonitor, DisksThatStayFullDoNotKeepAFlawedJobFromEnding) {
  TestCluster c;
  const CallSite site{BlockId(0), Round(5)};
  for (const int machine : {1, 2, 3}) c.heartbeats[machine].store_failing = true;
  c.heartbeats[0].progress.failure = Failure{OutcomeKind::failed, "a flaw", site};
  for (int tries = 1; tries < 5; ++tries) {
    EXPECT_FALSE(HealthMonitor::fail_job(c.snapshot())) << tries;
    c.record.health.add({Incident::Kind::threw, "m0", site});
  }
  EXPECT_TRUE(HealthMonitor::fail_job(c.snapshot()));
}

}  // namespace
}  // namespace bw
