#pragma once

#include "job/job_dir.hpp"

namespace bw {

// Starts this process's program again in its place, as `blockwork resume` would. All is made ready
// beforehand, since that happens in a signal handler.
class Relaunch {
 public:
  // Null if standard input is a file or a pipe. The program may have read that, and would then
  // find it empty.
  static std::unique_ptr<Relaunch> if_possible(Handover handover);
  explicit Relaunch(Handover handover);
  Relaunch(const Relaunch&) = delete;

  // Closes the program's files without flushing them. It returns only if it has failed.
  void now() const;

 private:
  Program program_;
  std::vector<std::string> environment_;
  std::vector<char*> argv_;
  std::vector<char*> envp_;
};

}  // namespace bw
