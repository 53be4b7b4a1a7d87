#pragma once

// Keeps a leader (job_sequence.hpp) that has stalled and been replaced from running the program on.
//
// A thread that watched the lease would wake no earlier than the program does. So a timer of the
// kernel signals the program's own thread unless it is put off, and the handler runs before that
// thread's next instruction. If there is a successor, the handler waits as any other machine does:
// it returns if the program reaches another job or this machine leads again, and it ends the
// process if the program has ended. It also does so rather than wait with a file locked, since the
// successor runs the same code and may need that lock. If the successor has failed meanwhile, the
// lock may be why. The program cannot go on from where it was, so it is then started again: by this
// process, or by Slurm's command.
// The handler also ends the process if --from-start has begun a later start of the program, or
// if its pool has gone on without it.

#include "base/fd.hpp"
#include "job/sequence_dir.hpp"
#include "runtime/system.hpp"
#include "session/relaunch.hpp"

namespace bw {

// It guards the thread that makes it, and the main thread, which may have had another run the job.
// A process has one at a time.
class LeaderGuard {
 public:
  // `claim` is the number of this leader's step after that job. `relaunch` may be null. The process
  // exits with `status_if_locking` if its lock may have been in a successor's way.
  LeaderGuard(const SequenceDir& dir, int job, std::size_t claim,
              std::unique_ptr<Relaunch> relaunch, int status_if_locking,
              const std::optional<PoolPlace>& pool);
  LeaderGuard(const LeaderGuard&) = delete;
  ~LeaderGuard();

  // Call it before each renewal of the lease, from any thread. False if there is a successor, whose
  // signs of life must then be the only ones.
  bool put_off() const;
  void on_taken_back(std::size_t claim) { claim_ = claim; }  // likewise from any thread

 private:
  static void on_signal(int signal);
  void arm(std::chrono::nanoseconds delay) const;
  std::optional<session::Sequel> sequel_after(std::size_t step) const;  // nothing if there is none
  session::Sequel sequel() const;
  bool has_successor() const;
  bool has_pool_gone_on() const;
  bool is_dropped() const;
  void end_if_dropped() const;
  std::int64_t last_sign_of_life() const;
  bool holds_a_lock() const;
  void wait_for_successors() const;
  [[noreturn]] void follow_ending(bool has_failed) const;

  Fd folder_;  // of the session's registers
  std::string steps_;
  std::atomic<std::size_t> claim_;
  std::string next_start_;
  pid_t process_;
  std::string own_lock_;  // how /proc/locks shows an exclusive lock of this process
  std::unique_ptr<Relaunch> relaunch_;
  int status_if_locking_;
  Fd pools_folder_;  // likewise of registers
  std::string pools_verdict_;
  Duration delay_ = Timeouts::role_stall_timeout / 2;  // before which nobody else can have gone on
  std::vector<int> timers_;
  mutable std::atomic<bool> has_waited_ = false;
};

}  // namespace bw
