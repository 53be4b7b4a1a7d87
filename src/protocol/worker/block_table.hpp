#pragma once

#include "layout/placement.hpp"
#include "protocol/plan/by_round.hpp"
#include "protocol/worker/local_block.hpp"

namespace bw {

// The blocks of one worker, and how far each has come. Whether a block's state is in memory or on
// the disk is a separate matter, which BlockState hides.
class BlockTable {
 public:
  explicit BlockTable(const detail::Plan& plan) : plan_(plan) {}

  // Takes the blocks that `placement` gives to `self`. Those that have not been restored since the
  // epoch `known` stay as they are, and the others start over in round `next`, in `phase`. This
  // invalidates all pointers to blocks.
  void on_epoch(const Placement& placement, WorkerId self, Epoch known, Round next,
                LocalBlock::Phase phase);

  std::span<LocalBlock> all() { return blocks_; }  // by rising id
  std::span<const LocalBlock> all() const { return blocks_; }
  std::size_t size() const { return blocks_.size(); }
  std::size_t index_of(const LocalBlock& block) const { return &block - blocks_.data(); }
  // Null if the block is on another worker.
  LocalBlock* find(BlockId block) const {
    const std::uint32_t offset = block.value - first_.value;
    return offset < by_id_.size() ? by_id_[offset] : nullptr;
  }

  // These change a block's phase, and keep the counts below up to date.
  void mark_loaded(LocalBlock& block);
  void mark_prepared(LocalBlock& block) {
    block.phase = LocalBlock::Phase::prepared;
    ++rounds_worked_;
  }
  void advance(LocalBlock& block);  // to the start of its next round
  void mark_finished(LocalBlock& block);

  std::size_t unloaded_count() const { return unloaded_count_; }
  std::size_t finished_count() const { return finished_count_; }
  // The sum, over the blocks, of the last round in which each has done its own work.
  std::uint64_t rounds_worked() const { return rounds_worked_; }
  bool all_finished() const { return finished_count_ == blocks_.size(); }
  // The earliest round that any block is in.
  Round slowest() const { return count_by_round_.first(); }

  // A block in the form in which a checkpoint has it, and the size of that. Both run the job's own
  // code, which may throw. A spilled state is decoded only if the block also has partial values.
  Bytes encode(const LocalBlock& block, const std::function<Bytes(std::size_t)>& allocate) const;
  std::size_t encoded_size(const LocalBlock& block) const;

 private:
  void index_blocks(Round next);

  const detail::Plan& plan_;
  std::vector<LocalBlock> blocks_;
  BlockId first_;
  std::vector<LocalBlock*> by_id_;  // indexed from `first_`
  std::size_t unloaded_count_ = 0;
  std::size_t finished_count_ = 0;
  std::uint64_t rounds_worked_ = 0;
  ByRound<std::uint32_t> count_by_round_;  // from the slowest block's round on
};

}  // namespace bw
