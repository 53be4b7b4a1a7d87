#include "io/cache/chunk_cache.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cstring>
#include <ranges>
#include <thread>
#include <vector>

#include "base/require.hpp"
#include "base/threads.hpp"
#include "io/file_index.hpp"
#include "io/machine_memo.hpp"
#include "io/stretch.hpp"

namespace bw::io {
namespace {

using Clock = std::chrono::steady_clock;

// Chunks that are close in a file are read together, along with what lies between them, such as a
// node of the index. A gap may also be another machine's chunks, so it must be a small share.
constexpr std::int64_t max_gap_bytes = 64 << 10;
constexpr std::int64_t min_bytes_per_gap_byte = 12;

// An uncompressed chunk of this size is read straight into its place. A smaller one is read along
// with its neighbors, and then copied.
constexpr std::int64_t min_direct_bytes = 256 << 10;

constexpr std::size_t max_searched_chunks = 64;  // for one that this process can decode

// A job that needs no more than this is spared the cost of huge pages.
constexpr std::size_t small_page_bytes = 7 << 20;

bool is_read_directly(const Chunk& chunk) {
  const StoredArray& array = *chunk.array;
  return array.is_in_memory() || chunk.range_bytes > 0 ||
         (!array.is_compressed() && array.decoded_bytes() >= min_direct_bytes);
}

// Small chunks are better read together, and a large one would not stay in the processor's cache.
bool is_in_page_cache(const ChunkLocation& location) {
  return location.bytes >= 32 << 10 && location.bytes <= 4 << 20 &&
         !location.file->is_on_shared_file_system() &&
         location.file->is_cached(location.offset + location.bytes - 1);
}

EventCount::Topics topic_of(const ChunkKey& key) {
  constexpr std::uint64_t golden_ratio = 0x9e3779b97f4a7c15;
  return 1U << ((key.array + key.index) * golden_ratio >> 59);
}

bool is_bad_input(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const std::exception& thrown) {
  return dynamic_cast<const BadInput*>(&thrown) != nullptr;
}

// Calls `locate` with the place of each chunk. Those that may need a request for that get a thread
// for each index, or page of one, that they are likely to be in.
void locate_side_by_side(std::span<const Chunk> chunks, const auto& locate) {
  constexpr std::int64_t chunks_of_a_page = 32;
  std::map<std::pair<std::int64_t, std::int64_t>, std::vector<std::size_t>> by_page;
  const bool is_slow = !chunks.empty() && chunks[0].array->asks_store_to_locate();
  for (std::size_t i = 0; i < chunks.size(); ++i) {
    const Chunk& chunk = chunks[i];
    by_page[{is_slow ? chunk.array->object_of(chunk.index) : 0,
             is_slow && !chunk.array->has_shards() ? chunk.index / chunks_of_a_page : 0}]
        .push_back(i);
  }
  in_parallel(by_page.size(), by_page.size(), [&](std::size_t page) {
    std::ranges::for_each(std::next(by_page.begin(), static_cast<std::ptrdiff_t>(page))->second,
                          locate);
  });
}

Cells load_privately(const Chunk& chunk, ByteRange range) {
  const auto bytes = std::make_shared<Bytes>(chunk.decoded_bytes());
  chunk.load({bytes->data(), bytes->size()});
  return {bytes, bytes->data() + range.offset};
}

}  // namespace

struct ChunkCache::Shared {
  static Shared& in(Buffer memory, std::size_t disk_bytes) {
    static_assert(offset_of_shared + sizeof(Shared) <= machine_memo_offset);
    static_assert(machine_memo_offset + machine_memo_bytes <=
                  overhead_bytes - ChunkTable::index_bytes);
    return shared_in<Shared>(memory.data(), [&](void* at) {
      const Buffer index = memory.first(overhead_bytes).last(ChunkTable::index_bytes);
      new (at) Shared{.table = {index, memory.subspan(overhead_bytes), disk_bytes}};
    });
  }

