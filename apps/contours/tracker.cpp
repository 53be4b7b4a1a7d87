#include "contours/tracker.hpp"

#include <algorithm>
#include <tuple>

namespace contours {

void sort_best_first(std::vector<Overlap>& overlaps) {
  std::ranges::sort(overlaps, {}, [](const Overlap& one) {
    return std::tuple(-one.share, one.snapshots_apart, one.earlier, one.later);
  });
}

std::vector<Membership> Tracker::link(const Candidates& snapshot, std::int64_t gap) {
  constexpr std::int64_t none = -1;
  std::vector<Membership> members(snapshot.eddy_count);
  std::vector<std::int64_t> new_ends(snapshot.eddy_count, none);
  for (const Overlap& pair : snapshot.overlaps) {
    std::int64_t& end = ends.at(ends.size() - pair.snapshots_apart).at(pair.earlier);
    const bool was_missed = pair.snapshots_apart > snapshot.adjacent;
    if (end == none || new_ends.at(pair.later) != none || (was_missed && end % 2 == 0)) continue;
    members[pair.later] = {end / 2, pair.share};
    new_ends[pair.later] = end | 1;
    end = none;
  }
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (new_ends[i] != none) continue;
    members[i].track = track_count++;
    new_ends[i] = 2 * members[i].track;
  }
  ends.push_back(std::move(new_ends));
  if (std::ssize(ends) > gap + 1) ends.erase(ends.begin());
  return members;
}

}  // namespace contours
