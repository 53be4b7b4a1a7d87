// What dealing is for. Callbacks take simulated time, so these stories compare a job's time with
// its useful work, and count what it does twice.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

constexpr std::int64_t blocks_in_a_window = 16;
constexpr std::int64_t calls_in_a_window = 2 * blocks_in_a_window + 2;  // with its join and finish

Scenario long_record(std::uint32_t machines, std::int64_t windows, Duration window_time,
                     std::uint16_t cores = 1) {
  Scenario scenario{.seed = 1,
                    .job = {.grid = {.blocks = {windows, blocks_in_a_window}, .windows = Windows()},
                            .writes_output = true},
                    .declare = plain_sliding_job};
  scenario.hardware.workers_by_machine.assign(machines, cores);
  scenario.settings = {.machines = machines, .timeouts = Timeouts::for_job(machines)};
  // A callback takes from a quarter of its share of `job_time` to all of it, so 5/8 on average.
  scenario.job_time = window_time * 8 / 5 / calls_in_a_window * 2 * windows *
                      ((blocks_in_a_window - 1) / (machines * cores) + 1);
  return scenario;
}

struct Story : Observer {
  explicit Story(const Scenario& scenario, void (*prepare)(World&) = nullptr)
      : run(scenario, false) {
    run.world().add_observer(*this);
    if (prepare != nullptr) prepare(run.world());
    result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
    fmt::print("{:.2f} s, {:.1f} windows loaded, {} commits\n", took().count(), windows_loaded(),
               record().counters.commits);
  }

  const Record& record() { return *run.world().ledger.record(); }
  Seconds took() const { return last_call_at - first_call_at.at(first_machine); }
  double windows_loaded() const { return static_cast<double>(loads) / blocks_in_a_window; }

  void on_call(const WorkerProcess& worker, const Call& call) override {
    if (first_call_at.empty()) first_machine = worker.machine.index;
    first_call_at.try_emplace(worker.machine.index, run.world().now());
    if (call.kind == Call::Kind::conclude) last_call_at = worker.busy_until();
    if (call.kind != Call::Kind::load) return;
    ++loads;
    furthest_ahead = std::max(furthest_ahead, call.block.window() - std::ssize(accepted_at));
  }
  void on_status(const CoordinatorStatus& status) override {
    accepted_at.resize(std::max(accepted_at.size(), status.round.value), run.world().now());
  }
  void on_record(const Record* before, const Record& after) override {
    const std::size_t first = before != nullptr && before->commit ? before->commit->round.value : 0;
    if ((is_new_commit(before, after) || after.outcome) && first < accepted_at.size())
      longest_unsaved = std::max(longest_unsaved, run.world().now() - accepted_at[first]);
  }

  sim::Run run;
  RunResult result;
  std::map<std::size_t, Time> first_call_at;  // by machine
  std::size_t first_machine = 0;
  Time last_call_at{};
  std::int64_t loads = 0;
  std::vector<Time> accepted_at;  // by window
  std::int64_t furthest_ahead = 0;
  Duration longest_unsaved{};
};

TEST(Sliding, TwentyFourMachinesTakeLittleMoreThanTheirShareOfTheWork) {
  EXPECT_LT(Story(long_record(24, 1024, 1s)).took(), 1.05 * 1024s / 24);
  EXPECT_LT(Story(long_record(24, 3000, 50ms)).took(), 1.1 * 150s / 24);
}

TEST(Sliding, TheCoresOfOneMachineShareItsLastWindows) {
  for (const std::int64_t windows : {1, 5, 9, 20})
    EXPECT_LT(Story(long_record(1, windows, 8s, 8)).took(), windows * 1050ms + 2s) << windows;
}

TEST(Sliding, MachinesShareAWindowIfThereAreFewWindows) {
  EXPECT_LT(Story(long_record(8, 2, 8s)).took(), 3500ms);
}

TEST(Sliding, WhatIsFinishedInOrderIsCommittedWithinFiveSeconds) {
  for (const std::uint32_t machines : {2, 64})
    EXPECT_LT(Story(long_record(machines, 15 * machines, 1s)).longest_unsaved, 5s);
}

