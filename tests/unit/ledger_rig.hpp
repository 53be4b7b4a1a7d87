#pragma once

#include "storage_rig.hpp"

namespace bw::storage_rig {

using CasResult = Ledger::CasResult;
using Entry = Ledger::Entry;

// A ledger whose calls wait for their result.
struct OpenLedger {
  explicit OpenLedger(const LedgerPlace& place) : ledger(open_ledger(place, loop.post())) {}

  std::optional<Entry> read(std::uint64_t known_version = 0) {
    return loop.await<std::optional<Entry>>([&](auto done) { ledger->read(known_version, done); });
  }
  CasResult compare_and_swap(std::uint64_t expected_version, std::string_view record) {
    return loop.await<CasResult>([&](auto done) {
      ledger->compare_and_swap(expected_version, Bytes::copy_of(record), done);
    });
  }

  // On a busy host any call may go unanswered. These two go on until they know, as the protocol
  // does.
  Entry newest(std::uint64_t known_version = 0) {
    std::optional<Entry> entry;
    BW_REQUIRE(eventually([&] { return (entry = read(known_version)).has_value(); }));
    return *entry;
  }
  bool wins(std::uint64_t expected_version, std::string_view record) {
    for (bool replay_invalid = false;; replay_invalid = true) {
      const CasResult outcome = compare_and_swap(expected_version, record);
      if (outcome == CasResult::won || (outcome == CasResult::lost && !replay_invalid))
        return outcome == CasResult::won;
      const Entry entry = newest();
      if (entry.version == expected_version) continue;
      return entry.version == expected_version + 1 && entry.record.text() == record;
    }
  }

  Loop loop;
  std::unique_ptr<Ledger> ledger;
};

}  // namespace bw::storage_rig
