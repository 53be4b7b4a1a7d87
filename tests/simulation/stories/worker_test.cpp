// Stories that need only one worker, and an order of events that seeds seldom bring about.

#include "protocol/worker.hpp"

#include <gtest/gtest.h>

#include <blockwork/job.hpp>

namespace bw {
namespace {

// Keeps only the worker's last word on its progress, and how much it has saved.
struct Listener : WorkerHost {
  Time now() override { return time; }
  void note(std::string_view /*event*/, const std::string& /*detail*/) override {}
  void send(const Member& /*machine*/, std::uint16_t /*slot*/, PeerMessage /*message*/) override {}
  void hang_up(Life /*life*/) override {}
  void enter_callback(BlockId /*block*/, Round /*round*/) override {}
  void enter_step(std::uint32_t /*step*/) override {}
  void leave_callback() override {}
  Duration processor_time() override { return {}; }
  void check_input() override {}
  bool has_room_for_log(std::uint64_t) override { return true; }
  void tell_node(FromWorker message) override {
    if (const auto* told = std::get_if<Progress>(&message)) progress = *told;
    if (const auto* saved = std::get_if<Saved>(&message)) saved_bytes += saved->state.size();
    all_saved = all_saved || std::holds_alternative<AllSaved>(message);
  }

  Progress progress;
  std::size_t saved_bytes = 0;
  bool all_saved = false;
  Time time{};
};

TEST(Story, AWorkerKeepsToItsLimitAfterRelayingAValueFromBeyondIt) {
  Job<int> job(RunOptions{}, Grid{.blocks = 2});
  job.load([](const Block&) { return 0; }, Rereadable{});
  job.repeat(10, [] {});
  const Life life(1);
  const WorkerId self{MachineId(0), 0};
  const WorkerId other{MachineId(0), 1};
  const Epoch epoch(2);
  const auto view = std::make_shared<View>();
  view->epoch = epoch;
  view->members.emplace_back().crew = {life, {1, 2}, {1, 2}};
  view->placement.runs = {{{BlockId(0), BlockId(1)}, other, epoch},
                          {{BlockId(1), BlockId(2)}, self, epoch}};

  Listener host;
  Worker worker(job.plan(), Settings{.commit_every = 5}, life, self.slot, host);
  Orders orders{view, Generation(2), std::nullopt, {}, Cut{.stage = Cut::Stage::asking}};
  worker.on_node_message(orders);
  worker.flush();
  ASSERT_EQ(host.progress.limit, Round(5));

  // Others have heard of the cut, and have passed it.
  worker.on_peer_message({epoch, other, ValueWanted{Round(6)}});
  worker.on_peer_message({epoch, other, ValueGiven{Round(6), to_bytes(1)}});
  orders.view = nullptr;
  worker.on_node_message(orders);
  worker.flush();
  EXPECT_EQ(host.progress.limit, Round(5));
}

std::shared_ptr<View> view_of_one_worker(Life life, std::uint32_t blocks) {
  auto view = std::make_shared<View>();
  view->epoch = Epoch(1);
  view->members.emplace_back().crew = {life, {1}, {1}};
  view->placement.runs = {{{BlockId(0), BlockId(blocks)}, {MachineId(0), 0}, view->epoch}};
  return view;
}

TEST(Story, AWorkerStopsSavingWhileItsNodeHasMuchToWrite) {
  constexpr std::size_t megabyte = 1 << 20;
  Job<std::string> job(RunOptions{}, Grid{.blocks = 32});
  job.load([](const Block&) { return std::string(megabyte, 'x'); }, Rereadable{});
  job.repeat(10, [] {});
  const Life life(1);
  const auto view = view_of_one_worker(life, 32);

  Listener host;
  Worker worker(job.plan(), Settings{}, life, 0, host);
  worker.on_node_message(Orders{
      view, Generation(1), std::nullopt, {}, Cut{.stage = Cut::Stage::saving, .round = Round(5)}});
  while (worker.step()) continue;
  EXPECT_GE(host.saved_bytes, megabyte);
  EXPECT_LE(host.saved_bytes, 10 * megabyte);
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

  void run(std::uint32_t blocks, Cut cut, int steps) {
    Worker worker(job.plan(), Settings{}, Life(1), 0, host);
    worker.on_node_message(
        Orders{view_of_one_worker(Life(1), blocks), Generation(1), std::nullopt, {}, cut});
    for (; steps > 0 && worker.step(std::chrono::milliseconds(1)); --steps) worker.flush();
    worker.flush();
  }

  Job<int> job{RunOptions{}, Grid{.blocks = 4}};
  Listener host;
  Round furthest;
  int calls_before_all_saved = 0;
};

TEST_F(SlowCallbacks, BlocksKeepInStepSoThatACheckpointIsNeverFarOff) {
  run(4, Cut(), 40);
  EXPECT_GE(furthest, Round(5));
  EXPECT_LE(furthest, host.progress.slowest.value() + 2);
}

TEST_F(SlowCallbacks, TheNodeHearsThatAllIsSavedBeforeTheNextBegins) {
  run(1, {.stage = Cut::Stage::saving, .round = Round(1)}, 10);
  EXPECT_GT(furthest, Round(1));
  EXPECT_EQ(calls_before_all_saved, 0);
}

TEST_F(SlowCallbacks, NoneBeginsBeyondTheCheckpointOfAJobThatIsBeingStopped) {
  run(4, {.stage = Cut::Stage::saving, .round = Round(1), .urgent = true}, 100);
  EXPECT_TRUE(host.all_saved);
  EXPECT_EQ(furthest, Round(1));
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
  const Life life(1);

  Listener host;
  Worker worker(job.plan(), Settings(), life, 0, host);
  worker.on_node_message(Orders{view_of_one_worker(life, 1), Generation(1)});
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
