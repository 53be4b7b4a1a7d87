#include "io/cache/shared_chunks.hpp"

#include <algorithm>
#include <blockwork/errors.hpp>
#include <ranges>
#include <thread>

#include "base/require.hpp"

namespace bw::io {
namespace {

constexpr std::size_t max_searched_chunks = 64;  // for one that this process can decode

// A job that needs no more than this is spared the cost of huge pages.
constexpr std::size_t small_page_bytes = 7 << 20;

}  // namespace

EventCount::Topics topic_of(const ChunkKey& key) {
  constexpr std::uint64_t golden_ratio = 0x9e3779b97f4a7c15;
  return 1U << ((key.array + key.index) * golden_ratio >> 59);
}

bool is_bad_input(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const std::exception& thrown) {
  return dynamic_cast<const BadInput*>(&thrown) != nullptr;
}

struct SharedChunks::Header {
  // The first process to come makes it. The memory's first word says how far that has got.
  static Header& in(Buffer memory, std::size_t disk_bytes) {
    enum Stage : int { zeros, being_made, made };
    constexpr std::size_t offset = 64;
    static_assert(offset + sizeof(Header) <= overhead_bytes - ChunkTable::index_bytes);
    const std::atomic_ref stage(*reinterpret_cast<int*>(memory.data()));
    if (int expected = zeros; stage.compare_exchange_strong(expected, being_made)) {
      const Buffer index = memory.first(overhead_bytes).last(ChunkTable::index_bytes);
      new (&memory[offset]) Header{.table = {index, memory.subspan(overhead_bytes), disk_bytes}};
      stage = made;
    }
    while (stage != made) std::this_thread::yield();
    return *std::launder(reinterpret_cast<Header*>(&memory[offset]));
  }

  SharedMonitor monitor{};
  ChunkTable table;
  Counts counts{};
};

SharedChunks::SharedChunks(Buffer memory, detail::SpillSpace spill_space, FindArray find)
    : SharedChunks(Header::in(memory, spill_space.max_bytes), memory, spill_space.descriptor,
                   find) {}

SharedChunks::SharedChunks(Header& header, Buffer memory, int spill_descriptor, FindArray find)
    : monitor(header.monitor),
      table(header.table),
      counts(header.counts),
      find_array(find),
      spilled_(spill_descriptor),
      huge_pages_(memory, overhead_bytes + small_page_bytes) {}

// A stored chunk that this process can decode, or null. It cannot decode those of an array that
// only another worker has opened.
SharedChunks::Entry* SharedChunks::next_stored(Chunk& chunk) const {
  for (Entry* entry : table.stored() | std::views::take(max_searched_chunks)) {
    chunk = {find_array(entry->key().array), entry->key().index};
    if (chunk.array) return entry;
  }
  return nullptr;
}

// Chunks that are on their way can be spilled once they are decoded. Waiting for that costs less
// than evicting them, or than decoding a chunk that nobody else will see.
bool SharedChunks::is_room_coming(std::size_t bytes) const {
  Chunk chunk;
  return table.can_spill() && bytes <= table.arena().capacity() &&
         (table.has_busy_buffers() || next_stored(chunk) != nullptr);
}

// For a claimed chunk. It lets go of the lock while it spills others.
Buffer SharedChunks::allocate(Lock& lock, std::size_t bytes, Priority priority) {
  if (bytes > table.max_bytes(priority)) return {};
  while (true) {
    if (const Buffer buffer = table.allocate(bytes, priority); !buffer.empty()) return buffer;
    Entry* victim = table.begin_spill(priority);
    if (victim == nullptr) break;
    lock.unlock();
    const bool is_written = spilled_.write(victim->place_on_disk(), victim->cells);
    if (is_written) detail::input_counters().bytes_spilled += std::ssize(victim->cells);
    lock.lock();
    table.end_spill(*victim, is_written);
    monitor.announce_change(EventCount::all_topics);
  }
  if (priority < Priority::now || is_room_coming(bytes)) return {};
  return table.allocate(bytes, Priority::at_any_cost);
}

// Returns a range of a chunk that is ready or spilled, and may release the lock. If the chunk may
// soon be spilled, a small range is copied, since a pin would hold the whole chunk in memory.
Cells SharedChunks::take(Lock& lock, Entry& entry, ByteRange range) {
  if (entry.state() == State::spilled) return read_spilled(lock, entry, range);
  BW_REQUIRE(range.offset >= 0 && range.bytes >= 0 &&
             range.offset + range.bytes <= std::ssize(entry.cells));
  const Buffer cells = entry.cells.subspan(range.offset, range.bytes);
  const bool should_copy =
      table.may_be_spilled_soon(entry) && cells.size() < entry.cells.size() / 2;
  table.pin(entry);
  lock.unlock();
  Cells pinned(cells.data(), [this, &entry](const std::byte*) {
    if (is_abandoned_) return;
    const Lock again(monitor);
    table.unpin(entry);
  });
  if (!should_copy) return pinned;
  const auto copy = std::make_shared<Bytes>(cells.size());
  std::ranges::copy(cells, copy->data());
  return {copy, copy->data()};
}

// Null if the disk has failed. The chunk is then absent once nobody else is reading it.
Cells SharedChunks::read_spilled(Lock& lock, Entry& entry, ByteRange range) {
  const auto bytes = std::make_shared<Bytes>(range.bytes);
  table.pin(entry);
  lock.unlock();
  const bool is_intact =
      spilled_.read(entry.place_on_disk(), range.offset, {bytes->data(), bytes->size()});
  lock.lock();
  if (!is_intact) table.lose_spilled(entry);
  table.unpin(entry);
  if (is_intact) return {bytes, bytes->data()};
  monitor.announce_change(EventCount::all_topics);
  return nullptr;
}

// Gives up a claim.
void SharedChunks::settle(Entry& entry, State state) {
  table.set_state(entry, state);
  monitor.announce_change(topic_of(entry.key()));
}

// Gives up a claim. If the error cannot be passed on, each waiter meets it by itself.
void SharedChunks::fail(Entry& entry, const std::exception_ptr& error) {
  std::string text;
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& thrown) {
    text = thrown.what();
  }
  const Lock lock(monitor);
  const Buffer copy = text.empty() ? Buffer() : table.allocate(text.size(), Priority::at_any_cost);
  settle(entry, copy.empty() ? State::absent : State::failed);
  std::ranges::copy(std::as_bytes(std::span(text)).first(copy.size()), copy.begin());
  entry.stored = copy;
  entry.failed_at = monitor.changes().count();
  entry.is_bad_input = is_bad_input(error);
}

}  // namespace bw::io
