#include "world/ledger.hpp"

#include "base/require.hpp"
#include "world/describe.hpp"
#include "world/world.hpp"

namespace bw::sim {

bool LedgerService::compare_and_swap(std::uint64_t expected_version, const Bytes& record,
                                     Time sent_at) {
  if (expected_version != entry_.version) return false;
  record_sent_at_ = sent_at;
  if (world_.hardware.stale_greetings) past_records_.push_back(record);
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

Record LedgerService::any_past_record() {
  return decode_record(past_records_[world_.random.below(past_records_.size())]);
}

void LedgerService::write_status(const Bytes& coordinator_status) {
  entry_.coordinator_status = coordinator_status;
  status_ = from_bytes<CoordinatorStatus>(coordinator_status);
  world_.tell(&Observer::on_status, *status_);
}

bool LedgerClient::gets_through() {
  if (world_.ledger.down > 0 || node_.machine.partition_from_ledger > 0) return false;
  return world_.ledger.flaky == 0 || !world_.random.one_in(3);
}

Duration LedgerClient::one_way() {
  return world_.random.between(50us, world_.hardware.ledger_latency);
}

Duration LedgerClient::timeout() { return world_.random.between(100ms, 2s); }

void LedgerClient::call(Duration cost, Action serve, Action give_up) {
  ++node_.traffic.ledger_calls;
  if (!std::exchange(is_connected_, true)) cost += world_.hardware.costs.ledger_handshake;
  const Duration wait = world_.ledger.processor.charge(world_.now(), cost);
  if (wait < Timeouts::ledger_call)
    return world_.timeline.after(one_way() + wait, std::move(serve));
  is_connected_ = false;
  world_.timeline.after(Timeouts::ledger_call, node_, std::move(give_up));
}

void LedgerClient::read(std::uint64_t known_version,
                        std::function<void(std::optional<Entry>)> done) {
  const auto serve = [=, this] {
    if (!gets_through()) return world_.timeline.after(timeout(), node_, [=] { done({}); });
    Entry entry = world_.ledger.entry();
    if (entry.version == known_version) entry.record = {};
    world_.timeline.after(one_way(), node_, [=] { done(entry); });
  };
  call(world_.hardware.costs.ledger_read, serve, [=] { done({}); });
}

void LedgerClient::compare_and_swap(std::uint64_t expected_version, Bytes record,
                                    std::function<void(CasResult)> done) {
  world_.tell(&Observer::on_proposal, from_bytes<Record>(record));
  world_.event("ledger:cas-sent", &node_.machine);
  const auto land = [=, this, sent_at = world_.now()](std::string_view event) {
    const bool won = world_.ledger.compare_and_swap(expected_version, record, sent_at);
    world_.event(won ? event : "ledger:cas-lost", &node_.machine);
    return won ? CasResult::won : CasResult::lost;
  };
  const auto serve = [=, this] {
    if (node_.machine.cannot_write_ledger > 0) {
      return world_.timeline.after(one_way(), node_, [=] { done(CasResult::unknown); });
    }
    if (!gets_through()) {
      if (world_.random.one_in(2)) {
        world_.timeline.after(world_.random.between(0s, 6s), [=] { land("ledger:landed-late"); });
      }
    } else if (gets_through()) {
      const CasResult outcome = land("ledger:cas-won");
      return world_.timeline.after(one_way(), node_, [=] { done(outcome); });
    } else {
      land("ledger:landed-unanswered");
    }
    world_.timeline.after(timeout(), node_, [=] { done(CasResult::unknown); });
  };
  call(world_.hardware.costs.ledger_write, serve, [=] { done(CasResult::unknown); });
}

void LedgerClient::write_status(Bytes coordinator_status) {
  if (world_.ledger.slow > 0 && world_.now() < status_written_at_ + 1s) return;
  status_written_at_ = world_.now();
  const auto serve = [=, this] {
    if (gets_through()) world_.ledger.write_status(coordinator_status);
  };
  call(world_.hardware.costs.ledger_write, serve, [] {});
}

}  // namespace bw::sim
