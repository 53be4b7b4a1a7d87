#include "io/formats/zarr_chunks.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/arithmetic.hpp"
#include "io/data_type.hpp"
#include "io/formats/chunk_listing.hpp"
#include "io/index_cache.hpp"
#include "io/machine_memo.hpp"
#include "io/reorder.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t entry_bytes = 16;  // an offset and a size

// Null if there is no such file. Without a listing, that is believed only if the array's metadata
// can be seen between two looks.
std::shared_ptr<const InputFile> find_file(const Storage& storage, const std::string& key,
                                           const ChunkListing* listing) {
  if (listing != nullptr) return listing->open(key);
  const std::string path = storage.directory + "/" + key;
  if (auto file = InputFile::open_if_present(path)) return file;
  InputFile::open(storage.directory + "/" + storage.document);
  refuse_dangling_links(storage.directory, key);
  return InputFile::open_if_present(path);
}

struct ShardIndex {
  std::optional<FileVersion> version;  // none if there is no such shard
  std::string entries;
};

ShardIndex read_shard_index(const std::shared_ptr<const InputFile>& file,
                            const ZarrChunks::Shards& shards) {
  if (!file) return {};
  const std::int64_t bytes =
      shards.chunks.product() * entry_bytes + (shards.index_has_checksum ? 4 : 0);
  if (file->size() < bytes) file->damaged("it is shorter than its index, so it is truncated");
  ShardIndex index{file->version(), std::string(bytes, '\0')};
  file->read(shards.index_at_end ? file->size() - bytes : 0,
             std::as_writable_bytes(std::span(index.entries)));
  try {
    if (shards.index_has_checksum) verify_crc32c(std::as_bytes(std::span(index.entries)));
  } catch (const Malformed& error) {
    file->damaged(fmt::format("its index is truncated or damaged: {}", error.what()));
  }
  return index;
}

ChunkLocation locate_in_shard(const Storage& storage, const Coords& position, std::uint64_t array,
                              const ChunkListing* listing) {
  static auto& indexes = *new IndexCache<ShardIndex>(256);
  const auto& chunks = std::get<ZarrChunks>(storage.chunks);
  const ZarrChunks::Shards& shards = *chunks.shards;
  Coords shard = position;
  Coords within = position;
  for (int axis = 0; axis < position.size(); ++axis) {
    shard[axis] /= shards.chunks[axis];
    within[axis] %= shards.chunks[axis];
  }
  const std::string key = zarr_key(chunks, shard);
  const std::string path = storage.directory + "/" + key;
  // What a script saw of a shard before the job must not count in the job, or in its workers.
  const Bytes place = to_bytes(path, getpid(), listing != nullptr ? listing->stamp() : FileStamp());
  const auto read = [&] {
    return to_bytes(read_shard_index(find_file(storage, key, listing), shards));
  };
  const std::shared_ptr<const ShardIndex> index =
      indexes.get(array, XXH3_64bits(place.data(), place.size()), [&] {
        const bool is_pinned = listing != nullptr && objects::is_url(path);
        return from_bytes<ShardIndex>(
            is_pinned ? once_on_machine(array, XXH3_64bits(key.data(), key.size()), read) : read());
      });
  if (!index->version) return {};
  const std::string_view entry =
      std::string_view(index->entries).substr(index_of(within, shards.chunks) * entry_bytes);
  const auto number = shards.index_is_big_endian ? big_endian : little_endian;
  const std::uint64_t offset = number(entry.substr(0, 8));
  const std::uint64_t bytes = number(entry.substr(8, 8));
  if (offset == UINT64_MAX && bytes == UINT64_MAX) return {};
  return {InputFile::open_cached(path, *index->version), static_cast<std::int64_t>(offset),
          static_cast<std::int64_t>(bytes)};
}

}  // namespace

void refuse_dangling_links(const std::string& directory, std::string key) {
  struct stat about {};
  while (lstat((directory + "/" + key).c_str(), &about) != 0) {
    if (key.find('/') == std::string::npos) return;
    key.erase(key.rfind('/'));
  }
  if (S_ISLNK(about.st_mode)) InputFile::open(directory + "/" + key);
}

std::string zarr_key(const ZarrChunks& chunks, const Coords& position) {
  if (chunks.is_scalar) return chunks.prefix.empty() ? "0" : "c";
  std::vector<std::int64_t> all(position.begin(), position.end());
  for (const int axis : chunks.surplus_axes) all.insert(all.begin() + axis, 0);
  if (chunks.merged) all = chunks.merged->unmerged(std::move(all));
  return fmt::format("{}{}", chunks.prefix, fmt::join(all, std::string(1, chunks.separator)));
}

std::vector<std::string> zarr_keys(const Storage& storage, std::int64_t most) {
  const auto& chunks = std::get<ZarrChunks>(storage.chunks);
  Coords counts = storage.shape;
  for (int axis = 0; axis < counts.size(); ++axis) {
    counts[axis] = divide_up(counts[axis], storage.chunk_shape[axis] *
                                               (chunks.shards ? chunks.shards->chunks[axis] : 1));
  }
  std::vector<std::string> keys;
  const std::int64_t step = std::max<std::int64_t>(divide_up(counts.product(), most), 1);
  for (std::int64_t i = 0; i < counts.product(); i += step)
    keys.push_back(zarr_key(chunks, cell_of(i, counts)));
  std::ranges::sort(keys);
  return keys;
}

ChunkLocation locate_zarr_chunk(const Storage& storage, const Coords& position, std::uint64_t array,
                                std::uint64_t opening) {
  const auto& chunks = std::get<ZarrChunks>(storage.chunks);
  const auto listing = ChunkListing::of(storage.directory, opening);
  if (chunks.shards) return locate_in_shard(storage, position, array, listing.get());
  const auto file = find_file(storage, zarr_key(chunks, position), listing.get());
  return {file, 0, file ? file->size() : 0};
}

}  // namespace bw::io
