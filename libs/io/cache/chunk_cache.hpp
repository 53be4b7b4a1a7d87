#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <exception>

#include "io/cache/chunk_table.hpp"
#include "io/cache/shared_monitor.hpp"
#include "io/huge_pages.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

// Bytes of a decoded chunk, which is not evicted while any copy of this exists.
using Cells = std::shared_ptr<const std::byte>;

struct ByteRange {
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
};

inline ChunkKey key_of(const Chunk& chunk) {
  return {chunk.array->id(), chunk.index, chunk.range_offset, chunk.range_bytes};
}

// One process's access to the chunks of its machine. The thread that claims the reading or the
// decoding of a chunk does that work for all the workers, without holding the lock. Any thread may
// use the cache, which must outlive every Cells that it has returned.
class ChunkCache {
 public:
  using State = ChunkTable::State;
  using Priority = ChunkTable::Priority;
  using FindArray = std::shared_ptr<const StoredArray> (*)(std::uint64_t id);  // or null

  // The memory must be this much larger than the budget, for the ChunkTable's own containers. Few
  // of those pages are ever touched.
  static constexpr std::size_t overhead_bytes = detail::WorkerContext::index_bytes;

  // `memory` starts as zeros, and is shared with any other processes that use it in this way. So
  // is the file for spilling, if there is one.
  ChunkCache(Buffer memory, detail::SpillSpace spill_space, FindArray find_array);

  std::size_t budget_bytes() const;
  std::shared_ptr<const StoredArray> find_array(std::uint64_t id) const { return find_array_(id); }
  State state(const Chunk& chunk);
  bool has_met(const Chunk& chunk);  // whether a block has wanted it, as far as it remembers
  bool lacks_room_for_cells(
      const Chunk& chunk);  // whether it is stored, and no decoder may take it
  std::chrono::nanoseconds cost_of(const Chunk& chunk);  // of reading and decoding it the last time

  // Says that the chunk will be used, and queues it for reading if it is absent and `queue` is set.
  State want(const Chunk& chunk, Lifetime lifetime, bool queue);
  // If the chunk is ready, does the same and returns that range of it. Otherwise it returns null.
  Cells want_if_ready(const Chunk& chunk, ByteRange range, Lifetime lifetime);
  void release(const Chunk& chunk, std::int64_t cells, Demand demand);
  void on_epoch(std::uint32_t epoch);  // cheap if it is not new
  void reach_window(std::int64_t window);
  void slide_to(std::optional<std::int64_t> window);  // for one thread; cheap if it is not new

  // Returns that range of the chunk's bytes, and reads and decodes it as far as need be. It returns
  // null if the caller has to wait: the chunk is queued, another thread is at it, or room is being
  // made. Cells that the budget has no room for are private to the caller. An error that another
  // thread has met since `known_version` is thrown here too; after an older one it reads again.
  Cells try_get(const Chunk& chunk, ByteRange range, std::uint64_t known_version);
  // The same without any reading: null unless the chunk is stored, ready or spilled.
  Cells try_decode(const Chunk& chunk, ByteRange range);

  // For reading ahead. A claim on a chunk that is queued or deferred must be followed by
  // read_claimed(), which joins neighbors in a file into one read. Its errors go to those who wait
  // for the chunks. It returns those for which there was no room, which are now deferred.
  bool claim_for_reading(const Chunk& chunk);
  std::vector<Chunk> read_claimed(std::span<const Chunk> chunks, Priority priority) noexcept;
  // The stored size of the machine's compressed chunks so far, over their decoded size.
  double stored_share() const;
  // Tells those who wait for these chunks to read them themselves.
  void defer(std::span<const Chunk> chunks);

  // Decodes the machine's chunk that has been stored for longest, and returns whether there was
  // one. Its errors go to those who want the chunk.
  bool decode_next() noexcept;
  // This count rises whenever a chunk is stored, which ends one thread's wait.
  std::uint64_t arrivals() const;
  void wait_for_arrival(std::uint64_t known_arrivals);
  void wake_decoders();

  // The version rises whenever a thread ends its claim on a chunk, whether or not it succeeded.
  std::uint64_t version() const;
  std::uint64_t progress() const;  // rises with that, and also in the course of a long read
  // Waits for one of these chunks to change. A change to another chunk may end the wait too.
  void wait_for_change(std::uint64_t known_version, std::span<const ChunkKey> chunks,
                       std::chrono::nanoseconds timeout);

  void trim();
  void clear();  // Unlike trim(), this keeps only the chunks that are in use.
  std::size_t extent_bytes();  // no more than this of the budget is in use

  // Call this in a forked child, so that it never takes the lock. A thread that the child does not
  // have may hold it, and the pins belong to the parent.
  void abandon() { is_abandoned_ = true; }

 private:
  using Entry = ChunkTable::Entry;
  using Lock = std::unique_lock<SharedMonitor>;
  struct Shared;
  struct Read;
  enum class Admission : std::uint8_t { with_cells, to_backlog, deferred };

  Cells take(Lock& lock, Entry& entry, ByteRange range);
  Cells read_spilled(Lock& lock, Entry& entry, ByteRange range);
  Buffer allocate(Lock& lock, std::size_t bytes, Priority priority);
  bool fill(Lock& lock, Entry& entry, const Chunk& chunk, Priority priority = Priority::now);
  void count_decoding(Entry& entry, const Chunk& chunk);
  Entry* next_stored(Chunk& chunk, bool of_backlog_too) const;
  bool is_room_coming(std::size_t bytes) const;
  Entry& claimed(const Chunk& chunk);
  void settle(Entry& entry, State state);
  void fail(Entry& entry, const std::exception_ptr& error);
  Admission admit(std::span<const Chunk> chunks, Priority priority);
  bool locate_for_backlog(Read& read, Priority priority);
  bool locate_and_allocate(Read& read, Priority priority);
  void load_directly(const Read& read);
  void read_groups(std::span<const std::span<const Read>> groups);
  void finish_group(std::span<const Read> group, std::chrono::nanoseconds cost);

  Shared& shared_;
  SpilledChunks spilled_;
  FindArray find_array_;
  HugePageMapper huge_pages_;
  std::atomic<std::uint32_t> epoch_ = 0;
  std::optional<std::int64_t> window_;
  bool is_abandoned_ = false;
};

}  // namespace bw::io
