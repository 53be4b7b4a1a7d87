#pragma once

#include "protocol/worker/window_run.hpp"

namespace bw {

// Runs a worker's Compute tasks. The first worker of a team is its leader, to which the others send
// their pieces and results. They may still be asked to pass on a merged value after that, so each
// keeps its run, without the blocks' states, until the leader has all results.
class TeamMember {
 public:
  explicit TeamMember(const WorkerEnvironment& env) : env_(env) {}

  void begin(TaskId id, const task::Compute& task);
  void cancel(TaskId id);
  void on_peer_message(PeerMessage message);
  // Call this once the environment has a new view. A team that has lost a machine gives up.
  void on_epoch();

  // Runs blocks of the lowest window that has any to run. Returns false if none has.
  bool step(Duration slice);
  // Sends what has gathered, ends the tasks that are done, and adds failures to `progress`.
  std::optional<Time> flush(Progress& progress);

  // Gives the node a piece that `maker` has emitted. That worker is told when it has been written.
  void give_piece(WorkerId maker, TaskPiece piece);
  void on_written(std::uint64_t bytes);
  bool is_disk_behind() const { return unwritten_bytes_ > env_.settings.max_unwritten_bytes; }

  bool is_idle() const;
  bool has_partners() const;
  std::optional<Round> last_computed() const { return last_computed_; }
  void take_costs(const std::function<void(BlockId, float seconds)>& take);

 private:
  struct Computing {
    TaskId id;
    task::Compute task;
    std::vector<IncarnationId> incarnations;  // of the team's workers
    std::unique_ptr<WindowRun> run{};
    Duration spent{};
    bool has_finished = false;           // its own blocks have
    std::size_t shares = 0;              // at the leader: how many workers have given their results
    std::vector<BlockResult> results{};  // and those results
  };
  struct Unwritten {
    TaskId task;
    WorkerId maker;
    std::uint64_t bytes = 0;
  };

  Computing* find(TaskId id);
  bool leads(const Computing& one) const { return one.task.team.front() == env_.self; }
  bool is_alive(const Computing& one, std::size_t member) const;
  Placement place_on(const std::vector<WorkerId>& team);
  void send(const Computing& one, std::size_t member, PeerMessage::Body body);
  void on_finished(Computing& one, Progress& progress);
  void on_results(Computing& one, std::vector<BlockResult> results);
  void report_done(const Computing& one, std::vector<Blob> results);

  const WorkerEnvironment& env_;
  std::multimap<std::int64_t, Computing> computing_;  // by window
  std::vector<PeerMessage> early_messages_;           // of tasks that have not been given yet
  std::deque<TaskId> ended_;                          // the latest that messages may still come for
  std::deque<Unwritten> unwritten_;
  std::uint64_t unwritten_bytes_ = 0;
  // By the number of workers on each machine. Machines and slots are numbered from 0.
  std::map<std::vector<std::uint16_t>, Placement> placements_;
  Round rounds_begun_;
  std::optional<Round> last_computed_;
  std::map<BlockId, float> untaken_seconds_;
};

}  // namespace bw
