#pragma once

#include <array>
#include <deque>
#include <set>

#include "protocol/worker/block_table.hpp"
#include "protocol/worker/rank_queue.hpp"
#include "protocol/worker/run_ahead.hpp"

namespace bw {

// Decides which of a worker's blocks runs next. A block that may be able to make progress is in one
// of five queues, which are served in this order:
//
// 1. Urgent blocks. These mostly hold partial values of a merge, which would pile up in memory
//    unless they are folded at once.
// 2. Blocks that are catching up and are not loaded yet. Other workers wait for their replay, and
//    the blocks that were here before can fill its gaps.
// 3. Loaded blocks, since others may be waiting for them. The lowest in Morton order goes first.
//    That takes a corner of the grid through several rounds while it is in the cache, and takes
//    neighboring workers through the same corner together. See journal/worker-speed.md.
// 4. The other blocks that are not loaded yet. A block that is far ahead waits for all of them.
// 5. Blocks that wait in take_turn().
class BlockScheduler {
 public:
  explicit BlockScheduler(BlockTable& blocks) : blocks_(blocks) {}

  // Starts over with the table's new blocks, and wakes them all.
  void on_epoch(const Decomposition& decomposition);
  // Follows that in a job that slides. Its blocks are loaded in Morton order too, and they may run
  // ahead if the worker has the whole window, since no other then waits for it. With `loads_first`,
  // they do so only once all are loaded.
  void on_sliding_window(bool has_all_blocks, bool loads_first);

  // These queue a block, unless it is queued already.
  void wake(LocalBlock& block) { enqueue(block, /*is_urgent=*/false); }
  void wake_urgently(LocalBlock& block) { enqueue(block, /*is_urgent=*/true); }
  // For a block that is part of the way through a round. It is urgent if it holds partial values.
  void resume(LocalBlock& block) { enqueue(block, !block.data.partial_values.empty()); }

  // Takes the next block out of the queues. Null if they are all empty.
  LocalBlock* next();
  bool idle() const {
    return urgent_.empty() && catching_up_.empty() && !has_loaded() && unloaded_.empty() &&
           waiting_for_turn_.empty();
  }

  // While turns are short, a few blocks of queue 3 are chosen ahead of time, so that their memory
  // can be prefetched. They are in the order in which they will run.
  void on_turn(Duration length) { are_turns_short_ = length < std::chrono::microseconds(10); }
  std::span<LocalBlock* const> lined_up() const { return {lined_up_.data(), lined_up_count_}; }

  // In queue 3, a block goes ahead of others only within a band of this many rounds, which must be
  // a power of two. The blocks of a grid with windows are always in step: the earliest round goes
  // first, and queue 4 is served before queue 3.
  void set_band(std::uint64_t rounds) { band_ = rounds; }
  // Keeps in step for some rounds after the furthest block's, but the others may still run ahead to
  // it.
  void expect_checkpoint();

  // Queues a block behind all other work, and by `position` among the blocks that wait in this way.
  // Returns true, and does not queue it, if next() has just given it its turn.
  bool take_turn(LocalBlock& block, std::uint32_t position);

  // Sets aside a block that waits for something other than its envelopes, until wake_parked().
  void park(LocalBlock& block);
  void wake_parked();

 private:
  void enqueue(LocalBlock& block, bool is_urgent);
  bool has_loaded() const { return lined_up_count_ > 0 || !loaded_.empty(); }
  LocalBlock* next_loaded();
  void wake_far_ahead();

  BlockTable& blocks_;
  std::vector<LocalBlock*> by_rank_;
  std::vector<LocalBlock*> urgent_;
  std::deque<LocalBlock*> catching_up_;
  RankQueue loaded_;
  std::array<LocalBlock*, 3> lined_up_{};  // the front of that queue
  std::size_t lined_up_count_ = 0;
  bool are_turns_short_ = false;
  std::deque<LocalBlock*> unloaded_;
  std::vector<LocalBlock*> far_ahead_;  // empty if `unloaded_` is
  std::set<std::pair<std::uint32_t, LocalBlock*>> waiting_for_turn_;
  const LocalBlock* has_turn_ = nullptr;
  std::vector<LocalBlock*> parked_;
  std::uint64_t band_ = RunAhead::max_band;
  Round in_step_until_;
  std::optional<Round> checkpoint_expected_at_;
};

}  // namespace bw
