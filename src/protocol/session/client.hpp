#pragma once

// Submits one job to a pool, and awaits its verdict. A client is no member of the job, and holds no
// lease: nothing waits for one that has died.

#include <functional>

#include "protocol/session/job_log.hpp"
#include "protocol/session/roster.hpp"

namespace bw::session {

class Client {
 public:
  enum class State : std::uint8_t {
    queued,  // behind another job, or the registers do not answer
    running,
    settled,
    withdrawn,  // it was never submitted, since it was cancelled or the pool has no machines
  };

  // No other client may have the same `submission`.
  Client(Registers& jobs, Registers& seats, Bytes submission, std::uint64_t process)
      : latest_(jobs, "", process), roster_(seats), submission_(std::move(submission)) {}

  State step(Time now);  // call it until the job is settled or withdrawn
  void cancel() { is_cancelling_ = true; }
  // Silence does not tell a stalled machine from a dead one. While `has_processes` says that the
  // process of any machine is still there, the client does not give up.
  void wait_while(std::function<bool()> has_processes) {
    has_processes_ = std::move(has_processes);
  }

  // Its own job, once that is running. Before that, the one that it waits for.
  const JobLog& log() const { return latest_.log(); }
  // Whether all machines have fallen silent. If any has been seen alive, the job waits for them.
  bool is_pool_silent() const { return is_pool_silent_; }
  bool is_answered() const { return is_answered_; }  // by the registers, while it is queued

 private:
  void watch_machines(Time now);
  bool is_pool_gone() const { return is_pool_silent_ && !has_seen_life_ && !has_processes_(); }
  State submit(Time now);
  State await(Time now);

  LatestJob latest_;
  Roster roster_;
  Bytes submission_;
  std::function<bool()> has_processes_ = [] { return false; };
  std::optional<int> proposed_after_;  // the job after which an unanswered proposal may yet land
  std::optional<Time> watched_at_;
  bool is_answered_ = true;
  bool is_cancelling_ = false;
  bool has_seen_life_ = false;
  bool is_pool_silent_ = false;
};

}  // namespace bw::session
