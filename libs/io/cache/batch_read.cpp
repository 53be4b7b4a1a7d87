#include "io/cache/batch_read.hpp"

#include <algorithm>

#include "base/require.hpp"
#include "base/threads.hpp"

namespace bw::io {
namespace {

using Clock = std::chrono::steady_clock;
using Entry = SharedChunks::Entry;
using Lock = SharedChunks::Lock;
using Priority = SharedChunks::Priority;
using State = ChunkState;

// Chunks that are close in a file are read together, along with what lies between them, such as a
// node of the index. A gap may also be another machine's chunks, so it must be a small share.
constexpr std::int64_t max_gap_bytes = 64 << 10;
constexpr std::int64_t min_bytes_per_gap_byte = 12;

// An uncompressed chunk of this size is read straight into its place. A smaller one is read along
// with its neighbors, and then copied.
constexpr std::int64_t min_direct_bytes = 256 << 10;

bool is_read_directly(const Chunk& chunk) {
  const StoredArray& array = *chunk.array;
  return array.is_in_memory() || chunk.range_bytes > 0 ||
         (!array.is_compressed() && array.decoded_bytes() >= min_direct_bytes);
}

// A claimed chunk on its way from storage.
struct Read {
  const Chunk* chunk = nullptr;
  Entry* entry = nullptr;
  ChunkLocation location{};

  bool is_plain = false;   // The bytes are the cells, and go straight to their place.
  bool is_mapped = false;  // It counts as stored at once, and whoever decodes it maps the bytes.

  bool is_direct() const { return location.bytes == 0; }  // also if it was never written
  Buffer buffer() const { return is_plain ? entry->cells.first(location.bytes) : entry->stored; }

