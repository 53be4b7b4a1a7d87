#include "storage/ledger/round_trip.hpp"

#include <atomic>
#include <blockwork/errors.hpp>

namespace bw::storage {
namespace {

// A call is up to three requests, each of which may need a new connection, or be repeated.
constexpr int round_trips_per_call = 8;

std::atomic<Clock::duration> round_trip{};

// The first answer may only be the end of an outage, so the quicker of two counts.
void measure_round_trip(BlockingLedger& ledger) {
  Clock::duration quickest = Timeouts::max_rtt;
  for (int i = 0; i < 2; ++i) {
    const Clock::time_point began_at = Clock::now();
    if (!ledger.ping()) return;
    quickest = std::min(quickest, Clock::now() - began_at);
  }
  round_trip = quickest;
}

}  // namespace

Clock::duration ledger_round_trip() { return round_trip; }

Clock::duration scaled_for_ledger(Clock::duration limit) {
  const double factor = Seconds(round_trips_per_call * ledger_round_trip()) / Timeouts::ledger_call;
  return factor > 1 && limit != Clock::duration::max()
             ? std::chrono::round<Clock::duration>(limit * factor)
             : limit;
}

RoundTripGauge::~RoundTripGauge() {
  if (ledger_) ledger_->abandon();
}

void RoundTripGauge::on_read(Clock::duration time, bool is_answered) {
  if (is_answered && time < ledger_round_trip()) round_trip = time;
  if (time > scaled_for_ledger(Timeouts::ledger_call) * 3 / 4) measure();
}

void RoundTripGauge::measure() {
  const std::lock_guard lock(mutex_);
  try {
    if (!ledger_) ledger_ = blocking_ledger(place_);
  } catch (const BadInput&) {  // as when a certificate is gone; the calls themselves say so
    return;
  }
  if (ledger_.use_count() > 1) return;  // the last measurement is still under way
  thread_.run([ledger = ledger_] { measure_round_trip(*ledger); });
}

}  // namespace bw::storage
