#include "protocol/node/set_aside_replicas.hpp"

namespace bw {

void SetAsideReplicas::on_record(const Record& record) {
  const std::shared_ptr<const Commit>& commit = record.set_aside.commit;
  const auto name = commit ? std::optional(record.lineage.number) : std::nullopt;
  if (std::exchange(lineage_, name) == name) return;
  guard_ = {};
  parts_.clear();
  blobs_.clear();
  whole_.clear();
  const std::optional<MachineId> self = record.view->find(context_.self.name);
  const auto add = [&](const Shard& part, bool is_log) {
    if (std::ranges::count(part.holders, self) > 0) parts_.push_back({part.manifest, is_log});
  };
  if (commit) {
    for (const Shard& shard : commit->shards) add(shard, /*is_log=*/false);
    for (const Shard* log : commit->logs()) add(*log, /*is_log=*/true);
  }
  unread_ = parts_.size();
  if (unread_ > 0) read(parts_.back().name);
}

// An index is a manifest, or a segment of a log.
void SetAsideReplicas::read(Hash index) {
  blobs_.push_back(index);
  store_.get(index, guard_.guard([this](const std::optional<Blob>& blob) {
    Part& part = parts_[unread_ - 1];
    if (blob) return on_index(part, blob->bytes);
    part.is_damaged = true;
    read_next_part();
  }));
}

void SetAsideReplicas::on_index(Part& part, const Bytes& index) {
  if (!part.is_log) {
    for (const ManifestEntry& entry : from_bytes<Manifest>(index))
      part.unverified.push_back(entry.state);
    return read_next_part();
  }
  const auto segment = from_bytes<OutputSegment>(index);
  for (const OutputPiece& piece : segment.pieces) {
    if (!piece.is_in_stripe()) part.unverified.push_back(piece.hash);
  }
  segment.previous == Hash() ? read_next_part() : read(segment.previous);
}

void SetAsideReplicas::read_next_part() {
  std::ranges::copy(parts_[--unread_].unverified, std::back_inserter(blobs_));
  unread_ > 0 ? read(parts_[unread_ - 1].name) : verify();
}

// It asks for a few at a time, since a call that takes long looks like a disk that has hung.
void SetAsideReplicas::verify() {
  constexpr std::size_t max_blobs = 16;
  for (; !parts_.empty() && (parts_.back().is_damaged || parts_.back().unverified.empty());
       parts_.pop_back()) {
    if (!parts_.back().is_damaged) whole_.insert(parts_.back().name);
  }
  if (parts_.empty()) return;
  std::vector<Hash>& unverified = parts_.back().unverified;
  const auto last = std::span(unverified).last(std::min(max_blobs, unverified.size()));
  std::vector<Hash> batch(last.begin(), last.end());
  unverified.resize(unverified.size() - batch.size());
  store_.lacking(std::move(batch), guard_.guard([this](const std::vector<Hash>& lacking) {
    parts_.back().is_damaged = !lacking.empty();
    verify();
  }));
}

bool SetAsideReplicas::list_blobs(std::vector<Hash>& blobs) const {
  blobs.insert(blobs.end(), blobs_.begin(), blobs_.end());
  return unread_ == 0;
}

}  // namespace bw
