#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

namespace bw {

struct LaunchProcesses;

// Counts SIGINT, SIGTERM and SIGUSR1 for as long as any of these lives, on whichever thread, and
// then puts the caller's handlers back. Only a person's impatience counts twice: a scheduler may
// send SIGTERM by several routes at once.
//
// Once a stop has been asked for, the error that names the resuming command has yet to be printed.
// So until forget(), a further notice that would have killed the process leaves it a second for
// that.
//
// SIGPIPE is ignored meanwhile, and for good once a stop has been asked for: the same Ctrl-C ends
// the `tee` that the job prints to, and the job has yet to save and to exit with its own status.
class StopSignals {
 public:
  enum class Sigint : std::uint8_t {
    count,
    leave,  // to the caller's handler
  };

  explicit StopSignals(Sigint sigint = Sigint::count);
  StopSignals(const StopSignals&) = delete;
  ~StopSignals();

  // The count outlives these objects, so that a program that was asked to stop begins no other job.
  static int count();
  static std::optional<std::chrono::steady_clock::time_point> first_at();
  // Whether a stop has been asked for, and only as a scheduler does it, with no Ctrl-C.
  static bool is_notice();
  // As count() > 0, except during the grace that a LastWords gives to a notice.
  static bool must_stop();
  static void count_interrupt();  // one that the caller's handler has had
  static void forget();           // unless a job is still running

 private:
  Sigint sigint_;
};

// Counts only SIGINT as StopSignals does, so processes may be forked while it lives. Python's own
// handler would raise its exception in a hook of the fork, where exceptions are ignored.
class CountedInterrupts {
 public:
  CountedInterrupts();
  CountedInterrupts(const CountedInterrupts&) = delete;
  ~CountedInterrupts();
};

// SIGTERM ends the programs that callbacks have started, and their workers' blocks with them. So
// Slurm's command, which can signal only all of a step's processes, first sends SIGURG, which they
// ignore. While this lives, that counts as a request to stop.
class QuietStopSignal {
 public:
  static constexpr const char* name = "URG";

  QuietStopSignal();
  QuietStopSignal(const QuietStopSignal&) = delete;
  ~QuietStopSignal();
};

// What a process prints, and its exit status, if a signal ends it without unwinding its stack.
struct Farewell {
  std::string message;
  std::string json{};  // a line for standard output, if any
  int exit_status = 1;
};

// Both are counted from the first signal.
struct Grace {
  // For this long a notice lets the work go on. The other machines may need this one to publish the
  // result, and may have had notice too.
  std::chrono::nanoseconds to_work{};
  // After this long the process ends, whatever it is waiting for.
  std::chrono::nanoseconds to_exit{};
  // Whether that also holds for a signal that would have been ignored. A shell's background job
  // ignores SIGINT by no choice of its own. But so does a notebook's kernel, which must live on.
  bool holds_if_ignored = false;
};

// For work that can be cut short anywhere, and that nothing else can interrupt. While it lives, a
// signal to stop that would have killed the process prints the farewell, ends the launch's
// processes and exits instead. Of several at once, the first counts.
//
// That happens at once, unless a StopSignals counts the signal, or it is a notice and there is time
// `to_work`. Then it happens at `to_exit`, if this still lives. A program that has its own handler
// for the signal, as Python has for SIGINT, is never ended.
class LastWords {
 public:
  LastWords(const Farewell& farewell, const LaunchProcesses& launch, Grace grace);
  LastWords(const LastWords&) = delete;
  ~LastWords();

  void change_to(const Farewell& farewell) const;

 private:
  bool is_first_ = false;
};

}  // namespace bw