TEST(Sliding, ASlowMachineTakesFewerWindows) {
  Scenario scenario = long_record(8, 240, 1s);
  const Seconds usual = Story(scenario).took();
  scenario.faults = {{.kind = "slow-processor", .machine = 3}};
  EXPECT_LT(Story(scenario).took(), 1.15 * usual);
}

TEST(Sliding, DeathsWithReplacementsCostLessThanAQuarter) {
  constexpr std::size_t deaths = 12;
  Scenario scenario = long_record(12, 360, 1s);
  const Seconds usual = Story(scenario).took();
  scenario = long_record(12 + deaths, 360, 1s);
  scenario.settings.machines = 12;
  for (std::size_t death = 0; death < deaths; ++death) {
    scenario.faults.push_back({.kind = "fail-silent", .wait = 2500ms, .machine = 5 * death % 12});
    scenario.late[12 + death] = 2500ms * (death + 1);
  }
  EXPECT_LT(Story(scenario).took(), 1.25 * usual);
}

// A machine is cut off for a moment, so its accepted windows are dealt again as reserves. One of
// those is enough to fill the machine that gets them.
TEST(Sliding, ReservesThatFillAMachineDoNotKeepItFromTheLowestSegment) {
  for (const std::size_t machine : {1, 2, 3}) {
    Scenario scenario = long_record(4, 60, 1s);
    scenario.settings.commit_every = 50;
    scenario.settings.max_waiting_bytes = 0;
    scenario.faults = {
        {.kind = "partition-from-all", .wait = 8s, .machine = machine, .lasts = 700ms}};
    EXPECT_TRUE(Story(scenario).record().is_done());
  }
}

// Windows of so many seconds, and no others, for a team of two machines each.
Scenario two_teams(Duration window_time, const char* fault) {
  Scenario scenario = long_record(4, 2, 2 * window_time);
  scenario.faults = {{.kind = fault, .wait = 500ms, .machine = 3}};
  return scenario;
}

// Its team is too slow to end its window within the grace, so the other team has begun it too.
TEST(Sliding, AMachineThatLeavesCostsNoRecoveryIfOthersAlreadyComputeItsWindow) {
  for (const Recovery recovery : {Recovery::replay, Recovery::rollback}) {
    Scenario scenario = two_teams(5500ms, "notice-to-one");
    scenario.settings.recovery = recovery;
    sim::Run run(scenario, false);
    run.world().machines[3].slowness = 5;
    const RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
    EXPECT_TRUE(result.events.contains("duplicate") && result.events.contains("gone:left"));
    EXPECT_EQ(run.world().ledger.record()->counters.recoveries, 0);
  }
}

TEST(Sliding, AJobEndsInSpiteOfNoticesToAllIfItsLastWindowsEndWithinTheGrace) {
  EXPECT_TRUE(Story(two_teams(15s, "notice-to-all")).record().is_done());
}

// Promise 60 offers a commit for nine tenths of the grace, so no machine may be let go sooner.
TEST(Sliding, MachinesWaitForACommitThroughAWindowThatOutlastsTheGrace) {
  Story story(two_teams(25s, "notice-to-all"));
  EXPECT_TRUE(story.result.events.contains("gone:too-soon"));
  EXPECT_TRUE(story.record().is_done());
}

// A machine commits over a thousand pieces alone, and is then joined by a distant one.
Scenario late_second_replica() {
  Scenario scenario = long_record(2, 1500, 20ms);
  scenario.hardware.latency = 40ms;
  scenario.hardware.spares = 1;
  scenario.settings.machines = 1;
  scenario.faults = {{.kind = "spare-starts", .wait = 24s, .machine = 1, .lasts = 0s}};
  return scenario;
}

TEST(Sliding, ALongLogOfSmallPiecesSoonGetsItsSecondReplica) {
  EXPECT_TRUE(Story(late_second_replica()).record().is_done());
}

TEST(Sliding, SoDoesOneWhosePiecesAreFetchedOneAtATime) {
  Scenario scenario = late_second_replica();
  scenario.settings.output_window_bytes = 1;
  EXPECT_TRUE(Story(scenario).record().is_done());
}

