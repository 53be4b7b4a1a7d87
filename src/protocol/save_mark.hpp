#pragma once

// What a machine keeps on its own disk about the newest save of a run that it has learned of. A
// ledger that is behind a mark has lost writes, as one that was restored from a backup has.

#include "protocol/record.hpp"

namespace bw {

struct SaveMark {
  RunId run{};
  std::uint64_t version = 0;      // of a record that had the save
  std::uint64_t saves = 0;        // the number of the save in the run's Lineage
  std::uint64_t coordinator = 0;  // the process that made it

  // Returns nothing if the run has saved nothing yet.
  static std::optional<SaveMark> of(const Record& record);

  // Whether the record is of this run, and lacks what the marked one had.
  bool is_ahead_of(const Record& record) const;

  friend bool operator==(const SaveMark&, const SaveMark&) = default;
};

}  // namespace bw
