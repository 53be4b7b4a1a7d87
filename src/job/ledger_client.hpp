#pragma once

#include <asio/io_context.hpp>

#include "runtime/system.hpp"
#include "storage/storage.hpp"

namespace bw {

// It is damaged, or of another version.
struct UnreadableRecord : JobFailed {
  using JobFailed::JobFailed;
};

// What the ledger held at one moment.
struct LedgerReading {
  std::optional<Record> record;  // nothing before the first
  std::optional<CoordinatorStatus>
      coordinator_status;  // only one that belongs to the record's epoch

  bool ended() const { return record && record->outcome; }
};

// Blocking access to the ledger, for launchers and commands. It starts threads, so its owner must
// not fork.
class LedgerClient {
 public:
  explicit LedgerClient(const LedgerPlace& place, LedgerReading known = {});

  // Reads the ledger. Returns false if there was no answer in time, in which case latest() stays as
  // it was. While it waits it keeps calling `gives_up`, if there is one.
  using GivesUp = std::function<bool()>;
  bool refresh(Clock::duration timeout, const GivesUp& gives_up = {});
  bool refresh(const GivesUp& gives_up = {});  // waits as long as a read may take
  // Takes in a record that is known to be in the ledger, if it is newer.
  void learn(Record record);
  const LedgerReading& latest() const { return latest_; }

  // Replaces the record with what `change` makes of it, and starts again if the compare-and-swap is
  // lost or its result is unknown. `change` returns false to leave the record alone, as it must if
  // its change is there already. Throws JobFailed if the ledger stays silent.
  void amend(const std::function<bool(Record&)>& change);

 private:
  template <class Answer>
  std::optional<Answer> await(Clock::duration timeout, const auto& call,
                              const GivesUp& gives_up = {});

  asio::io_context io_{1};
  std::unique_ptr<Ledger> ledger_;
  LedgerReading latest_;
};

// Asks until the ledger answers. After a signal it calls `stop`, which throws.
void wait_for_ledger(const std::function<bool()>& ask, const std::function<void()>& stop);

}  // namespace bw