  SharedMonitor monitor{};
  ChunkTable table;
  std::atomic<std::uint64_t> read_steps = 0;
  std::atomic<std::uint32_t> trims = 0;
  // Of the compressed chunks that were read ahead. They begin with a guess.
  std::atomic<std::int64_t> stored_bytes = 1 << 20;
  std::atomic<std::int64_t> decoded_bytes = 2 << 20;
  std::int64_t first_bytes = 0;  // that were decoded
  std::int64_t repeated_bytes = 0;
  std::size_t copied_bytes = 0;  // see room_for_a_copy()
  bool has_warned = false;
};

// A claimed chunk on its way from storage.
struct ChunkCache::Read {
  const Chunk* chunk = nullptr;
  Entry* entry = nullptr;
  ChunkLocation location{};

  bool is_plain = false;  // The bytes are the cells, and go straight to their place.
  // The chunk counts as stored where it is. Its decoder copies it, and so finds it in its cache.
  bool is_in_page_cache = false;

  bool is_direct() const { return location.bytes == 0; }  // also if it was never written
  Buffer buffer() const { return is_plain ? entry->cells.first(location.bytes) : entry->stored; }

  bool follows(const Read& before, std::int64_t bytes_since_gap) const {
    const std::int64_t gap = location.offset - before.location.offset - before.location.bytes;
    return location.file->path() == before.location.file->path() && gap >= 0 &&
           gap <=
               std::min(max_gap_bytes, (location.bytes + bytes_since_gap) / min_bytes_per_gap_byte);
  }
};

ChunkCache::ChunkCache(Buffer memory, detail::SpillSpace spill_space, FindArray find_array)
    : shared_(Shared::in(memory, spill_space.max_bytes)),
      spilled_(spill_space.descriptor),
      find_array_(find_array),
      huge_pages_(memory, overhead_bytes + small_page_bytes) {}

std::size_t ChunkCache::budget_bytes() const { return shared_.table.arena().capacity(); }

ChunkCache::State ChunkCache::state(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  const Entry* entry = shared_.table.find(key_of(chunk));
  return entry == nullptr ? State::absent : entry->state();
}

bool ChunkCache::has_met(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  return shared_.table.find(key_of(chunk)) != nullptr;
}

bool ChunkCache::lacks_room_for_cells(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  const Entry* entry = shared_.table.find(key_of(chunk));
  return entry != nullptr && entry->state() == State::stored && entry->cells.empty() &&
         !shared_.table.may_decode_ahead(*entry, chunk.decoded_bytes());
}

const Encoding& ChunkCache::encoding_of(const Chunk& chunk) {
  const StoredArray& array = *chunk.array;
  std::optional<Packing> packing;
  if (array.stretch() != nullptr && array.is_remote()) {
    const Lock lock(shared_.monitor);
    if (const Entry* entry = shared_.table.find(key_of(chunk))) packing = entry->packing;
  }
  return packing ? array.stretch()->encoding(array.variable(), *packing)
                 : array.encoding_of(chunk.index);
}

void ChunkCache::note_packing(const Read& read) {
  const StoredArray& array = *read.chunk->array;
  if (array.stretch() == nullptr || !array.is_remote()) return;
  const Packing packing = Packing::of(array.encoding_of(read.chunk->index));
  const Lock lock(shared_.monitor);
  read.entry->packing = packing;
}

std::chrono::nanoseconds ChunkCache::cost_of(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  const Entry* entry = shared_.table.find(key_of(chunk));
  return entry == nullptr ? std::chrono::nanoseconds() : entry->cost;
}

ChunkCache::State ChunkCache::want(const Chunk& chunk, Lifetime lifetime, bool queue) {
  const Lock lock(shared_.monitor);
  Entry* entry = shared_.table.find_or_add(key_of(chunk));
  if (entry == nullptr) return State::absent;
  if (shared_.table.comes_too_late(*entry, lifetime)) return entry->state();
  shared_.table.want(*entry, lifetime);
  if (queue && (entry->state() == State::absent || entry->state() == State::deferred)) {
    shared_.table.set_state(*entry, State::queued);
  }
  return entry->state();
}

Cells ChunkCache::want_if_ready(const Chunk& chunk, ByteRange range, Lifetime lifetime) {
  Lock lock(shared_.monitor);
  Entry* entry = shared_.table.find(key_of(chunk));
  if (entry == nullptr || entry->state() != State::ready) return nullptr;
  shared_.table.want(*entry, lifetime);
  return take(lock, *entry, range);
}

void ChunkCache::release(const Chunk& chunk, std::int64_t cells, Demand demand) {
  const Lock lock(shared_.monitor);
  Entry* entry = shared_.table.find_or_add(key_of(chunk));
  if (entry != nullptr) shared_.table.release(*entry, cells, demand);
}

void ChunkCache::on_epoch(std::uint32_t epoch) {
  if (epoch_.exchange(epoch) == epoch) return;
  const Lock lock(shared_.monitor);
  shared_.table.on_epoch(epoch);
}

void ChunkCache::reach_window(std::int64_t window) {
  const Lock lock(shared_.monitor);
  shared_.table.reach_window(getpid(), window);
}

void ChunkCache::slide_to(std::optional<std::int64_t> window) {
  if (std::exchange(window_, window) == window) return;
  const Lock lock(shared_.monitor);
  shared_.table.slide_to(getpid(), window);
}

Cells ChunkCache::try_get(const Chunk& chunk, ByteRange range, std::uint64_t known_version) {
  Lock lock(shared_.monitor);
  if (Entry* entry = shared_.table.find_or_add(key_of(chunk))) {
    const State state = entry->state();
    if (state == State::ready || state == State::spilled) return take(lock, *entry, range);
    if (state == State::queued || state == State::reading || state == State::decoding) return {};
    if (state == State::failed && entry->failed_at > known_version) {
      const std::string text(reinterpret_cast<char*>(entry->stored.data()), entry->stored.size());
      if (entry->is_bad_input) throw BadInput(text);
      throw JobFailed(text);
    }
    if (fill(lock, *entry, chunk)) return take(lock, *entry, range);
    if (is_room_coming(chunk.decoded_bytes())) {
      shared_.monitor.await_any_change(topic_of(key_of(chunk)));
      return {};
    }
    if (state == State::stored) shared_.table.set_state(*entry, State::absent);
    count_decoding(*entry, chunk);
  }
  lock.unlock();
  return load_privately(chunk, range);
}

Cells ChunkCache::try_decode(const Chunk& chunk, ByteRange range) {
  Lock lock(shared_.monitor);
  Entry* entry = shared_.table.find(key_of(chunk));
  if (entry == nullptr) return nullptr;
  if (entry->state() == State::stored) fill(lock, *entry, chunk);
  const bool is_decoded = entry->state() == State::ready || entry->state() == State::spilled;
  return is_decoded ? take(lock, *entry, range) : nullptr;
}

bool ChunkCache::decode_next() noexcept {
  Chunk chunk;
  Lock lock(shared_.monitor);
  try {
    return std::ranges::any_of(std::array{true, false}, [&](bool of_backlog_too) {
      Entry* next = next_stored(chunk, of_backlog_too);
      return next != nullptr && fill(lock, *next, chunk, Priority::ahead);
    });
  } catch (const std::exception&) {  // Whoever views it will throw.
    return true;
  }
}

// A stored chunk that this process can decode, or null. It cannot decode those of an array that
// only another worker has opened.
ChunkCache::Entry* ChunkCache::next_stored(Chunk& chunk, bool of_backlog_too) const {
  for (Entry* entry : shared_.table.stored() | std::views::take(max_searched_chunks)) {
    if (entry->cells.empty() && !of_backlog_too) continue;
    chunk = {find_array_(entry->key().array), entry->key().index};
    if (!chunk.array) continue;
    if (!entry->cells.empty() || shared_.table.may_decode_ahead(*entry, chunk.decoded_bytes()))
      return entry;
    of_backlog_too = false;
  }
  return nullptr;
}

// Chunks that are on their way can be spilled once they are decoded. Waiting for that costs less
// than evicting them, or than decoding a chunk that nobody else will see.
bool ChunkCache::is_room_coming(std::size_t bytes) const {
  Chunk chunk;
  return shared_.table.can_spill() && bytes <= budget_bytes() &&
         (shared_.table.has_busy_buffers() ||
          next_stored(chunk, /*of_backlog_too=*/false) != nullptr);
}

std::uint64_t ChunkCache::arrivals() const { return shared_.monitor.arrivals().count(); }

void ChunkCache::wait_for_arrival(std::uint64_t known_arrivals) {
  shared_.monitor.arrivals().wait(known_arrivals, EventCount::all_topics, std::chrono::hours(1));
}

void ChunkCache::wake_decoders() {
  const Lock lock(shared_.monitor);
  shared_.monitor.announce_arrivals(INT_MAX);
}

// Claims the chunk, reads it unless it is stored, and decodes it. If there is no room for its cells
// it gives up the claim and returns false.
bool ChunkCache::fill(Lock& lock, Entry& entry, const Chunk& chunk, Priority priority) {
  const State before = entry.state();
  const bool is_stored = before == State::stored;
  shared_.table.set_state(entry, State::decoding);
  if (entry.cells.empty()) entry.cells = allocate(lock, chunk.decoded_bytes(), priority);
  if (entry.cells.empty()) {
    shared_.table.set_state(entry, before == State::failed ? State::absent : before);
    return false;
  }
  entry.is_compressed = chunk.array->is_compressed();
  count_decoding(entry, chunk);
  lock.unlock();
  const Clock::time_point start = Clock::now();
  huge_pages_.prepare(entry.cells, shared_.trims);
  try {
    is_stored && !entry.stored.empty()
        ? chunk.array->decode(chunk.index, entry.stored, entry.skipped_codecs, entry.cells)
        : chunk.load(entry.cells);
  } catch (...) {
    fail(entry, std::current_exception());
    throw;
  }
  lock.lock();
  entry.cost = Clock::now() - (is_stored ? start - entry.cost : start);
  settle(entry, State::ready);
  return true;
}

// Tells the user, once for each machine, if most of the decoding is of chunks that had to be given
// up before their blocks had read them. Needs the lock.
void ChunkCache::count_decoding(Entry& entry, const Chunk& chunk) {
  constexpr std::int64_t harmless_bytes = 128 << 20;
  if (!chunk.array->is_compressed()) return;
  const bool is_repeated = std::exchange(entry.was_decoded, true);
  (is_repeated ? shared_.repeated_bytes : shared_.first_bytes) += chunk.decoded_bytes();
  if (shared_.repeated_bytes < 2 * shared_.first_bytes + harmless_bytes) return;
  if (std::exchange(shared_.has_warned, true)) return;
  const std::string line = fmt::format(
      "blockwork: {}: its chunks of {:.1f} MB are being inflated again and again, since the read "
      "cache of {} MB cannot keep them; raise --read-cache, or choose blocks of whole chunks\n",
      chunk.array->file().path, static_cast<double>(chunk.decoded_bytes()) / (1 << 20),
      budget_bytes() >> 20);
  std::fputs(line.c_str(), stderr);
}

// For a claimed chunk. It lets go of the lock while it spills others.
Buffer ChunkCache::allocate(Lock& lock, std::size_t bytes, Priority priority) {
  ChunkTable& table = shared_.table;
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
    shared_.monitor.announce_change(EventCount::all_topics);
  }
  if (priority < Priority::now || is_room_coming(bytes)) return {};
  return table.allocate(bytes, Priority::at_any_cost);
}

