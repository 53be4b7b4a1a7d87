#include "launcher/lease_keeper.hpp"

#include "base/threads.hpp"

namespace bw {

std::jthread keep_lease(LeaseRenewal renewal, std::function<std::unique_ptr<Registers>()> open,
                        std::function<std::uint64_t()> progress) {
  return std::jthread([renewal = std::move(renewal), open = std::move(open),
                       progress = std::move(progress)](const std::stop_token& stop) mutable {
    std::unique_ptr<Registers> registers;
    try {
      while (sleep_unless_stopped(stop, LeaseRenewal::interval)) {
        if (!registers) registers = open();
        renewal.tick(*registers, lease_clock(), progress());
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): another takes the role over
    }
  });
}

Time lease_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace bw
