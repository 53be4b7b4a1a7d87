#pragma once

#include "protocol/node/replica_manager.hpp"

namespace bw {

// Gives tasks to this machine's workers, and collects what they make. A worker has at most one
// Compute at a time, and one short task, which it runs between two callbacks of the Compute.
class TaskRunner {
 public:
  struct Made {
    std::vector<SlideValue> results;
    std::vector<OutputPiece> pieces;  // which are in the store, or on their way to it
  };
  using Done = std::function<void(Made)>;
  using ShortTask = decltype(Task::what);
  // Dropping it cancels the task. Its `done` is then not called.
  using Handle = std::shared_ptr<void>;

  // `changed` is called when a task may be started that could not be before.
  TaskRunner(NodeContext& context, ReplicaManager& replica_manager, std::function<void()> changed)
      : context_(context), replica_manager_(replica_manager), changed_(std::move(changed)) {}

  void on_new_workers(const WorkerGroup& group);
  void on_admitted(MachineId self) { self_ = self; }
  void on_piece(std::uint16_t slot, TaskPiece piece);
  void on_done(std::uint16_t slot, const TaskDone& done);
  // Call it before starting tasks.
  void tidy();

  std::int64_t cores() const { return cores_; }
  std::int64_t free_cores() const;
  std::int64_t count_computing() const;  // windows
  // Takes `width` of the free cores.
  Handle compute(std::int64_t window, std::int64_t width, Done done);
  // These two return null, and do nothing, unless the workers are free.
  Handle compute_in_team(const DealtAttempt& attempt, Done done);
  Handle run(ShortTask task, Done done);

  bool can_run() const { return slot_for_short_task().has_value(); }
  bool is_store_behind() const;  // so that no more rows should be made for now
  float window_seconds() const { return window_seconds_; }
  std::int64_t windows_timed() const { return windows_timed_; }
  // The largest results so far of a Compute and of a Join, together.
  std::uint64_t window_bytes() const { return computed_bytes_ + joined_bytes_; }
  void list_blobs(std::vector<Hash>& blobs) const;

 private:
  struct Slot {
    std::optional<TaskId> computes;
    std::optional<TaskId> runs;

    bool is_idle() const { return !computes && !runs; }
  };
  struct Running {
    Task task;
    std::vector<std::uint16_t> slots;  // that are not done with it
    Done done;                         // null once it is cancelled
    std::weak_ptr<void> handle{};
    Time began_at{};
    Made made{};
  };

  TaskId next_id();
  Handle start(Running running, Handle handle = std::make_shared<char>());
  void cancel(Running& running);
  void move_held_up_tasks();
  std::optional<std::uint16_t> idle_slot() const;
  std::optional<std::uint16_t> slot_for_short_task() const;
  void measure(const Running& running, float seconds);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  std::function<void()> changed_;
  MachineId self_;
  std::int64_t cores_ = 1;
  std::vector<Slot> slots_;
  std::map<TaskId, Running> running_;
  std::uint64_t serial_ = 0;
  std::uint64_t unwritten_bytes_ = 0;
  float window_seconds_ = 0;
  std::int64_t windows_timed_ = 0;
  std::uint64_t computed_bytes_ = 0;
  std::uint64_t joined_bytes_ = 0;
  float short_seconds_ = 0;  // since the last window was computed
  CallbackGuard guard_;      // lasts as long as the workers
};

}  // namespace bw
