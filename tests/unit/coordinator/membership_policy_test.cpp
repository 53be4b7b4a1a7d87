#include "coordinator_rig.hpp"

namespace bw {
namespace {

std::string assess(TestCluster& c, bool is_checkpoint_open) {
  MembershipPolicy policy(c.links, c.standings, Time());
  // A report of a broken link counts only once it has lasted.
  policy.assess(c.snapshot(), {is_checkpoint_open});
  if (!c.heartbeats[1].unreachable.empty()) c.pass(1s);
  const std::optional<EpochChange> change = policy.assess(c.snapshot(), {is_checkpoint_open});
  if (!change) return "wait";
  return (change->kind == EpochChange::Kind::rollback ? "rollback: " : "") + change->why;
}

void quarantine_for_flapping(TestCluster& c, int machine) {
  for (int loss = 0; loss < 5; ++loss)
    c.record.health.add({Incident::Kind::lost, c.node(machine).name});
  c.view->members[machine].alive = false;
  c.replace_workers(machine);
}

TEST(MembershipPolicy, FindsEveryReasonForANewEpoch) {
  check_rows<std::string>(
      {{"healthy", {}, ""},
       {"a death", [](TestCluster& c) { c.kill({2}); }, "m2 is silent"},
       {"a timeout that is about to end",
        [](TestCluster& c) {
          c.heartbeats.erase(2);
          c.pass(1400ms);
        },
        "wait"},
       {"new workers", [](TestCluster& c) { c.replace_workers(2); },
        "m2 lost its workers; m2 joins"},
       {"a new machine",
        [](TestCluster& c) {
          c.heartbeats[4].node = c.node(4);
          c.replace_workers(4);
        },
        "m4 joins"},
       {"a flapping machine is on probation", [](TestCluster& c) { quarantine_for_flapping(c, 2); },
        ""},
       {"its probation is over",
        [](TestCluster& c) {
          quarantine_for_flapping(c, 2);
          c.pass(3s);
        },
        "m2 joins"},
       {"a broken link spares the coordinator",
        [](TestCluster& c) { c.heartbeats[1].unreachable = {c.heartbeats[0].incarnation}; },
        "m1 is cut off from another"},
       {"a failing disk", [](TestCluster& c) { c.heartbeats[3].store_failing = true; },
        "m3 cannot write to its disk"},
       {"no room on one", [](TestCluster& c) { c.heartbeats[3].progress.spill_error = "full"; },
        "m3 has no room for its blocks"},
       {"no room on any",
        [](TestCluster& c) {
          c.on_every_machine([](Heartbeat& one) { one.progress.spill_error = "full"; });
        },
        ""},
       {"an invalid replay", [](TestCluster& c) { c.heartbeats[3].progress.replay_invalid = true; },
        "rollback: the replay cannot be trusted"},
       {"the operator's restart",
        [](TestCluster& c) { c.record.start_over = StartOver::on_machines_left; },
        "rollback: the operator asked to start again"}},
      [](TestCluster& c) { return assess(c, false); });
}

// The eviction is never recorded, as in a job that is paused.
TEST(MembershipPolicy, CountsOneLongOutageOfADiskOnce) {
  TestCluster c;
  MembershipPolicy policy(c.links, c.standings, Time());
  c.heartbeats[3].store_failing = true;
  for (int second = 0; second < 100; ++second, c.pass(1s)) policy.assess(c.snapshot(), {});
  EXPECT_EQ(c.standings.count(Incident::Kind::store_full, c.context.now), 1);
}

TEST(MembershipPolicy, StartsOverAsANewJobOnlyWithTwoStoresThatHaveBeenTried) {
  const auto ask = [](StartOver request, int tried) {
    return [=](TestCluster& c) {
      const_cast<detail::Plan&>(c.context.plan).rereadable.reset();
      c.record.start_over = request;
      for (int machine = tried; machine < 4; ++machine)
        c.heartbeats[machine].store.is_untried = true;
    };
  };
  const std::string begins = "rollback: the operator asked to start again";
  check_rows<std::string>({{"one store", ask(StartOver::as_new_job, 1), "wait"},
                           {"two stores", ask(StartOver::as_new_job, 2), begins},
                           {"a restart on one", ask(StartOver::on_machines_left, 1), begins}},
                          [](TestCluster& c) { return assess(c, false); });
}

TEST(MembershipPolicy, DropsACheckpointThatNoDiskCanSave) {
  check_rows<std::string>({{"healthy", {}, ""},
                           {"every disk fails",
                            [](TestCluster& c) {
                              c.on_every_machine([](Heartbeat& one) { one.store_failing = true; });
                            },
                            "the open checkpoint cannot be saved"}},
                          [](TestCluster& c) { return assess(c, true); });
}

}  // namespace
}  // namespace bw
