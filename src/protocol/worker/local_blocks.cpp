#include "protocol/worker/local_blocks.hpp"

#include <algorithm>

#include "core/prefetch.hpp"
#include "core/require.hpp"

namespace bw {
namespace {

// How many rounds deep a worker takes some blocks while others could run. Deeper gains little
// more, and delays a commit, whose cut is at the furthest round.
constexpr std::uint64_t rounds_in_band = 16;

// A small block's time goes in waiting for memory. So at each stage of its turn, what the next will
// touch is prefetched, for a block with no more partners than this.
constexpr std::size_t max_prefetched_envelopes = 32;

std::span<const Envelope> first_envelopes(const LocalBlock& block) {
  const std::span<const Envelope> envelopes = block.mailbox.current();
  return envelopes.first(std::min(envelopes.size(), max_prefetched_envelopes));
}

}  // namespace

void LocalBlocks::on_epoch(const Decomposition& decomposition, const Placement& placement,
                           WorkerId self, Epoch known, Round next, LocalBlock::Phase phase) {
  LocalBlocks fresh;
  for (const Placement::Range& run : placement.ranges) {
    if (run.worker != self) continue;
    for (BlockId id = run.blocks.first; id < run.blocks.end; id = id + 1) {
      if (run.since > known) {
        fresh.blocks_.push_back({.round = next, .phase = phase, .id = id});
      } else {
        BW_REQUIRE(find(id) != nullptr);
        fresh.blocks_.push_back(std::move(*find(id)));
      }
    }
  }
  *this = std::move(fresh);
  index_blocks(decomposition);

  slowest_ =
      blocks_.empty() ? next : std::ranges::min_element(blocks_, {}, &LocalBlock::round)->round;
  const bool is_under_way = std::ranges::any_of(blocks_, &LocalBlock::loaded);
  for (LocalBlock& block : blocks_) {
    if (is_under_way && placement.find(block.id).since > known) block.is_catching_up = true;
    const std::size_t lead = block.round.value - slowest_.value;
    if (lead >= blocks_in_round_.size()) blocks_in_round_.resize(lead + 1);
    ++blocks_in_round_[lead];
    block.queued = block.parked = false;
    wake(block);
  }
}

void LocalBlocks::index_blocks(const Decomposition& decomposition) {
  if (blocks_.empty()) return;
  first_ = blocks_.front().id;
  by_id_.resize(blocks_.back().id.value - first_.value + 1);
  std::vector<BlockId> ids;
  for (LocalBlock& block : blocks_) {
    by_id_[block.id.value - first_.value] = &block;
    ids.push_back(block.id);
  }
  for (const BlockId id : morton_order(decomposition, std::move(ids))) {
    by_rank_.push_back(find(id));
    by_rank_.back()->rank = by_rank_.size() - 1;
  }
  runnable_ = RankQueue(blocks_.size());
}

void LocalBlocks::wake(LocalBlock& block, bool first) {
  if (std::exchange(block.queued, true)) return;
  if (!block.loaded()) {
    (block.is_catching_up ? late_ : loadable_).push_back(&block);
  } else if (first) {
    urgent_.push_back(&block);
  } else {
    const std::uint64_t depth =
        block.round < in_step_until_ ? 0 : block.round.value % rounds_in_band;
    runnable_.push(block.round.value - depth, block.rank);
    prefetch(block.data.state.if_in_memory());
    prefetch(&block.cost);
    prefetch(first_envelopes(block).data(), first_envelopes(block).size_bytes());
  }
}

void LocalBlocks::keep_in_step(Round round) {
  in_step_until_ = std::max(in_step_until_, round + rounds_in_band);
}

bool LocalBlocks::take_turn(LocalBlock& block, std::uint32_t position) {
  if (&block == has_turn_) return true;
  if (!std::exchange(block.queued, true)) in_line_.emplace(position, &block);
  return false;
}

LocalBlock* LocalBlocks::next() {
  has_turn_ = nullptr;
  if (idle()) return nullptr;
  LocalBlock* block = nullptr;
  if (!urgent_.empty()) {
    block = urgent_.back();
    urgent_.pop_back();
  } else if (!late_.empty()) {
    block = late_.front();
    late_.pop_front();
  } else if (!runnable_.empty() && (loadable_.empty() || slowest_ >= in_step_until_)) {
    block = by_rank_[runnable_.pop()];
    for (const Envelope& envelope : first_envelopes(*block)) {
      prefetch(envelope.body.data(), envelope.body.size());
      prefetch(find(envelope.from));
    }
  } else if (!loadable_.empty()) {
    block = loadable_.front();
    loadable_.pop_front();
  } else {
    has_turn_ = block = in_line_.extract(in_line_.begin()).value().second;
  }
  block->queued = false;
  return block;
}

void LocalBlocks::park(LocalBlock& block) {
  if (!std::exchange(block.parked, true)) parked_.push_back(&block);
}

void LocalBlocks::wake_parked() {
  for (LocalBlock* block : parked_) {
    block->parked = false;
    wake(*block);
  }
  parked_.clear();
}

void LocalBlocks::advance(LocalBlock& block) {
  const std::size_t lead = block.round.value - slowest_.value;
  if (lead + 1 == blocks_in_round_.size()) blocks_in_round_.push_back(0);
  --blocks_in_round_[lead];
  ++blocks_in_round_[lead + 1];
  if (blocks_in_round_.front() == 0) {
    blocks_in_round_.pop_front();
    slowest_ = slowest_ + 1;
  }
  block.round = block.round + 1;
  for (const Envelope& envelope : first_envelopes(block)) {  // it is likely to answer them
    if (LocalBlock* partner = find(envelope.from)) {
      prefetch(partner->mailbox.room_for(block.round, partner->round), sizeof envelope);
    }
  }
  block.phase = LocalBlock::Phase::ready;
  block.mailbox.turn_to(block.round);
}

}  // namespace bw
