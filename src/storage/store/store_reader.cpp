#include "storage/store/store_reader.hpp"

#include <fcntl.h>

namespace bw {

using namespace storage;

std::optional<Bytes> StoreReader::read(Hash hash) {
  std::optional<Blob> blob = read_blob(hash);
  return blob ? std::optional(std::move(blob->bytes)) : std::nullopt;
}

// The owner may move the blob to a new pack after it has been found, so this tries twice.
std::optional<Blob> StoreReader::read_blob(Hash hash) {
  std::optional<Blob> blob = read_known(hash);
  for (int tries = 2; !blob && tries > 0 && scan(); --tries) blob = read_known(hash);
  return blob;
}

void StoreReader::forget() {
  places_.clear();
  scanned_.clear();
}

std::optional<Blob> StoreReader::read_known(Hash hash) {
  for (auto [place, end] = places_.equal_range(hash); place != end; place = places_.erase(place)) {
    auto& [path, scanned] = *place->second.pack;
    const File pack(path, O_RDONLY);
    std::optional<Bytes> blob = read_extent(pack, place->second.extent);
    if (!blob) continue;
    scanned.read_bytes += pack_header_bytes + blob->size();
    drop_from_cache(pack, scanned);
    return Blob{hash, std::move(*blob), place->second.extent.checksum};
  }
  return std::nullopt;
}

// Blobs are read once, so a pack that has nearly all been read gives its pages back for the next
// blobs that arrive. On a virtual machine, fresh pages took a fifth of the writer's time.
void StoreReader::drop_from_cache(const File& pack, Scanned& scanned) {
  constexpr std::uint64_t min_drop_bytes = 8 << 20;
  constexpr std::uint64_t max_unread_bytes = 1 << 20;
  if (scanned.read_bytes + max_unread_bytes < scanned.sound_bytes ||
      scanned.sound_bytes < scanned.dropped_bytes + min_drop_bytes) {
    return;
  }
  scanned.dropped_bytes = scanned.sound_bytes;
  ::posix_fadvise(pack.fd(), 0, static_cast<off_t>(scanned.sound_bytes - max_unread_bytes),
                  POSIX_FADV_DONTNEED);
}

bool StoreReader::scan() {
  const std::size_t known = places_.size();
  for (const Path& store : stores_) {
    for (const std::uint64_t number : packs_in(store)) {
      const auto pack = scanned_.try_emplace(store / numbered_name(pack_prefix, number)).first;
      auto& [path, scanned] = *pack;
      const std::optional<FileStatus> status = status_of(path);
      if (!status || std::exchange(scanned.file_bytes, status->bytes) == status->bytes) continue;
      for (const Extent& extent : scan_pack(File(path, O_RDONLY), scanned.sound_bytes)) {
        places_.emplace(extent.hash, Place{pack, extent});
        scanned.sound_bytes = extent.offset + extent.bytes;
      }
    }
  }
  return places_.size() > known;
}

}  // namespace bw
