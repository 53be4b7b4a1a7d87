#include "protocol/worker/block_scheduler.hpp"

#include "core/prefetch.hpp"

namespace bw {
namespace {

// A worker takes some blocks up to this many rounds ahead while others could run. Going further
// gains little, and delays a checkpoint, which is taken at the furthest round of any block.
constexpr std::uint64_t rounds_in_band = 16;

}  // namespace

void BlockScheduler::on_epoch(const Decomposition& decomposition) {
  by_rank_.clear();
  urgent_.clear();
  catching_up_.clear();
  loaded_ = RankQueue(blocks_.size());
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
  } else if (!unloaded_.empty() && block.round >= blocks_.slowest() + rounds_in_band) {
    // A block that never waits would keep the others from being loaded, and so the job from being
    // saved. They too may run that far at one go, which spares those that spill many trips to disk.
    far_ahead_.push_back(&block);
  } else {
    const bool is_in_step = block.round < in_step_until_ ||
                            (checkpoint_expected_at_ && block.round >= *checkpoint_expected_at_ &&
                             block.round < *checkpoint_expected_at_ + rounds_in_band);
    const std::uint64_t depth = is_in_step ? 0 : block.round.value % rounds_in_band;
    loaded_.push(block.round.value - depth, block.rank);
    prefetch(block.data.state.if_in_memory());
    prefetch(&block.load);
    prefetch(block.envelopes_to_prefetch().data(), block.envelopes_to_prefetch().size_bytes());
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
  } else if (!loaded_.empty() && (unloaded_.empty() || blocks_.slowest() >= in_step_until_)) {
    block = by_rank_[loaded_.pop()];
    for (const Envelope& envelope : block->envelopes_to_prefetch()) {
      prefetch(envelope.body.data(), envelope.body.size());
      prefetch(blocks_.find(envelope.from));
    }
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

void BlockScheduler::wake_far_ahead() {
  for (LocalBlock* block : std::exchange(far_ahead_, {})) {
    block->queued = false;
    wake(*block);
  }
}

void BlockScheduler::keep_in_step(Round round) {
  in_step_until_ = std::max(in_step_until_, round + rounds_in_band);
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
