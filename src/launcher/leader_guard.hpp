#pragma once

// Keeps a leader (job_sequence.hpp) that has stalled and been replaced from running the program on.
//
// A thread that watched the lease would wake no earlier than the program does. So a timer of the
// kernel signals the program's own thread unless it is put off, and the handler runs before that
// thread's next instruction. If there is a successor, the handler waits as any other machine does:
// it returns if the program reaches another job or the successors fall silent, and it ends the
// process if the program has ended.

#include "base/fd.hpp"
#include "runtime/system.hpp"

namespace bw {

// It guards the thread that makes it. A process has one at a time.
class LeaderGuard {
 public:
  // `folder` is the job's in the SequenceDir, and `successor` the file there that says that this
  // leader has been replaced.
  LeaderGuard(const fs::path& folder, const fs::path& successor);
  LeaderGuard(const LeaderGuard&) = delete;
  ~LeaderGuard();

  // Call it before each renewal of the lease, from any thread. False if there is a successor, whose
  // signs of life must then be the only ones.
  bool put_off() const;

 private:
  static void on_signal(int signal);
  void arm(std::chrono::nanoseconds delay) const;
  bool has(const char* name) const;
  bool has_successor() const;
  std::int64_t last_sign_of_life() const;
  void wait_for_successors() const;

  Fd folder_;
  std::string leases_;  // these two are within it
  std::string successor_;
  pid_t process_;
  int timer_ = -1;
  mutable std::atomic<bool> has_waited_ = false;
};

}  // namespace bw
