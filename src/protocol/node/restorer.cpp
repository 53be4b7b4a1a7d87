#include "protocol/node/restorer.hpp"

#include "base/require.hpp"
#include "protocol/plan_state.hpp"

namespace bw {
namespace {

// Returns the addresses of `machines`, with this node's first and then those of live members.
std::vector<Address> sources_among(const std::vector<MachineId>& machines, const View& view,
                                   const NodeInfo& self) {
  std::vector<const Member*> members;
  for (const MachineId machine : machines) members.push_back(&view.member(machine));
  // Each node begins with a different holder, to spread the reading.
  if (!members.empty()) {
    std::ranges::rotate(members, members.begin() + self.instance.value % members.size());
  }
  std::ranges::stable_sort(members, {}, [&](const Member* member) {
    return std::pair(member->node.name != self.name, !member->alive);
  });
  std::vector<Address> sources;
  for (const Member* member : members) {
    sources.push_back(member->node.name == self.name ? self.address : member->node.address);
  }
  return sources;
}

}  // namespace

void Restorer::on_record(const Record& record) {
  const bool same_commit =
      record.commit && record_.commit && record.commit->generation == record_.commit->generation;
  record_ = record;
  if (!same_commit) {
    restores_.clear();
    for (auto& [slot, window] : windows_) window.fetching_bytes = 0;
    return;
  }
  for (const Shard& shard : record.commit->shards) {
    if (restores_.contains(shard.manifest)) restore_of(shard);
  }
}

void Restorer::on_wanted(std::uint16_t slot, const RestoreWanted& wanted) {
  if (!record_.commit || wanted.commit != record_.commit->generation) return;
  std::vector<BlockRange> singles;
  for (const BlockId block : wanted.blocks) singles.push_back({block, block + 1});
  const BlockRanges ranges = normalized(std::move(singles));

  for (const Shard& shard : record_.commit->shards) {
    const BlockRanges here = intersection(shard.blocks, ranges);
    if (here.empty()) continue;
    Restore& restore = restore_of(shard);
    for (const BlockRange& range : here) {
      for (BlockId block = range.first; block < range.end; block = block + 1) {
        restore.waiting.emplace(slot, block);
      }
    }
    ask(restore);
  }
}

void Restorer::on_taken(std::uint16_t slot, const Taken& taken) {
  Window& window = windows_[slot];
  BW_REQUIRE(taken.bytes <= window.sent_bytes);
  window.sent_bytes -= taken.bytes;
  for (auto& [manifest, restore] : restores_) ask(restore);
}

void Restorer::forget_workers() {
  restores_.clear();
  windows_.clear();
}

// Finds or begins the restore of this shard, and brings its sources up to date.
Restorer::Restore& Restorer::restore_of(const Shard& shard) {
  Restore& restore = restores_[shard.manifest];
  if (!restore.transfer) {
    restore.transfer.emplace(context_,
                             [this, manifest = shard.manifest](const Blob& blob, const auto& done) {
                               on_blob(manifest, blob.hash, blob.bytes);
                               done();
                             });
    restore.transfer->want(shard.manifest, 0);
  }
  restore.transfer->set_sources(sources_among(shard.holders, *record_.view, context_.self));
  return restore;
}

void Restorer::on_blob(Hash manifest, Hash hash, const Bytes& blob) {
  Restore& restore = restores_.at(manifest);
  if (!restore.manifest) {
    restore.manifest = from_bytes<Manifest>(blob);
    return ask(restore);
  }
  const auto claims = restore.fetching.extract(hash);
  for (const auto& [slot, block] : claims.mapped()) {
    windows_[slot].fetching_bytes -= blob.size();
    windows_[slot].sent_bytes += blob.size();
    deliver_(slot, Restored{record_.commit->generation, block, blob});
  }
}

void Restorer::ask(Restore& restore) {
  const BlockId plan_state = plan_state_id(context_.plan);
  for (auto claim = restore.waiting.begin(); restore.manifest && claim != restore.waiting.end();) {
    const auto [slot, block] = *claim;
    // The plan state is fetched even if the window is full, since no block can begin without it.
    if (block != plan_state && !has_room(slot)) {
      claim = restore.waiting.lower_bound({slot, plan_state});
      continue;
    }
    const auto entry =
        std::ranges::lower_bound(*restore.manifest, block, {}, &ManifestEntry::block);
    BW_REQUIRE(entry != restore.manifest->end() && entry->block == block);
    if (restore.fetching[entry->state].insert(*claim).second) {
      windows_[slot].fetching_bytes += entry->bytes;
    }
    restore.transfer->want(entry->state, entry->bytes);
    claim = restore.waiting.erase(claim);
  }
  restore.transfer->ask();
}

bool Restorer::has_room(std::uint16_t slot) {
  const Window& window = windows_[slot];
  return window.fetching_bytes + window.sent_bytes < context_.settings.restore_window_bytes;
}

void Restorer::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  for (auto& [manifest, restore] : restores_) visit(*restore.transfer);
}

std::set<Hash> Restorer::needs() const {
  std::set<Hash> needed;
  for (const auto& [manifest, restore] : restores_) {
    if (!restore.waiting.empty() || !restore.fetching.empty()) needed.insert(manifest);
  }
  return needed;
}

}  // namespace bw
