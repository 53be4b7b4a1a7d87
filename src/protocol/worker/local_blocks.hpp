#pragma once

// The blocks on one worker: where each stands, and which can run.

#include <deque>
#include <set>

#include "protocol/worker/load_meter.hpp"
#include "protocol/worker/mailbox.hpp"
#include "protocol/worker/pattern.hpp"
#include "protocol/worker/rank_queue.hpp"

namespace bw {

struct alignas(64) LocalBlock {
  enum class Phase : std::uint8_t {
    absent,    // waits for its saved state
    unloaded,  // can be loaded, or decoded from `saved`
    ready,     // has finished the round before: the only phase in which it can be saved
    prepared,  // has done the round's local work
    sent,      // waits for the round's envelopes, or its merged value
    finished,
  };

  // Delivering an envelope touches only the first cache line, which ends inside the mailbox.
  Round round;
  std::uint32_t expected = 0;  // envelopes, once it has sent
  Phase phase = Phase::absent;
  bool queued = false;
  bool parked = false;
  bool in_checkpoint = false;  // has been saved for the open cut
  Mailbox mailbox;

  BlockData data;
  BlockId id;
  std::uint32_t rank = 0;  // in Morton order, among the blocks of its worker
  BlockLoad cost;
  bool is_catching_up = false;  // has joined blocks that were under way, and must catch up
  Bytes saved;
  std::unique_ptr<SpilledBytes> spilled_saved;  // in place of `saved`

  bool has_its_envelopes() const { return mailbox.current().size() >= expected; }
  bool loaded() const { return phase > Phase::unloaded; }
};

class LocalBlocks {
 public:
  // Takes the blocks that `placement` gives to `self`. Those that have not been restored since
  // epoch `known` stay as they are; the rest start over in round `next`, in `phase`.
  void on_epoch(const Decomposition& decomposition, const Placement& placement, WorkerId self,
                Epoch known, Round next, LocalBlock::Phase phase);

  std::span<LocalBlock> all() { return blocks_; }
  std::size_t size() const { return blocks_.size(); }
  LocalBlock* find(BlockId block) {
    const std::uint32_t offset = block.value - first_.value;
    return offset < by_id_.size() ? by_id_[offset] : nullptr;
  }

  // The queue of blocks that may be able to run. next() gives them out in this order:
  // 1. Those woken `first`, which carry partial values: folded at once, these do not pile up.
  // 2. Latecomers that are not loaded yet. Their replay keeps several workers in step, and the
  //    blocks that were here already can fill its waits.
  // 3. Loaded blocks, since others may be waiting for them; the lowest in Morton order first. That
  //    takes a corner of the grid through several rounds while it is in the cache, and neighboring
  //    workers through the same corner together.
  // 4. Other blocks that are not loaded yet.
  // 5. Those in line for take_turn().
  void wake(LocalBlock& block, bool first = false);
  LocalBlock* next();
  bool idle() const {
    return urgent_.empty() && runnable_.empty() && loadable_.empty() && in_line_.empty() &&
           late_.empty();
  }

  // For some rounds after this one, the lowest round goes first under 3, and 4 comes before 3.
  void keep_in_step(Round round);

  // Queues a block behind all other work, and by `position` among those that wait likewise. True
  // once its turn has come.
  bool take_turn(LocalBlock& block, std::uint32_t position);

  // For a block that waits on something other than its envelopes, until wake_parked().
  void park(LocalBlock& block);
  void wake_parked();

  void advance(LocalBlock& block);
  Round slowest() const { return slowest_; }

 private:
  void index_blocks(const Decomposition& decomposition);

  std::vector<LocalBlock> blocks_;  // by rising id
  BlockId first_;
  std::vector<LocalBlock*> by_id_;  // from `first_` on
  std::vector<LocalBlock*> by_rank_;
  std::vector<LocalBlock*> urgent_;
  RankQueue runnable_;
  std::deque<LocalBlock*> loadable_;
  std::deque<LocalBlock*> late_;
  std::set<std::pair<std::uint32_t, LocalBlock*>> in_line_;
  const LocalBlock* has_turn_ = nullptr;
  std::vector<LocalBlock*> parked_;
  Round slowest_;
  Round in_step_until_;
  std::deque<std::uint32_t> blocks_in_round_;  // from the slowest on
};

}  // namespace bw
