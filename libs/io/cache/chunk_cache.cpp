#include "io/cache/chunk_cache.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <blockwork/errors.hpp>

#include "io/cache/batch_read.hpp"
#include "io/file_index.hpp"

namespace bw::io {
namespace {

using Clock = std::chrono::steady_clock;

Cells load_privately(const Chunk& chunk, ByteRange range) {
  const auto bytes = std::make_shared<Bytes>(chunk.decoded_bytes());
  chunk.load({bytes->data(), bytes->size()});
  return {bytes, bytes->data() + range.offset};
}

}  // namespace

std::size_t ChunkCache::budget_bytes() const { return shared_.table.arena().capacity(); }

ChunkCache::State ChunkCache::state(const Chunk& chunk) {
  const Lock lock(shared_.monitor);
  const Entry* entry = shared_.table.find(key_of(chunk));
  return entry == nullptr ? State::absent : entry->state();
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
  return shared_.take(lock, *entry, range);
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

Cells ChunkCache::try_get(const Chunk& chunk, ByteRange range, std::uint64_t known_version) {
  Lock lock(shared_.monitor);
  if (Entry* entry = shared_.table.find_or_add(key_of(chunk))) {
    const State state = entry->state();
    if (state == State::ready || state == State::spilled) return shared_.take(lock, *entry, range);
    if (state == State::queued || state == State::reading || state == State::decoding) return {};
    if (state == State::failed && entry->failed_at > known_version) {
      const std::string text(reinterpret_cast<char*>(entry->stored.data()), entry->stored.size());
      if (entry->is_bad_input) throw BadInput(text);
      throw std::runtime_error(text);
    }
    if (fill(lock, *entry, chunk)) return shared_.take(lock, *entry, range);
    shared_.table.set_state(*entry, state == State::deferred ? state : State::absent);
    if (shared_.is_room_coming(chunk.decoded_bytes())) {
      shared_.monitor.await_any_change(topic_of(key_of(chunk)));
      return {};
    }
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
  return is_decoded ? shared_.take(lock, *entry, range) : nullptr;
}

bool ChunkCache::decode_next() noexcept {
  Chunk chunk;
  Lock lock(shared_.monitor);
  Entry* next = shared_.next_stored(chunk);
  if (next == nullptr) return false;
  try {
    fill(lock, *next, chunk);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): whoever views it will throw
  }
  return true;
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
// it returns false, and still holds the claim and the lock. That cannot happen to a stored chunk,
// whose room was allocated when it was read.
bool ChunkCache::fill(Lock& lock, Entry& entry, const Chunk& chunk) {
  const bool is_stored = entry.state() == State::stored;
  shared_.table.set_state(entry, State::decoding);
  if (!is_stored) entry.cells = shared_.allocate(lock, chunk.decoded_bytes(), Priority::now);
  if (entry.cells.empty()) return false;
  entry.is_compressed = chunk.array->is_compressed();
  count_decoding(entry, chunk);
  lock.unlock();
  const Clock::time_point start = Clock::now();
  shared_.prepare(entry.cells);
  try {
    is_stored && !entry.stored.empty()
        ? chunk.array->decode(chunk.index, entry.stored, entry.skipped_codecs, entry.cells)
        : chunk.load(entry.cells);
  } catch (...) {
    shared_.fail(entry, std::current_exception());
    throw;
  }
  lock.lock();
  entry.cost = Clock::now() - (is_stored ? start - entry.cost : start);
  shared_.settle(entry, State::ready);
  return true;
}

// Tells the user, once for each machine, if most of the decoding is of chunks that had to be given
// up before their blocks had read them. Needs the lock.
void ChunkCache::count_decoding(Entry& entry, const Chunk& chunk) {
  constexpr std::int64_t harmless_bytes = 128 << 20;
  if (!chunk.array->is_compressed()) return;
  const bool is_repeated = std::exchange(entry.was_decoded, true);
  (is_repeated ? shared_.counts.repeated_bytes : shared_.counts.first_bytes) +=
      chunk.decoded_bytes();
  if (shared_.counts.repeated_bytes < 2 * shared_.counts.first_bytes + harmless_bytes) return;
  if (std::exchange(shared_.counts.has_warned, true)) return;
  const std::string line = fmt::format(
      "blockwork: {}: its chunks of {:.1f} MB are being inflated again and again, since the read "
      "cache of {} MB cannot keep them; raise --read-cache, or choose blocks of whole chunks\n",
      chunk.array->file().path, static_cast<double>(chunk.decoded_bytes()) / (1 << 20),
      budget_bytes() >> 20);
  std::fputs(line.c_str(), stderr);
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
    if (entry != nullptr && entry->state() == State::queued)
      shared_.settle(*entry, State::deferred);
  }
}

std::vector<Chunk> ChunkCache::read_claimed(std::span<const Chunk> chunks) noexcept {
  return read_batch(shared_, chunks);
}

std::uint64_t ChunkCache::progress() const { return version() + shared_.counts.read_steps; }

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
  ++shared_.counts.trims;
}

std::size_t ChunkCache::extent_bytes() {
  const Lock lock(shared_.monitor);
  return shared_.table.arena().extent();
}

}  // namespace bw::io
