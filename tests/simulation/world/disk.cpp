#include "world/disk.hpp"

#include "base/require.hpp"
#include "world/world.hpp"

namespace bw::sim {

bool Disk::is_probe(const Bytes& blob) { return blob.size() >= 4096 && blob.size() <= 4096 + 8; }

// Operations that a dead node had asked for never happen.
void Disk::enqueue(Action operation) {
  if (hung > 0 || !waiting_.empty()) {
    if (hung > 0) last_refusal_ = world_.now();
    if (waiting_.empty()) world_.timeline.after(1s, [this] { run_waiting(); });
    waiting_.emplace_back(machine_.node(), std::move(operation));
    return;
  }
  Duration delay = world_.random.between(0ms, world_.hardware.disk_latency);
  if (slow > 0) delay += world_.random.between(100ms, slowest);
  world_.timeline.at(operations_.no_sooner_than(world_.now() + delay), machine_.node(),
                     std::move(operation));
}

void Disk::run_waiting() {
  if (hung > 0) last_refusal_ = world_.now();
  if (hung > 0) return world_.timeline.after(1s, [this] { run_waiting(); });
  for (auto& [node, operation] : std::exchange(waiting_, {})) {
    if (node == machine_.node()) enqueue(std::move(operation));
  }
}

// A completion is an event of its own, so that a fault can strike after an operation has taken
// effect and before the node hears of it.
void Disk::answer(Action completion) {
  world_.timeline.after(10us, *machine_.node(), std::move(completion));
}

void Disk::put(bw::Blob given, std::function<void(bool)> done) {
  const Hash hash = given.hash;
  const Bytes blob = given.bytes;
  BW_REQUIRE(hash == hash_of(blob) && given.is_intact());
  world_.blobs_written.emplace(hash, blob);
  enqueue([=, this] {
    const bool ok =
        find_good(hash) != nullptr || (full == 0 && (nearly_full == 0 || is_probe(blob)));
    if (!ok) last_refusal_ = world_.now();
    if (ok) use(blobs_.try_emplace(hash, Blob{blob}).first->second);
    answer([=] { done(ok); });
  });
}

void Disk::use(Blob& blob) const {
  blob.discarded = false;
  blob.used_at = world_.now();
}

Disk::Blob* Disk::find_good(Hash hash) {
  const auto found = blobs_.find(hash);
  if (found == blobs_.end()) return nullptr;
  if (!found->second.damaged) return &found->second;
  world_.event("disk:found-damage", &machine_);
  blobs_.erase(found);
  return nullptr;
}

void Disk::get(Hash hash, std::function<void(std::optional<bw::Blob>)> done) {
  enqueue([=, this] {
    if (unreadable > 0) last_refusal_ = world_.now();
    const Blob* blob = unreadable > 0 ? nullptr : find_good(hash);
    answer([done, found = blob ? std::optional(bw::Blob{hash, blob->bytes}) : std::nullopt] {
      done(found);
    });
  });
}

void Disk::lacking(std::vector<Hash> hashes, std::function<void(std::vector<Hash>)> done) {
  enqueue([=, this] {
    std::vector<Hash> absent;
    for (const Hash hash : hashes) {
      if (Blob* blob = find_good(hash)) {
        use(*blob);
      } else {
        absent.push_back(hash);
      }
    }
    answer([=] { done(absent); });
  });
}

void Disk::sync(std::function<void(bool)> done) {
  enqueue([=, this] {
    const bool has_room = full == 0 || world_.random.one_in(2);
    const bool ok = !std::exchange(must_fail_a_sync_, false) && has_room;
    if (!ok) last_refusal_ = world_.now();
    if (!ok) std::erase_if(blobs_, [](const auto& entry) { return !entry.second.synced; });
    for (auto& [hash, blob] : blobs_) blob.synced = true;
    world_.event(ok ? "disk:synced" : "disk:sync-failed", &machine_);
    answer([=] { done(ok); });
  });
}

void Disk::keep_only(std::vector<Hash> hashes) {
  std::ranges::sort(hashes);
  enqueue([this, hashes = std::move(hashes)] {
    write_mark();
    const auto unwanted = [&](Hash hash) { return !std::ranges::binary_search(hashes, hash); };
    for (auto& [hash, blob] : blobs_) {
      const bool was_kept = keeps(hash);
      blob.discarded = unwanted(hash);
      if (was_kept && blob.discarded) world_.tell(&Observer::on_discard, machine_, hash);
    }
    if (world_.random.one_in(4)) {
      world_.timeline.after(world_.random.between(0ms, 500ms), [this] { collect_garbage(); });
    } else {
      collect_garbage();
    }
  });
}

void Disk::set_mark(const SaveMark& mark) {
  wanted_mark_ = mark;
  marker_ = machine_.node();
}

// It does not queue with the other operations. A mark needs no room, so a full disk takes it.
void Disk::sync_mark(std::function<void()> done) {
  const Duration delay = hung > 0 || slow > 0 ? 1s : world_.hardware.disk_latency;
  world_.timeline.after(delay, *machine_.node(), [=, this] {
    if (hung > 0) return sync_mark(done);
    write_mark();
    answer(done);
  });
}

void Disk::write_mark() {
  if (marker_ == machine_.node()) mark_ = wanted_mark_;
}

void Disk::collect_garbage() {
  std::erase_if(blobs_, [](const auto& entry) { return entry.second.discarded; });
}

// An unsynced blob is gone, torn, or there by luck.
void Disk::lose_power() {
  std::erase_if(blobs_,
                [&](auto& entry) { return !entry.second.synced && !world_.random.one_in(3); });
  for (auto& [hash, blob] : blobs_) {
    if (!blob.synced && world_.random.one_in(2)) blob.damaged = true;
  }
}

void Disk::damage(std::uint32_t one_in) {
  for (auto& [hash, blob] : blobs_) {
    if (!blob.synced || !world_.random.one_in(one_in)) continue;
    destroyed(hash);
    blob.damaged = true;
  }
}

void Disk::replace(Contents contents, std::optional<SaveMark> mark) {
  mark_ = mark;
  for (const auto& [hash, blob] : blobs_) destroyed(hash);
  blobs_ = std::move(contents);
}

void Disk::wipe() {
  replace({});
  wipes_.push_back(world_.now());
  must_fail_a_sync_ = true;
}

std::optional<Time> Disk::wiped_before(Time time) const {
  const auto later = std::ranges::lower_bound(wipes_, time);
  return later == wipes_.begin() ? std::nullopt : std::optional(*std::prev(later));
}

void Disk::destroyed(Hash hash) {
  if (keeps(hash)) destroyed_at_[hash] = world_.now();
}

bool Disk::readable(Hash hash) const {
  const auto found = blobs_.find(hash);
  return found != blobs_.end() && !found->second.damaged;
}

bool Disk::keeps(Hash hash) const {
  const auto found = blobs_.find(hash);
  if (found == blobs_.end()) return false;
  const Blob& blob = found->second;
  return blob.synced && !blob.damaged && !blob.discarded;
}

bool Disk::kept(Hash hash, Time since) const {
  const auto found = destroyed_at_.find(hash);
  return keeps(hash) || (found != destroyed_at_.end() && found->second >= since);
}

}  // namespace bw::sim
