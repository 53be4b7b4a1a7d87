#include "protocol/output_log.hpp"

#include "base/require.hpp"

namespace bw {

const ReplicaReport& OutputReport::of(LogId log) const {
  static const ReplicaReport empty;
  const auto found = replicas.find(log);
  return found != replicas.end() ? found->second : empty;
}

bool OutputReport::has_news_since(const OutputReport& before) const {
  const auto differs = [&](const auto& entry) {
    const ReplicaReport& is = of(entry.first);
    const ReplicaReport& was = before.of(entry.first);
    return is.synced != was.synced || is.stored != was.stored;
  };
  return std::ranges::any_of(replicas, differs) || std::ranges::any_of(before.replicas, differs);
}

std::size_t OutputLog::segments_through(Round round) const {
  const auto round_of = [&](const Segment& segment) {
    return pieces_[segment.end - 1].place.round;
  };
  return std::ranges::upper_bound(segments_, round, {}, round_of) - segments_.begin();
}

SyncedLog OutputLog::prefix_through(Round round) const {
  const std::size_t count = segments_through(round);
  const Segment last = count > 0 ? segments_[count - 1] : Segment();
  SyncedLog prefix{round, last.hash};
  for (const auto& [stripe, first] : stripes_) {
    if (first < last.end) prefix.stripes.push_back(stripe);
  }
  return prefix;
}

std::optional<Hash> OutputLog::seek(Hash head) {
  if (!trail_.empty() && trail_.front() != head) trail_.clear();
  Hash next = trail_.empty() ? head : supplied_.at(trail_.back()).previous;
  for (; next != Hash() && !lengths_.contains(next); next = supplied_.at(next).previous) {
    if (!supplied_.contains(next)) return next;
    trail_.push_back(next);
  }

  kept_ = next == Hash() ? 0 : lengths_.at(next);
  for (; segments_.size() > kept_; segments_.pop_back()) lengths_.erase(segments_.back().hash);
  pieces_.resize(segments_.empty() ? 0 : segments_.back().end);
  std::erase_if(stripes_, [&](const auto& entry) { return entry.second >= pieces_.size(); });
  for (; !trail_.empty(); trail_.pop_back()) add(trail_.back(), supplied_.at(trail_.back()));
  supplied_.clear();
  return std::nullopt;
}

std::vector<Hash> OutputLog::supply(Hash segment, const Bytes& blob) {
  std::vector<Hash> needed = (supplied_[segment] = from_bytes<OutputSegment>(blob)).earlier;
  std::erase_if(needed,
                [&](Hash one) { return lengths_.contains(one) || supplied_.contains(one); });
  return needed;
}

bool OutputLog::seek(Hash head, const ReadBlob& read) {
  while (const std::optional<Hash> segment = seek(head)) {
    const std::optional<Bytes> blob = read(*segment);
    if (!blob) return false;
    supply(*segment, *blob);
  }
  return true;
}

Bytes OutputLog::append(std::vector<OutputPiece> pieces) {
  OutputSegment segment{head(), std::move(pieces)};
  constexpr std::size_t radix = 8;
  std::size_t reach = 1;
  while (!segments_.empty() && segments_.size() % (reach * radix) == 0) reach *= radix;
  for (const Segment& one : std::span(segments_).last(reach > 1 ? reach : 0))
    segment.earlier.push_back(one.hash);
  Bytes blob = to_bytes(segment);
  add(hash_of(blob), segment);
  return blob;
}

void OutputLog::add(Hash hash, const OutputSegment& segment) {
  BW_REQUIRE(segment.previous == head() && !segment.pieces.empty());
  BW_REQUIRE(pieces_.empty() || pieces_.back().place.round < segment.pieces.front().place.round);
  std::uint64_t total_bytes = bytes();
  for (const OutputPiece& piece : segment.pieces) {
    if (piece.is_in_stripe()) stripes_.emplace(piece.stripe, pieces_.size());
    total_bytes += piece.bytes;
    pieces_.push_back(piece);
  }
  segments_.push_back({hash, pieces_.size(), total_bytes});
  lengths_[hash] = segments_.size();
}

}  // namespace bw
