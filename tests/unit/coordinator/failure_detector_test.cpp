#include "coordinator_rig.hpp"

namespace bw {
namespace {

TEST(FailureDetector, NamesTheSilentMachinesAndSaysWhetherToWaitForMore) {
  const auto silence = [](std::vector<int> machines, Duration time) {
    return [=](TestCluster& c) {
      for (const int machine : machines) c.heartbeats.erase(machine);
      c.pass(time);
    };
  };
  check_rows<std::string>(
      {{"all are heard", {}, ""},
       {"a short silence", silence({2}, 1s), ""},
       {"its timeout is about to end", silence({2}, 1400ms), " (wait)"},
       {"its timeout has ended", silence({2}, 1500ms), "m2"},
       {"the coordinator's own node is never silent", silence({0}, 1min), ""},
       {"most are silent, so the fault may be here", silence({1, 2, 3}, 2s), "m1 m2 m3 (wait)"},
       {"they have had time to take over", silence({1, 2, 3}, 4s), "m1 m2 m3"},
       {"a broken connection shortens the timeout",
        [&](TestCluster& c) {
          c.detector->on_broken(c.node(2).address);
          silence({2}, 300ms)(c);
        },
        "m2"},
       {"congestion lengthens it",
        [&](TestCluster& c) {
          c.context.congestion_here.rtt_ms = 2000;
          silence({2}, 3s)(c);
        },
        ""},
       {"a node that hears no replies counts as silent",
        [](TestCluster& c) {
          c.heartbeats[2].coordinator_unreachable = true;
          c.pass(2s);
        },
        "m2"}},
      [](TestCluster& c) {
        const FailureDetector::Absences absences = c.snapshot().absences;
        return names_of(absences.silent) + (absences.settled ? "" : " (wait)");
      });
}

TEST(FailureDetector, GivesMembersTimeToConnectAfterATakeoverHoweverShortTheTimeout) {
  TestCluster c({.machines = TestCluster::machines, .timeouts = {Timeouts::min_failure}});
  c.detector.emplace(c.context, *c.view, PreviousCoordinator{c.node(1).instance});
  c.heartbeats.erase(1);
  c.heartbeats.erase(2);
  c.pass(1s);
  EXPECT_EQ(names_of(c.snapshot().absences.silent), "m1") << "the previous coordinator";
  c.pass(500ms);
  EXPECT_EQ(names_of(c.snapshot().absences.silent), "m1 m2");
}

TEST(ClusterSnapshot, HasATotalOnlyIfEveryLiveMemberSpeaksForThisGeneration) {
  check_rows<std::optional<Round>>(
      {{"the slowest counts", [](TestCluster& c) { c.heartbeats[1].progress.slowest = Round(2); },
        Round(2)},
       {"one is a generation behind",
        [](TestCluster& c) { c.heartbeats[1].progress.generation = Generation(4); }, std::nullopt},
       {"one has new workers", [](TestCluster& c) { c.replace_workers(1); }, std::nullopt},
       {"that one has been evicted",
        [](TestCluster& c) {
          c.replace_workers(1);
          c.view->members[1].alive = false;
        },
        Round(5)}},
      [](TestCluster& c) { return c.snapshot().total.value_or(Progress()).slowest; });
}

}  // namespace
}  // namespace bw