// Returns a range of a chunk that is ready or spilled, and may release the lock. If the chunk may
// soon be spilled, a small range is copied, since a pin would hold the whole chunk in memory.
Cells ChunkCache::take(Lock& lock, Entry& entry, ByteRange range) {
  if (entry.state() == State::spilled) return read_spilled(lock, entry, range);
  BW_REQUIRE(range.offset >= 0 && range.bytes >= 0 &&
             range.offset + range.bytes <= std::ssize(entry.cells));
  const Buffer cells = entry.cells.subspan(range.offset, range.bytes);
  const bool should_copy =
      shared_.table.may_be_spilled_soon(entry) && cells.size() < entry.cells.size() / 2;
  shared_.table.pin(entry);
  lock.unlock();
  Cells pinned(cells.data(), [this, &entry](const std::byte*) {
    if (is_abandoned_) return;
    const Lock again(shared_.monitor);
    shared_.table.unpin(entry);
  });
  if (!should_copy) return pinned;
  const auto copy = std::make_shared<Bytes>(cells.size());
  std::ranges::copy(cells, copy->data());
  return {copy, copy->data()};
}

// Null if the disk has failed. The chunk is then absent once nobody else is reading it.
Cells ChunkCache::read_spilled(Lock& lock, Entry& entry, ByteRange range) {
  shared_.table.pin(entry);
  const std::shared_ptr<std::byte> bytes = room_for_a_copy(lock, range.bytes);
  const bool is_intact =
      spilled_.read(entry.place_on_disk(), range.offset, Buffer(bytes.get(), range.bytes));
  lock.lock();
  if (!is_intact) shared_.table.lose_spilled(entry);
  shared_.table.unpin(entry);
  if (!is_intact) shared_.monitor.announce_change(EventCount::all_topics);
  lock.unlock();
  return is_intact ? bytes : nullptr;
}

