#include "storage/store/store_reader.hpp"

#include <fcntl.h>

namespace bw {

using namespace storage;

// The owner may move the blob to a new pack after it has been found, so this tries twice.
std::optional<Bytes> StoreReader::read(Hash hash) {
  std::optional<Bytes> blob = read_known(hash);
  for (int tries = 2; !blob && tries > 0 && scan(); --tries) blob = read_known(hash);
  return blob;
}

void StoreReader::forget() {
  places_.clear();
  scanned_.clear();
}

std::optional<Bytes> StoreReader::read_known(Hash hash) {
  for (auto [place, end] = places_.equal_range(hash); place != end; place = places_.erase(place)) {
    const File pack(*place->second.pack, O_RDONLY);
    if (std::optional<Bytes> blob = read_extent(pack, place->second.extent)) return blob;
  }
  return std::nullopt;
}

bool StoreReader::scan() {
  const std::size_t known = places_.size();
  for (const Path& store : stores_) {
    for (const std::uint64_t number : packs_in(store)) {
      auto& [path, scanned] =
          *scanned_.try_emplace(store / numbered_name(pack_prefix, number)).first;
      const std::optional<FileStatus> status = status_of(path);
      if (!status || std::exchange(scanned.file_bytes, status->bytes) == status->bytes) continue;
      for (const Extent& extent : scan_pack(File(path, O_RDONLY), scanned.sound_bytes)) {
        places_.emplace(extent.hash, Place{&path, extent});
        scanned.sound_bytes = extent.offset + extent.bytes;
      }
    }
  }
  return places_.size() > known;
}

}  // namespace bw
