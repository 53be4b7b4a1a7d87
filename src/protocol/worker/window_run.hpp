#pragma once

#include "protocol/worker/round_worker.hpp"

namespace bw {

// One worker's part in computing one window of a job that slides. Its blocks are run by a
// RoundWorker, to which the window looks like a small job of one epoch, with no commit and no
// replay. This class is that worker's host: it marks its messages with the task, and gives its
// pieces their places in the real job's log.
class WindowRun final : private WorkerHost {
 public:
  using OnPiece = std::function<void(TaskPiece)>;

  // `env` is the real worker's. `placement` gives the window's blocks to workers of its view.
  WindowRun(const WorkerEnvironment& env, TaskId id, std::int64_t window, Placement placement,
            OnPiece on_piece);

  void send(WorkerId to, PeerMessage::Body body);
  // Call this with each message of the task. It returns false if an earlier one from that worker
  // has been lost with a connection. That may have been a piece, so the window must never be done.
  bool is_next(const PeerMessage& message);

  void on_peer_message(PeerMessage message);
  void on_written(Written written) { worker_.on_node_message(written); }
  // As Worker::step. `rounds_begun` counts the rounds of all windows that this worker has run.
  bool step(Duration slice, Round& rounds_begun);
  std::optional<Time> flush() { return worker_.flush(); }

  const Progress& progress() const { return progress_; }  // as of the last flush()
  bool has_stopped() const { return worker_.has_stopped(); }
  std::vector<BlockResult> take_results() { return std::exchange(share_.results, {}); }
  void take_costs(const std::function<void(BlockId, float)>& take) { worker_.take_costs(take); }

 private:
  Time now() override { return host_.now(); }
  void note(Event event, const std::string& detail) override { host_.note(event, detail); }
  void send(const Member& machine, std::uint16_t slot, PeerMessage message) override;
  void hang_up(IncarnationId /*incarnation*/) override {}
  void tell_node(FromWorker message) override;
  void enter_callback(BlockId block, Round round) override;
  void enter_step(std::uint32_t step) override { host_.enter_step(step); }
  void leave_callback() override { host_.leave_callback(); }
  bool has_room_for_log(std::uint64_t /*bytes*/) override { return false; }
  SpillHost* spill_host() override { return host_.spill_host(); }
  void check_input() override {}  // That is a task of its own, which covers many windows.

  PiecePlace place_in_log(PiecePlace in_window) const;

  const WorkerEnvironment& env_;
  WorkerHost& host_;
  const TaskId id_;
  const Round round_;  // by which the rest of the job knows this window
  const OnPiece on_piece_;
  const std::shared_ptr<const View> team_;
  WindowShare share_;
  Progress progress_;
  std::map<WorkerId, std::uint64_t> sent_;
  std::map<WorkerId, std::uint64_t> received_;
  Round furthest_;
  Round rounds_begun_;
  RoundWorker worker_;
};

}  // namespace bw
