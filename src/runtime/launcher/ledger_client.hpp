#pragma once

#include <asio/io_context.hpp>

#include "runtime/system.hpp"
#include "storage/storage.hpp"

namespace bw {

// What the ledger held at one moment.
struct Snapshot {
  std::optional<Record> record;  // nothing before the first
  std::optional<Pulse> pulse;    // only one that belongs to the record's epoch

  bool ended() const { return record && record->ending; }
};

// The ledger for those who may wait for it: launchers and commands. It has threads, so its owner
// does not fork.
class LedgerClient {
 public:
  explicit LedgerClient(const LedgerPlace& place);

  // False if there was no answer in time, in which case latest() stays as it was.
  bool refresh(Clock::duration patience = 2500ms);
  // Takes in a record that is known to be in the ledger, if it is newer.
  void learn(Record record);
  const Snapshot& latest() const { return latest_; }

  // Writes the last pulse again, with another beat.
  void beat();

  // Swaps in what `change` makes of the record, again and again until it returns false for the
  // record that the ledger holds. So it returns false once its change is there. Throws JobFailed
  // if the ledger stays silent.
  void amend(const std::function<bool(Record&)>& change);

 private:
  template <class Answer>
  std::optional<Answer> await(Clock::duration patience, const auto& call);

  asio::io_context io_{1};
  std::unique_ptr<Ledger> ledger_;
  Snapshot latest_;
};

}  // namespace bw
