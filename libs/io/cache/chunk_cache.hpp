#pragma once

#include "io/cache/shared_chunks.hpp"

namespace bw::io {

// One process's access to the chunks of its machine. The thread that claims the reading or the
// decoding of a chunk does that work for all the workers, without holding the lock. Any thread may
// use the cache, which must outlive every Cells that it has returned.
class ChunkCache {
 public:
  using State = ChunkTable::State;

  static constexpr std::size_t overhead_bytes = SharedChunks::overhead_bytes;

  // `memory` starts as zeros, and is shared with any other processes that use it in this way. So
  // is the file for spilling, if there is one.
  ChunkCache(Buffer memory, detail::SpillSpace spill_space, FindArray find_array)
      : shared_(memory, spill_space, find_array) {}

  std::size_t budget_bytes() const;
  std::shared_ptr<const StoredArray> find_array(std::uint64_t id) const {
    return shared_.find_array(id);
  }
  State state(const Chunk& chunk);
  std::chrono::nanoseconds cost_of(const Chunk& chunk);  // of reading and decoding it the last time

  // Says that the chunk will be used, and queues it for reading if it is absent and `queue` is set.
  State want(const Chunk& chunk, Lifetime lifetime, bool queue);
  // If the chunk is ready, does the same and returns that range of it. Otherwise it returns null.
  Cells want_if_ready(const Chunk& chunk, ByteRange range, Lifetime lifetime);
  void release(const Chunk& chunk, std::int64_t cells, Demand demand);
  void on_epoch(std::uint32_t epoch);  // cheap if it is not new
  void reach_window(std::int64_t window);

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
  std::vector<Chunk> read_claimed(std::span<const Chunk> chunks) noexcept;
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
  std::size_t extent_bytes();  // no more than this of the budget is in use

  // Call this in a forked child, so that it never takes the lock. A thread that the child does not
  // have may hold it, and the pins belong to the parent.
  void abandon() { shared_.abandon(); }

 private:
  using Entry = ChunkTable::Entry;
  using Priority = ChunkTable::Priority;
  using Lock = SharedChunks::Lock;

  bool fill(Lock& lock, Entry& entry, const Chunk& chunk);
  void count_decoding(Entry& entry, const Chunk& chunk);

  SharedChunks shared_;
  std::atomic<std::uint32_t> epoch_ = 0;
};

}  // namespace bw::io
