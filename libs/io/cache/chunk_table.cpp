#include "io/cache/chunk_table.hpp"

#include <algorithm>

namespace bw::io {

ChunkTable::ChunkTable(Buffer index, Buffer buffers)
    : pool_(index),
      arena_(buffers, pool_),
      entries_(&pool_),
      empty_(&pool_),
      finished_(&pool_),
      wanted_(&pool_),
      stored_(&pool_),
      windows_(&pool_) {}

ChunkTable::Entry* ChunkTable::find(ChunkKey key) {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

ChunkTable::Entry* ChunkTable::find_or_add(ChunkKey key) {
  if (Entry* entry = find(key)) return entry;
  if (entries_.size() == max_entries) {
    const Entry::Queue& queue = !empty_.empty() ? empty_ : !finished_.empty() ? finished_ : wanted_;
    if (queue.empty()) return nullptr;
    Entry& victim = *queue.front();
    set_state(victim, State::absent);
    empty_.erase(victim.place_);
    entries_.erase(ChunkKey(victim.key_));
  }
  Entry& entry = entries_[key];
  entry.key_ = key;
  requeue(entry);
  return &entry;
}

void ChunkTable::set_state(Entry& entry, State state) {
  const bool is_empty =
      state == State::absent || state == State::deferred || state == State::failed;
  if (is_empty || state == State::ready || entry.state_ == State::failed) {
    arena_.free(std::exchange(entry.stored, {}));
  }
  if (is_empty) arena_.free(std::exchange(entry.cells, {}));
  if (entry.state_ == State::stored) stored_.erase(entry.place_among_stored_);
  if (state == State::stored) entry.place_among_stored_ = stored_.insert(stored_.end(), &entry);
  entry.state_ = state;
  requeue(entry);
}

Buffer ChunkTable::allocate(std::size_t bytes, Priority priority) {
  const std::size_t limit =
      arena_.capacity() - (priority == Priority::now ? 0 : arena_.capacity() / 8);
  if (bytes > limit) return {};
  while (true) {
    const bool is_within_limit = arena_.allocated_bytes() + bytes <= limit;
    if (is_within_limit) {
      if (const Buffer buffer = arena_.reuse(bytes); !buffer.empty()) return buffer;
    }
    Entry* victim = oldest_finished();
    if (victim == nullptr && is_within_limit) {
      if (const Buffer buffer = arena_.grow(bytes); !buffer.empty()) return buffer;
    }
    if (victim == nullptr) {
      if (priority != Priority::now || wanted_.empty()) return {};
      victim = wanted_.front();
    }
    set_state(*victim, State::absent);
  }
}

void ChunkTable::pin(Entry& entry) {
  ++entry.pins_;
  requeue(entry);
}

void ChunkTable::unpin(Entry& entry) {
  --entry.pins_;
  requeue(entry);
}

void ChunkTable::want(Entry& entry, std::int64_t last_window) {
  entry.is_reused_ = entry.is_reused_ || entry.is_finished_;
  entry.is_finished_ = false;
  // A block that is being replayed wants chunks of a window that the others have left.
  entry.last_window_ = std::max(last_window, window_);
  requeue(entry);
}

void ChunkTable::release(Entry& entry, std::int64_t cells, Demand demand) {
  entry.released_cells_ += cells;
  if (entry.released_cells_ < demand.cells) return;
  entry.released_cells_ = 0;  // for a later pass over the same chunk
  entry.is_finished_ = !(demand.is_guess && entry.is_reused_);
  requeue(entry);
}

void ChunkTable::reach_window(int worker, std::uint32_t epoch, std::int64_t window) {
  if (epoch > epoch_) windows_.clear();
  epoch_ = std::max(epoch_, epoch);
  window_ = windows_[worker] = window;
  for (const auto& [other, its_window] : windows_) window_ = std::min(window_, its_window);
}

void ChunkTable::trim() {
  while (Entry* victim = oldest_finished()) set_state(*victim, State::absent);
  arena_.trim();
}

ChunkTable::Entry* ChunkTable::oldest_finished() const {
  if (!finished_.empty()) return finished_.front();
  if (wanted_.empty()) return nullptr;
  // Blocks run without a barrier, so those of other machines may still be a window behind.
  Entry* oldest = wanted_.front();
  return oldest->last_window_ < window_ - 1 ? oldest : nullptr;
}

void ChunkTable::requeue(Entry& entry) {
  if (entry.queue_ != nullptr) entry.queue_->erase(entry.place_);
  entry.queue_ = nullptr;
  const State state = entry.state_;
  if (entry.pins_ > 0 || state == State::reading || state == State::decoding) return;
  const bool is_empty =
      state == State::absent || state == State::deferred || state == State::queued;
  entry.queue_ = is_empty ? &empty_ : entry.is_finished_ ? &finished_ : &wanted_;
  entry.place_ = entry.queue_->insert(entry.queue_->end(), &entry);
}

}  // namespace bw::io