  bool follows(const Read& before) const {
    const std::int64_t gap = location.offset - before.location.offset - before.location.bytes;
    return location.file->path() == before.location.file->path() && gap >= 0 &&
           gap <= std::min(max_gap_bytes, location.bytes / min_bytes_per_gap_byte);
  }
};

Entry& claimed(SharedChunks& shared, const Chunk& chunk) {
  const Lock lock(shared.monitor);
  Entry* entry = shared.table.find(key_of(chunk));
  BW_REQUIRE(entry != nullptr && entry->state() == State::reading);
  return *entry;
}

// Allocates room for both the decoded cells and the stored bytes. Otherwise stored chunks could
// fill the memory and leave none in which to decode them. If there is no room, the chunk is
// deferred. The cells come first, since finding the size of the stored bytes may open a file. Those
// may then use the reserve.
bool locate_and_allocate(SharedChunks& shared, Read& read) {
  Entry& entry = *read.entry;
  Lock lock(shared.monitor);
  entry.is_compressed = read.chunk->array->is_compressed();
  entry.cells = shared.allocate(lock, read.chunk->decoded_bytes(), Priority::ahead);
  if (!entry.cells.empty() && !is_read_directly(*read.chunk)) {
    lock.unlock();
    read.location = read.chunk->array->locate(read.chunk->index);
    read.is_mapped = read.chunk->array->inflates_from_page_cache(read.location);
    if (read.is_mapped) return true;
    lock.lock();
    entry.skipped_codecs = read.location.skipped_codecs;
    if (!read.is_direct())
      entry.stored = shared.allocate(lock, read.location.bytes, Priority::reserve);
  } else if (!entry.cells.empty() && read.chunk->array->is_remote()) {
    lock.unlock();  // Its request is to go out along with the others.
    read.location = read.chunk->array->locate_cells(read.chunk->index);
    read.is_plain = read.location.file != nullptr;
    if (read.is_plain && read.chunk->range_bytes > 0) {
      read.location.offset += read.chunk->range_offset;
      read.location.bytes = read.chunk->range_bytes;
    }
    return true;
  }
  const bool has_room = read.is_direct() ? !entry.cells.empty() : !entry.stored.empty();
  if (!has_room) shared.settle(entry, State::deferred);
  return has_room;
}

void load_directly(SharedChunks& shared, const Read& read) {
  shared.prepare(read.entry->cells);
  const Clock::time_point start = Clock::now();
  read.chunk->load(read.entry->cells);
  const Lock lock(shared.monitor);
  read.entry->cost = Clock::now() - start;
  shared.settle(*read.entry, State::ready);
}

void finish_group(SharedChunks& shared, std::span<const Read> group,
                  std::chrono::nanoseconds cost) {
  const Lock lock(shared.monitor);
  for (const Read& read : group) {
    read.entry->cost = cost / group.size();
    shared.settle(*read.entry, read.is_plain ? State::ready : State::stored);
  }
  shared.monitor.announce_arrivals(static_cast<int>(group.size()));
}

// Each group lies close together in one file.
void read_groups(SharedChunks& shared, std::span<const std::span<const Read>> groups) {
  const auto has_gaps = [](std::span<const Read> group) { return group.size() > 1; };
  std::vector<std::byte> gaps(std::ranges::any_of(groups, has_gaps) ? max_gap_bytes : 0);
  std::vector<InputFile::Range> ranges;
  for (const std::span<const Read> group : groups) {
    std::int64_t end = group[0].location.offset;
    ranges.push_back({group[0].location.file.get(), end});
    for (const Read& read : group) {
      if (read.location.offset > end)
        ranges.back().outs.emplace_back(gaps.data(), read.location.offset - end);
      shared.prepare(read.buffer());
      ranges.back().outs.push_back(read.buffer());
      end = read.location.offset + read.location.bytes;
    }
  }
  std::vector<std::span<const Read>> singles;  // to find which chunks of a bad group are bad
  Clock::time_point start = Clock::now();
  InputFile::read_all(ranges, [&](std::size_t i, bool is_last, const std::exception_ptr& error) {
    ++shared.counts.read_steps;
    if (!is_last) return;
    const Clock::time_point before = std::exchange(start, Clock::now());
    if (!error) return finish_group(shared, groups[i], start - before);
    for (const Read& read : groups[i]) {
      groups[i].size() > 1 && is_bad_input(error) ? void(singles.emplace_back(&read, 1))
                                                  : shared.fail(*read.entry, error);
    }
  });
  if (!singles.empty()) read_groups(shared, singles);
}

}  // namespace

std::vector<Chunk> read_batch(SharedChunks& shared, std::span<const Chunk> chunks) noexcept {
  enum class Next : std::uint8_t { nothing, defer, read };
  std::vector<Read> all(chunks.size());
  std::vector<Next> next(chunks.size());
  const bool is_slow = !chunks.empty() && chunks[0].array->asks_store_to_locate();
  in_parallel(chunks.size(), is_slow ? chunks.size() : 1, [&](std::size_t i) {
    Read& read = all[i] = {&chunks[i], &claimed(shared, chunks[i])};
    try {
      if (!locate_and_allocate(shared, read)) {
        next[i] = Next::defer;
      } else if (read.is_mapped) {
        finish_group(shared, {&read, 1}, {});
      } else if (read.is_direct()) {
        load_directly(shared, read);
      } else {
        next[i] = Next::read;
      }
    } catch (...) {
      shared.fail(*read.entry, std::current_exception());
    }
  });
  std::vector<Read> reads;
  std::vector<Chunk> deferred;
  for (std::size_t i = 0; i < chunks.size(); ++i) {
    if (next[i] == Next::defer) deferred.push_back(chunks[i]);
    if (next[i] == Next::read) reads.push_back(std::move(all[i]));
  }
  std::ranges::sort(reads, {}, [](const Read& read) {
    return std::tie(read.location.file->path(), read.location.offset);
  });
  std::vector<std::span<const Read>> groups;
  for (std::span<const Read> rest = reads; !rest.empty();
       rest = rest.subspan(groups.back().size())) {
    std::size_t count = 1;
    while (count < rest.size() && rest[count].follows(rest[count - 1])) ++count;
    groups.push_back(rest.first(count));
  }
  read_groups(shared, groups);
  return deferred;
}

}  // namespace bw::io