// Releases the lock. Chunks are spilled when memory is short, and then the heap gives back its free
// pages all the time. A copy on the heap would have to fault in new ones.
std::shared_ptr<std::byte> ChunkCache::room_for_a_copy(Lock& lock, std::size_t bytes) {
  const bool may_borrow = shared_.copied_bytes + bytes <= budget_bytes() / 8;
  const Buffer room = may_borrow ? shared_.table.allocate(bytes, Priority::reserve) : Buffer();
  shared_.copied_bytes += room.size();
  lock.unlock();
  if (room.empty()) {
    const auto own = std::make_shared<Bytes>(bytes);
    return {own, own->data()};
  }
  return {room.data(), [this, room](const std::byte*) {
            if (is_abandoned_) return;
            const Lock again(shared_.monitor);
            shared_.copied_bytes -= room.size();
            shared_.table.free(room);
          }};
}

// Gives up a claim. Needs the lock.
void ChunkCache::settle(Entry& entry, State state) {
  shared_.table.set_state(entry, state);
  shared_.monitor.announce_change(topic_of(entry.key()));
}

// Gives up a claim. If the error cannot be passed on, each waiter meets it by itself.
void ChunkCache::fail(Entry& entry, const std::exception_ptr& error) {
  std::string text;
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& thrown) {
    text = thrown.what();
  }
  const Lock lock(shared_.monitor);
  const Buffer copy =
      text.empty() ? Buffer() : shared_.table.allocate(text.size(), Priority::at_any_cost);
  settle(entry, copy.empty() ? State::absent : State::failed);
  std::ranges::copy(std::as_bytes(std::span(text)).first(copy.size()), copy.begin());
  entry.stored = copy;
  entry.failed_at = version();
  entry.is_bad_input = is_bad_input(error);
}

