#pragma once

#include <array>
#include <csignal>

namespace bw {

// Counts SIGINT and SIGTERM for as long as it lives, then puts the caller's handlers back.
// Only a person's impatience counts twice: a scheduler may send SIGTERM by several routes at once.
class StopSignals {
 public:
  StopSignals();
  StopSignals(const StopSignals&) = delete;
  ~StopSignals();

  static int count();

 private:
  std::array<struct sigaction, 2> before_{};
};

}  // namespace bw
