#include "io/cache/read_ahead.hpp"

#include <bit>
#include <cmath>
#include <system_error>
#include <utility>

#include "base/arithmetic.hpp"
#include "io/file_index.hpp"
#include "io/reorder.hpp"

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
using Priority = ChunkCache::Priority;

// The same for a store, by the bytes that will probably be fetched. They make one or two requests.
constexpr std::int64_t remote_run_bytes = 18 << 20;
constexpr std::size_t max_remote_run_chunks = 1024;
// A request counts for this much at least, which bounds the connections.
constexpr std::int64_t min_bytes_of_a_request = 384 << 10;
// A store is fast only if many requests are under way, so twice as much may be read at once.
constexpr std::int64_t remote_bytes_per_weight = 2;

// The other workers are about to ask for the chunks between those of this one. A read that only
// looks ahead waits so long for them, and then makes long ranges.
constexpr std::chrono::milliseconds time_to_gather(15);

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

bool is_in_small_files(const StoredArray& array) {
  return array.file().is_stretch && array.chunks_in_an_object() * array.decoded_bytes() < run_bytes;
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

bool ReadAhead::is_at_hand(const Chunk& chunk, Need need) {
  if (chunk.array->is_compressed()) return false;
  // Finding out would inspect the file. A hint may span thousands of small ones, and no block could
  // run meanwhile, so those are taken to be like the last.
  const bool is_in_small_file = !chunk.array->is_remote() && is_in_small_files(*chunk.array);
  if (need != Need::now && is_in_small_file) return was_last_cached_;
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
  for (const Chunk& chunk : chunks) {
    if (chunk.array->is_remote() && is_in_small_files(*chunk.array))
      in_small_files_[&chunk.array->file()][chunk.array->id()] = chunk.array;
  }
  if (chunks[0].array->is_remote() && need != Need::now && to_read_.empty() &&
      (need == Need::later || distant_.empty()))
    gathered_at_ = Clock::now() + time_to_gather;
  if (need == Need::now) {
    awaited_ += chunks.size();
    to_read_.insert(to_read_.begin(), chunks.begin(), chunks.end());
  } else if (need == Need::distant) {
    cache_.defer(chunks);
    distant_.insert(distant_.end(), chunks.begin(), chunks.end());
  } else if (deferred_.empty()) {
    to_read_.insert(to_read_.end(), chunks.begin(), chunks.end());
  } else {
    cache_.defer(chunks);
    deferred_.insert(deferred_.end(), chunks.begin(), chunks.end());
  }
  threads_.empty() ? void(start_thread()) : has_work_.notify_one();
}

void ReadAhead::advise(std::span<const Chunk> chunks) {
  if (chunks.empty() || !is_available()) return;
  const std::lock_guard lock(mutex_);
  for (const Chunk& chunk : chunks) {
    const std::uint64_t name = chunk.array->id() + chunk.index;
    if (std::exchange(lately_advised_[name % lately_advised_.size()], name) != name)
      to_advise_.push_back(chunk);
  }
  if (!to_advise_.empty()) has_work_.notify_one();
}

void ReadAhead::give_advice(std::unique_lock<std::mutex>& lock) {
  const std::vector<Chunk> chunks = std::exchange(to_advise_, {});
  lock.unlock();
  for (const Chunk& chunk : chunks) {
    try {
      const ChunkLocation location = chunk.array->locate(chunk.index);
      if (location.file) location.file->will_read(location.offset, location.bytes);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): its reader will meet it
    }
  }
  lock.lock();
}

void ReadAhead::read_now(std::vector<Chunk> chunks) {
  std::erase_if(chunks, [&](const Chunk& chunk) { return !cache_.claim_for_reading(chunk); });
  for (std::size_t first = 0; first < chunks.size(); first += max_run_chunks) {
    cache_.read_claimed(
        std::span(chunks).subspan(first, std::min(max_run_chunks, chunks.size() - first)),
        Priority::ahead);
  }
}

