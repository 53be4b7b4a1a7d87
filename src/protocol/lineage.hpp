#pragma once

// Which lineage of commits a run is in, and which coordinator made each of its saves. A save is a
// commit, a result, or the beginning of a lineage.
//
// A ledger that is restored from a backup begins a second history of the same run, in which every
// count can overtake the first's. But a coordinator follows only one history. So, as with the terms
// of Raft's log, two records that agree on who made the n-th save agree on all saves up to it.

#include <cstdint>
#include <optional>
#include <vector>

namespace bw {

struct Lineage {
  // The saves from `first` until the next term's were made by one process.
  struct Term {
    std::uint64_t first = 0;
    std::uint64_t coordinator = 0;  // its NodeInstanceId
  };
  static constexpr std::size_t max_terms = 1024;

  std::uint64_t saves = 0;
  std::vector<Term> terms{};  // the latest, in order
  // Within a lineage each commit goes on from the one before. A new one begins when the job gives
  // up its commit for another, or for its input.
  std::uint32_t number = 0;
  std::optional<std::int64_t> first_round{};  // of the commit that it began from, if not the input

  void add_save(std::uint64_t coordinator);
  // Whether this includes all of `earlier`. Of saves before its terms, it knows only the count.
  bool extends(const Lineage& earlier) const;
};

}  // namespace bw
