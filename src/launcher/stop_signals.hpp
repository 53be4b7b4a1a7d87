#pragma once

#include <cstdint>
#include <string>

namespace bw {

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
  static void note_request();  // that some other handler has caught
  static void forget();        // unless a job is still running

 private:
  Sigint sigint_;
};

// For work that can be cut short anywhere, and that nothing else can interrupt. While it lives, a
// SIGINT or SIGTERM that would have killed the process ends it with this line and status 1 instead.
// Of several at once, the first counts.
class LastWords {
 public:
  explicit LastWords(const std::string& line);
  LastWords(const LastWords&) = delete;
  ~LastWords();

 private:
  bool is_first_ = false;
};

}  // namespace bw
