#include "protocol/node/keeper.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_probes = 2s;
constexpr std::size_t probe_bytes = 4096;

}  // namespace

void Keeper::on_record(const Record& record) {
  const bool is_new_generation = record.generation != record_.generation;
  const bool is_rollback = record_.view && record_.view->rolled_back != record.view->rolled_back;
  record_ = record;
  list_parts();
  if (!is_new_generation) return;
  loose_.clear();
  spoiled_ = false;

  // The ledger has moved on, so a cut of an earlier generation is the commit or never will be.
  std::set<Hash> named;
  if (record.commit) {
    for (const Part& part : record.commit->parts) named.insert(part.manifest);
  }
  std::erase_if(holdings_, [&](const auto& entry) {
    return !named.contains(entry.first) && (!entry.second.of_pieces || is_rollback);
  });
  for (auto& [manifest, holding] : holdings_) {
    if (holding.origin == Holding::Origin::own) holding.origin = Holding::Origin::found;
  }
  has_garbage_ = true;

  look_for_copies();
  const std::optional<MachineId> self = record.view->find(context_.self.name);
  admitted_ = admitted_ || (self && record.view->member(*self).node.boot == context_.self.boot);
}

void Keeper::list_parts() {
  listed_.clear();
  const std::optional<MachineId> self = record_.view->find(context_.self.name);
  if (self && record_.commit) {
    for (const Part& part : record_.commit->parts) {
      if (std::ranges::count(part.holders, *self) > 0) listed_.insert(part.manifest);
    }
  }
  std::erase_if(gaps_, [&](const auto& entry) { return !listed_.contains(entry.first); });
}

// Whatever an earlier process left on this disk is worth something only if the commit names it.
void Keeper::look_for_copies() {
  if (!record_.commit) return;
  for (const Part& part : record_.commit->parts) {
    if ((listed_.contains(part.manifest) || !admitted_) && !holdings_.contains(part.manifest)) {
      begin(part.manifest, Holding::Origin::found);
    }
  }
}

void Keeper::put(Hash hash, Bytes blob, std::function<void()> done) {
  loose_.push_back(hash);
  write(hash, std::move(blob), std::move(done));
}

void Keeper::write(Hash hash, Bytes blob, std::function<void()> done) {
  store_.put(hash, std::move(blob), [this, hash, done = std::move(done)](bool ok) {
    ok ? fill_gaps(hash) : on_write_failed();
    done();
  });
}

void Keeper::put_until_stored(Hash hash, Bytes blob, std::function<void()> done) {
  being_written_.insert(hash);
  // A put leaves a blob that is there as it is, and an earlier process may have left it damaged.
  store_.lacking({hash}, [](const std::vector<Hash>& /*absent*/) {});
  Unwritten put{hash, blob, std::move(done)};
  store_.put(hash, std::move(blob), [this, put = std::move(put)](bool ok) {
    if (!ok) {
      unwritten_.push_back(put);
      return on_write_failed();
    }
    being_written_.erase(being_written_.find(put.hash));
    put.done();
  });
}

// A state that has not changed is the same blob, so a later cut can make a damaged copy whole. An
// errand for that copy may still be asking for the blob, of machines that lack it too.
void Keeper::fill_gaps(Hash blob) {
  for (auto& [manifest, gap] : gaps_) {
    if (gap.erase(blob) == 0 || !gap.empty()) continue;
    const auto holding = holdings_.find(manifest);
    if (holding == holdings_.end() || holding->second.fetching > 0) {
      begin(manifest, Holding::Origin::found);
    }
  }
}

Hash Keeper::hold_own(const Manifest& manifest) {
  const Bytes blob = to_bytes(manifest);
  const Hash hash = hash_of(blob);
  const auto known = holdings_.find(hash);
  if (known != holdings_.end() && known->second.held) {
    known->second.origin = Holding::Origin::own;  // nothing in it has changed
  } else {
    put(hash, blob, [] {});
    begin(hash, Holding::Origin::own).manifest = manifest;
  }
  return hash;
}

