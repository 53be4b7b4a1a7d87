#include "tracks/bridges.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

#include "tracks/rows.hpp"

namespace tracks {
namespace {

[[noreturn]] void refuse(const bw::TableReader& links, const std::string& reason) {
  throw bw::BadInput(
      fmt::format("{} does not hold the links of this catalog, since {}: take both from one census",
                  links.path(), reason));
}

std::size_t row_of(Word id, const Eddies& eddies, const bw::TableReader& links) {
  const auto found = std::ranges::lower_bound(eddies[at_id], id);
  if (found == eddies[at_id].end() || *found != id) {
    refuse(links, fmt::format("the eddy {} is unknown or out of order", id));
  }
  return found - eddies[at_id].begin();
}

// For two links that share one of their eddies.
bool is_better(const Link& one, const Link& other) {
  return std::tie(one.gap, other.overlap, one.id, one.next) <
         std::tie(other.gap, one.overlap, other.id, other.next);
}

void keep_last_two_snapshots(std::vector<Findings::Sighting>& sightings) {
  if (sightings.empty()) return;
  const Word oldest = sightings.back().snapshot - 1;
  std::erase_if(sightings, [&](const auto& one) { return one.snapshot < oldest; });
}

}  // namespace

void Findings::append(Findings& earlier, const Findings& later) {
  earlier.bridges.insert(earlier.bridges.end(), later.bridges.begin(), later.bridges.end());
  earlier.latest.insert(earlier.latest.end(), later.latest.begin(), later.latest.end());
  keep_last_two_snapshots(earlier.latest);
}

void Bridges::read(const bw::TableReader& links, const Eddies& eddies, Word after, bool is_last) {
  const std::int64_t first = after < 0 ? 0 : first_row_above(links, "id", after);
  const std::int64_t end =
      is_last ? links.row_count() : first_row_above(links, "id", eddies[at_id].back());
  std::vector<Word> ids, nexts, overlaps, gaps;
  links.read(first, std::max<std::int64_t>(end - first, 0),
             {{"id", &ids}, {"next", &nexts}, {"overlap", &overlaps}, {"gap", &gaps}});
  if (end < first || !std::ranges::is_sorted(ids)) refuse(links, "it is not sorted by id");
  for (std::size_t i = 0; i < ids.size();) {
    const Word id = ids[i];
    const std::size_t row = row_of(id, eddies, links);
    const std::int64_t begin = std::ssize(unsent_);
    for (; i < ids.size() && ids[i] == id; ++i) {
      if (nexts[i] <= id) refuse(links, fmt::format("a link of {} leads back in time", id));
      unsent_.push_back(
          {id, nexts[i], overlaps[i], gaps[i], eddies[at_track][row], eddies[at_snapshot][row]});
    }
    std::min_element(unsent_.begin() + begin, unsent_.end(), is_better)->is_best = 1;
  }
}

void Bridges::send(std::span<const Word> last_ids, bw::RoutedOutbox<std::vector<Link>>& outbox) {
  std::vector<std::vector<Link>> by_block(last_ids.size() + 1);
  for (const Link& link : unsent_) {
    by_block[std::ranges::lower_bound(last_ids, link.next) - last_ids.begin()].push_back(link);
  }
  for (std::uint32_t block = 0; block < last_ids.size(); ++block) {
    if (!by_block[block].empty()) outbox.send(bw::BlockId(block), by_block[block]);
  }
  unsent_ = std::move(by_block.back());
}

void Bridges::receive(const bw::TableReader& links, const Eddies& eddies,
                      const bw::Inbox<std::vector<Link>>& inbox) {
  std::vector<std::optional<Link>> best_by_row(eddies[at_id].size());
  for (const auto& [from, arrivals] : inbox) {
    for (const Link& link : arrivals) {
      const std::size_t row = row_of(link.next, eddies, links);
      if (link.gap < 0 || eddies[at_snapshot][row] - link.snapshot - 1 != link.gap) {
        refuse(links, fmt::format("{} and {} have another gap", link.id, link.next));
      }
      std::optional<Link>& best = best_by_row[row];
      if (!best || is_better(link, *best)) best = link;
    }
  }
  for (std::size_t row = 0; row < best_by_row.size(); ++row) {
    const std::optional<Link>& best = best_by_row[row];
    const Word id = eddies[at_id][row];
    if (best && best->gap == 0) continue;
    if (eddies[at_track][row] != id) refuse(links, fmt::format("none leads to the eddy {}", id));
    if (best && best->is_best != 0) found_.push_back({id, best->track, eddies[at_snapshot][row]});
  }
}

Findings Bridges::findings(const Eddies& eddies) const {
  Findings own{found_, {}};
  for (std::size_t row = 0; row < eddies[at_id].size(); ++row) {
    own.latest.push_back({eddies[at_track][row], eddies[at_snapshot][row]});
  }
  keep_last_two_snapshots(own.latest);
  return own;
}

Renaming* Bridges::find(Word track) {
  const auto found = std::ranges::lower_bound(renamings_, track, {}, &Renaming::track);
  return found != renamings_.end() && found->track == track ? &*found : nullptr;
}

Word Bridges::name_of(Word track) {
  const Renaming* const renaming = find(track);
  return renaming == nullptr ? track : renaming->name;
}

void Bridges::rename(const Findings& all, Eddies& eddies) {
  found_.clear();
  for (const Renaming& bridge : all.bridges) {
    renamings_.push_back({bridge.track, name_of(bridge.name), bridge.last_snapshot});
  }
  for (Word& track : eddies[at_track]) track = name_of(track);
  for (Link& link : unsent_) link.track = name_of(link.track);
  for (const auto& [track, snapshot] : all.latest) {
    if (Renaming* const renaming = find(track)) renaming->last_snapshot = snapshot;
  }
  // The last snapshot may go on in the next window, and with it the tracks of the one before.
  std::erase_if(renamings_, [&](const Renaming& one) {
    return one.last_snapshot < all.latest.back().snapshot - 1;
  });
}

}  // namespace tracks
