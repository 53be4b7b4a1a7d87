#pragma once

#include "protocol/host.hpp"
#include "world/processor.hpp"

namespace bw::sim {

class Process;
class World;

// The ledger itself, which never forgets but does not always answer.
class LedgerService {
 public:
  explicit LedgerService(World& world) : world_(world) {}

  Processor processor;

  // ---- Faults
  int down = 0;
  int slow = 0;   // a status takes a second to write, and those that come meanwhile are lost
  int flaky = 0;  // some requests and some answers are lost, and some compare-and-swaps land late
  // Breaks the assumption that it keeps what it acknowledged, so only a story does this.
  void go_back_to(Ledger::Entry old) { entry_ = std::move(old); }

  const Record* record() const { return record_ ? &*record_ : nullptr; }
  const std::optional<CoordinatorStatus>& coordinator_status() const { return status_; }
  Record any_past_record();  // only with Hardware::stale_greetings
  std::size_t largest_record_bytes() const { return largest_record_bytes_; }

  bool compare_and_swap(std::uint64_t expected_version, const Bytes& record, Time sent_at);
  Time record_sent_at() const { return record_sent_at_; }
  void write_status(const Bytes& coordinator_status);
  const Ledger::Entry& entry() const { return entry_; }

 private:
  World& world_;
  Ledger::Entry entry_;
  std::optional<Record> record_;
  std::vector<Bytes> past_records_;
  Time record_sent_at_{};
  std::optional<CoordinatorStatus> status_;
  std::size_t largest_record_bytes_ = 0;
};

// One node's way to the ledger.
class LedgerClient : public Ledger {
 public:
  LedgerClient(World& world, Process& node) : world_(world), node_(node) {}

  void read(std::uint64_t known_version, std::function<void(std::optional<Entry>)> done) override;
  void compare_and_swap(std::uint64_t expected_version, Bytes record,
                        std::function<void(CasResult)> done) override;
  void write_status(Bytes coordinator_status) override;

 private:
  // Runs `serve` when the call has reached the ledger and has had its turn there. If that would be
  // too late, the caller gives up, though the ledger does the work.
  void call(Duration cost, Action serve, Action give_up);
  bool gets_through();
  Duration one_way();
  Duration timeout();

  World& world_;
  Process& node_;
  bool is_connected_ = false;
  Time status_written_at_{};
};

}  // namespace bw::sim
