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
      const std::vector<Entry> news = news_among(found, drafts);
      if (news.empty()) return true;
      ours = to_bytes(news);
      next = registers_.propose(name, ours, Durable::yes);
    }
    if (!next) return false;
    std::ranges::move(from_bytes<std::vector<Entry>>(*next), std::back_inserter(entries_));
    ++registers_read_;
    if (*next == ours) return true;
  }
}

Replaceable EditionLog::replaceable_at(const Edition& place, bool is_published) const {
  Replaceable all{.is_published = is_published};
  const Entry* const finding = finding_at(place_of(place));
  if (finding != nullptr && !is_published) all.editions.insert(finding->edition);
  // Machines may share a folder without knowing it, so a draft counts at every place.
  for (const Entry& entry : entries_) {
    if (!entry.found_in_start) all.editions.insert(entry.edition);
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

std::vector<EditionLog::Entry> EditionLog::news_among(const std::vector<Edition>& found,
                                                      const std::vector<Edition>& drafts) const {
  std::vector<Entry> news;
  for (const Edition& one : found) {
    if (finding_at(place_of(one)) == nullptr)
      news.push_back({place_of(one), one.id, job_.fresh_starts});
  }
  for (const Edition& one : drafts) {
    Entry entry{place_of(one), one.id, std::nullopt};
    if (std::ranges::count(entries_, entry) == 0) news.push_back(std::move(entry));
  }
  return news;
}

}  // namespace bw
