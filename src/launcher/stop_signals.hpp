#pragma once

#include <array>
#include <csignal>
#include <cstdint>

namespace bw {

// Counts SIGINT and SIGTERM for as long as it lives, then puts the caller's handlers back.
// Only a person's impatience counts twice: a scheduler may send SIGTERM by several routes at once.
class StopSignals {
 public:
  enum class Sigint : std::uint8_t {
    count,
    leave,  // to the caller's handler
  };

  explicit StopSignals(Sigint sigint = Sigint::count);
  StopSignals(const StopSignals&) = delete;
  ~StopSignals();

  static int count();

 private:
  std::array<struct sigaction, 2> before_{};
};

}  // namespace bw
