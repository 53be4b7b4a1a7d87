#pragma once

// How long this process waits for its ledger. Silence never lengthens that, so a request that hangs
// is given up as soon as ever. But after a call that was slow or timed out, the round trip is
// measured by requests that nobody hurries. All limits follow it, until a read is quicker again.

#include "storage/ledger/blocking_ledger.hpp"

namespace bw::storage {

// Zero until the ledger has been found slow.
Clock::duration ledger_round_trip();

// One of the limits in Timeouts, in proportion to what a call of the ledger may take now.
Clock::duration scaled_for_ledger(Clock::duration limit);

// Any thread may call it. It starts a thread of its own only if it has to measure.
class RoundTripGauge {
 public:
  explicit RoundTripGauge(LedgerPlace place) : place_(std::move(place)) {}
  RoundTripGauge(const RoundTripGauge&) = delete;
  ~RoundTripGauge();

  // Makes a read, which gives nothing if it is not answered, and learns from its time.
  auto time(const auto& read) {
    const Clock::time_point began_at = Clock::now();
    auto answer = read();
    on_read(Clock::now() - began_at, answer.has_value());
    return answer;
  }

  void measure();  // returns at once

 private:
  void on_read(Clock::duration time, bool is_answered);

  const LedgerPlace place_;
  std::mutex mutex_;
  std::shared_ptr<BlockingLedger> ledger_;  // with a connection of its own
  IoThread thread_;
};

}  // namespace bw::storage
