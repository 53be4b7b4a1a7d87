#include "protocol/worker/block_scheduler.hpp"

namespace bw {
namespace {

// Fewer small blocks than this stay in the cache.
constexpr std::size_t min_blocks_to_line_up = 128;

}  // namespace

void BlockScheduler::on_epoch(const Decomposition& decomposition) {
  by_rank_.clear();
  urgent_.clear();
  catching_up_.clear();
  loaded_ = RankQueue(blocks_.size());
  lined_up_count_ = 0;
  unloaded_.clear();
  far_ahead_.clear();
  waiting_for_turn_.clear();
  has_turn_ = nullptr;
  parked_.clear();
  checkpoint_expected_at_.reset();
  // The blocks of a window keep little from round to round, so running one ahead would gain nothing
  // from the cache. It would only delay the envelopes and the reads that the others wait for.
  in_step_until_ = decomposition.grid().windows ? Round(UINT64_MAX) : Round();
  if (blocks_.size() == 0) return;

  std::vector<BlockId> ids;
  for (const LocalBlock& block : blocks_.all()) ids.push_back(block.id);
  for (const BlockId id : morton_order(decomposition, std::move(ids))) {
    by_rank_.push_back(blocks_.find(id));
    by_rank_.back()->rank = by_rank_.size() - 1;
  }
  for (LocalBlock& block : blocks_.all()) {
    block.queued = block.parked = false;
    wake(block);
  }
}

void BlockScheduler::on_sliding_window(bool has_all_blocks, bool loads_first) {
  std::ranges::sort(unloaded_, {}, &LocalBlock::rank);
  if (has_all_blocks) in_step_until_ = Round(loads_first ? 2 : 0);
}

void BlockScheduler::enqueue(LocalBlock& block, bool is_urgent) {
  if (std::exchange(block.queued, true)) return;
  if (!block.loaded()) {
    (block.is_catching_up ? catching_up_ : unloaded_).push_back(&block);
  } else if (is_urgent) {
    urgent_.push_back(&block);
  } else if (!unloaded_.empty() &&
             block.round >= blocks_.slowest() + (block.is_in_loop() ? band_ : RunAhead::max_band)) {
    // A block that never waits would keep the others from being loaded, and so the job from being
    // saved. They too may run that far at one go, which spares those that spill many trips to disk.
    far_ahead_.push_back(&block);
  } else {
    const bool is_in_step = block.round < in_step_until_ ||
                            (checkpoint_expected_at_ && block.round >= *checkpoint_expected_at_ &&
                             block.round < *checkpoint_expected_at_ + band_);
    const std::uint64_t depth = is_in_step ? 0 : block.round.value & (band_ - 1);
    loaded_.push(block.round.value - depth, block.rank);
  }
}

LocalBlock* BlockScheduler::next() {
  has_turn_ = nullptr;
  if (idle()) return nullptr;
  LocalBlock* block = nullptr;
  if (!urgent_.empty()) {
    block = urgent_.back();
    urgent_.pop_back();
  } else if (!catching_up_.empty()) {
    block = catching_up_.front();
    catching_up_.pop_front();
  } else if (has_loaded() && (unloaded_.empty() || blocks_.slowest() >= in_step_until_)) {
    block = next_loaded();
  } else if (!unloaded_.empty()) {
    block = unloaded_.front();
    unloaded_.pop_front();
    if (unloaded_.empty()) wake_far_ahead();
  } else {
    has_turn_ = block = waiting_for_turn_.extract(waiting_for_turn_.begin()).value().second;
  }
  block->queued = false;
  return block;
}

LocalBlock* BlockScheduler::next_loaded() {
  LocalBlock* block = lined_up_count_ > 0 ? lined_up_[0] : by_rank_[loaded_.pop()];
  if (lined_up_count_ > 0) {
    lined_up_ = {lined_up_[1], lined_up_[2]};
    --lined_up_count_;
  }
  if (!are_turns_short_ || blocks_.size() < min_blocks_to_line_up) return block;
  while (lined_up_count_ < lined_up_.size() && !loaded_.empty()) {
    lined_up_[lined_up_count_++] = by_rank_[loaded_.pop()];
  }
  return block;
}

void BlockScheduler::wake_far_ahead() {
  for (LocalBlock* block : std::exchange(far_ahead_, {})) {
    block->queued = false;
    wake(*block);
  }
}

void BlockScheduler::expect_checkpoint() {
  checkpoint_expected_at_ = std::ranges::max_element(blocks_.all(), {}, &LocalBlock::round)->round;
}

bool BlockScheduler::take_turn(LocalBlock& block, std::uint32_t position) {
  if (&block == has_turn_) return true;
  if (!std::exchange(block.queued, true)) waiting_for_turn_.emplace(position, &block);
  return false;
}

void BlockScheduler::park(LocalBlock& block) {
  if (!std::exchange(block.parked, true)) parked_.push_back(&block);
}

void BlockScheduler::wake_parked() {
  for (LocalBlock* block : parked_) {
    block->parked = false;
    wake(*block);
  }
  parked_.clear();
}

}  // namespace bw
