#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace bw {

struct LaunchProcesses;

// Counts SIGINT and SIGTERM for as long as any of these lives, on whichever thread, and then puts
// the caller's handlers back. Only a person's impatience counts twice: a scheduler may send SIGTERM
// by several routes at once.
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
  // Whether a stop has been asked for, and only as a scheduler does it, with no Ctrl-C.
  static bool is_notice();
  // As count() > 0, except during the grace that a LastWords gives to a notice.
  static bool must_stop();
  static void forget();  // unless a job is still running

 private:
  Sigint sigint_;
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

// For work that can be cut short anywhere, and that nothing else can interrupt. While it lives, a
// SIGINT or SIGTERM that would have killed the process names that command, ends the launch's
// processes and exits with 1 instead. Of several at once, the first counts.
//
// With a `grace`, SIGTERM does so only once that is over. The other machines may need this one to
// publish the result, and may have had notice too.
//
// Once a stop has been asked for, the handler stays until StopSignals::forget(), since the error
// that names the command has yet to be printed.
class LastWords {
 public:
  LastWords(const std::string& resume_command, const LaunchProcesses& launch,
            std::chrono::nanoseconds grace = {});
  LastWords(const LastWords&) = delete;
  ~LastWords();

  // Call it once other handlers are gone, which may have counted a notice.
  void keep_to_grace() const;

 private:
  bool is_first_ = false;
};

}  // namespace bw