bool ChunkCache::claim_for_reading(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  Entry* entry = shared_.table.find(key_of(chunk));
  if (entry == nullptr) return false;
  if (entry->state() != State::queued && entry->state() != State::deferred) return false;
  shared_.table.set_state(*entry, State::reading);
  return true;
}

void ChunkCache::defer(std::span<const Chunk> chunks) {
  const Lock lock(shared_.monitor);
  for (const Chunk& chunk : chunks) {
    Entry* entry = shared_.table.find(key_of(chunk));
    if (entry != nullptr && entry->state() == State::queued) settle(*entry, State::deferred);
  }
}

ChunkCache::Entry& ChunkCache::claimed(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  Entry* entry = shared_.table.find(key_of(chunk));
  BW_REQUIRE(entry != nullptr && entry->state() == State::reading);
  return *entry;
}

std::vector<Chunk> ChunkCache::read_claimed(std::span<const Chunk> chunks,
                                            Priority priority) noexcept {
  const Admission admission = admit(chunks, priority);
  if (admission == Admission::deferred) return {chunks.begin(), chunks.end()};
  const std::list wholes = files_to_fetch_whole(chunks);
  enum class Next : std::uint8_t { nothing, defer, read };
  std::vector<Read> all(chunks.size());
  std::vector<Next> next(chunks.size());
  locate_side_by_side(chunks, [&](std::size_t i) {
    Read& read = all[i] = {&chunks[i], &claimed(chunks[i])};
    try {
      if (!(admission == Admission::to_backlog ? locate_for_backlog(read, priority)
                                               : locate_and_allocate(read, priority))) {
        next[i] = Next::defer;
      } else if (read.is_in_page_cache) {
        finish_group({&read, 1}, {});
      } else if (read.is_direct()) {
        load_directly(read);
      } else {
        note_packing(read);
        next[i] = Next::read;
      }
    } catch (...) {
      fail(*read.entry, std::current_exception());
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
    for (std::int64_t since_gap = rest[0].location.bytes;
         count < rest.size() && rest[count].follows(rest[count - 1], since_gap); ++count) {
      const ChunkLocation& before = rest[count - 1].location;
      if (rest[count].location.offset > before.offset + before.bytes) since_gap = 0;
      since_gap += rest[count].location.bytes;
    }
    groups.push_back(rest.first(count));
  }
  read_groups(groups);
  return deferred;
}

// Far more must be on its way from a store than the cache could hold when decoded. So compressed
// chunks join the backlog, unless the cache is too small for one. They join it or wait all
// together, since a part of them would make a short range. See journal/backlog.md.
ChunkCache::Admission ChunkCache::admit(std::span<const Chunk> chunks, Priority priority) {
  if (chunks.empty()) return Admission::with_cells;
  const auto likely_bytes = [share = stored_share()](const Chunk& chunk) {
    return static_cast<std::size_t>(share * static_cast<double>(chunk.decoded_bytes()));
  };
  ChunkTable& table = shared_.table;
  const std::size_t limit = table.max_backlog_bytes(Priority::ahead);
  std::size_t bytes = 0;
  for (const Chunk& chunk : chunks) {
    bytes += likely_bytes(chunk);
    if (!chunk.array->is_remote() || !chunk.array->is_compressed() || bytes > limit / 2 ||
        std::cmp_greater(chunk.decoded_bytes(), limit / 4)) {
      return Admission::with_cells;
    }
  }
  const Lock lock(shared_.monitor);
  Entry& first = *table.find(key_of(chunks[0]));
  first.is_compressed = true;
  if (table.may_wait_on_disk(first)) priority = std::max(priority, Priority::ahead);
  const bool has_room = table.make_room_in_backlog(bytes, priority);
  if (!has_room && priority >= Priority::now) return Admission::with_cells;
  for (const Chunk& chunk : chunks) {
    Entry& entry = *table.find(key_of(chunk));
    has_room ? table.count_in_backlog(entry, likely_bytes(chunk)) : settle(entry, State::deferred);
  }
  return has_room ? Admission::to_backlog : Admission::deferred;
}

bool ChunkCache::locate_for_backlog(Read& read, Priority priority) {
  Entry& entry = *read.entry;
  read.location = read.chunk->array->locate(read.chunk->index);
  if (read.is_direct()) return locate_and_allocate(read, priority);
  Lock lock(shared_.monitor);
  entry.is_compressed = true;
  entry.skipped_codecs = read.location.skipped_codecs;
  shared_.table.count_in_backlog(entry, read.location.bytes);
  entry.stored = allocate(lock, read.location.bytes, std::max(priority, Priority::ahead));
  if (entry.stored.empty()) settle(entry, State::deferred);
  return !entry.stored.empty();
}

// Allocates room for both the decoded cells and the stored bytes. Otherwise stored chunks could
// fill the memory and leave none in which to decode them. If there is no room, the chunk is
// deferred. The cells come first, since finding the size of the stored bytes may open a file. Those
// may then use the reserve.
bool ChunkCache::locate_and_allocate(Read& read, Priority priority) {
  Entry& entry = *read.entry;
  Lock lock(shared_.monitor);
  entry.is_compressed = read.chunk->array->is_compressed();
  if (read.chunk->array->is_remote() && shared_.table.may_wait_on_disk(entry))
    priority = std::max(priority, Priority::ahead);
  entry.cells = allocate(lock, read.chunk->decoded_bytes(), priority);
  if (!entry.cells.empty() && !is_read_directly(*read.chunk)) {
    lock.unlock();
    read.location = read.chunk->array->locate(read.chunk->index);
    read.is_in_page_cache = entry.is_compressed && is_in_page_cache(read.location);
    if (read.is_in_page_cache) return true;
    lock.lock();
    entry.skipped_codecs = read.location.skipped_codecs;
    if (!read.is_direct())
      entry.stored = allocate(lock, read.location.bytes, std::max(priority, Priority::reserve));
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
  if (!has_room) settle(entry, State::deferred);
  return has_room;
}

void ChunkCache::load_directly(const Read& read) {
  huge_pages_.prepare(read.entry->cells, shared_.trims);
  const Clock::time_point start = Clock::now();
  read.chunk->load(read.entry->cells);
  const Lock lock(shared_.monitor);
  read.entry->cost = Clock::now() - start;
  settle(*read.entry, State::ready);
}

// Each group lies close together in one file.
void ChunkCache::read_groups(std::span<const std::span<const Read>> groups) {
  const auto has_gaps = [](std::span<const Read> group) { return group.size() > 1; };
  std::vector<std::byte> gaps(std::ranges::any_of(groups, has_gaps) ? max_gap_bytes : 0);
  std::vector<InputFile::Range> ranges;
  for (const std::span<const Read> group : groups) {
    std::int64_t end = group[0].location.offset;
    ranges.push_back({group[0].location.file.get(), end});
    for (const Read& read : group) {
      if (read.location.offset > end)
        ranges.back().outs.emplace_back(gaps.data(), read.location.offset - end);
      // Where stored bytes lie among their cells, this would hold back a request to a store until
      // all of those had memory.
      if (read.is_plain || read.entry->cells.empty() || !read.chunk->array->is_remote())
        huge_pages_.prepare(read.buffer(), shared_.trims);
      ranges.back().outs.push_back(read.buffer());
      end = read.location.offset + read.location.bytes;
    }
  }
  std::vector<std::span<const Read>> singles;  // to find which chunks of a bad group are bad
  Clock::time_point start = Clock::now();
  const auto on_end = [&](std::size_t i, const std::exception_ptr& error) {
    const Clock::time_point before = std::exchange(start, Clock::now());
    if (!error) return finish_group(groups[i], start - before);
    for (const Read& read : groups[i]) {
      groups[i].size() > 1 && is_bad_input(error) ? void(singles.emplace_back(&read, 1))
                                                  : fail(*read.entry, error);
    }
  };
  InputFile::read_all(ranges, on_end, [&] { ++shared_.read_steps; });
  if (!singles.empty()) read_groups(singles);
}

void ChunkCache::finish_group(std::span<const Read> group, std::chrono::nanoseconds cost) {
  const Lock lock(shared_.monitor);
  for (const Read& read : group) {
    read.entry->cost = cost / group.size();
    if (read.entry->is_compressed) {
      shared_.stored_bytes += read.location.bytes;
      shared_.decoded_bytes += read.chunk->decoded_bytes();
    }
    settle(*read.entry, read.is_plain ? State::ready : State::stored);
  }
  shared_.monitor.announce_arrivals(static_cast<int>(group.size()));
}

double ChunkCache::stored_share() const {
  return static_cast<double>(shared_.stored_bytes) / static_cast<double>(shared_.decoded_bytes);
}

std::uint64_t ChunkCache::progress() const { return version() + shared_.read_steps; }

std::uint64_t ChunkCache::version() const { return shared_.monitor.changes().count(); }

void ChunkCache::wait_for_change(std::uint64_t known_version, std::span<const ChunkKey> chunks,
                                 std::chrono::nanoseconds timeout) {
  EventCount::Topics topics = 0;
  for (const ChunkKey& key : chunks) topics |= topic_of(key);
  shared_.monitor.changes().wait(known_version, topics, timeout);
}

void ChunkCache::trim() {
  const Lock lock(shared_.monitor);
  shared_.table.trim();
  ++shared_.trims;
}

void ChunkCache::clear() {
  {
    const Lock lock(shared_.monitor);
    shared_.table.drop_unfinished();
  }
  trim();
}

std::size_t ChunkCache::extent_bytes() {
  const Lock lock(shared_.monitor);
  return shared_.table.arena().extent();
}

}  // namespace bw::io
