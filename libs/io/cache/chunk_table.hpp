#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <list>

#include "io/cache/buffer_arena.hpp"
#include "io/cache/spilled_chunks.hpp"
#include "io/packing.hpp"

namespace bw::io {

// Names a chunk in the same way in every process of a job.
struct ChunkKey {
  std::uint64_t array = 0;
  std::int64_t index = 0;
  std::int64_t range_offset = 0;  // as in Chunk
  std::int64_t range_bytes = 0;
  friend auto operator<=>(const ChunkKey&, const ChunkKey&) = default;
};

// How many of a chunk's cells must be released before its buffer may be reused.
struct Demand {
  std::int64_t cells = 0;  // a cell counts once for every block that reads it
  // If the chunk is wanted again after a guessed demand was met, the guess was wrong. From then on,
  // meeting the demand does not make the chunk the first to be evicted.
  bool is_guess = true;
};

// How long a chunk will be needed.
struct Lifetime {
  std::int64_t last_window = INT64_MAX;  // that has cells of it
  bool is_long = false;     // blocks will come back to it in later steps, for other cells
  bool is_distant = false;  // it is wanted for blocks that have not begun
};

// Which chunks a machine has, and which of them give way to new ones. It lies in memory that the
// machine's workers share, does no I/O, and leaves the locking to its caller.
class ChunkTable {
 public:
  // absent -> queued -> reading -> stored -> decoding -> ready, though steps may be skipped. One
  // thread has claimed a chunk that is being read or decoded, and the others wait for it. They also
  // wait for one that is queued, but not for one that is deferred: that is read ahead only if room
  // is found for it. A chunk that is ready may be spilled to the disk.
  //
  // A chunk that is read ahead gets the room for its cells at once, unless it joins the *backlog*:
  // the chunks that hold only their stored bytes. One of those goes back from decoding to stored if
  // there is no room for its cells.
  enum class State : std::uint8_t {
    absent,
    deferred,
    queued,
    reading,
    stored,
    decoding,
    ready,
    spilled,
    failed
  };

  // What may be displaced to make room for a new buffer.
  enum class Priority : std::uint8_t {
    distant,      // no chunk that is still wanted, and three eighths of the memory stay free
    ahead,        // the same, but only an eighth stays free
    reserve,      // the same, but it may use that eighth
    now,          // chunks that are still wanted may go to the disk
    at_any_cost,  // any chunk that is not pinned
  };

  class Entry {
   public:
    const ChunkKey& key() const { return key_; }
    State state() const { return state_; }
    const SpilledChunks::Place& place_on_disk() const { return place_on_disk_; }

    Buffer stored;  // from `reading` to `decoding`; or the error's text, if it has failed
    Buffer cells;   // from `reading` or `decoding` on
    std::chrono::nanoseconds cost{};  // of reading and decoding it
    // Of a file in a store that was inspected late. Thousands of small ones may be read ahead,
    // which is more than a machine remembers the headers of.
    std::optional<Packing> packing;
    std::uint32_t skipped_codecs = 0;
    std::uint64_t failed_at = 0;  // the cache's version then
    bool is_bad_input = false;
    bool is_compressed = false;  // otherwise it is not worth spilling
    bool was_decoded = false;    // since its demand was last met

   private:
    friend class ChunkTable;
    using Queue = std::list<Entry*, PoolAllocator<Entry*>>;  // the least recently used first

    ChunkKey key_;
    State state_ = State::absent;
    std::uint32_t pins_ = 0;
    std::int64_t released_cells_ = 0;
    std::int64_t last_window_ = INT64_MAX;
    bool is_lost_ = false;
    bool is_long_lived_ = false;
    bool is_distant_ = false;
    std::size_t backlog_bytes_ = 0;
    SpilledChunks::Place place_on_disk_;  // of no bytes if it has none
    bool is_finished_ = false;
    bool is_reused_ = false;
    bool is_replayed_ = false;  // it had been finished before a recovery
    std::uint32_t finished_in_epoch_ = 0;
    Queue* queue_ = nullptr;  // null while it is pinned
    Queue::iterator place_;
    std::optional<Queue::iterator> place_among_stored_;
  };

  static constexpr std::size_t max_entries = 1 << 17;
  static constexpr std::size_t index_bytes =
      max_entries * 768;  // each may leave three gaps as well

  // Keeps its containers in `index`, which has index_bytes, and the chunks in `buffers` or in a
  // file of up to `disk_bytes`.
  ChunkTable(Buffer index, Buffer buffers, std::size_t disk_bytes);
  ChunkTable(const ChunkTable&) = delete;

