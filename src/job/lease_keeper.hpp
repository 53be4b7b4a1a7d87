#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "protocol/role_lease.hpp"

namespace bw {

// Calls `tick` on a thread once in each LeaseRenewal::interval, until it throws or the thread ends.
std::jthread at_each_renewal(std::function<void()> tick);

// Renews a lease for as long as it lives, on a thread of its own. That thread calls `open` once, if
// the role lasts long enough to need it, and `progress` often.
std::jthread keep_lease(LeaseRenewal renewal, std::function<std::unique_ptr<Registers>()> open,
                        std::function<std::uint64_t()> progress);

Time lease_clock();

// For a machine that polls another's lease. It leaves out most of a long gap between two readings:
// this process was stopped then, and the holder may have been too, as when Slurm suspends them all.
class WatchedClock {
 public:
  Time now();

 private:
  Time read_at_ = lease_clock();
  Time watched_{};
};

}  // namespace bw
