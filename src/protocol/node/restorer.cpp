#include "protocol/node/restorer.hpp"

#include "core/require.hpp"
#include "protocol/node/keeper.hpp"

namespace bw {

void Restorer::on_record(const Record& record) {
  const bool same_commit =
      record.commit && record_.commit && record.commit->generation == record_.commit->generation;
  record_ = record;
  if (!same_commit) return restores_.clear();
  for (const Part& part : record.commit->parts) {
    if (restores_.contains(part.manifest)) restore_of(part);
  }
}

void Restorer::on_wanted(std::uint16_t slot, const RestoreWanted& wanted) {
  if (!record_.commit || wanted.commit != record_.commit->generation) return;
  std::vector<BlockRange> singles;
  for (const BlockId block : wanted.blocks) singles.push_back({block, block + 1});
  const BlockRanges ranges = normalized(std::move(singles));

  for (const Part& part : record_.commit->parts) {
    const BlockRanges here = intersection(part.blocks, ranges);
    if (here.empty()) continue;
    Restore& restore = restore_of(part);
    for (const BlockRange& range : here) {
      for (BlockId block = range.first; block < range.end; block = block + 1) {
        restore.unmatched.emplace(slot, block);
      }
    }
    ask(restore);
  }
}

// Also brings its sources up to date.
Restorer::Restore& Restorer::restore_of(const Part& part) {
  Restore& restore = restores_[part.manifest];
  if (!restore.transfer) {
    restore.transfer.emplace(
        context_, [this, manifest = part.manifest](Hash hash, const Bytes& blob, const auto& done) {
          on_blob(manifest, hash, blob);
          done();
        });
    restore.transfer->want(part.manifest, 0);
  }
  restore.transfer->set_sources(sources_among(part.holders, *record_.view, context_.self));
  return restore;
}

void Restorer::on_blob(Hash manifest, Hash hash, const Bytes& blob) {
  Restore& restore = restores_.at(manifest);
  if (!restore.manifest) {
    restore.manifest = from_bytes<Manifest>(blob);
    return ask(restore);
  }
  const auto claims = restore.claims.extract(hash);
  for (const auto& [slot, block] : claims.mapped()) {
    context_.host.tell_worker(slot, Restored{record_.commit->generation, block, blob});
  }
}

void Restorer::ask(Restore& restore) {
  if (restore.manifest) {
    for (const Claim& claim : std::exchange(restore.unmatched, {})) {
      const auto entry =
          std::ranges::lower_bound(*restore.manifest, claim.second, {}, &ManifestEntry::block);
      BW_REQUIRE(entry != restore.manifest->end() && entry->block == claim.second);
      restore.claims[entry->state].insert(claim);
      restore.transfer->want(entry->state, entry->bytes);
    }
  }
  restore.transfer->ask();
}

void Restorer::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  for (auto& [manifest, restore] : restores_) visit(*restore.transfer);
}

std::set<Hash> Restorer::needs() const {
  std::set<Hash> needed;
  for (const auto& [manifest, restore] : restores_) {
    if (!restore.unmatched.empty() || !restore.claims.empty()) needed.insert(manifest);
  }
  return needed;
}

}  // namespace bw