// Each death strikes the writer, which has had the output for longest, soon after it got that role.
TEST(Sliding, TheOutputOutlivesTheDeathsOfItsReplicasInTurn) {
  for (const bool has_slow_disks : {false, true}) {
    SCOPED_TRACE(has_slow_disks);
    Scenario scenario = long_record(12, 600, 200ms);
    if (has_slow_disks) scenario.hardware.disk_latency = 20ms;
    scenario.faults.assign(3, {.kind = "fail-silent",
                               .wait = 1h,
                               .trigger = "output-writer",
                               .delay = has_slow_disks ? 300ms : 100ms,
                               .aim = Aim::actor});
    scenario.faults.front().delay = 5s;
    Story story(scenario);
    EXPECT_EQ(story.result.events["fault:fail-silent"], 3);
    EXPECT_FALSE(story.result.events.contains("pause"));
  }
}

TEST(Sliding, TheAcceptedWindowsOfASilentMachineAreBegunAgainBeforeItsEviction) {
  struct Repeats : Observer {
    void on_status(const CoordinatorStatus& status) override { accepted = status.round.value; }
    void on_call(const WorkerProcess& worker, const Call& call) override {
      if (call.kind == Call::Kind::load && std::cmp_less(call.block.window(), accepted) &&
          worker.view()->count_alive() == 8)
        ++loads;
    }
    std::uint64_t accepted = 0;
    std::int64_t loads = 0;
  } repeats;
  Scenario scenario = long_record(8, 160, 500ms);
  scenario.settings.commit_every = 1000;
  scenario.faults = {{.kind = "fail-silent", .wait = 3s, .machine = 5}};
  sim::Run run(scenario, false);
  run.world().add_observer(repeats);
  EXPECT_FALSE(run.finish().violation);
  EXPECT_GE(repeats.loads, 4 * blocks_in_a_window);
}

TEST(Sliding, ANewMachineWorksWithinASecond) {
  Scenario scenario = long_record(5, 60, 1s);
  scenario.settings.machines = 4;
  scenario.late[4] = 5s;
  EXPECT_LT(Story(scenario).first_call_at.at(4), 6s);
}

TEST(Sliding, TheCoordinatorsDeathCostsOnlyItsOwnWindows) {
  Scenario scenario = long_record(8, 160, 1s);
  scenario.settings.commit_every = 1000;
  scenario.faults = {{.kind = "fail-silent", .wait = 10s, .aim = Aim::coordinator}};
  Story story(scenario);
  EXPECT_LT(story.windows_loaded(), 160 + 11 + 3);
  EXPECT_EQ(story.record().counters.recoveries, 1);
  EXPECT_GE(story.record().counters.blocks_moved, 9 * blocks_in_a_window);
}

// Window 5 takes 25 s wherever it runs, in which the other machines could do all the rest.
TEST(Sliding, WhatWaitsBehindAStuckWindowIsBounded) {
  Scenario scenario = long_record(8, 1000, 200ms);
  scenario.job.lingers = true;
  EXPECT_LT(Story(scenario).furthest_ahead, 8 * 60);
  scenario.job.ballast_bytes = 1000;
  scenario.settings.max_waiting_bytes = 5 * blocks_in_a_window * scenario.job.ballast_bytes;
  EXPECT_LT(Story(scenario).furthest_ahead, 8 * 12);
}

// Window 5 outlasts the grace, so nothing after it can be committed in time.
TEST(Sliding, AMachineWithNoticeDonatesWhatItCannotCommit) {
  Scenario scenario = long_record(8, 320, 1s);
  scenario.job.lingers = true;
  const double usual = Story(scenario).windows_loaded();
  scenario.faults = {{.kind = "notice", .wait = 8s, .machine = 2}};
  Story story(scenario);
  EXPECT_TRUE(story.result.events.contains("gone:left"));
  EXPECT_LT(story.windows_loaded(), usual + 3);
}

TEST(Sliding, AnotherMachineFinishesTheWindowsOfOneThatHangs) {
  Scenario scenario = long_record(4, 24, 1s);
  scenario.faults = {{.kind = "hanging-machine", .wait = 1s, .machine = 2}};
  Story story(scenario);
  EXPECT_TRUE(story.result.events.contains("duplicate"));
  EXPECT_LT(story.took(), 12s);
}

