#include "io/cache/read_ahead.hpp"

#include <system_error>
#include <utility>

namespace bw::io {
namespace {

// A thread claims small chunks until they come to this much when decoded, and reads them together.
constexpr std::int64_t run_bytes = 4 << 20;
constexpr std::size_t max_run_chunks = 64;  // each may be a file, and so hold a descriptor

// Nothing announces that the cache has room again, so the threads look, less often as time goes by.
constexpr std::chrono::nanoseconds min_retry_interval = std::chrono::microseconds(500);
constexpr std::chrono::nanoseconds max_retry_interval = std::chrono::seconds(1);

constexpr std::size_t remote_threads_factor = 4;

using State = ChunkCache::State;

// A store is fast only if many requests are under way, so its chunks count for less than their
// size. One that needs a request of its own counts as large, which bounds the connections.
std::int64_t weight_of(const Chunk& chunk) {
  constexpr std::int64_t min_bytes_of_a_request = 2 << 20;
  if (!chunk.array->is_remote()) return chunk.decoded_bytes();
  return std::max(chunk.decoded_bytes(),
                  chunk.array->is_in_one_file() ? 0 : min_bytes_of_a_request) /
         8;
}

bool is_cached(const Chunk& chunk) {
  if (chunk.array->is_in_memory() || chunk.array->is_remote()) return chunk.array->is_in_memory();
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
  // If the last chunk was not in the page cache, later ones are checked only if their file is open,
  // which makes it cheap. They may have arrived since, and this worker would otherwise copy what
  // the other workers have mapped.
  const bool is_open = chunk.array->is_in_one_file() && last_located_array_ == chunk.array->id();
  if (!(was_last_cached_ || is_open) || cache_.state(chunk) != State::absent) return false;
  last_located_array_ = chunk.array->id();
  const std::uint64_t name = chunk.array->id() + chunk.index + chunk.range_offset;
  std::atomic<std::uint64_t>& lately = lately_cached_[name % lately_cached_.size()];
  if (lately == name) return true;
  const bool is_there = was_last_cached_ = is_cached(chunk);
  if (is_there) lately = name;
  return is_there;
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
  if (chunks[0].array->is_remote() && !std::exchange(has_read_remote_, true))
    max_threads_ *= remote_threads_factor;
  if (need == Need::now) {
    to_read_.insert(to_read_.begin(), chunks.begin(), chunks.end());
  } else if (deferred_.empty()) {
    to_read_.insert(to_read_.end(), chunks.begin(), chunks.end());
  } else {
    cache_.defer(chunks);
    deferred_.insert(deferred_.end(), chunks.begin(), chunks.end());
  }
  threads_.empty() ? void(start_thread()) : has_work_.notify_one();
}

void ReadAhead::read_now(std::vector<Chunk> chunks) {
  std::erase_if(chunks, [&](const Chunk& chunk) { return !cache_.claim_for_reading(chunk); });
  for (std::size_t first = 0; first < chunks.size(); first += max_run_chunks) {
    cache_.read_claimed(
        std::span(chunks).subspan(first, std::min(max_run_chunks, chunks.size() - first)));
  }
}

bool ReadAhead::is_busy() {
  const std::lock_guard lock(mutex_);
  const bool is_stuck = full_since_ && Clock::now() - *full_since_ > max_retry_interval;
  return !to_read_.empty() || reading_bytes_ > 0 || (!deferred_.empty() && !is_stuck);
}

bool ReadAhead::may_begin_read() const {
  if (reading_bytes_ >= max_reading_bytes_) return false;
  return !to_read_.empty() || (!deferred_.empty() && Clock::now() >= retry_at_);
}

void ReadAhead::run_thread() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (!may_begin_read()) {
      ++idle_threads_;
      const bool awaits_room = !deferred_.empty() && reading_bytes_ < max_reading_bytes_;
      awaits_room ? void(has_work_.wait_until(lock, retry_at_)) : has_work_.wait(lock);
      --idle_threads_;
      continue;
    }
    const std::vector<Chunk> run = claim_run();
    if (run.empty()) continue;
    std::int64_t bytes = 0;
    for (const Chunk& chunk : run) bytes += weight_of(chunk);
    reading_bytes_ += bytes;
    if (may_begin_read()) {
      idle_threads_ > 0 ? has_work_.notify_one() : void(start_thread());
    }
    lock.unlock();
    if (!run[0].array->is_compressed()) was_last_cached_ = is_cached(run[0]);
    std::vector<Chunk> deferred = cache_.read_claimed(run);
    lock.lock();
    reading_bytes_ -= bytes;
    if (deferred.size() < run.size()) full_since_.reset();
    if (!deferred.empty()) wait_for_room(std::move(deferred));
  }
}

std::vector<Chunk> ReadAhead::claim_run() {
  std::deque<Chunk>& line = to_read_.empty() ? deferred_ : to_read_;
  std::vector<Chunk> run;
  std::int64_t bytes = 0;
  for (; !line.empty() && run.size() < max_run_chunks; line.pop_front()) {
    Chunk& next = line.front();
    const std::int64_t more = weight_of(next);
    if (!run.empty() && (next.array != run.back().array || bytes + more > run_bytes)) break;
    if (!cache_.claim_for_reading(next)) continue;
    bytes += more;
    run.push_back(std::move(next));
  }
  return run;
}

// Nobody may be left waiting for a queued chunk meanwhile, so all that are in line are deferred
// too.
void ReadAhead::wait_for_room(std::vector<Chunk> deferred) {
  deferred.insert(deferred.end(), to_read_.begin(), to_read_.end());
  cache_.defer(std::span(deferred).last(to_read_.size()));
  to_read_.clear();
  deferred_.insert(deferred_.begin(), deferred.begin(), deferred.end());
  const Clock::time_point now = Clock::now();
  if (!full_since_) full_since_ = now;
  retry_at_ = now + std::clamp((now - *full_since_) / 16, min_retry_interval, max_retry_interval);
}

}  // namespace bw::io
