#pragma once

// Gives each eddy the id of the first eddy of its track, without any one block seeing every
// snapshot. The collectors of a window's snapshots do that by pointer jumping: each learns what the
// snapshot before it knows, then the one two before, then four, and so on.

#include <cstdint>
#include <span>
#include <vector>

#include "census/catalog.hpp"

namespace census {

// For each eddy of one snapshot: its track, or else its ancestor in an earlier snapshot.
class Tracks {
 public:
  Tracks() = default;

  // From each eddy's `previous`, so the ancestors are in the snapshot before. `first_id` is that of
  // the snapshot's first cell.
  Tracks(std::span<const Eddy> eddies, std::int64_t first_id) {
    entries_.reserve(eddies.size());
    for (const Eddy& eddy : eddies) {
      const bool is_first = eddy.previous == no_eddy;
      entries_.push_back(is_first ? first_id + eddy.first_cell : ~std::int64_t{eddy.previous});
    }
  }

  // Takes over what the snapshot of the ancestors knows.
  void follow(const Tracks& ancestors) {
    for (std::int64_t& entry : entries_) {
      if (entry < 0) entry = ancestors.entries_.at(~entry);
    }
  }

  // Throws if it is not known yet.
  std::int64_t track_of(std::size_t eddy) const {
    if (entries_[eddy] < 0) throw std::logic_error("an eddy's track was not followed to its start");
    return entries_[eddy];
  }

  void serialize(auto& archive) { archive(entries_); }

 private:
  std::vector<std::int64_t> entries_;  // an id, or the complement of an ancestor's index
};

}  // namespace census
