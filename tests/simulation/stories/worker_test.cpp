// Stories that need only one worker, and an order of events that seeds seldom bring about.

#include "protocol/worker.hpp"

#include <gtest/gtest.h>

#include <blockwork/job.hpp>

namespace bw {
namespace {

// Keeps only the worker's last word on its progress, and how much it has saved.
struct Listener : WorkerHost {
  Time now() override { return time; }
  void note(Event /*event*/, const std::string& /*detail*/) override {}
  void send(const Member& /*machine*/, std::uint16_t /*slot*/, PeerMessage message) override {
    sent.push_back(std::move(message));
  }
  void hang_up(IncarnationId /*incarnation*/) override {}
  void enter_callback(BlockId /*block*/, Round /*round*/) override {}
  void enter_step(std::uint32_t /*step*/) override {}
  void leave_callback() override {}
  void check_input() override {}
  bool has_room_for_log(std::uint64_t) override { return true; }
  void tell_node(FromWorker message) override {
    if (const auto* told = std::get_if<Progress>(&message)) progress = *told;
    if (const auto* saved = std::get_if<Saved>(&message)) saved_bytes += saved->blob.bytes.size();
    all_saved = all_saved || std::holds_alternative<AllSaved>(message);
  }

  Progress progress;
  std::vector<PeerMessage> sent;
  std::size_t saved_bytes = 0;
  bool all_saved = false;
  Time time{};
};

// The worker has all of the job's blocks, so it is told its own slowest round.
void report(Worker& worker, const Listener& host) {
  worker.flush();
  worker.on_node_message(Slowest{host.progress.slowest.value_or(Round())});
}

TEST(Story, AWorkerKeepsToItsLimitAfterRelayingAValueFromBeyondIt) {
  Job<int> job(RunOptions{}, Grid{.blocks = 2});
  job.load([](const Block&) { return 0; }, Rereadable{});
  job.repeat(10, [] {});
  const IncarnationId incarnation(1);
  const WorkerId self{MachineId(0), 0};
  const WorkerId other{MachineId(0), 1};
  const Epoch epoch(2);
  const auto view = std::make_shared<View>();
  view->epoch = epoch;
  view->members.emplace_back().worker_group = {incarnation, {1, 2}, {1, 2}};
  view->placement.ranges = {{{BlockId(0), BlockId(1)}, other, epoch},
                            {{BlockId(1), BlockId(2)}, self, epoch}};

  Listener host;
  Worker worker(detail::plan_of(job), Settings{.commit_every = 5}, incarnation, self.slot, host);
  WorkerConfig config{
      view, Generation(2), std::nullopt, {}, Checkpoint{.stage = Checkpoint::Stage::asking}};
  worker.on_node_message(config);
  worker.flush();
  ASSERT_EQ(host.progress.limit, Round(5));

  // Others have heard of the checkpoint, and have passed it.
  worker.on_peer_message({epoch, other, ValueWanted{Round(6)}});
  worker.on_peer_message({epoch, other, ValueGiven{Round(6), to_bytes(1)}});
  config.view = nullptr;
  worker.on_node_message(config);
  worker.flush();
  EXPECT_EQ(host.progress.limit, Round(5));
}

std::shared_ptr<View> view_of_one_worker(IncarnationId incarnation, std::uint32_t blocks) {
  auto view = std::make_shared<View>();
  view->epoch = Epoch(1);
  view->members.emplace_back().worker_group = {incarnation, {1}, {1}};
  view->placement.ranges = {{{BlockId(0), BlockId(blocks)}, {MachineId(0), 0}, view->epoch}};
  return view;
}

TEST(Story, AWorkerStopsSavingWhileItsNodeHasMuchToWrite) {
  constexpr std::size_t megabyte = 1 << 20;
  Job<std::string> job(RunOptions{}, Grid{.blocks = 32});
  job.load([](const Block&) { return std::string(megabyte, 'x'); }, Rereadable{});
  job.repeat(10, [] {});
  const IncarnationId incarnation(1);
  const auto view = view_of_one_worker(incarnation, 32);

  Listener host;
  Worker worker(detail::plan_of(job), Settings{}, incarnation, 0, host);
  worker.on_node_message(
      WorkerConfig{view,
                   Generation(1),
                   std::nullopt,
                   {},
                   Checkpoint{.stage = Checkpoint::Stage::saving, .round = Round(5)}});
  while (worker.step()) continue;
  EXPECT_GE(host.saved_bytes, megabyte);
  EXPECT_LE(host.saved_bytes, 10 * megabyte);
}

// The coordinator asks for no checkpoint until the slowest block has advanced.
TEST(Story, ABlockThatNeverWaitsDoesNotKeepTheOthersFromBeingLoaded) {
  Listener host;
  Round furthest;
  Job<int> job(RunOptions{}, Grid{.blocks = 4});
  job.load([](const Block&) { return 0; }, Rereadable{});
  job.repeat(40000, [&] {
    job.each([&](int&, const Block& block) {
      host.time += std::chrono::milliseconds(20);
      furthest = std::max(furthest, block.round());
    });
  });
  Worker worker(detail::plan_of(job), Settings{}, IncarnationId(1), 0, host);
  worker.on_node_message(
      WorkerConfig{view_of_one_worker(IncarnationId(1), 4), Generation(1), std::nullopt, {}, {}});
  while (furthest < Round(200) && worker.step(std::chrono::milliseconds(1))) report(worker, host);
  EXPECT_GE(host.progress.slowest.value(), Round(150));
}

// If the states do not fit in memory, each change from one block to another is a trip to the disk.
TEST(Story, SuchBlocksStillRunManyRoundsAtATime) {
  Listener host;
  std::vector<BlockId> turns;
  Job<int> job(RunOptions{}, Grid{.blocks = 8});
  job.load([](const Block&) { return 0; }, Rereadable{});
  job.repeat(24, [&] { job.each([&](int&, const Block& block) { turns.push_back(block.id()); }); });
  Worker worker(detail::plan_of(job), Settings{}, IncarnationId(1), 0, host);
  worker.on_node_message(
      WorkerConfig{view_of_one_worker(IncarnationId(1), 8), Generation(1), std::nullopt, {}, {}});
  while (worker.step(std::chrono::milliseconds(1))) worker.flush();
  ASSERT_EQ(turns.size(), 8 * 24);
  EXPECT_LE(std::unique(turns.begin(), turns.end()) - turns.begin(), 8 * 2);
}

// The slowest block is on another machine, and stays in its first round. Each round here takes 0.4
// s.
TEST(Story, AWorkerRunsAheadOfTheJobOnlyForSomeSeconds) {
  Listener host;
  Job<int> job(RunOptions{}, Grid{.blocks = 4});
  job.load([](const Block&) { return 0; }, Rereadable{});
  job.repeat(1000, [&] { job.each([&](int&) { host.time += 100ms; }); });
  Worker worker(detail::plan_of(job), Settings{}, IncarnationId(1), 0, host);
  worker.on_node_message(
      WorkerConfig{view_of_one_worker(IncarnationId(1), 4), Generation(1), std::nullopt, {}, {}});
  while (worker.step(1ms)) worker.flush();
  EXPECT_GE(host.time, Timeouts().run_ahead());
  EXPECT_LE(host.time, Timeouts().run_ahead() + 1200ms);

  const Time held_at = host.time;
  worker.on_node_message(Slowest{Round(5)});
  while (worker.step(1ms)) worker.flush();
  EXPECT_EQ(host.time - held_at, 5 * 400ms);
}

// Four blocks that need nothing of each other, on one worker. Each callback takes two seconds.
struct SlowCallbacks : testing::Test {
  SlowCallbacks() {
    job.load([](const Block&) { return 0; }, Rereadable{});
    job.repeat(100, [&] {
      job.each([this](int&, const Block& block) {
        host.time += std::chrono::seconds(2);
        furthest = std::max(furthest, block.round());
        if (block.round() > Round(1) && !host.all_saved) ++calls_before_all_saved;
      });
    });
  }

