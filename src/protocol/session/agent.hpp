#pragma once

// One machine of a pool. It starts the program of each job that is running, once, and stops it when
// the job has a verdict. It may come in the middle of a job, and die at any time.

#include "protocol/session/job_log.hpp"
#include "protocol/session/roster.hpp"

namespace bw::session {

// Runs one program at a time.
class AgentHost {
 public:
  struct Report {
    Verdict verdict;
    // If not, the program has only ended here, and other machines may know better.
    bool is_final = false;
  };

  virtual ~AgentHost() = default;

  virtual void start(int job, const Bytes& submission) = 0;
  virtual bool is_running() = 0;
  virtual Report report() = 0;  // on the latest program, once it has ended
  // These two are called again and again, until the program has ended.
  virtual void stop(const Verdict& verdict) = 0;
  virtual void ask_to_leave() = 0;  // the job goes on, so it may hand its work over first
};

class Agent {
 public:
  Agent(Registers& jobs, Registers& seats, Seat own, AgentHost& host)
      : latest_(jobs, "", own.process), roster_(seats), own_(std::move(own)), host_(host) {}

  // Call it at least once in each LeaseRenewal::interval. False once the machine has left.
  bool step(Time now);
  void leave() { is_leaving_ = true; }
  std::optional<int> seat() const { return seat_; }

 private:
  void show();
  void follow_program(Time now);
  void settle_if_last(Time now);
  bool try_to_leave(Time now);

  LatestJob latest_;
  Roster roster_;
  Seat own_;
  AgentHost& host_;
  std::optional<int> seat_;
  Sign sign_;
  std::optional<Time> watched_at_;
  std::optional<Verdict> final_;  // of the job that it has started, until that is settled
  Time others_ran_at_{};
  bool is_leaving_ = false;
};

}  // namespace bw::session
