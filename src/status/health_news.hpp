#pragma once

#include <set>

#include "status/status.hpp"

namespace bw {

// Turns a series of statuses into lines for the terminal about quarantines and callbacks that hang.
// Each is given once.
class HealthNews {
 public:
  // Whether to say nothing for now. A callback has just thrown, and its block is being tried on
  // another machine. If it fails there too, the error itself is all that the user should see.
  bool is_awaiting_retry(const Status& status, Clock::time_point now);

  std::vector<std::string> take(const Status& status);

 private:
  std::optional<Clock::time_point> first_exception_at_;
  std::map<std::string, std::uint32_t> quarantined_;  // after how many failures
  std::set<std::tuple<MachineId, BlockId, Round>> long_callbacks_;
  bool copy_lags_ = false;
};

}  // namespace bw