void Keeper::on_errands(const std::vector<Errand>& errands) {
  std::erase_if(holdings_, [&](const auto& entry) {
    return entry.second.transfer && !entry.second.held &&
           std::ranges::count(errands, entry.first, &Errand::manifest) == 0;
  });
  for (const Errand& errand : errands) {
    const Hash manifest = errand.manifest;
    if (!holdings_.contains(manifest) && writable_) {
      begin(manifest, Holding::Origin::errand)
          .transfer.emplace(context_, [this, manifest](Hash hash, Bytes blob, const auto& done) {
            on_fetched(manifest, hash, std::move(blob), done);
          });
    }
    const auto holding = holdings_.find(manifest);
    if (holding != holdings_.end() && holding->second.transfer) {
      holding->second.of_pieces = errand.for_pieces;
      holding->second.transfer->set_sources(errand.sources);
    }
  }
}

Keeper::Holding& Keeper::begin(Hash manifest, Holding::Origin origin) {
  holdings_.erase(manifest);
  Holding& holding = holdings_[manifest];
  holding.origin = origin;
  read_manifest(manifest);
  return holding;
}

void Keeper::read_manifest(Hash manifest) {
  Holding& holding = holdings_.at(manifest);
  store_.get(manifest,
             holding.lifeline.guard([this, manifest, &holding](std::optional<Bytes> blob) {
               if (!blob) return on_lacking(manifest, {manifest});
               holding.manifest = from_bytes<Manifest>(*blob);
               check(manifest);
             }));
}

void Keeper::check(Hash manifest) {
  Holding& holding = holdings_.at(manifest);
  std::vector<Hash> hashes{manifest};
  for (const ManifestEntry& entry : *holding.manifest) hashes.push_back(entry.state);
  store_.lacking(std::move(hashes),
                 holding.lifeline.guard([this, manifest](const std::vector<Hash>& lacking) {
                   if (!lacking.empty()) return on_lacking(manifest, lacking);
                   sync(manifest);
                 }));
}

void Keeper::sync(Hash manifest) {
  Holding& holding = holdings_.at(manifest);
  const auto on_synced =
      holding.lifeline.guard([this, manifest, &holding, failures = failed_syncs_](bool ok) {
        if (!ok) return give_up(manifest);
        // One that failed since the check may have taken these blobs with it.
        if (failed_syncs_ != failures) return check(manifest);
        holding.held = true;
        changed_();
      });
  sync_store(on_synced);
}

void Keeper::sync_store(std::function<void(bool)> done) {
  store_.sync([this, done = std::move(done)](bool ok) {
    failed_syncs_ += ok ? 0 : 1;
    done(ok);
    if (!ok) on_write_failed();
  });
}

void Keeper::on_lacking(Hash manifest, const std::vector<Hash>& lacking) {
  Holding& holding = holdings_.at(manifest);
  const std::set<Hash> wanted(lacking.begin(), lacking.end());
  if (listed_.contains(manifest)) gaps_[manifest] = wanted;
  if (!holding.transfer) return give_up(manifest);
  holding.fetching = wanted.size();
  if (wanted.contains(manifest)) holding.transfer->want(manifest, 0);
  for (const ManifestEntry& entry : holding.manifest.value_or(Manifest())) {
    if (wanted.contains(entry.state)) holding.transfer->want(entry.state, entry.bytes);
  }
  holding.transfer->ask();
}

void Keeper::on_fetched(Hash manifest, Hash hash, Bytes blob, const std::function<void()>& done) {
  write(hash, std::move(blob), done);
  if (--holdings_.at(manifest).fetching == 0) read_manifest(manifest);
}

void Keeper::give_up(Hash manifest) {
  const Holding& holding = holdings_.at(manifest);
  if (holding.manifest) context_.host.note("copy-damaged", "a copy on this disk is incomplete");
  spoiled_ = spoiled_ || holding.origin == Holding::Origin::own;
  holdings_.erase(manifest);
  changed_();
}

// What had not been synced may be gone, and the disk is not used again until it passes a probe.
void Keeper::on_write_failed() {
  if (std::exchange(writable_, false)) {
    context_.host.note("store-failing", "cannot write to " + context_.self.store);
    probe_at_ = context_.host_time + between_probes;
  }
  std::erase_if(holdings_, [&](const auto& entry) {
    const Holding& holding = entry.second;
    spoiled_ = spoiled_ || (!holding.held && holding.origin == Holding::Origin::own);
    return !holding.held && holding.origin != Holding::Origin::found;
  });
  changed_();
}

