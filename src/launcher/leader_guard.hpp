#pragma once

// Keeps a leader (job_sequence.hpp) that has stalled and been replaced from running the program on.
//
// A thread that watched the lease would wake no earlier than the program does. So a timer of the
// kernel signals the program's own thread unless it is put off, and the handler runs before that
// thread's next instruction. If there is a successor, the handler waits as any other machine does:
// it returns if the program reaches another job or this machine leads again, and it ends the
// process if the program has ended. It also does so rather than wait with a file locked, since the
// successor runs the same code and may need that lock. If the successor has failed meanwhile, the
// lock may be why. The program cannot go on from where it was, so it is then started again.
// The handler also ends the process if --from-start has begun a later start of the program.

#include "base/fd.hpp"
#include "launcher/relaunch.hpp"
#include "runtime/system.hpp"

namespace bw {

// It guards the thread that makes it, and the main thread, which may have had another run the job.
// A process has one at a time.
class LeaderGuard {
 public:
  static constexpr std::string_view start_is_dropped =
      "--from-start on another machine has dropped what this one was doing; to join the new start, "
      "run `blockwork resume --from-start` here too";

  // `folder` is the job's in the SequenceDir, and `claims` how the names of the claims there begin.
  // They end with a number, and this leader's is `claim`. `next_start` is the name that the folder
  // of the next start would have. `relaunch` may be null.
  LeaderGuard(const fs::path& folder, const fs::path& claims, std::size_t claim,
              const fs::path& next_start, std::unique_ptr<Relaunch> relaunch);
  LeaderGuard(const LeaderGuard&) = delete;
  ~LeaderGuard();

  // Call it before each renewal of the lease, from any thread. False if there is a successor, whose
  // signs of life must then be the only ones.
  bool put_off() const;
  void on_taken_back(std::size_t claim) { claim_ = claim; }  // likewise from any thread

 private:
  static void on_signal(int signal);
  void arm(std::chrono::nanoseconds delay) const;
  bool has(const char* name) const;
  bool has_successor() const;
  bool is_dropped() const;
  void end_if_dropped() const;
  std::int64_t last_sign_of_life() const;
  bool holds_a_lock() const;
  void wait_for_successors() const;
  [[noreturn]] void follow_ending() const;

  Fd folder_;
  std::string leases_;  // these two are within it
  std::string claims_;
  std::atomic<std::size_t> claim_;
  std::string next_start_;
  pid_t process_;
  std::string own_lock_;  // how /proc/locks shows an exclusive lock of this process
  std::unique_ptr<Relaunch> relaunch_;
  std::vector<int> timers_;
  mutable std::atomic<bool> has_waited_ = false;
};

}  // namespace bw
