#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <exception>

#include "io/cache/chunk_table.hpp"
#include "io/cache/shared_monitor.hpp"
#include "io/huge_pages.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

inline ChunkKey key_of(const Chunk& chunk) {
  return {chunk.array->id(), chunk.index, chunk.range_offset, chunk.range_bytes};
}

EventCount::Topics topic_of(const ChunkKey& key);  // under which its changes are announced
bool is_bad_input(const std::exception_ptr& error);

using FindArray = std::shared_ptr<const StoredArray> (*)(std::uint64_t id);  // or null

// The machine's ChunkTable with its lock, as one process sees them, and the steps that every claim
// on a chunk takes: finding room, spilling others for it, handing out cells and giving up the
// claim. A call that is given the lock may let go of it. Only ChunkCache and read_batch() use this.
class SharedChunks {
 public:
  using Entry = ChunkTable::Entry;
  using Priority = ChunkTable::Priority;
  using State = ChunkState;
  using Lock = std::unique_lock<SharedMonitor>;

  struct Counts {
    std::atomic<std::uint64_t> read_steps = 0;
    std::atomic<std::uint32_t> trims = 0;
    std::int64_t first_bytes = 0;  // that were decoded
    std::int64_t repeated_bytes = 0;
    bool has_warned = false;
  };

  // The memory must be this much larger than the budget, for the ChunkTable's own containers. Few
  // of those pages are ever touched.
  static constexpr std::size_t overhead_bytes = detail::WorkerContext::index_bytes;

  SharedChunks(Buffer memory, detail::SpillSpace spill_space, FindArray find);

  Buffer allocate(Lock& lock, std::size_t bytes, Priority priority);
  void prepare(Buffer buffer) { huge_pages_.prepare(buffer, counts.trims); }  // before writing it
  Cells take(Lock& lock, Entry& entry, ByteRange range);
  // These three need the lock.
  Entry* next_stored(Chunk& chunk) const;
  bool is_room_coming(std::size_t bytes) const;
  void settle(Entry& entry, State state);
  void fail(Entry& entry, const std::exception_ptr& error);  // takes the lock
  void abandon() { is_abandoned_ = true; }

  // These three lie in the shared memory.
  SharedMonitor& monitor;
  ChunkTable& table;
  Counts& counts;
  const FindArray find_array;

 private:
  struct Header;

  SharedChunks(Header& header, Buffer memory, int spill_descriptor, FindArray find);
  Cells read_spilled(Lock& lock, Entry& entry, ByteRange range);

  SpilledChunks spilled_;
  HugePageMapper huge_pages_;
  bool is_abandoned_ = false;
};

}  // namespace bw::io