  void run(std::uint32_t blocks, Checkpoint checkpoint, int steps) {
    Worker worker(detail::plan_of(job), Settings{}, IncarnationId(1), 0, host);
    worker.on_node_message(WorkerConfig{
        view_of_one_worker(IncarnationId(1), blocks), Generation(1), std::nullopt, {}, checkpoint});
    for (; steps > 0 && worker.step(std::chrono::milliseconds(1)); --steps) report(worker, host);
    worker.flush();
  }

  Job<int> job{RunOptions{}, Grid{.blocks = 4}};
  Listener host;
  Round furthest;
  int calls_before_all_saved = 0;
};

TEST_F(SlowCallbacks, BlocksKeepInStepSoThatACheckpointIsNeverFarOff) {
  run(4, Checkpoint(), 40);
  EXPECT_GE(furthest, Round(5));
  EXPECT_LE(furthest, host.progress.slowest.value() + 2);
}

TEST_F(SlowCallbacks, TheNodeHearsThatAllIsSavedBeforeTheNextBegins) {
  run(1, {.stage = Checkpoint::Stage::saving, .round = Round(1)}, 10);
  EXPECT_GT(furthest, Round(1));
  EXPECT_EQ(calls_before_all_saved, 0);
}

TEST_F(SlowCallbacks, NoneBeginsBeyondTheCheckpointOfAJobThatIsBeingStopped) {
  run(4, {.stage = Checkpoint::Stage::saving, .round = Round(1), .urgent = true}, 100);
  EXPECT_TRUE(host.all_saved);
  EXPECT_EQ(furthest, Round(1));
}

// Block 0, the root, and block 1 each have a machine, and both have finished. Then the root's
// machine dies, and the root runs again on a third. What block 1 took from it may not come out the
// same.
class RootRunsAgain : public testing::Test {
 protected:
  RootRunsAgain() {
    job.load([](const Block&) { return 0; }, Rereadable{});
  }

