#include "coordinator_rig.hpp"

namespace bw {
namespace {

const Hash head{42, 42};

void commit_output_on(TestCluster& c, const std::vector<int>& holders) {
  c.add_commit();
  Commit commit = *c.record.commit;
  commit.output = {head, {}, machine_ids(holders)};
  c.record.commit = std::make_shared<Commit>(std::move(commit));
  for (const int machine : holders) c.heartbeats[machine].holds.insert(head);
}

OutputDriver updated(TestCluster& c, const Checkpoint& checkpoint = {}) {
  c.add_output();
  OutputDriver driver;
  driver.update(c.snapshot(), c.links, checkpoint, /*last_try=*/false);
  return driver;
}

TEST(OutputDriver, ChoosesTwoReplicasThatAreFarApartAndNotTheCoordinator) {
  check_rows<std::string>(
      {{"a healthy job", {}, "m1 m3"},
       {"one has died", [](TestCluster& c) { c.kill({1}); }, "m3 m2"},
       {"one's store is failing", [](TestCluster& c) { c.heartbeats[3].store_failing = true; },
        "m1 m2"},
       {"two share a host",
        [](TestCluster& c) {
          c.heartbeats[3].node.address = c.view->members[3].node.address = {"m1", 1};
          c.detector.emplace(c.context, *c.view, PreviousCoordinator());
        },
        "m1 m2"},
       {"one is avoided", [](TestCluster& c) { c.cut_off(1); }, "m3 m2"},
       {"one has no blocks",
        [](TestCluster& c) { c.view->placement.ranges[2].worker.machine = MachineId(3); }, "m2 m1"},
       {"because it is in quarantine",
        [](TestCluster& c) {
          c.view->placement.ranges[1].worker.machine = MachineId(3);
          c.record.health.add({Incident::Kind::threw, "m1", CallSite()});
        },
        "m3 m2"},
       {"a machine was a replica under the last coordinator",
        [](TestCluster& c) { c.heartbeats[2].output.replicas[main_log].rank = 0; }, "m2 m1"},
       {"others hold the commit's log",
        [](TestCluster& c) {
          commit_output_on(c, {0, 2});
        },
        "m2 m0"}},
      [](TestCluster& c) { return names_of(updated(c).replicas()); });
}

TEST(OutputDriver, KeepsItsReplicasWhenABetterMachineComesBack) {
  TestCluster c;
  c.heartbeats[1].takes_replicas = false;
  OutputDriver driver = updated(c);
  c.heartbeats[1].takes_replicas = true;
  driver.update(c.snapshot(), c.links, {}, /*last_try=*/false);
  EXPECT_EQ(names_of(driver.replicas()), "m3 m2");
  EXPECT_TRUE(driver.assignments_of(MachineId(1)).empty());
}

TEST(OutputDriver, ANewCoordinatorWaitsToHearFromTheReplicasOfTheLast) {
  TestCluster c;
  c.add_output();
  c.heartbeats[3].output.replicas[main_log].rank = 0;
  c.heartbeats[2].output.replicas[main_log].rank = 1;
  const Heartbeat late = c.heartbeats.extract(3).mapped();
  c.detector.emplace(c.context, *c.view, PreviousCoordinator());
  c.pass(100ms);
  OutputDriver driver;
  driver.inherit_ranks(c.snapshot());
  EXPECT_EQ(driver.assignments_of(MachineId(2)).at(main_log).rank, 1);
  driver.update(c.snapshot(), c.links, {}, /*last_try=*/false);
  EXPECT_TRUE(driver.assignments_of(MachineId(1)).empty());
  EXPECT_EQ(driver.assignments_of(MachineId(2)).at(main_log).rank, 1);

  OutputDriver if_it_died = driver;
  c.kill({});
  if_it_died.update(c.snapshot(), c.links, {}, /*last_try=*/false);
  EXPECT_EQ(names_of(if_it_died.replicas()), "m2 m1");

  c.heartbeats[3] = late;
  c.pass(100ms);
  driver.update(c.snapshot(), c.links, {}, /*last_try=*/false);
  EXPECT_EQ(names_of(driver.replicas()), "m3 m2");
}

TEST(OutputDriver, CallsTheLogCompleteThroughTheSlowestRoundButNotPastACheckpoint) {
  const auto through = [](const Checkpoint& checkpoint) {
    return [=](TestCluster& c) {
      return updated(c, checkpoint).assignments_of(MachineId(1)).at(main_log).through;
    };
  };
  const auto finish = [](TestCluster& c) {
    c.on_every_machine([](Heartbeat& one) { one.progress.finished = true; });
  };
  check_rows<Round>(
      {{"the slowest counts", [](TestCluster& c) { c.heartbeats[2].progress.slowest = Round(4); },
        Round(4)},
       {"one machine is a generation behind, so only the commit is certain",
        [](TestCluster& c) {
          c.add_commit();
          c.heartbeats[2].progress.generation = Generation(4);
        },
        Round(3)},
       {"all have finished", finish, every_round}},
      through({}));
  check_rows<Round>({{"blocks have run past the checkpoint", {}, Round(4)}},
                    through({.stage = Checkpoint::Stage::saving, .round = Round(4)}));
}

TEST(OutputDriver, GivesAJobWithoutOutputsReplicasOnlyAtItsEnd) {
  TestCluster c;
  OutputDriver driver;
  driver.update(c.snapshot(), c.links, {}, /*last_try=*/false);
  EXPECT_TRUE(driver.replicas().empty());
  c.on_every_machine([](Heartbeat& one) { one.progress.finished = true; });
  driver.update(c.snapshot(), c.links, {}, /*last_try=*/false);
  EXPECT_EQ(driver.assignments_of(MachineId(1)).at(main_log).through, every_round);
}

TEST(OutputDriver, KnowsWhichLiveMachinesHaveTheCommittedLog) {
  TestCluster c;
  commit_output_on(c, {1, 2});
  c.kill({1});
  EXPECT_EQ(updated(c).assignments_of(MachineId(3)).at(main_log).committed_on,
            std::vector{c.node(2).address});
}

TEST(OutputDriver, CountsOnlyMachinesThatHaveSyncedExactlyThatRound) {
  TestCluster c;
  c.heartbeats[0].output.replicas[main_log].synced =
      c.heartbeats[3].output.replicas[main_log].synced = SyncedLog{Round(4), head};
  c.heartbeats[1].output.replicas[main_log].synced = SyncedLog{Round(5), Hash{1, 1}};
  const OutputDriver driver = updated(c);
  const Shard log = driver.synced_through(Round(4), c.snapshot().heartbeats);
  EXPECT_EQ(log.manifest, head);
  EXPECT_EQ(names_of(log.holders), "m3 m0");
}

}  // namespace
}  // namespace bw