void Keeper::serve(const BlobsWanted& request) {
  for (const Hash hash : request.hashes) {
    store_.get(hash, [this, hash, to = request.reply_to](std::optional<Bytes> blob) {
      if (!blob) distrust(hash);
      if (!blob && !being_written_.contains(hash)) guests_.on_missing(hash);
      context_.host.send(to, Lane::bulk, BlobGiven{hash, std::move(blob)});
    });
  }
}

// A blob has turned out to be missing, so no part that names it is held any more.
void Keeper::distrust(Hash blob) {
  std::vector<Hash> damaged;
  for (const auto& [manifest, holding] : holdings_) {
    if (!holding.held) continue;
    if (manifest == blob ||
        std::ranges::count(*holding.manifest, blob, &ManifestEntry::state) > 0) {
      damaged.push_back(manifest);
    }
  }
  for (const Hash manifest : damaged) {
    if (listed_.contains(manifest)) gaps_[manifest] = {blob};
    give_up(manifest);
  }
}

void Keeper::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  for (auto& [manifest, holding] : holdings_) {
    if (holding.transfer) visit(*holding.transfer);
  }
}

void Keeper::tick() {
  store_.tick();
  share_link();
  if (has_garbage_ && admitted_) collect_garbage();
  for (Unwritten& put : writable_ ? std::exchange(unwritten_, {}) : std::vector<Unwritten>()) {
    being_written_.erase(being_written_.find(put.hash));
    put_until_stored(put.hash, std::move(put.blob), std::move(put.done));
  }
  if (probe_at_ && context_.host_time >= *probe_at_) probe();
}

// Pieces come from many machines at once, and on a slow link each waits for the others.
void Keeper::share_link() {
  std::vector<Transfer*> transfers;
  std::uint64_t bytes = 0;
  for (auto& [manifest, holding] : holdings_) {
    if (holding.of_pieces) bytes += transfers.emplace_back(&*holding.transfer)->bytes_asked();
  }
  for (Transfer* transfer : transfers) transfer->allow_for_others(bytes - transfer->bytes_asked());
}

// Tries a disk that has failed.
void Keeper::probe() {
  probe_at_.reset();
  const Bytes blob = to_bytes(std::vector(probe_bytes / 8, context_.host.random()));
  store_.put(hash_of(blob), blob, [this](bool written) {
    store_.sync([this, written](bool synced) {
      failed_syncs_ += synced ? 0 : 1;
      writable_ = written && synced;
      if (!writable_) probe_at_ = context_.host_time + between_probes;
      // Copies that a failure made it drop may be whole after all.
      if (writable_) look_for_copies();
      changed_();
    });
  });
}

void Keeper::collect_garbage() {
  // What is left of a damaged copy may be all there is of some blocks. It stays until the copy has
  // been made whole or the commit replaced.
  if (std::ranges::any_of(listed_, [&](Hash manifest) { return !holdings_.contains(manifest); })) {
    return;
  }
  std::vector<Hash> kept = loose_;
  if (!guests_.list_blobs(kept)) return;
  for (const auto& [manifest, holding] : holdings_) {
    if (!holding.manifest) return;  // it is still being read or fetched: try at the next tick
    kept.push_back(manifest);
    for (const ManifestEntry& entry : *holding.manifest) kept.push_back(entry.state);
  }
  has_garbage_ = false;
  store_.keep_only(std::move(kept));
}

std::set<Hash> Keeper::holds() const {
  std::set<Hash> held;
  for (const auto& [manifest, holding] : holdings_) {
    if (holding.held && !store_.stalled()) held.insert(manifest);
  }
  return held;
}

bool Keeper::checking() const {
  return !store_.stalled() && std::ranges::any_of(holdings_, [](const auto& entry) {
    return entry.second.origin == Holding::Origin::found && !entry.second.held;
  });
}

}  // namespace bw
