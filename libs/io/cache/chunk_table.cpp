#include "io/cache/chunk_table.hpp"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/require.hpp"

namespace bw::io {
namespace {

constexpr std::size_t max_searched_chunks = 256;  // for one that can make room

using State = ChunkTable::State;

bool is_claimed(State state) { return state == State::reading || state == State::decoding; }

bool may_follow(State before, State after) {
  switch (after) {
    case State::absent:
      return true;
    case State::deferred:
      return before == State::queued || is_claimed(before);
    case State::queued:
      return before == State::absent || before == State::deferred;
    case State::reading:
      return before == State::queued || before == State::deferred;
    case State::decoding:
      return before == State::absent || before == State::deferred || before == State::stored ||
             before == State::failed;
    case State::stored:
    case State::ready:
    case State::failed:
      return is_claimed(before);
    case State::spilled:
      return before == State::ready || before == State::spilled;
  }
  return false;
}

// Whether the entry holds what its state promises, and nothing that would leak. A claimed chunk's
// buffers are allocated only after the claim, and the text of an error only after the failure.
// Stored bytes may have been left in the page cache.
bool holds_the_right_buffers(const ChunkTable::Entry& entry) {
  const State state = entry.state();
  const bool is_on_disk = entry.place_on_disk().chunk_bytes > 0;
  if (is_claimed(state)) return !is_on_disk;
  if (state == State::stored) return !is_on_disk && !(entry.stored.empty() && entry.cells.empty());
  return entry.stored.empty() && entry.cells.empty() == (state != State::ready) &&
         is_on_disk == (state == State::spilled);
}

}  // namespace

ChunkTable::ChunkTable(Buffer index, Buffer buffers, std::size_t disk_bytes)
    : pool_(index),
      arena_(buffers, pool_),
      disk_(disk_bytes, pool_),
      entries_(&pool_),
      empty_(&pool_),
      finished_(&pool_),
      wanted_(&pool_),
      claimed_(&pool_),
      stored_(&pool_),
      spilled_(&pool_),
      windows_(&pool_) {}

ChunkTable::Entry* ChunkTable::find(ChunkKey key) {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

ChunkTable::Entry* ChunkTable::find_or_add(ChunkKey key) {
  if (Entry* entry = find(key)) return entry;
  if (entries_.size() == max_entries) {
    const std::array queues{&empty_, &finished_, &spilled_, &wanted_};
    const auto* const queue =
        std::ranges::find_if(queues, [](const auto* one) { return !one->empty(); });
    if (queue == queues.end()) return nullptr;
    Entry& victim = *(*queue)->front();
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
  BW_REQUIRE(entry.pins_ == 0 && may_follow(entry.state_, state));
  const bool is_empty =
      state == State::absent || state == State::deferred || state == State::failed;
  if (is_empty || state == State::ready || entry.state_ == State::failed) {
    arena_.free(std::exchange(entry.stored, {}));
    count_in_backlog(entry, 0);
  }
  if (is_empty || state == State::spilled) arena_.free(std::exchange(entry.cells, {}));
  if (is_empty) free_place_on_disk(entry);
  entry.state_ = state;
  BW_REQUIRE(holds_the_right_buffers(entry));
  list_if_stored(entry);
  requeue(entry);
}

void ChunkTable::list_if_stored(Entry& entry) {
  const bool belongs = entry.state_ == State::stored &&
                       (!entry.cells.empty() || !entry.is_distant_ || entry.is_long_lived_);
  auto& place = entry.place_among_stored_;
  if (belongs && !place) place = stored_.insert(stored_.end(), &entry);
  if (belongs || !place) return;
  stored_.erase(*place);
  place.reset();
}

std::size_t ChunkTable::max_backlog_bytes(Priority priority) const {
  return arena_.capacity() / 8 * (priority == Priority::distant ? 3 : 4);
}

bool ChunkTable::make_room_in_backlog(std::size_t bytes, Priority priority) {
  while (backlog_bytes_ + bytes > max_backlog_bytes(priority)) {
    Entry* victim = oldest_finished();
    if (victim == nullptr) return false;
    set_state(*victim, State::absent);
  }
  return true;
}

void ChunkTable::count_in_backlog(Entry& entry, std::size_t bytes) {
  backlog_bytes_ = backlog_bytes_ + bytes - std::exchange(entry.backlog_bytes_, bytes);
}

bool ChunkTable::may_decode_ahead(const Entry& entry, std::size_t bytes) const {
  return may_wait_on_disk(entry) ||
         arena_.allocated_bytes() + bytes + max_backlog_bytes(Priority::ahead) <=
             max_bytes(Priority::ahead) + backlog_bytes_;
}

std::size_t ChunkTable::max_bytes(Priority priority) const {
  if (priority == Priority::distant) return arena_.capacity() / 8 * 5;
  return arena_.capacity() - (priority == Priority::ahead ? arena_.capacity() / 8 : 0);
}

Buffer ChunkTable::allocate(std::size_t bytes, Priority priority) {
  const std::size_t limit = max_bytes(priority);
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
    if (victim == nullptr) victim = oldest_replayed();
    if (victim == nullptr) {
      if (priority != Priority::at_any_cost || wanted_.empty()) return {};
      victim = wanted_.front();
    }
    set_state(*victim, State::absent);
  }
}

ChunkTable::Entry* ChunkTable::begin_spill(Priority priority) {
  if (!can_spill() || priority == Priority::distant) return nullptr;
  for (Entry* entry : wanted_ | std::views::take(max_searched_chunks)) {
    if (entry->state_ != State::ready || !entry->is_compressed) continue;
    if (priority < Priority::now && !entry->is_long_lived_) continue;
    if (!find_place_on_disk(*entry)) return nullptr;
    pin(*entry);
    ++unfinished_spills_;
    return entry;
  }
  return nullptr;
}

void ChunkTable::end_spill(Entry& entry, bool is_written) {
  BW_REQUIRE(unfinished_spills_ > 0 && entry.state_ == State::ready);
  --unfinished_spills_;
  has_disk_failed_ = has_disk_failed_ || !is_written;
  if (!is_written) free_place_on_disk(entry);
  unpin(entry);
}

bool ChunkTable::has_busy_buffers() const {
  return unfinished_spills_ > 0 ||
         std::ranges::any_of(claimed_, [](const Entry* entry) { return !entry->cells.empty(); });
}

bool ChunkTable::may_be_spilled_soon(const Entry& entry) const {
  return entry.is_long_lived_ && entry.is_compressed &&
         arena_.allocated_bytes() > arena_.capacity() / 2;
}

bool ChunkTable::may_wait_on_disk(const Entry& entry) const {
  return entry.is_long_lived_ && entry.is_compressed && can_spill() &&
         disk_.allocated_bytes() + arena_.capacity() < disk_.capacity() / 2;
}

void ChunkTable::lose_spilled(Entry& entry) {
  BW_REQUIRE(entry.pins_ > 0 && entry.state_ == State::spilled);
  has_disk_failed_ = true;
  entry.is_lost_ = true;
}

bool ChunkTable::find_place_on_disk(Entry& entry) {
  const std::size_t bytes = SpilledChunks::room_for(entry.cells.size());
  std::optional<std::size_t> offset = disk_.reuse(bytes);
  while (!offset && !spilled_.empty() && is_finished(*spilled_.front())) {
    set_state(*spilled_.front(), State::absent);
    offset = disk_.reuse(bytes);
  }
  if (!offset) offset = disk_.grow(bytes);
  if (offset) entry.place_on_disk_ = {*offset, entry.cells.size(), ++spills_};
  return offset.has_value();
}

void ChunkTable::free_place_on_disk(Entry& entry) {
  const SpilledChunks::Place place = std::exchange(entry.place_on_disk_, {});
  if (place.chunk_bytes > 0) disk_.free(place.offset, SpilledChunks::room_for(place.chunk_bytes));
}

void ChunkTable::pin(Entry& entry) {
  BW_REQUIRE(!is_claimed(entry.state_));
  ++entry.pins_;
  requeue(entry);
}

void ChunkTable::unpin(Entry& entry) {
  BW_REQUIRE(entry.pins_ > 0);
  if (--entry.pins_ > 0 || entry.place_on_disk_.chunk_bytes == 0) return requeue(entry);
  set_state(entry, std::exchange(entry.is_lost_, false) ? State::absent : State::spilled);
}

void ChunkTable::want(Entry& entry, Lifetime lifetime) {
  entry.is_reused_ = entry.is_reused_ || entry.is_finished_;
  if (entry.is_finished_) entry.is_replayed_ = entry.finished_in_epoch_ < epoch_;
  entry.is_finished_ = false;
  // A block that is being replayed wants chunks of a window that the others have left.
  entry.last_window_ = std::max(lifetime.last_window, window_);
  entry.is_long_lived_ = entry.is_long_lived_ || lifetime.is_long;
  entry.is_distant_ = lifetime.is_distant && (entry.is_distant_ || entry.state_ == State::absent);
  list_if_stored(entry);
  requeue(entry);
}

bool ChunkTable::comes_too_late(const Entry& entry, Lifetime lifetime) const {
  return lifetime.is_distant && entry.is_finished_ && entry.finished_in_epoch_ == epoch_;
}

void ChunkTable::release(Entry& entry, std::int64_t cells, Demand demand) {
  entry.released_cells_ += cells;
  if (entry.released_cells_ < demand.cells) return;
  entry.released_cells_ = 0;  // for a later pass over the same chunk
  entry.was_decoded = false;
  entry.finished_in_epoch_ = epoch_;
  entry.is_finished_ = !(demand.is_guess && entry.is_reused_);
  requeue(entry);
}

void ChunkTable::on_epoch(std::uint32_t epoch) {
  if (epoch > epoch_ && !slides_) windows_.clear();
  epoch_ = std::max(epoch_, epoch);
}

void ChunkTable::reach_window(int worker, std::int64_t window) {
  window_ = windows_[worker] = window;
  for (const auto& [other, its_window] : windows_) window_ = std::min(window_, its_window);
}

void ChunkTable::slide_to(int worker, std::optional<std::int64_t> window) {
  slides_ = true;
  window ? reach_window(worker, *window) : void(windows_.erase(worker));
}

void ChunkTable::trim() {
  while (Entry* victim = oldest_finished()) set_state(*victim, State::absent);
  arena_.trim();
}

void ChunkTable::drop_unfinished() {
  while (!wanted_.empty()) set_state(*wanted_.front(), State::absent);
}

// Blocks run without a barrier, so those of other machines may still be a window behind.
bool ChunkTable::is_finished(const Entry& entry) const {
  return entry.is_finished_ || entry.last_window_ < window_ - 1;
}

ChunkTable::Entry* ChunkTable::oldest_finished() const {
  if (!finished_.empty()) return finished_.front();
  return !wanted_.empty() && is_finished(*wanted_.front()) ? wanted_.front() : nullptr;
}

// The best chunk to evict during a replay. Only the lost blocks read a chunk again, so its demand
// is never met. But they go through the chunks together, so a chunk that some of them have released
// will probably not be needed for long.
ChunkTable::Entry* ChunkTable::oldest_replayed() const {
  const auto searched = wanted_ | std::views::take(max_searched_chunks);
  const auto found = std::ranges::find_if(searched, [](const Entry* entry) {
    return entry->is_replayed_ && entry->state_ == State::ready && entry->released_cells_ > 0 &&
           !entry->is_long_lived_;
  });
  return found == searched.end() ? nullptr : *found;
}

ChunkTable::Entry::Queue& ChunkTable::queue_for(const Entry& entry) {
  switch (entry.state_) {
    case State::absent:
    case State::deferred:
    case State::queued:
      return empty_;
    case State::reading:
    case State::decoding:
      return claimed_;
    case State::spilled:
      return spilled_;
    default:
      return entry.is_finished_ ? finished_ : wanted_;
  }
}

void ChunkTable::requeue(Entry& entry) {
  if (entry.queue_ != nullptr) entry.queue_->erase(entry.place_);
  entry.queue_ = entry.pins_ > 0 ? nullptr : &queue_for(entry);
  if (entry.queue_ == nullptr) return;
  const bool goes_first = entry.queue_ == &spilled_ && entry.is_finished_;
  entry.place_ = entry.queue_->insert(goes_first ? spilled_.begin() : entry.queue_->end(), &entry);
}

}  // namespace bw::io
