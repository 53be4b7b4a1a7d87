#include "storage/store/pack_set.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <unordered_set>

#include "storage/permissions.hpp"

namespace bw::storage {

PackSet::PackSet(Path dir, std::uint64_t full_pack_bytes)
    : dir_(std::move(dir)), full_pack_bytes_(full_pack_bytes) {
  // On a full disk each write tries again, as it does after the store has been deleted.
  if (claim_directory() || errno == ENOSPC || errno == EDQUOT) return;
  if (errno == EBUSY) {
    throw BadInput(fmt::format("another process is using the store {}: end it, or choose another",
                               dir_.native()));
  }
  throw BadInput(fmt::format("cannot keep a store in {} ({}): choose another directory",
                             dir_.native(), std::generic_category().message(errno)));
}

void PackSet::load() {
  const std::optional<std::vector<PackNumber>> numbers = try_to_list_packs(dir_);
  is_listed_ = numbers.has_value();
  for (const PackNumber number : numbers.value_or(std::vector<PackNumber>())) {
    next_pack_ = std::max(next_pack_, number + 1);
    if (packs_.contains(number)) continue;
    const auto status = status_of(path_of(number));
    if (!status && errno != ENOENT) is_listed_ = false;
    if (!status || !status->regular) continue;
    packs_[number] = Pack{.identity = *status, .bytes = status->bytes, .inherited = true};
    scan(number);
  }
}

void PackSet::scan(PackNumber number) {
  bool& is_indexed = packs_.at(number).is_indexed = true;
  for (const Extent& extent : scan_pack(File(path_of(number), O_RDONLY), 0, &is_indexed)) {
    // If a blob is in two packs, the index keeps the first one that is intact.
    if (!holds(extent.hash)) index_[extent.hash] = Place{number, extent};
  }
}

bool PackSet::put(std::vector<Blob> blobs) {
  if (growing_) notice_loss(*growing_);
  for (const Blob& blob : blobs) {
    // Its owner has fetched it again, and may never ask about it any more.
    if (in_doubt_.contains(blob.hash) && holds(blob.hash)) in_doubt_.erase(blob.hash);
  }
  std::unordered_set<Hash, HashBits> taken;
  std::erase_if(
      blobs, [&](const Blob& blob) { return !taken.insert(blob.hash).second || holds(blob.hash); });
  for (std::span<const Blob> left = blobs; !left.empty();) {
    if (!growing_) growing_ = create_pack();
    if (!growing_) return false;
    std::size_t count = 0;
    std::uint64_t bytes = packs_.at(*growing_).bytes;
    while (count < left.size() && bytes < full_pack_bytes_) {
      bytes += pack_header_bytes + left[count++].bytes.size();
    }
    if (!append(left.first(count))) return false;
    if (bytes >= full_pack_bytes_) growing_.reset();
    left = left.subspan(count);
  }
  return true;
}

std::optional<Blob> PackSet::get(Hash hash) {
  if (const auto found = index_.find(hash); found != index_.end()) notice_loss(found->second.pack);
  return read(hash);
}

std::vector<Hash> PackSet::lacking(const std::vector<Hash>& hashes) {
  notice_losses();
  notice_returns();
  if (!std::ranges::all_of(hashes, [&](Hash hash) { return index_.contains(hash); })) {
    if (!is_listed_) load();
    for (const auto& [number, pack] : packs_) {
      if (!pack.is_indexed) scan(number);
    }
  }
  std::vector<Hash> absent;
  const bool is_all_indexed = is_listed_ && std::ranges::all_of(packs_, [](const auto& entry) {
                                return entry.second.is_indexed;
                              });
  const bool has_any_vanished =
      std::ranges::any_of(packs_, [](const auto& entry) { return entry.second.has_vanished; });
  for (const Hash hash : hashes) {
    in_doubt_.erase(hash);
    missed_.erase(hash);
    if (holds(hash)) continue;
    absent.push_back(hash);
    if (index_.contains(hash) || !is_all_indexed) in_doubt_.insert(hash);
    if (has_any_vanished) missed_.insert(hash);
  }
  return absent;
}

bool PackSet::sync() {
  ++syncs_;
  bool ok = claim_directory() && mark_run() && sync_names();
  for (auto& [number, pack] : packs_) ok = ok && sync_pack(number, pack);
  if (!ok) drop_unsynced();
  notice_losses();  // last, to see whatever was deleted while the disk worked
  ok = std::exchange(damaged_, {}).empty() && ok;
  return !std::exchange(lost_blobs_, false) && ok;
}

void PackSet::keep_only(const std::vector<Hash>& hashes) {
  notice_returns();
  if (std::ranges::any_of(hashes, [&](Hash hash) { return in_doubt_.contains(hash); })) return;
  in_doubt_.clear();
  const std::set<Hash> missed = std::exchange(missed_, {});
  Index kept(std::min(hashes.size(), index_.size()));
  std::map<PackNumber, std::uint64_t> live_bytes;
  for (const Hash hash : hashes) {
    if (missed.contains(hash)) missed_.insert(hash);
    auto entry = index_.extract(hash);
    if (!entry) continue;
    live_bytes[entry.mapped().pack] += pack_header_bytes + entry.mapped().extent.bytes;
    kept.insert(std::move(entry));
  }
  index_ = std::move(kept);
  if (!claim_directory()) return;  // the packs that are there now are not ours to delete
  read_some_back(hashes);

  // What is written from now on will become garbage later than what this pack holds, so it gets a
  // pack of its own. A small pack is continued, since a new file costs one more wait for the disk
  // in every commit.
  const std::uint64_t small_bytes = full_pack_bytes_ / 16;
  if (growing_ && packs_.at(*growing_).bytes >= small_bytes) growing_.reset();

  std::vector<PackNumber> dead;
  std::vector<PackNumber> sparse;
  std::uint64_t wasted_bytes = 0;
  std::uint64_t moving_bytes = 0;
  for (const auto& [number, pack] : packs_) {
    if (pack.has_vanished) continue;
    const std::uint64_t live = live_bytes[number];
    if (live == 0) {
      dead.push_back(number);
    } else if (live < pack.bytes / 2 && number != growing_ && moving_bytes < full_pack_bytes_) {
      sparse.push_back(number);
      moving_bytes += live;
      wasted_bytes += pack.bytes - live;
    }
  }
  for (const PackNumber number : dead) delete_pack(number);
  if (wasted_bytes >= full_pack_bytes_) compact(sparse);
}

Path PackSet::path_of(PackNumber number) const { return dir_ / numbered_name(pack_prefix, number); }

// Makes the directory and takes its lock, again if they were deleted.
bool PackSet::claim_directory() {
  if (lock_.is_held()) return true;
  path_synced_ = names_synced_ = false;
  lock_ = make_private_directory(dir_) ? Lock(dir_ / "lock") : Lock();
  return static_cast<bool>(lock_);
}

std::optional<PackSet::PackNumber> PackSet::create_pack() {
  if (!claim_directory()) return std::nullopt;
  for (;;) {
    const PackNumber number = next_pack_++;
    File file(path_of(number), O_WRONLY | O_CREAT | O_EXCL);
    if (!file && errno == EEXIST) continue;
    const auto status = file.status();
    if (!status) return std::nullopt;
    packs_[number] = Pack{.identity = *status, .writer = std::move(file)};
    names_synced_ = false;
    return number;
  }
}

// Call it only when the index has no blob in this pack.
void PackSet::delete_pack(PackNumber number) {
  if (growing_ == number) growing_.reset();
  if (last_read_.first == number) last_read_ = {};
  packs_.erase(number);
  ::unlink(through_held(path_of(number)).c_str());
}

void PackSet::forget_beyond(PackNumber number, std::uint64_t bytes) {
  std::erase_if(index_, [&](const auto& entry) {
    const Place& place = entry.second;
    return place.pack == number && place.extent.offset + place.extent.bytes > bytes;
  });
  if (growing_ == number) growing_.reset();
  Pack& pack = packs_.at(number);
  pack.bytes = bytes;
  pack.synced_bytes = std::min(pack.synced_bytes, bytes);
}

// Someone may have deleted the pack, cut it short, written to it, or put another file in its place.
void PackSet::notice_loss(PackNumber number) {
  Pack& pack = packs_.at(number);
  const auto found = status_of(path_of(number));
  if (!found && errno != ENOENT && errno != ENOTDIR && errno != ESTALE) {
    lost_blobs_ = true;  // in doubt: confirm nothing, and forget nothing
    return;
  }
  const bool same = found && found->same_file(pack.identity);
  if (same && found->bytes >= pack.bytes) {
    if (std::exchange(pack.identity.modified_ns, found->modified_ns) == found->modified_ns) return;
    std::vector<Hash> suspects;
    for (const auto& [hash, place] : index_) {
      if (place.pack == number) suspects.push_back(hash);
    }
    for (const Hash hash : suspects) read_back(hash);
    return;
  }
  if (pack.bytes > 0) lost_blobs_ = true;
  if (last_read_.first == number) last_read_ = {};
  forget_beyond(number, found ? std::min(found->bytes, pack.bytes) : 0);
  if (same) return;
  // Another file under the pack's name may still hold our blobs, but each must be verified again.
  pack = Pack{.identity = found.value_or(FileStatus{}), .bytes = pack.bytes, .inherited = true};
  pack.has_vanished = !found;
  if (!found) return;
  names_synced_ = false;
  for (auto& [hash, place] : index_) {
    if (place.pack == number) place.trusted_before_sync = 0;
  }
}

void PackSet::notice_losses() {
  for (const auto& [number, pack] : packs_) {
    if (pack.bytes > 0) notice_loss(number);
  }
}

// A pack that returns is like one that an earlier process has left.
void PackSet::notice_returns() {
  for (auto& [number, pack] : packs_) {
    const auto found = pack.has_vanished ? status_of(path_of(number)) : std::nullopt;
    if (!found || !found->regular) continue;
    pack = Pack{.identity = *found, .bytes = found->bytes, .inherited = true};
    names_synced_ = false;
    scan(number);
    std::erase_if(missed_, [&, is_indexed = pack.is_indexed](Hash hash) {
      if (is_indexed && !index_.contains(hash)) return false;
      in_doubt_.insert(hash);
      return true;
    });
  }
}

// Nobody has asked for the blob, so the next sync must tell of its loss, unless it is put again.
void PackSet::read_back(Hash hash) {
  const auto found = index_.find(hash);
  if (found != index_.end() && found->second.is_vouched_for && !read(hash)) damaged_.insert(hash);
}

// Damage that leaves no trace on a file is found only by reading. So each commit reads the next few
// of the blobs that were kept from earlier ones.
void PackSet::read_some_back(const std::vector<Hash>& hashes) {
  constexpr std::uint64_t max_bytes = 4 << 20;
  constexpr std::uint64_t overhead_bytes = 16 << 10;
  std::uint64_t bytes = 0;
  for (std::size_t left = hashes.size(); left > 0 && bytes < max_bytes; --left) {
    const auto found = index_.find(hashes[next_read_back_++ % hashes.size()]);
    if (found == index_.end() || syncs_ < found->second.trusted_before_sync) continue;
    bytes += found->second.extent.bytes + overhead_bytes;
    read_back(found->first);
  }
}

bool PackSet::holds(Hash hash) {
  const auto found = index_.find(hash);
  return found != index_.end() && (syncs_ < found->second.trusted_before_sync || read(hash));
}

std::optional<Blob> PackSet::read(Hash hash) {
  const auto found = index_.find(hash);
  if (found == index_.end()) return std::nullopt;
  Place& place = found->second;
  if (last_read_.first != place.pack) {
    File file(path_of(place.pack), O_RDONLY);
    if (!file) return std::nullopt;  // which says nothing against the blob: descriptors run out
    last_read_ = {place.pack, std::move(file)};
  }
  auto bytes = last_read_.second.read(place.extent.offset, place.extent.bytes);
  if (!bytes) {  // nor does this: the disk, or its server, may work again
    place.trusted_before_sync = 0;
    last_read_ = {};
    return std::nullopt;
  }
  Blob blob{hash, std::move(*bytes), place.extent.checksum};
  if (!blob.is_intact()) {
    index_.erase(found);
    return std::nullopt;
  }
  place.is_vouched_for = true;
  return blob;
}

bool PackSet::append(std::span<const Blob> blobs) {
  const PackNumber number = *growing_;
  Pack& pack = packs_.at(number);
  const auto extents = append_to_pack(pack.writer, pack.bytes, blobs);
  if (!extents) {
    growing_.reset();
    pack.writer.truncate(pack.bytes);  // gives the room back
    if (pack.bytes == 0) delete_pack(number);
    return false;
  }
  for (const Extent& extent : *extents) {
    index_[extent.hash] = Place{number, extent, syncs_ + 2, true};  // as Store::lacking promises
    pack.bytes = extent.offset + extent.bytes;
    damaged_.erase(extent.hash);
    in_doubt_.erase(extent.hash);
    missed_.erase(extent.hash);
  }
  pack.identity = pack.writer.status().value_or(pack.identity);
  return true;
}

bool PackSet::sync_pack(PackNumber number, Pack& pack) {
  if (pack.synced_bytes < pack.bytes) {
    const bool ok = pack.inherited ? File(path_of(number), O_RDONLY).sync() : pack.writer.sync();
    if (!ok) return false;
    pack.synced_bytes = pack.bytes;
  }
  if (number != growing_) pack.writer = {};
  return true;
}

// It is looked for each time, since the store may have been wiped.
bool PackSet::mark_run() {
  if (!run_ || status_of(run_mark(dir_, *run_))) return true;
  names_synced_ = false;
  return static_cast<bool>(File(run_mark(dir_, *run_), O_WRONLY | O_CREAT));
}

bool PackSet::sync_names() {
  path_synced_ = path_synced_ || sync_ancestors(dir_);
  names_synced_ = names_synced_ || sync_directory(dir_);
  return path_synced_ && names_synced_;
}

// After a failed sync, the kernel may go on serving pages that never reached the disk, and a second
// sync would succeed without writing them.
void PackSet::drop_unsynced() {
  for (auto& [number, pack] : packs_) {
    if (pack.synced_bytes == pack.bytes) continue;
    if (pack.inherited) {
      // An earlier process may have confirmed these blobs as saved, so they stay. Their cached
      // pages are dropped, so that reading them shows what the disk really has.
      ::posix_fadvise(File(path_of(number), O_RDONLY).fd(), 0, 0, POSIX_FADV_DONTNEED);
    } else {
      pack.writer.truncate(pack.synced_bytes);
      forget_beyond(number, pack.synced_bytes);
    }
  }
}

// The sparse packs go only once their live blobs are durable in a new one. A crash in between
// leaves both, which `load` accepts.
void PackSet::compact(const std::vector<PackNumber>& sparse) {
  std::vector<Place> moving;
  for (const auto& [hash, place] : index_) {
    if (std::ranges::binary_search(sparse, place.pack)) moving.push_back(place);
  }
  std::ranges::sort(moving, {},
                    [](const Place& at) { return std::pair(at.pack, at.extent.offset); });
  std::vector<Blob> blobs;
  for (const Place& place : moving) {
    const Hash hash = place.extent.hash;
    if (auto blob = read(hash)) {
      blobs.push_back(std::move(*blob));
    } else if (index_.contains(hash)) {
      return;  // not known to be damaged, so it must not go
    } else if (place.is_vouched_for) {
      damaged_.insert(hash);
    }
  }

  const auto number = create_pack();
  if (!number) return;
  Pack& pack = packs_.at(*number);
  const auto extents = append_to_pack(pack.writer, 0, blobs);
  if (extents && !extents->empty()) pack.bytes = extents->back().offset + extents->back().bytes;
  pack.identity = pack.writer.status().value_or(pack.identity);
  if (!extents || !sync_names() || !sync_pack(*number, pack)) return delete_pack(*number);
  for (const Extent& extent : *extents) index_[extent.hash] = Place{*number, extent, 0, true};
  for (const PackNumber old : sparse) delete_pack(old);
}

}  // namespace bw::storage
