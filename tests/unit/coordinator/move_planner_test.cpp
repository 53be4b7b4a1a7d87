#include "coordinator_rig.hpp"

namespace bw {
namespace {

constexpr ProcessorUse healthy{1.0F, true};
constexpr ProcessorUse starved{0.25F, true};
constexpr ProcessorUse asleep{};

// A planner over machines that have two workers with five blocks each. An iteration takes each
// worker a second, and 100 are left.
struct Planning : TestCluster {
  explicit Planning(int count = 8, double seconds_to_save = 0) {
    view->members.clear();
    view->placement = {};
    heartbeats.clear();
    const_cast<detail::Plan&>(context.plan).decomposition = Decomposition({.blocks = 10 * count});
    for (int i = 0; i < count; ++i) {
      const IncarnationId incarnation(100 + i);
      view->members.push_back({node(i), {incarnation, {1, 2}, {1, 2}, 2}});
      heartbeats[i] = {.node = node(i),
                       .serial = 10'000,  // beyond those already heard
                       .incarnation = incarnation,
                       .version = record.version,
                       .progress = {.generation = record.generation,
                                    .slowest = Round(5),
                                    .state_bytes = std::uint64_t(seconds_to_save * 1e6)},
                       .processors = healthy};
      give(i, 10 * i, 10 * i + 10);
      set_seconds(i, 1, 1);
    }
    has_observers = false;
    detector.emplace(context, *view, PreviousCoordinator());  // A real view never loses members.
    detector->on_view(*view, record.generation);
  }

  void give(int machine, int first, int end) {
    std::map<BlockId, WorkerId> moves;
    for (int block = first; block < end; ++block) {
      const WorkerId worker{MachineId(machine), std::uint16_t(2 * (block - first) / (end - first))};
      moves[BlockId(block)] = worker;
      if (block == int(view->placement.block_count()))
        view->placement.append({{BlockId(block), BlockId(block + 1)}, worker, view->epoch});
    }
    view->placement = with_moves(view->placement, moves, view->epoch);
  }

  void set_seconds(int machine, double first, double second, int blocks = 5) {
    const auto [least, most] = std::minmax(first, second);
    heartbeats[machine].progress.load =
        Load{first + second, most, most / blocks, 100, least / blocks, least / blocks};
  }

  void make_idle(int machine) {
    heartbeats[machine].progress.slowest.reset();
    heartbeats[machine].progress.load = Load{.iterations_left = 1e9};
  }

  // Such as "move after 0.5 s". It gives up after `limit`.
  std::string await_remedy(Duration limit = 1min, Duration step = 100ms) {
    for (Duration lasted{}; lasted < limit; lasted += step, context.now += step) {
      checkpoints.advance_clock(context.now, true);
      const ClusterSnapshot cluster = snapshot();
      planner.observe(cluster);
      const std::string when = fmt::format(" after {:.1f} s", Seconds(lasted).count());
      if (const std::optional<EpochChange> change = planner.evict_straggler(cluster)) {
        EXPECT_EQ(change->kind, EpochChange::Kind::move);
        return "evict " + change->why.substr(0, 2) + when;
      }
      if (planner.move_pays(cluster)) return "move" + when;
    }
    return "nothing";
  }

  Record move() {
    Record next = record;
    planner.move_blocks(snapshot(), next);
    return next;
  }

  void starve_m1(ProcessorUse suspect = starved, ProcessorUse others = healthy) {
    on_every_machine([&](Heartbeat& one) { one.processors = others; });
    heartbeats[1].processors = suspect;
  }

