#pragma once

// The machines that follow a program's leader run its code between two jobs only once the leader
// has reached the second. After slow code they would come too late for that job's coordinator, so
// they show that they are catching up, and those that are ahead wait for them.
//
// A follower may instead be blocked, as by a lock that the leader holds until the job is over. So a
// machine waits for at most twice as long as it took over that code itself.

#include <functional>
#include <thread>

#include "job/lease_keeper.hpp"
#include "job/sequence_dir.hpp"

namespace bw {

class CatchingUp {
 public:
  // The program is given a job's result, and goes on with its own code.
  void leave_job(const SequenceDir& dir, bool is_follower);
  // It has reached another job. No thread is left running.
  void arrive();
  // Call it before that job is launched. `stop_if_asked` may throw.
  void wait_for_others(const SequenceDir& dir, int job,
                       const std::function<void()>& stop_if_asked) const;

  // For a child that the program has forked, which has no such thread to wait for.
  void forget_thread() { std::construct_at(&signs_); }

 private:
  std::optional<Time> left_at_;
  Duration code_took_{};
  std::jthread signs_;
};

}  // namespace bw
