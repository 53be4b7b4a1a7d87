#include "world/ledger.hpp"

#include "core/require.hpp"
#include "world/describe.hpp"
#include "world/world.hpp"

namespace bw::sim {

bool LedgerService::swap(std::uint64_t expected_version, const Bytes& record, Time sent_at) {
  if (expected_version != entry_.version) return false;
  record_sent_at_ = sent_at;
  entry_.record = record;
  ++entry_.version;
  largest_record_bytes_ = std::max(largest_record_bytes_, record.size());

  const std::optional<Record> before = std::exchange(record_, from_bytes<Record>(record));
  validate(*record_);
  BW_REQUIRE(record_->version == entry_.version);
  if (world_.tracing()) world_.trace("ledger {}", describe(*record_));
  world_.tell(&Observer::on_record, before ? &*before : nullptr, *record_);
  return true;
}

void LedgerService::write_pulse(const Bytes& pulse) {
  entry_.pulse = pulse;
  pulse_ = from_bytes<Pulse>(pulse);
  world_.tell(&Observer::on_pulse, *pulse_);
}

bool LedgerClient::gets_through() {
  if (world_.ledger.down > 0 || node_.machine.cut_from_ledger > 0) return false;
  return world_.ledger.flaky == 0 || !world_.random.one_in(3);
}

Duration LedgerClient::one_way() {
  return world_.random.between(50us, world_.hardware.ledger_latency);
}

Duration LedgerClient::timeout() { return world_.random.between(100ms, 2s); }

void LedgerClient::read(std::uint64_t known_version,
                        std::function<void(std::optional<Entry>)> done) {
  ++node_.traffic.ledger_calls;
  world_.timeline.after(one_way(), [=, this] {
    if (!gets_through()) return world_.timeline.after(timeout(), node_, [=] { done({}); });
    Entry entry = world_.ledger.entry();
    if (entry.version == known_version) entry.record = {};
    world_.timeline.after(one_way(), node_, [=] { done(entry); });
  });
}

void LedgerClient::swap(std::uint64_t expected_version, Bytes record,
                        std::function<void(Swap)> done) {
  world_.tell(&Observer::on_proposal, from_bytes<Record>(record));
  ++node_.traffic.ledger_calls;
  world_.event("ledger:swap-sent", &node_.machine);
  const auto land = [=, this, sent_at = world_.now()](std::string_view event) {
    const bool won = world_.ledger.swap(expected_version, record, sent_at);
    world_.event(won ? event : "ledger:swap-lost", &node_.machine);
    return won ? Swap::won : Swap::lost;
  };
  world_.timeline.after(one_way(), [=, this] {
    if (!gets_through()) {
      if (world_.random.one_in(2)) {
        world_.timeline.after(world_.random.between(0s, 6s), [=] { land("ledger:landed-late"); });
      }
    } else if (gets_through()) {
      const Swap outcome = land("ledger:swap-won");
      return world_.timeline.after(one_way(), node_, [=] { done(outcome); });
    } else {
      land("ledger:landed-unanswered");
    }
    world_.timeline.after(timeout(), node_, [=] { done(Swap::unknown); });
  });
}

void LedgerClient::write_pulse(Bytes pulse) {
  ++node_.traffic.ledger_calls;
  world_.timeline.after(one_way(), [=, this] {
    if (gets_through()) world_.ledger.write_pulse(pulse);
  });
}

}  // namespace bw::sim
