#pragma once

#include "protocol/worker/team_member.hpp"

namespace bw {

// The worker of a job that slides, which runs the tasks of messages/tasks.hpp. Other machines wait
// for the small ones, so those go before any Compute. Among each kind, the lowest window goes
// first. For the public calls, see Worker.
class TaskWorker final : private detail::PieceSink {
 public:
  TaskWorker(const detail::Plan& plan, const Settings& settings, IncarnationId incarnation,
             std::uint16_t slot, WorkerHost& host);
  TaskWorker(const TaskWorker&) = delete;

  void on_node_message(ToWorker message);
  void on_peer_message(PeerMessage message) { teams_.on_peer_message(std::move(message)); }
  void on_broken(IncarnationId peer) { peers_.on_broken(peer); }
  bool step(Duration slice);
  std::optional<Time> flush();

  bool has_partners() const { return teams_.has_partners(); }
  std::optional<Round> slowest() const { return teams_.last_computed(); }
  bool has_stopped() const { return progress_.failure || teams_.is_idle(); }
  void take_costs(const std::function<void(BlockId, float)>& take) { teams_.take_costs(take); }

 private:
  void on_config(WorkerConfig config);
  void on_task(Task task);
  void run_small_task(const Task& task, std::int64_t window);
  std::vector<Bytes> run(const task::Join& join);
  std::vector<Bytes> run(const task::Fold& fold) const;
  std::vector<Bytes> run(const task::Finish& finish);
  std::vector<Bytes> run(const task::CheckInput& check);
  std::vector<Bytes> run(const task::LookAhead& ahead);
  // Calls `use` with the window's first block, as a callback at that step is to see it.
  void with_first_block(std::int64_t window, std::size_t step,
                        const std::function<void(Block&)>& use) const;

  void emit(BlockId block, Round round, std::uint32_t output, Bytes piece) override;
  Epoch epoch() const override { return env_.view->epoch; }

  const IncarnationId incarnation_;
  WorkerEnvironment env_;
  const detail::Slide& slide_;
  PeerWatch peers_{env_};
  TeamMember teams_{env_};
  std::multimap<std::int64_t, Task> small_tasks_;  // by window
  TaskId running_;                                 // the small task that may emit
  // Nothing runs while this has a failure. Only a rollback clears that.
  Progress progress_;
  Progress reported_;
};

}  // namespace bw