bool ReadAhead::is_busy() {
  const std::lock_guard lock(mutex_);
  const bool is_stuck = full_since_ && Clock::now() - *full_since_ > max_retry_interval;
  return !to_read_.empty() || reading_bytes_ > 0 ||
         (deferred_.size() + distant_.size() > 0 && !is_stuck);
}

// A block that waits for a store does not queue behind the reads that look ahead.
bool ReadAhead::is_saturated() const {
  return reading_bytes_ >= max_reading_bytes_ * (awaited_ > 0 && has_read_remote_ ? 2 : 1);
}

ReadAhead::Clock::time_point ReadAhead::next_read_at() const {
  if (is_saturated() || (to_read_.empty() && deferred_.empty() && distant_.empty()))
    return Clock::time_point::max();
  if (to_read_.empty()) return std::max(retry_at_, gathered_at_);
  return awaited_ > 0 ? Clock::time_point() : gathered_at_;
}

bool ReadAhead::may_begin_read() const { return Clock::now() >= next_read_at(); }

std::int64_t ReadAhead::bytes_of(const Chunk& chunk) const {
  const StoredArray& array = *chunk.array;
  if (!array.is_remote()) return chunk.decoded_bytes();
  const double share = array.is_compressed() ? cache_.stored_share() : 1;
  return std::max<std::int64_t>(std::llround(share * static_cast<double>(chunk.decoded_bytes())),
                                min_bytes_of_a_request / array.chunks_in_an_object() + 1);
}

void ReadAhead::run_thread() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (!to_advise_.empty()) {
      give_advice(lock);
      continue;
    }
    if (const Clock::time_point next = next_read_at(); Clock::now() < next) {
      ++idle_threads_;
      next < Clock::time_point::max() ? void(has_work_.wait_until(lock, next))
                                      : has_work_.wait(lock);
      --idle_threads_;
      continue;
    }
    const bool is_awaited = awaited_ > 0 && has_read_remote_;
    const bool is_distant = to_read_.empty() && deferred_.empty();
    const std::vector<Chunk> run = claim_run(is_distant         ? distant_
                                             : to_read_.empty() ? deferred_
                                                                : to_read_);
    if (run.empty()) continue;
    std::int64_t bytes = 0;
    for (const Chunk& chunk : run) bytes += bytes_of(chunk);
    if (run[0].array->is_remote()) bytes = divide_up(bytes, remote_bytes_per_weight);
    reading_bytes_ += bytes;
    if (may_begin_read()) {
      idle_threads_ > 0 ? has_work_.notify_one() : void(start_thread());
    }
    lock.unlock();
    if (!run[0].array->is_compressed()) was_last_cached_ = is_cached(run[0]);
    std::vector<Chunk> deferred = cache_.read_claimed(run, is_awaited   ? Priority::now
                                                           : is_distant ? Priority::distant
                                                                        : Priority::ahead);
    lock.lock();
    reading_bytes_ -= bytes;
    if (deferred.size() < run.size()) full_since_.reset();
    if (!deferred.empty()) wait_for_room(std::move(deferred), is_distant);
  }
}

std::vector<Chunk> ReadAhead::claim_run(std::deque<Chunk>& line) {
  const bool is_awaited = awaited_ > 0;
  std::vector<Chunk> run;
  std::int64_t bytes = 0;
  for (; !line.empty() && run.size() < max_run_chunks; line.pop_front()) {
    const Chunk& next = line.front();
    const bool is_remote = next.array->is_remote();
    const bool is_full =
        is_remote ? bytes > remote_run_bytes / 2 : bytes + bytes_of(next) > run_bytes;
    if (is_remote && is_awaited && awaited_ == 0) break;
    if (!run.empty() && (next.array != run.back().array || is_full)) break;
    if (run.empty() && is_remote && is_in_small_files(*next.array)) return claim_small_files(line);
    awaited_ -= awaited_ > 0 ? 1 : 0;
    if (!cache_.claim_for_reading(next)) continue;
    const std::size_t before = run.size();
    run.push_back(next);
    if (is_remote && next.range_bytes == 0) claim_neighbors(next, run);
    bytes += bytes_of(next) * static_cast<std::int64_t>(run.size() - before);
  }
  return run;
}

