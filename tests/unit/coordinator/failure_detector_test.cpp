#include "coordinator_rig.hpp"

namespace bw {
namespace {

using Kind = Suspicion::Kind;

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
       {"another's is about to end",
        [&](TestCluster& c) {
          silence({2}, 300ms)(c);
          silence({3}, 1200ms)(c);
        },
        "m2 (wait)"},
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
       {"a suspect that hears no replies counts as silent",
        [](TestCluster& c) {
          c.heartbeats[2].coordinator_unreachable = true;
          c.suspect(2, Kind::silent);
          c.pass(2s);
        },
        "m2"},
       {"heartbeats refute a suspicion",
        [](TestCluster& c) {
          for (int i = 0; i < 10; ++i) {
            for (const int observer : {1, 3}) c.suspect(2, Kind::urgent, observer);
            c.pass(500ms);
          }
        },
        ""},
       {"one observer's urgency is not enough",
        [&](TestCluster& c) {
          silence({2}, 150ms)(c);
          c.suspect(2, Kind::urgent, 1);
        },
        ""},
       {"that of two is",
        [&](TestCluster& c) {
          silence({2}, 150ms)(c);
          for (const int observer : {1, 3}) c.suspect(2, Kind::urgent, observer);
        },
        "m2"},
       {"its heartbeats are lost, but it answers the coordinator",
        [&](TestCluster& c) {
          c.has_observers = false;
          for (int i = 0; i < 60; ++i) {
            silence({2}, 1s)(c);
            EXPECT_TRUE(std::holds_alternative<TcpProbe>(c.host.sent.at("m2").back()));
            EXPECT_EQ(names_of(c.snapshot().absences.silent), "");
            c.host.sent.clear();
            c.detector->on_answer(c.node(2).instance);
          }
        },
        ""},
       {"nobody suspects it, but it never answers the coordinator",
        [&](TestCluster& c) {
          c.has_observers = false;
          silence({2}, 10s)(c);
        },
        "m2"},
       {"one observer has never reached it",
        [&](TestCluster& c) {
          c.has_observers = false;
          c.suspect(2, Kind::never_answered, 1);
          silence({2}, 5s)(c);
        },
        ""},
       {"neither has",
        [&](TestCluster& c) {
          c.has_observers = false;
          for (const int observer : {1, 3}) c.suspect(2, Kind::never_answered, observer);
          silence({2}, 1500ms)(c);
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
  c.has_observers = false;
  c.heartbeats.erase(1);
  c.heartbeats.erase(2);
  c.pass(1s);
  EXPECT_EQ(names_of(c.snapshot().absences.silent), "m1") << "the previous coordinator";
  c.suspect(2, Kind::silent);
  c.pass(Timeouts::min_failure);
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
