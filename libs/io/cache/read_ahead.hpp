#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>
#include <vector>

#include "io/cache/chunk_cache.hpp"

namespace bw::io {

// The chunks that this process will want, and the threads that read their stored bytes, in order.
// While the cache has no room for the next, they wait. Any thread may use it.
class ReadAhead {
 public:
  enum class Need : std::uint8_t { now, later };

  // The threads are started as they are needed. They begin no further read while chunks of
  // `max_reading_bytes`, when decoded, are being read.
  ReadAhead(ChunkCache& cache, int max_threads, std::int64_t max_reading_bytes)
      : cache_(cache), max_threads_(max_threads), max_reading_bytes_(max_reading_bytes) {}
  ~ReadAhead();  // waits for the reads that have begun

  // False if there is no thread to read with. Then no chunk may be queued.
  bool is_available();
  // Whether the chunk is uncompressed, not in the cache, and known to be in the system's memory.
  // Reading it ahead would only take up a buffer for longer.
  bool is_at_hand(const Chunk& chunk);

  // Takes chunks that have been queued, here or by another process.
  void add(std::vector<Chunk> chunks, Need need);
  // Where there are no threads, the caller reads queued chunks of a store itself, side by side.
  void read_now(std::vector<Chunk> chunks);
  bool is_busy();  // whether stored bytes may be about to arrive

 private:
  using Clock = std::chrono::steady_clock;

  bool start_thread();
  bool may_begin_read() const;
  void run_thread();
  std::vector<Chunk> claim_run();
  void wait_for_room(std::vector<Chunk> deferred);

  ChunkCache& cache_;
  std::size_t max_threads_;
  std::int64_t max_reading_bytes_;
  std::int64_t reading_bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Chunk> to_read_;
  // Chunks that found no room, and those that were in line behind them. They are read before any
  // that are added later, unless those are needed now.
  std::deque<Chunk> deferred_;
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