TEST(Sliding, AMachineThatHangsDoesNotLongHoldUpTheCommitOfItsEarlierWindows) {
  for (Duration wait = 1250ms; wait < 5s; wait += 500ms) {
    Scenario scenario = long_record(4, 24, 1s);
    scenario.faults = {{.kind = "hanging-machine", .wait = wait, .machine = 2}};
    EXPECT_LT(Story(scenario).result.took, 20s) << Seconds(wait).count();
  }
}

TEST(Sliding, AStepThatFailsInEveryWindowSoonFailsTheJob) {
  Scenario scenario = long_record(64, 640, 1s);
  for (const Flaw flaw : {Flaw::throws, Flaw::crashes_always}) {
    scenario.job.flaw = flaw;
    EXPECT_LT(Story(scenario).result.took, 6s);
  }
}

TEST(Sliding, MachinesTakeWholeChunks) {
  struct Readers : Observer {
    void on_call(const WorkerProcess& worker, const Call& call) override {
      chunks.emplace(worker.machine.index, call.block.window() / 10);
    }
    std::set<std::pair<std::size_t, std::int64_t>> chunks;
  } readers;
  Scenario scenario = long_record(4, 800, 200ms);
  for (std::int64_t cut = 0; cut < 800; cut += 10) scenario.job.slide_hints.cuts.push_back(cut);
  sim::Run run(scenario, false);
  run.world().add_observer(readers);
  EXPECT_FALSE(run.finish().violation);
  EXPECT_LE(readers.chunks.size(), 88);
}

Scenario on_small_machines(std::uint32_t machines, std::int64_t windows,
                           Duration window_time = 3s) {
  Scenario scenario = long_record(machines, windows, window_time);
  scenario.hardware.costs = Costs::of_small_machines();
  scenario.hardware.peers = 32;
  return scenario;
}

TEST(Scale, SlidingOn256Machines) {
  EXPECT_LT(Story(on_small_machines(256, 1024)).took(), 1.3 * 12s);
}

TEST(Scale, SlidingOn997MachinesDoesNotTakeTwoTurns) {
  EXPECT_LT(Story(on_small_machines(997, 1024)).took(), 5500ms);
}

// As on our virtual machines, the logarithm of a window's time has a deviation of 0.24. Half of its
// variance lasts, and the rest changes every 2 s.
void make_uneven(World& world) {
  const auto noise = [&] {
    double sum = 0;
    for (int i = 0; i < 12; ++i) sum += Seconds(world.random.between(0s, 1s)).count() - 0.5;
    return 0.2 * sum;
  };
  for (Machine& machine : world.machines) {
    const double lasting = noise();
    for (Duration at = 0s; at < 16s; at += 2s)
      world.timeline.after(at,
                           [&machine, pace = std::exp(lasting + noise())] { machine.pace = pace; });
  }
}

// Machine 2 needs 4 s for its first window, so a second one in its queue would be done after 8.
TEST(Sliding, AShortJobQueuesNothingBehindALongWindow) {
  Story story(long_record(8, 40, 1s), [](World& world) { world.machines[2].pace = 4; });
  EXPECT_LT(story.accepted_at.at(20), 5s);
}

TEST(Sliding, AStandbyBeginsALostWindowAtOnce) {
  Scenario scenario = long_record(64, 300, 4s);
  scenario.faults = {{.kind = "fail-silent", .wait = 300ms, .machine = 7}};
  EXPECT_LT(Story(scenario).accepted_at.at(50), 6500ms);
}

TEST(Scale, SlidingOnUnevenMachinesKeepsAWriterBusy) {
  Scenario scenario = on_small_machines(256, 1024, 1500ms);
  scenario.faults = {{.kind = "fail-silent", .wait = 4500ms, .machine = 7}};
  Story story(scenario, make_uneven);
  EXPECT_LT(story.took(), 9s);
  for (std::size_t window = 250; window < story.accepted_at.size(); ++window)
    ASSERT_LT(story.accepted_at[window], 4500ms + window * 8ms) << window;
}

TEST(Scale, TheDealerOf1000MachinesKeepsUpAndCanDie) {
  Scenario scenario = on_small_machines(1000, 2000);
  scenario.faults = {{.kind = "fail-silent", .wait = 4s, .aim = Aim::coordinator}};
  Story story(scenario);
  EXPECT_LT(story.took(), 6s + 5s);
  EXPECT_EQ(story.record().counters.recoveries, 1);
}

}  // namespace
}  // namespace bw::sim
