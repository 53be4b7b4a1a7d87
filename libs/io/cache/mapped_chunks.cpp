#include "io/cache/mapped_chunks.hpp"

namespace bw::io {
namespace {

// Copying a smaller chunk costs less than the system calls.
constexpr std::int64_t min_mapped_bytes = 256 << 10;

// A narrow block would map whole rows, as would the workers beside it. They had better share a
// copy.
constexpr std::int64_t max_mapped_per_used_byte = 5;

// Mapped pages count as the worker's memory, and each mapping may hold a descriptor.
constexpr std::int64_t max_in_use_bytes = 256 << 20;
constexpr std::int64_t max_released_bytes = 16 << 20;
constexpr std::size_t max_in_use_count = 512;
constexpr std::size_t max_released_count = 64;

}  // namespace

bool MappedChunks::is_wide_enough(const ChunkPart& part) {
  const std::int64_t used_bytes = part.box.cells() * part.chunk.array->encoding().cell_bytes();
  return part.span_bytes() <= max_mapped_per_used_byte * used_bytes;
}

Cells MappedChunks::find(const ChunkPart& part, BlockId reader) {
  const auto found = by_key_.find(key_of(part.chunk));
  if (found == by_key_.end()) return nullptr;
  const std::shared_ptr<FileMapping> mapping = found->second->mapping;
  if (!mapping->prepare(part.offset, part.span_bytes())) return nullptr;
  found->second->readers.insert(reader);
  move_to_back(found->second, /*is_released=*/false);
  return {mapping, mapping->data() + part.offset};
}

Cells MappedChunks::add(const ChunkPart& part, BlockId reader) {
  const Chunk& chunk = part.chunk;
  if (chunk.array->decoded_bytes() < min_mapped_bytes || by_key_.contains(key_of(chunk)))
    return nullptr;
  const ChunkLocation location = chunk.array->locate_cells(chunk.index);
  if (!location.file) return nullptr;
  const std::int64_t bytes = chunk.range_bytes > 0 ? chunk.range_bytes : location.bytes;
  auto mapping = FileMapping::map(location.file, location.offset + chunk.range_offset, bytes);
  if (!mapping) return nullptr;
  shorten(in_use_, std::min(max_in_use_bytes, share_bytes_ / 4 * 3), max_in_use_count);
  in_use_.oldest_first.push_back({key_of(chunk), std::move(mapping), bytes});
  in_use_.bytes += bytes;
  by_key_[key_of(chunk)] = std::prev(in_use_.oldest_first.end());
  return find(part, reader);
}

void MappedChunks::release(const Chunk& chunk, BlockId reader) {
  const auto found = by_key_.find(key_of(chunk));
  if (found == by_key_.end()) return;
  found->second->readers.erase(reader);
  if (!found->second->readers.empty()) return;
  move_to_back(found->second, /*is_released=*/true);
  shorten(released_, std::min(max_released_bytes, share_bytes_ / 4), max_released_count);
}

void MappedChunks::move_to_back(std::list<Mapped>::iterator mapped, bool is_released) {
  Queue& from = std::exchange(mapped->is_released, is_released) ? released_ : in_use_;
  Queue& to = is_released ? released_ : in_use_;
  to.oldest_first.splice(to.oldest_first.end(), from.oldest_first, mapped);
  from.bytes -= mapped->bytes;
  to.bytes += mapped->bytes;
}

void MappedChunks::shorten(Queue& queue, std::int64_t max_bytes, std::size_t max_count) {
  while (queue.bytes > max_bytes || queue.oldest_first.size() > max_count) {
    queue.bytes -= queue.oldest_first.front().bytes;
    by_key_.erase(queue.oldest_first.front().key);
    queue.oldest_first.pop_front();
  }
}

}  // namespace bw::io
