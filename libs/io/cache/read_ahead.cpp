#include "io/cache/read_ahead.hpp"

#include <system_error>

namespace bw::io {
namespace {

// A thread claims small chunks until they come to this much when decoded, and reads them together.
constexpr std::int64_t run_bytes = 4 << 20;
constexpr std::size_t max_run_chunks = 64;  // each may be a file, and so hold a descriptor

// The search for a chunk to decode takes the machine's lock for each, so it stops after this many.
constexpr std::size_t max_searched_chunks = 64;

using State = ChunkCache::State;

bool is_cached(const Chunk& chunk) {
  if (chunk.array->is_in_memory()) return true;
  try {
    const ChunkLocation location = chunk.array->locate(chunk.index);
    const std::int64_t end =
        chunk.range_bytes > 0 ? chunk.range_offset + chunk.range_bytes : location.bytes;
    return !location.file || location.file->is_cached(location.offset + end - 1);
  } catch (const std::exception&) {  // which its reader will meet
    return false;
  }
}

}  // namespace

ReadAhead::~ReadAhead() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

bool ReadAhead::is_available() {
  const std::lock_guard lock(mutex_);
  return !threads_.empty() || start_thread();
}

bool ReadAhead::is_at_hand(const Chunk& chunk) {
  if (chunk.array->is_compressed()) return false;
  // One miss must not settle it for the chunks that follow in an open file. They may arrive
  // meanwhile, and then this worker would copy what the workers beside it have mapped.
  const bool is_open = chunk.array->is_in_one_file() && last_located_array_ == chunk.array->id();
  if (!(was_last_cached_ || is_open) || cache_.state(chunk) != State::absent) return false;
  last_located_array_ = chunk.array->id();
  return was_last_cached_ = is_cached(chunk);
}

bool ReadAhead::start_thread() {
  if (threads_.size() == max_threads_) return false;
  try {
    threads_.emplace_back([this] { run_thread(); });
    return true;
  } catch (const std::system_error&) {  // the limit on processes
    max_threads_ = threads_.size();
    return false;
  }
}

void ReadAhead::add(std::vector<Chunk> chunks, Need need) {
  if (chunks.empty()) return;
  const std::lock_guard lock(mutex_);
  to_read_.insert(need == Need::now ? to_read_.begin() : to_read_.end(), chunks.begin(),
                  chunks.end());
  threads_.empty() ? void(start_thread()) : has_work_.notify_one();
  if (need == Need::now) return;  // its caller decodes them
  // Most are decoded when they are viewed, and never by decode_one().
  while (!to_decode_.empty()) {
    const State state = cache_.state(to_decode_.front());
    if (state != State::ready && state != State::absent && state != State::failed) break;
    listed_.erase(key_of(to_decode_.front()));
    to_decode_.pop_front();
  }
  for (Chunk& chunk : chunks) {
    if (listed_.insert(key_of(chunk)).second) to_decode_.push_back(std::move(chunk));
  }
}

bool ReadAhead::decode_one() {
  std::unique_lock lock(mutex_);
  for (std::size_t at = 0; at < std::min(to_decode_.size(), max_searched_chunks);) {
    const Chunk chunk = to_decode_[at];
    const State state = cache_.state(chunk);
    if (state == State::queued || state == State::reading) {
      ++at;
      continue;
    }
    listed_.erase(key_of(chunk));
    to_decode_.erase(to_decode_.begin() + at);
    if (state != State::stored) continue;
    lock.unlock();
    try {
      cache_.try_decode(chunk, ChunkCache::Priority::decode_ahead);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): whoever views it will throw
    }
    return true;
  }
  return false;
}

bool ReadAhead::has_pending() {
  const std::lock_guard lock(mutex_);
  return !to_decode_.empty();
}

void ReadAhead::run_thread() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_threads_;
    has_work_.wait(lock, [&] { return is_stopping_ || may_begin_read(); });
    --idle_threads_;
    if (is_stopping_) return;
    const std::vector<Chunk> run = claim_run();
    std::int64_t bytes = 0;
    for (const Chunk& chunk : run) bytes += chunk.decoded_bytes();
    reading_bytes_ += bytes;
    if (may_begin_read()) {
      idle_threads_ > 0 ? has_work_.notify_one() : void(start_thread());
    }
    lock.unlock();
    if (!run.empty() && !run[0].array->is_compressed()) was_last_cached_ = is_cached(run[0]);
    cache_.read_claimed(run);
    lock.lock();
    reading_bytes_ -= bytes;
  }
}

std::vector<Chunk> ReadAhead::claim_run() {
  std::vector<Chunk> run;
  std::int64_t bytes = 0;
  for (; !to_read_.empty() && run.size() < max_run_chunks; to_read_.pop_front()) {
    Chunk& next = to_read_.front();
    const std::int64_t more = next.decoded_bytes();
    if (!run.empty() && (next.array != run.back().array || bytes + more > run_bytes)) break;
    if (!cache_.claim_if_queued(next)) continue;
    bytes += more;
    run.push_back(std::move(next));
  }
  return run;
}

}  // namespace bw::io