// The variables of a small file in a store lie side by side, so one request may bring all of them
// that are queued. The files of a run are in this process's memory until the last has arrived.
std::vector<Chunk> ReadAhead::claim_small_files(std::deque<Chunk>& line) {
  constexpr int max_files = 6;
  constexpr std::int64_t enough_bytes = 2'000'000;
  const FileIndex* stretch = &line.front().array->file();
  std::vector<Chunk> run;
  std::int64_t bytes = 0;
  for (int files = 0; files < max_files && bytes < enough_bytes && !line.empty();) {
    const Chunk next = line.front();
    if (&next.array->file() != stretch || !is_in_small_files(*next.array)) break;
    line.pop_front();
    const auto claim = [&](const Chunk& chunk) {
      if (!cache_.claim_for_reading(chunk)) return false;
      run.push_back(chunk);
      bytes += chunk.decoded_bytes();
      return true;
    };
    if (claim(next)) {
      ++files;
      const std::int64_t file = next.array->object_of(next.index);
      for (const auto& [id, known] : in_small_files_[stretch]) {
        const std::shared_ptr<const StoredArray> array = known.lock();
        const std::int64_t count = array ? array->chunks_in_an_object() : 0;
        for (std::int64_t i = 0; i < count; ++i) claim({array, file * count + i});
      }
    }
    if (awaited_ > 0 && --awaited_ == 0) break;
  }
  return run;
}

// Adds the chunks around this one in its object, whichever of the machine's workers has queued
// them. The object is cut into equal parts for that, so that no short range is left over between
// two runs.
void ReadAhead::claim_neighbors(const Chunk& chunk, std::vector<Chunk>& run) {
  const StoredArray& array = *chunk.array;
  const std::int64_t in_object = array.chunks_in_an_object();
  const std::int64_t most =
      std::clamp<std::int64_t>(remote_run_bytes / bytes_of(chunk), 1, max_remote_run_chunks);
  const std::int64_t in_part = divide_up(
      in_object,
      static_cast<std::int64_t>(std::bit_ceil<std::uint64_t>(divide_up(in_object, most))));
  // The chunks of a shard do not have consecutive numbers, so they are counted within the object.
  Coords counts = array.object_shape();
  Coords corner = cell_of(chunk.index, array.chunk_counts());
  Coords within = corner;
  for (int axis = 0; axis < counts.size(); ++axis) {
    counts[axis] = divide_up(counts[axis], array.chunk_shape()[axis]);
    within[axis] %= counts[axis];
    corner[axis] -= within[axis];
  }
  const std::int64_t first = index_of(within, counts) / in_part * in_part;
  for (std::int64_t i = first; i < std::min(first + in_part, in_object); ++i) {
    Coords place = cell_of(i, counts);
    for (int axis = 0; axis < counts.size(); ++axis) place[axis] += corner[axis];
    if (!std::ranges::equal(place, array.chunk_counts(), std::less())) continue;
    const Chunk other{chunk.array, index_of(place, array.chunk_counts())};
    if (cache_.claim_for_reading(other)) run.push_back(other);
  }
}

// Nobody may be left waiting for a queued chunk meanwhile, so all that are in line are deferred
// too.
void ReadAhead::wait_for_room(std::vector<Chunk> deferred, bool is_distant) {
  std::deque<Chunk>& line = is_distant ? distant_ : deferred_;
  if (!is_distant) {
    // Those that a block awaits from a store get their turn, or it would ask for one at a time.
    const std::size_t kept = awaited_ = has_read_remote_ ? awaited_ : 0;
    deferred.insert(deferred.end(), to_read_.begin() + static_cast<std::ptrdiff_t>(kept),
                    to_read_.end());
    cache_.defer(std::span(deferred).last(to_read_.size() - kept));
    to_read_.resize(kept);
  }
  line.insert(line.begin(), deferred.begin(), deferred.end());
  const Clock::time_point now = Clock::now();
  if (!full_since_) full_since_ = now;
  retry_at_ = now + std::clamp((now - *full_since_) / 16, min_retry_interval, max_retry_interval);
}

}  // namespace bw::io
