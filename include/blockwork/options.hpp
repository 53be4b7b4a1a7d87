#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace bw {

enum class Recovery {
  replay,    // the fast path: only lost blocks run again; falls back to rollback when in doubt
  rollback,  // the safe path: every block returns to the last commit
};

// How to run a job. The same for every program that is built on the library.
struct RunOptions {
  int machines = 1;
  int processes = 0;                    // on each machine; 0 shares out the cores
  std::string dir;                      // empty for a new one
  std::vector<std::uint32_t> schedule;  // empty for auto
  std::uint32_t commit_every = 0;       // in rounds; 0 for auto
  std::string ledger = "dir";
  Recovery recovery = Recovery::replay;
  bool json = false;

  std::vector<std::string> command;    // the whole command line, which `blockwork resume` repeats
  std::vector<std::string> arguments;  // those of its words that are the program's own

  // Picks the run options out of a command line. Throws BadInput.
  static RunOptions parse(int argc, const char* const* argv);
  static std::string help();
};

}  // namespace bw
