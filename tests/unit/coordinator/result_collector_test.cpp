#include "coordinator_rig.hpp"

namespace bw {
namespace {

const SyncedLog whole_log{every_round, {42, 42}};

// The replicas are m1 and m3, and only the first has synced the whole log.
void finish(TestCluster& c) {
  c.on_every_machine([](Heartbeat& one) { one.progress.finished = true; });
  c.heartbeats[1].output.replicas[main_log].synced = whole_log;
}

void fill_other_disks(TestCluster& c) {
  finish(c);
  for (const int machine : {0, 2, 3}) c.heartbeats[machine].takes_replicas = false;
}

// What the collector proposes, once it has been asked twice with `wait` in between.
std::string collect(TestCluster& c, Duration wait) {
  OutputDriver output;
  ResultCollector collector(c.host, output);
  const auto decide = [&] {
    output.update(c.snapshot(), c.links, {}, collector.is_on_last_try());
    return collector.finish(c.snapshot());
  };
  decide();
  c.pass(wait);
  if (const auto next = decide()) return "done on " + names_of(next->outcome->log.holders);
  if (output.replicas().empty()) return "no replicas";
  return collector.is_on_last_try() ? "last try" : "waits for " + names_of(output.replicas());
}

TEST(ResultCollector, EndsTheJobOnceTwoMachinesHoldAllOfTheResult) {
  const auto on_two_machines = [](void (*then)(TestCluster&)) {
    return [=](TestCluster& c) {
      finish(c);
      c.heartbeats[3].output.replicas[main_log].synced = whole_log;
      then(c);
    };
  };
  check_rows<std::string>(
      {{"still running", {}, "no replicas"},
       {"one holder", finish, "waits for m1 m3"},
       {"two holders", on_two_machines([](TestCluster&) {}), "done on m1 m3"},
       {"a block has not finished",
        on_two_machines([](TestCluster& c) { c.heartbeats[2].progress.finished = false; }),
        "no replicas"},
       {"both lack the last round", on_two_machines([](TestCluster& c) {
          c.heartbeats[1].output.replicas[main_log].synced =
              c.heartbeats[3].output.replicas[main_log].synced = {Round(4), {1, 1}};
        }),
        "waits for m1 m3"},
       {"no other disk works", fill_other_disks, "last try"}},
      [](TestCluster& c) { return collect(c, 1s); });
}

TEST(ResultCollector, WaitsForTheFirstReplicaOnlyIfThatWritesFiles) {
  const auto all_but_the_first = [](TestCluster& c) {
    finish(c);
    c.heartbeats[1].output.replicas[main_log].synced.reset();
    c.heartbeats[0].output.replicas[main_log].synced =
        c.heartbeats[3].output.replicas[main_log].synced = whole_log;
  };
  const auto with_a_file = [=](TestCluster& c) {
    all_but_the_first(c);
    c.add_output();
  };
  check_rows<std::string>({{"no files", all_but_the_first, "done on m3 m0"},
                           {"a file", with_a_file, "waits for m1 m3"}},
                          [](TestCluster& c) { return collect(c, 1s); });
}

TEST(ResultCollector, TriesLongerForASecondHolderOnACongestedLink) {
  const auto congested = [](TestCluster& c) {
    fill_other_disks(c);
    c.heartbeats[3].congestion.rtt_ms = 4000;
  };
  check_rows<std::string>(
      {{"calm", fill_other_disks, "done on m1"}, {"congested", congested, "last try"}},
      [](TestCluster& c) { return collect(c, 3s); });
}

TEST(ResultCollector, EndsWithOneHolderOnlyIfNoSecondCanBeHad) {
  check_rows<std::string>({{"a second can be had", finish, "waits for m1 m3"},
                           {"no other disk works", fill_other_disks, "done on m1"},
                           {"a silent machine has not been evicted yet",
                            [](TestCluster& c) {
                              fill_other_disks(c);
                              c.kill({3});
                            },
                            "no replicas"}},
                          [](TestCluster& c) { return collect(c, 1min); });
}

}  // namespace
}  // namespace bw