  // An entry stays valid while the lock is held, or while it is pinned or claimed.
  Entry* find(ChunkKey key);
  Entry* find_or_add(ChunkKey key);  // null if every entry is in use

  // Frees the buffers that the new state has no use for.
  void set_state(Entry& entry, State state);
  // Empty if there is no room. May evict any chunk that is neither pinned nor claimed.
  Buffer allocate(std::size_t bytes, Priority priority);
  void free(Buffer buffer) { arena_.free(buffer); }  // which is no entry's
  std::size_t max_bytes(Priority priority) const;    // of all buffers together

  // A wanted chunk that had better be spilled, to make room, than be decoded again; or null. It is
  // pinned and has a place on the disk, and the caller must write it there and then end_spill().
  // For reading ahead, only a chunk with a long lifetime is spilled.
  Entry* begin_spill(Priority priority);
  void end_spill(Entry& entry, bool is_written);
  bool can_spill() const { return disk_.capacity() > 0 && !has_disk_failed_; }
  // Whether any chunk's memory is being read into, decoded into or spilled.
  bool has_busy_buffers() const;
  bool may_be_spilled_soon(const Entry& entry) const;
  // Whether the chunk can be read long before its time, and yet give way to those of running
  // blocks.
  bool may_wait_on_disk(const Entry& entry) const;
  // The pinned chunk's copy on the disk is damaged. After any failure, nothing more is spilled.
  void lose_spilled(Entry& entry);

  // The backlog is bounded so that there is always room in which to decode it.
  std::size_t max_backlog_bytes(Priority priority) const;
  bool make_room_in_backlog(std::size_t bytes, Priority priority);  // by evicting finished chunks
  // The claimed chunk counts for so much of the backlog until it gives up its stored bytes.
  void count_in_backlog(Entry& entry, std::size_t bytes);
  // Whether a chunk of the backlog may take so much for its cells before a block asks for them.
  bool may_decode_ahead(const Entry& entry, std::size_t bytes) const;

  // The chunks that wait to be decoded, in the order in which they were read. Those of the backlog
  // are left out while they are distant, unless they have a long lifetime.
  const auto& stored() const { return stored_; }

  void pin(Entry& entry);
  void unpin(Entry& entry);
  // A block is about to read the chunk.
  void want(Entry& entry, Lifetime lifetime);
  // Whether this is a hint that comes only after the blocks have finished with the chunk. They do
  // not wait for the worker that looks ahead.
  bool comes_too_late(const Entry& entry, Lifetime lifetime) const;
  // Once the released cells meet the demand the chunk is finished, and the first to be evicted.
  void release(Entry& entry, std::int64_t cells, Demand demand);
  // Chunks of windows that every worker has long left count as finished, since after a recovery
  // their demand may never be met.
  void reach_window(int worker, std::int64_t window);
  // A new epoch forgets the workers' windows, as some may have no blocks now.
  void on_epoch(std::uint32_t epoch);
  // Takes the place of reach_window() in a job that slides, whose workers keep their windows
  // through an epoch, and say so when they have none.
  void slide_to(int worker, std::optional<std::int64_t> window);

  // Drops the finished chunks, and gives unused pages back to the system.
  void trim();
  void drop_unfinished();  // but for those that are pinned
  const BufferArena& arena() const { return arena_; }

 private:
  Entry::Queue& queue_for(const Entry& entry);
  void requeue(Entry& entry);
  void list_if_stored(Entry& entry);
  bool is_finished(const Entry& entry) const;
  Entry* oldest_finished() const;
  Entry* oldest_replayed() const;
  bool find_place_on_disk(Entry& entry);
  void free_place_on_disk(Entry& entry);

  NodePool pool_;
  BufferArena arena_;
  RangeAllocator disk_;
  bool has_disk_failed_ = false;
  std::size_t backlog_bytes_ = 0;
  std::uint32_t spills_ = 0;
  std::uint32_t unfinished_spills_ = 0;
  PoolMap<ChunkKey, Entry> entries_;
  Entry::Queue empty_;  // these only remember how many cells have been released
  Entry::Queue finished_;
  Entry::Queue wanted_;
  Entry::Queue claimed_;
  Entry::Queue stored_;   // each is also among the finished or the wanted
  Entry::Queue spilled_;  // the finished ones first
  std::uint32_t epoch_ = 0;
  bool slides_ = false;
  PoolMap<int, std::int64_t> windows_;  // by worker
  std::int64_t window_ = 0;             // the earliest of those
};

}  // namespace bw::io
