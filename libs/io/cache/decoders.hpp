#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "io/cache/chunk_cache.hpp"

namespace bw::io {

// Threads that decode the machine's chunks as their stored bytes arrive, on cores that no worker
// occupies. Nothing depends on them: whoever needs a chunk that is still stored decodes it.
class Decoders {
 public:
  Decoders(ChunkCache& cache, int threads) : cache_(cache), wanted_threads_(threads) {}
  ~Decoders();  // waits for the chunks that are being decoded

  // Starts the threads, unless that has been done. Any thread may call it.
  void start();
  bool are_running() const { return are_running_; }
  // If there are no threads, decodes one chunk in their place. Returns whether it did.
  bool stand_in() { return !are_running_ && cache_.decode_next(); }

 private:
  void run_thread();

  ChunkCache& cache_;
  int wanted_threads_;
  std::once_flag started_;
  std::atomic<bool> are_running_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace bw::io
