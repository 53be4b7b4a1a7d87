#include "protocol/worker/residents.hpp"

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
constexpr std::size_t most_prefetched_letters = 32;

std::span<const Letter> first_letters(const Resident& block) {
  const std::span<const Letter> letters = block.mailbox.current();
  return letters.first(std::min(letters.size(), most_prefetched_letters));
}

}  // namespace

void Residents::on_epoch(const Decomposition& decomposition, const Placement& placement,
                         WorkerId self, Epoch known, Round next, Resident::Phase phase) {
  Residents fresh;
  for (const Placement::Run& run : placement.runs) {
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
      blocks_.empty() ? next : std::ranges::min_element(blocks_, {}, &Resident::round)->round;
  const bool is_under_way = std::ranges::any_of(blocks_, &Resident::loaded);
  for (Resident& block : blocks_) {
    if (is_under_way && placement.find(block.id).since > known) block.is_latecomer = true;
    const std::size_t lead = block.round.value - slowest_.value;
    if (lead >= blocks_in_round_.size()) blocks_in_round_.resize(lead + 1);
    ++blocks_in_round_[lead];
    block.queued = block.parked = false;
    wake(block);
  }
}

void Residents::index_blocks(const Decomposition& decomposition) {
  if (blocks_.empty()) return;
  first_ = blocks_.front().id;
  by_id_.resize(blocks_.back().id.value - first_.value + 1);
  std::vector<BlockId> ids;
  for (Resident& block : blocks_) {
    by_id_[block.id.value - first_.value] = &block;
    ids.push_back(block.id);
  }
  for (const BlockId id : morton_order(decomposition, std::move(ids))) {
    by_rank_.push_back(find(id));
    by_rank_.back()->rank = by_rank_.size() - 1;
  }
  runnable_ = RankQueue(blocks_.size());
}

void Residents::wake(Resident& block, bool first) {
  if (std::exchange(block.queued, true)) return;
  if (!block.loaded()) {
    (block.is_latecomer ? late_ : loadable_).push_back(&block);
  } else if (first) {
    urgent_.push_back(&block);
  } else {
    const std::uint64_t depth =
        block.round < in_step_until_ ? 0 : block.round.value % rounds_in_band;
    runnable_.push(block.round.value - depth, block.rank);
    prefetch(block.data.state.if_in_memory());
    prefetch(&block.heat);
    prefetch(first_letters(block).data(), first_letters(block).size_bytes());
  }
}

void Residents::keep_in_step(Round round) {
  in_step_until_ = std::max(in_step_until_, round + rounds_in_band);
}

bool Residents::take_turn(Resident& block, std::uint32_t position) {
  if (&block == has_turn_) return true;
  if (!std::exchange(block.queued, true)) in_line_.emplace(position, &block);
  return false;
}

Resident* Residents::next() {
  has_turn_ = nullptr;
  if (idle()) return nullptr;
  Resident* block = nullptr;
  if (!urgent_.empty()) {
    block = urgent_.back();
    urgent_.pop_back();
  } else if (!late_.empty()) {
    block = late_.front();
    late_.pop_front();
  } else if (!runnable_.empty() && (loadable_.empty() || slowest_ >= in_step_until_)) {
    block = by_rank_[runnable_.pop()];
    for (const Letter& letter : first_letters(*block)) {
      prefetch(letter.body.data(), letter.body.size());
      prefetch(find(letter.from));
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

void Residents::park(Resident& block) {
  if (!std::exchange(block.parked, true)) parked_.push_back(&block);
}

void Residents::wake_parked() {
  for (Resident* block : parked_) {
    block->parked = false;
    wake(*block);
  }
  parked_.clear();
}

void Residents::advance(Resident& block) {
  const std::size_t lead = block.round.value - slowest_.value;
  if (lead + 1 == blocks_in_round_.size()) blocks_in_round_.push_back(0);
  --blocks_in_round_[lead];
  ++blocks_in_round_[lead + 1];
  if (blocks_in_round_.front() == 0) {
    blocks_in_round_.pop_front();
    slowest_ = slowest_ + 1;
  }
  block.round = block.round + 1;
  for (const Letter& letter : first_letters(block)) {  // it is likely to answer them
    if (Resident* partner = find(letter.from)) {
      prefetch(partner->mailbox.room_for(block.round, partner->round), sizeof letter);
    }
  }
  block.phase = Resident::Phase::ready;
  block.mailbox.turn_to(block.round);
}

}  // namespace bw