  void expect_survivor_to_wait_for_the_replay() {
    Listener host;
    Worker survivor(detail::plan_of(job), Settings{}, IncarnationId(1), 0, host);
    const auto begin_epoch = [&](Epoch epoch, MachineId home_of_root) {
      survivor.on_node_message(config(epoch, home_of_root));
      run(survivor);
    };
    const auto run_root = [&](Epoch epoch, MachineId home) {
      Listener its_host;
      Worker root(detail::plan_of(job), Settings{}, IncarnationId(home.value + 1), 0, its_host);
      root.on_node_message(config(epoch, home));
      do {
        for (PeerMessage& message : std::exchange(host.sent, {})) root.on_peer_message(message);
        run(root);
        for (PeerMessage& message : std::exchange(its_host.sent, {}))
          survivor.on_peer_message(message);
        run(survivor);
      } while (!host.sent.empty());
    };

    begin_epoch(Epoch(2), MachineId(1));
    run_root(Epoch(2), MachineId(1));
    ASSERT_TRUE(host.progress.finished);
    begin_epoch(Epoch(3), MachineId(2));
    EXPECT_FALSE(host.progress.finished);
    run_root(Epoch(3), MachineId(2));
    EXPECT_TRUE(host.progress.finished);
  }

  static WorkerConfig config(Epoch epoch, MachineId home_of_root) {
    const auto view = std::make_shared<View>();
    view->epoch = epoch;
    for (int incarnation = 1; incarnation <= 3; ++incarnation)
      view->members.emplace_back().worker_group = {IncarnationId(incarnation), {1}, {1}};
    view->placement.ranges = {{{BlockId(0), BlockId(1)}, {home_of_root, 0}, epoch},
                              {{BlockId(1), BlockId(2)}, {MachineId(0), 0}, Epoch(2)}};
    return WorkerConfig{view, Generation(epoch.value), std::nullopt, {}, {}};
  }

  static void run(Worker& worker) {
    while (worker.step()) worker.flush();
    worker.flush();
  }

  Job<int> job{RunOptions{}, Grid{.blocks = 2}};
};

TEST_F(RootRunsAgain, ASurvivorIsNotFinishedUntilItsMessagesHaveMatched) {
  const Links ring(2, [](BlockId block) { return std::vector{BlockId(1 - block.value)}; });
  job.exchange<int>(
      ring, [](int&, Outbox<int>&) {}, [](int&, Inbox<int>&) {});
  expect_survivor_to_wait_for_the_replay();
}

TEST_F(RootRunsAgain, ASurvivorIsNotFinishedUntilItsBroadcastsHaveMatched) {
  job.when([](const PlanContext&) { return true; }, [&] { job.each([](int& state) { ++state; }); });
  expect_survivor_to_wait_for_the_replay();
}

// The survivor has an envelope of the next round, but never got the decision to go on.
TEST_F(RootRunsAgain, AReplayThatEndsSoonerIsInvalid) {
  bool has_time = true;
  const Links ring(2, [](BlockId block) { return std::vector{BlockId(1 - block.value)}; });
  job.when([&](const PlanContext&) { return has_time; },
           [&] {
             job.exchange<int>(
                 ring, [](int&, Outbox<int>& outbox) { outbox.send(outbox.links().front(), 1); },
                 [](int&, Inbox<int>&) {});
           });
  Listener host;
  Worker survivor(detail::plan_of(job), Settings{}, IncarnationId(1), 0, host);
  for (const MachineId home : {MachineId(1), MachineId(2)}) {
    Listener its_host;
    Worker root(detail::plan_of(job), Settings{}, IncarnationId(home.value + 1), 0, its_host);
    for (Worker* worker : {&survivor, &root})
      worker->on_node_message(config(Epoch(home.value + 1), home));
    run(survivor);
    for (PeerMessage& message : std::exchange(host.sent, {})) root.on_peer_message(message);
    run(root);
    for (PeerMessage& message : its_host.sent) {
      if (!has_time || !std::holds_alternative<ValueGiven>(message.body))
        survivor.on_peer_message(message);
    }
    run(survivor);
    EXPECT_EQ(host.progress.replay_invalid, !std::exchange(has_time, false));
  }
}

// The reason goes into the ledger's record. If that outgrows what etcd takes, the job never ends.
TEST(Story, AFailureThatSaysTooMuchKeepsItsBeginningAndItsEnd) {
  Job<int> job(RunOptions{}, Grid{.blocks = 1});
  job.load([](const Block&) { return 0; }, Rereadable{});
  job.each([](int&) {
    std::string text = "first";
    while (text.size() < 2 << 20) text += "€";
    throw std::runtime_error(text + "last");
  });
  const IncarnationId incarnation(1);

  Listener host;
  Worker worker(detail::plan_of(job), Settings(), incarnation, 0, host);
  worker.on_node_message(WorkerConfig{view_of_one_worker(incarnation, 1), Generation(1)});
  worker.step();
  worker.flush();
  const std::string reason = host.progress.failure.value().reason;
  ASSERT_LT(reason.size(), 64 << 10);
  EXPECT_TRUE(reason.starts_with("block 0 failed in round 1: first€"));
  EXPECT_TRUE(reason.ends_with("€last"));
  EXPECT_NE(reason.find("€ [...] €"), std::string::npos) << "it is cut inside a character";
}

}  // namespace
}  // namespace bw
