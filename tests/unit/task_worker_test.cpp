#include <blockwork/sliding.hpp>

#include "protocol/window_schedules.hpp"
#include "protocol/worker.hpp"
#include "worker_rig.hpp"

namespace bw {
namespace {

// Two machines of one worker each, whose node is the test. In each of three windows, four blocks
// emit a piece, add up their cells' numbers, and keep that sum.
class Team : public testing::Test {
 protected:
  struct Host : RecordingHost {
    void tell_node(FromWorker message) override {
      if (auto* one = std::get_if<TaskDone>(&message)) done.push_back(*one);
      if (auto* one = std::get_if<TaskPiece>(&message)) pieces.push_back(*one);
    }
    std::vector<TaskDone> done;
    std::vector<TaskPiece> pieces;
  };

  Team() {
    job_.load([](const Block& block) { return block.bounds().lower[0]; }, Rereadable());
    Merged<std::int64_t> sum;
    Sliding sliding = slide(job_, [&] {
      job_.each([](std::int64_t& cell, const Block& block) { block.emit(0, to_bytes(cell)); });
      sum = job_.merge([](std::int64_t& cell) { return cell; }, std::plus());
    });
    sliding.join([sum](std::int64_t&, const Block& block) { return block.get(sum); },
                 [](std::vector<std::int64_t>& kept) { return kept; });
    const detail::Plan& plan = detail::plan_of(job_);
    auto view = std::make_shared<View>(View{.epoch = Epoch(1)});
    for (const int i : {0, 1}) view->members.push_back({.worker_group = {IncarnationId(i + 1)}});
    for (const int i : {0, 1}) {
      workers_[i].emplace(plan, Settings(), IncarnationId(i + 1), 0, hosts_[i]);
      workers_[i]->on_node_message(
          WorkerConfig{view, Generation(1), {}, window_schedules(plan, {})});
    }
  }

  void compute(int worker, int id, std::int64_t window, const std::vector<int>& machines = {0, 1}) {
    task::Compute task{window};
    for (const int machine : machines) task.team.push_back({MachineId(machine)});
    workers_[worker]->on_node_message(Task{TaskId(id), task});
  }

  void settle(const std::function<bool(const PeerMessage&)>& is_lost = nullptr) {
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (const int i : {0, 1}) {
        while (workers_[i]->step()) workers_[i]->flush();
        workers_[i]->flush();
        for (PeerMessage& message : std::exchange(hosts_[i].to_peers, {})) {
          has_moved = true;
          if (!is_lost || !is_lost(message)) workers_[1 - i]->on_peer_message(std::move(message));
        }
      }
    }
  }

  static std::vector<std::int64_t> kept_in(const TaskDone& done) {
    return detail::each_decoded<std::int64_t>(
        from_bytes<std::vector<Bytes>>(done.results.at(0).bytes));
  }

  Job<std::int64_t> job_{RunOptions(), {.blocks = 12, .windows = {{.blocks = 4}}}};
  std::array<Host, 2> hosts_;
  std::array<std::optional<Worker>, 2> workers_;
};

TEST_F(Team, MessagesWaitForTheirTask) {
  compute(1, 1, 2);
  settle();
  compute(0, 1, 2);
  settle();
  EXPECT_EQ(kept_in(hosts_[0].done.at(0)), std::vector<std::int64_t>(4, 8 + 9 + 10 + 11));
  EXPECT_EQ(hosts_[0].pieces.size(), 4);
  EXPECT_TRUE(hosts_[1].done.at(0).results.empty());
  EXPECT_TRUE(hosts_[1].pieces.empty());
}

TEST_F(Team, AWindowThatHasLostAPieceIsNeverDone) {
  for (const int i : {0, 1}) compute(i, 1, 0);
  settle([](const PeerMessage& one) { return std::holds_alternative<TaskPiece>(one.body); });
  EXPECT_TRUE(hosts_[0].done.empty());
}

TEST_F(Team, ACancelledAttemptLeavesNothingForTheNext) {
  for (const int i : {0, 1}) compute(i, 1, 0);
  while (workers_[1]->step()) workers_[1]->flush();
  for (const int i : {0, 1}) {
    workers_[i]->on_node_message(Task{TaskId(1), task::Cancel()});
    compute(i, 2, 1);
  }
  settle();
  ASSERT_EQ(hosts_[0].done.size(), 2);
  EXPECT_TRUE(hosts_[0].done[0].results.empty());
  EXPECT_EQ(kept_in(hosts_[0].done[1]), std::vector<std::int64_t>(4, 4 + 5 + 6 + 7));
  EXPECT_EQ(hosts_[0].pieces.size(), 4);
}

TEST_F(Team, SmallTasksAndLowWindowsGoFirst) {
  compute(0, 1, 2, {0});
  workers_[0]->step();
  compute(0, 2, 1, {0});
  workers_[0]->on_node_message(Task{TaskId(3), task::Fold{2, {to_bytes(true), to_bytes(false)}}});
  settle();
  std::vector<std::uint64_t> order;
  for (const TaskDone& done : hosts_[0].done) order.push_back(done.task.value);
  EXPECT_EQ(order, (std::vector<std::uint64_t>{3, 2, 1}));
}

}  // namespace
}  // namespace bw
