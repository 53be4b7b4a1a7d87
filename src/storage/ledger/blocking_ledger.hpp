#pragma once

#include "protocol/timeouts.hpp"
#include "storage/io_thread.hpp"

namespace bw::storage {

// What a kind of ledger implements: the calls of Ledger, but blocking. Each of the three is called
// from a thread of its own, so they may overlap with each other but not with themselves.
class BlockingLedger {
 public:
  virtual ~BlockingLedger() = default;

  virtual std::optional<Ledger::Entry> read(std::uint64_t known_version) = 0;
  virtual Ledger::CasResult compare_and_swap(std::uint64_t expected_version,
                                             const Bytes& record) = 0;
  virtual void write_status(const Bytes& coordinator_status) = 0;

  // Makes one small request, and waits for it even if a round trip takes Timeouts::max_rtt. Returns
  // whether it was answered. No other call may be under way.
  virtual bool ping() { return read(0).has_value(); }

  // Says that nobody waits for an answer any more, so calls may return early. It is called from any
  // thread.
  virtual void abandon() {}
};

std::shared_ptr<BlockingLedger> blocking_ledger(const LedgerPlace& place,
                                                OnRefusal on_refusal = {});
std::shared_ptr<BlockingLedger> directory_ledger(const std::filesystem::path& dir);
std::shared_ptr<BlockingLedger> etcd_ledger(const LedgerPlace& place);
std::shared_ptr<BlockingLedger> object_ledger(const LedgerPlace& place, OnRefusal on_refusal);

// What check_ledger does for each kind.
void check_ledger_directory(const std::filesystem::path& dir);
void check_etcd_place(const LedgerPlace& place);
void check_object_store(const LedgerPlace& place);

// Whether an earlier version of Blockwork has written the ledger, which would pass for a damaged
// one. They return nothing if it does not answer.
std::optional<bool> is_earlier_etcd_ledger(const LedgerPlace& place);
std::optional<bool> is_earlier_object_ledger(const LedgerPlace& place);

class RoundTripGauge;

// Turns a BlockingLedger into a Ledger. It runs the calls on threads, and completes one that
// outlasts `deadline` as unanswered. That grows with a slow ledger: see round_trip.hpp.
std::unique_ptr<Ledger> with_deadlines(std::shared_ptr<BlockingLedger> ledger,
                                       Clock::duration deadline, Post post,
                                       std::shared_ptr<RoundTripGauge> gauge = nullptr);

}  // namespace bw::storage