  CheckpointDriver checkpoints{context.now, CheckpointPolicy({}, 1e6)};
  MovePlanner planner{host, standings, checkpoints, context.now};
};

struct Case {
  const char* name;
  std::function<void(Planning&)> arrange;
  const char* expected;
  int machines = 8;
  double seconds_to_save = 0;
};

void check(const std::vector<Case>& cases) {
  for (const Case& one : cases) {
    Planning p(one.machines, one.seconds_to_save);
    one.arrange(p);
    EXPECT_EQ(p.await_remedy(), one.expected) << one.name;
  }
}

void keep_groups_of_ten(Planning& p) { const_cast<detail::Plan&>(p.context.plan).hints.group = 10; }

TEST(MovePlanner, MovesOnceAnUnevenLoadHasLastedIfThatWillBeRepaid) {
  const auto hot = [](Planning& p) { p.set_seconds(1, 4, 1); };
  const auto slow = [](Planning& p) { p.set_seconds(1, 4, 4); };
  check({{"even", [](Planning&) {}, "nothing"},
         {"within the noise", [](Planning& p) { p.set_seconds(1, 1.3, 1.3); }, "nothing"},
         {"just beyond it", [](Planning& p) { p.set_seconds(1, 1.6, 1); }, "move after 3.4 s"},
         {"a hot worker", hot, "move after 0.6 s"},
         {"a slow machine", slow, "move after 0.6 s"},
         {"one of two", slow, "move after 0.7 s", 2},
         {"if a commit takes a second", slow, "move after 0.6 s", 8, 1},
         {"if a commit is too dear", slow, "nothing", 8, 100},
         {"if the last commit waited long for the output",
          [&](Planning& p) {
            slow(p);
            CheckpointPolicy policy({}, 1e6);
            policy.on_commit({.age = 300s});
            p.checkpoints = CheckpointDriver(p.context.now, policy);
          },
          "nothing"},
         {"an idle machine", [](Planning& p) { p.make_idle(1); }, "move after 0.0 s"},
         {"a slow machine beside a spare one",
          [&](Planning& p) {
            slow(p);
            p.make_idle(2);
          },
          "move after 0.5 s"},
         {"if the job is nearly done",
          [&](Planning& p) {
            hot(p);
            p.heartbeats[2].progress.load->iterations_left = 0;
          },
          "nothing"},
         {"if some load is not known",
          [&](Planning& p) {
            hot(p);
            p.heartbeats[2].progress.load.reset();
          },
          "nothing"},
         {"during a replay",
          [&](Planning& p) {
            hot(p);
            p.record.replayed = p.heartbeats[2].progress.recovering = true;
          },
          "nothing"},
         {"a hot worker in a group that must stay whole",
          [&](Planning& p) {
            hot(p);
            keep_groups_of_ten(p);
          },
          "nothing"},
         {"a slow machine with such a group",
          [&](Planning& p) {
            slow(p);
            keep_groups_of_ten(p);
          },
          "move after 0.9 s"}});
}

TEST(MovePlanner, ShortSpellsDoNotAddUp) {
  Planning p;
  for (int spell = 0; spell < 200; ++spell) {
    p.starve_m1();
    p.set_seconds(2, 4, 1);
    ASSERT_EQ(p.await_remedy(400ms), "nothing");
    p.starve_m1(healthy);
    p.set_seconds(2, 1, 1);
    ASSERT_EQ(p.await_remedy(100ms), "nothing");
  }
}

TEST(MovePlanner, AMoveBeginsAnEpochAndRaisesThePriceOfTheNext) {
  Planning p(8, 50);
  p.set_seconds(1, 4, 1);
  for (int block = 0; block < 80; ++block)
    p.heartbeats[block / 10].costs.push_back({BlockId(block), block / 5 == 2 ? 0.8F : 0.2F});
  EXPECT_EQ(p.await_remedy(), "move after 0.6 s");
  const Record next = p.move();
  EXPECT_GT(next.counters.blocks_moved, 0);
  EXPECT_GT(next.view->epoch, p.view->epoch);
  EXPECT_EQ(p.await_remedy(), "nothing");
}

TEST(MovePlanner, ASlowMachineThatHasShedItsBlocksGetsNoneBackForAMinute) {
  Planning p(3);
  p.set_seconds(2, 4, 4);
  p.await_remedy();
  EXPECT_EQ(p.planner.slowness(), (Slowness{{MachineId(2), 4}}));
  p.move();
  p.make_idle(2);
  EXPECT_EQ(p.await_remedy(2min), "move after 60.1 s");
}

TEST(MovePlanner, IfTheCostFollowsTheBlocksTheirMachineWasNotSlow) {
  Planning p(2);
  p.set_seconds(0, 0.01, 0.01);
  p.await_remedy();
  EXPECT_EQ(p.planner.slowness(), (Slowness{{MachineId(1), 4}})) << "so it keeps some blocks";
  p.move();
  p.set_seconds(0, 0.81, 0.81, 9);
  p.set_seconds(1, 0.2, 0.2, 1);
  p.await_remedy();
  EXPECT_EQ(p.planner.slowness(), (Slowness{{MachineId(1), 2.25}}));
}

TEST(MovePlanner, EvictsOnlyAMachineThatIsStarvedWhileOthersAreNot) {
  const auto with = [](ProcessorUse suspect, ProcessorUse others = healthy) {
    return [=](Planning& p) { p.starve_m1(suspect, others); };
  };
  const auto starved_and = [](const std::function<void(Planning&)>& more) {
    return [=](Planning& p) {
      p.starve_m1();
      more(p);
    };
  };
  const auto one_worker = [](Planning& p) { p.view->members[1].worker_group.ports.pop_back(); };
  check({{"starved from the start", with(starved), "evict m1 after 0.5 s"},
         {"after a minute of unsaved work", starved_and([](Planning& p) { p.context.now += 1min; }),
          "evict m1 after 17.6 s"},
         {"the same with ten blocks a worker", starved_and([&](Planning& p) {
            p.context.now += 1min;
            one_worker(p);
          }),
          "evict m1 after 12.5 s"},
         {"among 200, whose epochs cost more", with(starved), "evict m1 after 0.8 s", 200},
         {"among 1,000, with ten blocks a worker", starved_and(one_worker), "evict m1 after 1.8 s",
          1000},
         {"when all are short of processors", with({0.05F, true}, {0.2F, true}),
          "evict m1 after 2.2 s"},
         {"only twice as slow", with({0.5F, true}), "nothing"},
         {"its blocks are hot, or its processor is slow", with(healthy, {1.0F, false}), "nothing"},
         {"its blocks sleep", with(asleep), "nothing"},
         {"there is nobody to compare it with", with(starved, asleep), "nothing"},
         {"all are starved alike", with(starved, starved), "nothing"},
         {"it mostly waits for others", with({0.25F, false}), "nothing"},
         {"it has shed most of its blocks", starved_and([](Planning& p) { p.give(0, 10, 17); }),
          "nothing"},
         {"one of three", with(starved), "nothing", 3},
         {"its blocks could not be replayed",
          starved_and([](Planning& p) { p.heartbeats[2].progress.can_replay = false; }), "nothing"},
         {"its blocks could not be restored", starved_and([](Planning& p) {
            p.add_commit();
            p.on_every_machine([](Heartbeat& one) { one.holds.clear(); });
          }),
          "nothing"}});
}

TEST(MovePlanner, WaitingForOthersNowAndThenDoesNotClearAStarvedMachine) {
  Planning p;
  std::string remedy = "nothing";
  for (int step = 0; step < 10 && remedy == "nothing"; ++step) {
    p.starve_m1({0.25F, step % 3 != 0});
    remedy = p.await_remedy(100ms);
  }
  EXPECT_THAT(remedy, testing::StartsWith("evict m1"));
}

TEST(MovePlanner, TheNextStragglerIsAwaitedForLongerUnlessItComesMuchLater) {
  Planning p;
  p.standings.add({Incident::Kind::starved, "a"}, p.context.now);
  p.starve_m1();
  EXPECT_EQ(p.await_remedy(), "evict m1 after 1.0 s");
  p.starve_m1(healthy);
  p.await_remedy(100ms);
  p.context.now += 1h;
  p.checkpoints = CheckpointDriver(p.context.now, CheckpointPolicy({}, 1e6));
  p.starve_m1();
  EXPECT_EQ(p.await_remedy(), "evict m1 after 0.5 s");
}

}  // namespace
}  // namespace bw
