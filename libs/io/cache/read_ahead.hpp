#pragma once

#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "io/cache/chunk_cache.hpp"

namespace bw::io {

// The chunks that this process will want, and the threads that read their stored bytes. Decoding is
// left to the callers, so that a job computes on no more cores than it has workers. Any thread may
// use it.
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

  // Takes chunks that have been queued, here or by another process, and are not yet ready.
  void add(std::vector<Chunk> chunks, Need need);

  // Decodes one of them whose bytes have come, and returns whether there was one.
  bool decode_one();
  bool has_pending();

 private:
  bool start_thread();
  bool may_begin_read() const { return !to_read_.empty() && reading_bytes_ < max_reading_bytes_; }
  void run_thread();
  std::vector<Chunk> claim_run();

  ChunkCache& cache_;
  std::size_t max_threads_;
  std::int64_t max_reading_bytes_;
  std::int64_t reading_bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Chunk> to_read_;
  std::deque<Chunk> to_decode_;
  std::set<ChunkKey> listed_;  // those of `to_decode_`
  std::vector<std::thread> threads_;
  std::size_t idle_threads_ = 0;
  bool is_stopping_ = false;
  // Finding a chunk may wait for storage too, so callers do it only while that has been quick,
  // or in a file that is already open.
  std::atomic<bool> was_last_cached_ = true;
  std::atomic<std::uint64_t> last_located_array_ = 0;  // whose file is therefore open
};

}  // namespace bw::io
