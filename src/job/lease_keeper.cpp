#include "job/lease_keeper.hpp"

#include <condition_variable>

namespace bw {

std::jthread at_each_renewal(std::function<void()> tick) {
  return std::jthread([tick = std::move(tick)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any woken;
    const auto is_stopped = [&] { return stop.stop_requested(); };
    try {
      while (!woken.wait_for(lock, stop, LeaseRenewal::interval, is_stopped)) tick();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): another takes the role over
    }
  });
}

std::jthread keep_lease(LeaseRenewal renewal, std::function<std::unique_ptr<Registers>()> open,
                        std::function<std::uint64_t()> progress) {
  return at_each_renewal([renewal = std::move(renewal), open = std::move(open),
                          progress = std::move(progress),
                          registers = std::shared_ptr<Registers>()]() mutable {
    if (!registers) registers = open();
    renewal.tick(*registers, lease_clock(), progress());
  });
}

Time lease_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

Time WatchedClock::now() {
  const Time time = lease_clock();
  return watched_ += std::min(time - std::exchange(read_at_, time), Timeouts::role_timeout);
}

}  // namespace bw
