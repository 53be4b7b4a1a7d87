#include "coordinator_rig.hpp"

namespace bw {
namespace {

const Hash result{42, 42};

void finish(TestCluster& c) {
  c.on_every_machine([](Heartbeat& one) { one.progress.finished = true; });
  c.heartbeats[0].result = Shard{result};
  c.heartbeats[0].holds = {result};
}

void fill_other_disks(TestCluster& c) {
  finish(c);
  for (const int machine : {1, 2, 3}) c.heartbeats[machine].takes_replicas = false;
}

// What the collector proposes, once it has been asked twice with `wait` in between.
std::string collect(TestCluster& c, Duration wait) {
  ReplicaPlanner replicas(c.host, c.links);
  const OutputDriver output;
  ResultCollector collector(c.host, c.context.plan, replicas, output);
  collector.finish(c.snapshot());
  c.pass(wait);
  replicas.clear_requests();
  const std::optional<Record> next = collector.finish(c.snapshot());
  if (next) return "done on " + names_of(next->outcome->result.holders);
  return collector.is_on_last_try() ? "last try" : describe(replicas.requests());
}

TEST(ResultCollector, EndsTheJobOnceTwoMachinesHoldAllOfTheResult) {
  const auto on_two_machines = [](void (*then)(TestCluster&)) {
    return [=](TestCluster& c) {
      finish(c);
      c.heartbeats[2].holds = {result};
      then(c);
    };
  };
  check_rows<std::string>(
      {{"still running", {}, ""},
       {"one holder", finish, "m2<m0"},
       {"two holders", on_two_machines([](TestCluster&) {}), "done on m0 m2"},
       {"a block has not finished",
        on_two_machines([](TestCluster& c) { c.heartbeats[3].progress.finished = false; }), ""},
       {"both lack a chunk", on_two_machines([](TestCluster& c) {
          c.heartbeats[3].result_chunks = {Hash{1, 1}, 10};
        }),
        "m0<m3 m2<m3"},
       {"no other disk works", fill_other_disks, "last try"}},
      [](TestCluster& c) { return collect(c, 1s); });
}

TEST(ResultCollector, EndsWithOneHolderOnlyIfNoSecondCanBeHad) {
  check_rows<std::string>({{"a second can be had", finish, "m2<m0"},
                           {"no other disk works", fill_other_disks, "done on m0"},
                           {"a silent machine has not been evicted yet",
                            [](TestCluster& c) {
                              fill_other_disks(c);
                              c.kill({3});
                            },
                            ""}},
                          [](TestCluster& c) { return collect(c, 1min); });
}

}  // namespace
}  // namespace bw
