#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "io/cache/chunk_cache.hpp"

namespace bw::io {

// The chunks that this process will want, and the threads that read their stored bytes, in order.
// While the cache has no room for the next, they wait. Any thread may use it.
class ReadAhead {
 public:
  enum class Need : std::uint8_t {
    now,      // A block is waiting for it.
    later,    // A block that is running will want it.
    distant,  // It is for blocks that have not begun, and must leave room for those that have.
  };

  // The threads are started as they are needed. They begin no further read while chunks of
  // `max_reading_bytes`, when decoded, are being read; or from a store, twice that as they are
  // stored.
  ReadAhead(ChunkCache& cache, int max_threads, std::int64_t max_reading_bytes)
      : cache_(cache), max_threads_(max_threads), max_reading_bytes_(max_reading_bytes) {}
  ~ReadAhead();  // waits for the reads that have begun

  // False if there is no thread to read with. Then no chunk may be queued.
  bool is_available();
  // Whether the chunk is uncompressed, not in the cache, and known to be in the system's memory.
  // Reading it ahead would only take up a buffer for longer.
  bool is_at_hand(const Chunk& chunk, Need need);

  // Takes chunks that have been queued, here or by another process.
  void add(std::vector<Chunk> chunks, Need need);
  // Has the system read the stored bytes into its own memory. They take no room in the cache.
  void advise(std::span<const Chunk> chunks);
  // Where there are no threads, the caller reads queued chunks of a store itself, side by side.
  void read_now(std::vector<Chunk> chunks);
  bool is_busy();  // whether stored bytes may be about to arrive

 private:
  using Clock = std::chrono::steady_clock;

  bool start_thread();
  bool is_saturated() const;
  Clock::time_point next_read_at() const;
  bool may_begin_read() const;
  std::int64_t bytes_of(const Chunk& chunk) const;
  void run_thread();
  void give_advice(std::unique_lock<std::mutex>& lock);
  std::vector<Chunk> claim_run(std::deque<Chunk>& line);
  std::vector<Chunk> claim_small_files(std::deque<Chunk>& line);
  void claim_neighbors(const Chunk& chunk, std::vector<Chunk>& run);
  void wait_for_room(std::vector<Chunk> deferred, bool is_distant);

  ChunkCache& cache_;
  std::size_t max_threads_;
  std::int64_t max_reading_bytes_;
  std::int64_t reading_bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Chunk> to_read_;
  std::size_t awaited_ = 0;        // how many of those, from the first on, a block is waiting for
  Clock::time_point gathered_at_;  // before which the others are not read
  // Chunks that found no room, and those that were in line behind them. They are read before any
  // that are added later, unless those are needed now.
  std::deque<Chunk> deferred_;
  // These count as deferred too, so that nobody waits for them, and come last.
  std::deque<Chunk> distant_;
  // The arrays that have been asked for in each stretch of small files in a store, by their ids.
  std::map<const FileIndex*, std::map<std::uint64_t, std::weak_ptr<const StoredArray>>>
      in_small_files_;
  std::vector<Chunk> to_advise_;
  std::array<std::uint64_t, 256> lately_advised_{};  // Neighboring blocks name the same chunks.
  std::optional<Clock::time_point> full_since_;
  Clock::time_point retry_at_;
  std::vector<std::thread> threads_;
  std::size_t idle_threads_ = 0;
  bool is_stopping_ = false;
  bool has_read_remote_ = false;
  // Finding a chunk may wait for storage too, so callers do it only while that has been quick,
  // or in a file that is already open.
  std::atomic<bool> was_last_cached_ = true;
  std::atomic<std::uint64_t> last_located_array_ = 0;  // whose file is therefore open
  // The blocks of a row all ask about the same chunks.
  std::array<std::atomic<std::uint64_t>, 64> lately_cached_{};
};

}  // namespace bw::io
