#include "protocol/output_log.hpp"

#include "base/require.hpp"

namespace bw {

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
  for (; !trail_.empty(); trail_.pop_back()) add(trail_.back(), supplied_.at(trail_.back()));
  supplied_.clear();
  return std::nullopt;
}

void OutputLog::supply(Hash segment, const Bytes& blob) {
  supplied_.emplace(segment, from_bytes<OutputSegment>(blob));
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
  const OutputSegment segment{head(), std::move(pieces)};
  Bytes blob = to_bytes(segment);
  add(hash_of(blob), segment);
  return blob;
}

void OutputLog::add(Hash hash, const OutputSegment& segment) {
  BW_REQUIRE(segment.previous == head() && !segment.pieces.empty());
  BW_REQUIRE(pieces_.empty() || pieces_.back().place.round < segment.pieces.front().place.round);
  pieces_.insert(pieces_.end(), segment.pieces.begin(), segment.pieces.end());
  segments_.push_back({hash, pieces_.size()});
  lengths_[hash] = segments_.size();
}

}  // namespace bw
