#include "protocol/node/set_aside_replicas.hpp"

namespace bw {

void SetAsideReplicas::Part::add(Hash blob, std::uint64_t bytes) {
  if (blobs.emplace(blob, bytes).second) to_verify.push_back(blob);
}

void SetAsideReplicas::Part::add_index(Hash index) {
  if (index == Hash() || blobs.contains(index)) return;
  add(index, 0);
  unread.insert(index);
  to_read.push_back(index);
}

void SetAsideReplicas::Part::learn_from(const Bytes& index) {
  if (!is_log) {
    for (const ManifestEntry& entry : from_bytes<Manifest>(index)) add(entry.state, entry.bytes);
    return;
  }
  const auto segment = from_bytes<OutputSegment>(index);
  for (const OutputPiece& piece : segment.pieces) {
    if (!piece.is_in_stripe()) add(piece.hash, piece.bytes);
  }
  add_index(segment.previous);
  for (const Hash earlier : segment.earlier) add_index(earlier);
}

void SetAsideReplicas::on_record(const Record& record) {
  is_log_.clear();
  for (const auto& commit : record.set_aside.commits) {
    for (const Shard& shard : commit->shards) is_log_[shard.manifest] = false;
    for (const Shard* log : commit->logs()) is_log_[log->manifest] = true;
  }
  std::erase_if(parts_, [&](const auto& entry) { return !is_log_.contains(entry.first); });
  if (record.set_aside.empty()) return;
  const std::optional<MachineId> self = record.view->find(context_.self.name);
  std::set<Hash> named;
  for (const Shard* shard : record.set_aside.parts()) {
    if (std::ranges::count(shard->holders, self) == 0) continue;
    Part& part = part_named(shard->manifest);
    // A later commit with the same part has written again what this disk lacked of the earlier one.
    const bool is_repeated = !named.insert(shard->manifest).second;
    if (is_repeated && !part.lacking.empty() && !part.unread.empty() && part.check_at) check(part);
  }
}

SetAsideReplicas::Part& SetAsideReplicas::part_named(Hash name) {
  const auto [entry, is_new] = parts_.try_emplace(name);
  Part& part = entry->second;
  if (is_new) {
    part.is_log = is_log_.at(name);
    part.failed_syncs = replica_manager_.disk().failed_syncs();
    part.add_index(name);
  }
  return part;
}

// Each commit interrupts the requests, so a fetch that is no longer requested only rests.
void SetAsideReplicas::on_replicate_requests(const std::vector<ReplicateRequest>& requests) {
  std::map<Hash, std::vector<Address>> sources;
  for (const ReplicateRequest& request : requests) {
    if (!request.is_set_aside || !is_log_.contains(request.manifest)) continue;
    sources[request.manifest] = request.sources;
    Part& part = part_named(request.manifest);
    if (part.transfer) continue;
    part.transfer.emplace(context_, [this, &part](Blob blob, std::function<void()> done) {
      replica_manager_.put_until_stored(std::move(blob), std::move(done));
      if (part.transfer->is_idle() && part.check_at) check(part);
    });
  }
  for (auto& [name, part] : parts_) {
    if (part.transfer) part.transfer->set_sources(std::move(sources[name]));
  }
}

void SetAsideReplicas::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  for (auto& [name, part] : parts_) {
    if (part.transfer) visit(*part.transfer);
  }
}

void SetAsideReplicas::on_missing(Hash blob) {
  for (auto& [name, part] : parts_) {
    if (part.is_whole && part.blobs.contains(blob)) distrust(part);
  }
}

void SetAsideReplicas::tick() {
  for (auto& [name, part] : parts_) {
    if (part.failed_syncs != replica_manager_.disk().failed_syncs()) distrust(part);
    if (part.check_at && context_.now >= *part.check_at) check(part);
  }
}

void SetAsideReplicas::distrust(Part& part) {
  part.guard = {};
  part.is_whole = false;
  part.failed_syncs = replica_manager_.disk().failed_syncs();
  part.check_at = context_.now + Timeouts::disk_retry / 2;  // between two probes of a failed disk
  part.to_verify.clear();
  for (const auto& [blob, bytes] : part.blobs) {
    if (!part.lacking.contains(blob)) part.to_verify.push_back(blob);
  }
}

void SetAsideReplicas::check(Part& part) {
  part.check_at.reset();
  part.to_read.assign(part.unread.begin(), part.unread.end());
  std::ranges::copy(std::exchange(part.lacking, {}), std::back_inserter(part.to_verify));
  read(part);
}

void SetAsideReplicas::read(Part& part) {
  if (part.to_read.empty()) return verify(part);
  const Hash index = part.to_read.back();
  part.to_read.pop_back();
  const auto on_read = [this, &part, index](const std::optional<Blob>& blob) {
    if (blob) {
      part.unread.erase(index);
      part.learn_from(blob->bytes);
    }
    read(part);
  };
  replica_manager_.store().get(index, part.guard.guard(on_read));
}

// It asks for a few at a time, since a call that takes long looks like a disk that has hung.
void SetAsideReplicas::verify(Part& part) {
  constexpr std::size_t max_blobs = 16;
  if (part.to_verify.empty()) return conclude(part);
  const auto last = std::span(part.to_verify).last(std::min(max_blobs, part.to_verify.size()));
  std::vector<Hash> batch(last.begin(), last.end());
  part.to_verify.resize(part.to_verify.size() - batch.size());
  const auto on_verified = [this, &part](const std::vector<Hash>& lacking) {
    part.lacking.insert(lacking.begin(), lacking.end());
    verify(part);
  };
  replica_manager_.store().lacking(std::move(batch), part.guard.guard(on_verified));
}

// After a sync that fails, tick() has everything verified again.
void SetAsideReplicas::conclude(Part& part) {
  if (part.lacking.empty() && part.unread.empty()) {
    return replica_manager_.sync_store(part.guard.guard([&part](bool ok) {
      part.is_whole = ok;
      part.was_checked = true;
    }));
  }
  part.was_checked = true;
  part.check_at = context_.now + Timeouts::disk_retry;
  // Otherwise each check would fetch the same blobs again, and all would wait in memory.
  if (!part.transfer || !replica_manager_.disk().is_writable()) return;
  for (const Hash blob : part.lacking) part.transfer->want(blob, part.blobs.at(blob));
  part.transfer->ask();
}

// An index that is in the store, and has not been read, may name any blob. If the store only seems
// to lack one because it cannot read it, the store itself deletes nothing.
bool SetAsideReplicas::list_blobs(std::vector<Hash>& blobs) const {
  for (const auto& [name, part] : parts_) {
    if (!std::ranges::includes(part.lacking, part.unread)) return false;
    for (const auto& [blob, bytes] : part.blobs) blobs.push_back(blob);
  }
  return true;
}

std::set<Hash> SetAsideReplicas::whole() const {
  std::set<Hash> names;
  for (const auto& [name, part] : parts_) {
    if (part.is_whole && part.failed_syncs == replica_manager_.disk().failed_syncs() &&
        !replica_manager_.is_stalled())
      names.insert(name);
  }
  return names;
}

bool SetAsideReplicas::is_checking() const {
  return std::ranges::any_of(parts_, [](const auto& entry) { return !entry.second.was_checked; });
}

}  // namespace bw
