#include "protocol/publishing/edition_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/serialize.hpp>

namespace bw {

bool EditionLog::note(const std::vector<Edition>& found, const std::vector<Edition>& drafts) {
  while (true) {
    const std::string name =
        fmt::format("editions-{:016x}-{}", job_.run.value, registers_read_ + 1);
    std::optional<Bytes> next = registers_.read(name);
    Bytes ours;
    if (next && next->empty()) {
      const Page news = news_among(found, drafts);
      if (news.entries.empty() && news.founders.empty()) return true;
      ours = to_bytes(news);
      next = registers_.propose(name, ours, Durable::yes);
    }
    if (!next) return false;
    auto page = from_bytes<Page>(*next);
    std::ranges::move(page.entries, std::back_inserter(entries_));
    // They are named twice if a register has been lost, and written anew.
    if (!founders_ && page.founders.contains(job_.fresh_starts))
      founders_ = page.founders.at(job_.fresh_starts);
    ++registers_read_;
    if (*next == ours) return true;
  }
}

Replaceable EditionLog::replaceable_at(const Edition& place, bool is_published) const {
  Replaceable all{.is_published = is_published};
  const Entry* const finding = finding_at(place_of(place));
  // Machines may share a folder without knowing it, so a draft counts at every place.
  for (const Entry& entry : entries_) {
    const bool is_found =
        finding != nullptr ? &entry == finding : entry.found_in_start == job_.fresh_starts;
    if (!entry.found_in_start || (is_found && !is_published)) all.editions.insert(entry.edition);
  }
  return all;
}

std::uint64_t EditionLog::place_of(const Edition& edition) const {
  return hash_of(to_bytes(job_.is_on_one_host ? edition.path : edition.site)).low;
}

const EditionLog::Entry* EditionLog::finding_at(std::uint64_t place) const {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.place == place && entry.found_in_start == job_.fresh_starts;
  });
  return found == entries_.end() ? nullptr : &*found;
}

EditionLog::Page EditionLog::news_among(const std::vector<Edition>& found,
                                        const std::vector<Edition>& drafts) const {
  Page news;
  if (!founders_ && job_.members) {
    news.founders[job_.fresh_starts] = *job_.members;
    news.founders[job_.fresh_starts].insert(job_.launcher);
  }
  const bool is_founder = !founders_ || founders_->contains(job_.launcher);
  for (const Edition& one : found) {
    if (is_founder && finding_at(place_of(one)) == nullptr)
      news.entries.push_back({place_of(one), one.id, job_.fresh_starts});
  }
  for (const Edition& one : drafts) {
    Entry entry{place_of(one), one.id, std::nullopt};
    if (std::ranges::count(entries_, entry) == 0) news.entries.push_back(std::move(entry));
  }
  return news;
}

}  // namespace bw
