#include "io/formats/zarr_chunks.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "io/data_type.hpp"
#include "io/formats/zarr_copies.hpp"
#include "io/index_cache.hpp"
#include "io/remote/chunk_listing.hpp"
#include "io/reorder.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t entry_bytes = 16;  // an offset and a size

using Open = std::shared_ptr<const InputFile> (*)(const std::string& path);

// Null if there is no such file. `open` is used unless the array has been listed.
std::shared_ptr<const InputFile> find_file(const std::string& directory, const std::string& key,
                                           std::uint64_t opening, Open open) {
  const std::string path = directory + "/" + key;
  const auto listing = objects::is_url(path) ? ChunkListing::of(directory, opening) : nullptr;
  if (!listing) return open(path);
  const std::optional<FileVersion> version = listing->find(key);
  return version ? InputFile::open_cached(path, *version) : nullptr;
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

ChunkLocation locate_in_shard(const std::string& directory, const ZarrChunks& chunks,
                              const Coords& position, std::uint64_t array, std::uint64_t opening) {
  static auto& indexes = *new IndexCache<ShardIndex>(256);
  const ZarrChunks::Shards& shards = *chunks.shards;
  Coords shard = position;
  Coords within = position;
  for (int axis = 0; axis < position.size(); ++axis) {
    shard[axis] /= shards.chunks[axis];
    within[axis] %= shards.chunks[axis];
  }
  const std::string key = zarr_key(chunks, shard);
  const std::string path = directory + "/" + key;
  const std::shared_ptr<const ShardIndex> index =
      indexes.get(array, XXH3_64bits(path.data(), path.size()), [&] {
        return read_shard_index(find_file(directory, key, opening, InputFile::open_and_cache),
                                shards);
      });
  check_zarr_copy(directory, path);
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

std::string zarr_key(const ZarrChunks& chunks, const Coords& position) {
  if (chunks.is_scalar) return chunks.prefix.empty() ? "0" : "c";
  return fmt::format("{}{}", chunks.prefix, fmt::join(position, std::string(1, chunks.separator)));
}

ChunkLocation locate_zarr_chunk(const std::string& directory, const ZarrChunks& chunks,
                                const Coords& position, std::uint64_t array,
                                std::uint64_t opening) {
  ChunkLocation location;
  if (chunks.shards) {
    location = locate_in_shard(directory, chunks, position, array, opening);
  } else {
    const std::string key = zarr_key(chunks, position);
    if (const auto file = find_file(directory, key, opening, InputFile::open_if_present))
      location = {file, 0, file->size()};
    check_zarr_copy(directory, directory + "/" + key);
  }
  // An absent chunk is the fill value, but not if this machine cannot see the array at all.
  static auto& directories = *new IndexCache<FileStamp>(256);
  if (!location.file && !objects::is_url(directory))
    directories.get(array, 0, [&] { return InputFile::open(directory)->stamp(); });
  return location;
}

}  // namespace bw::io
