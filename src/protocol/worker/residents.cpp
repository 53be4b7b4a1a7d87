#include "protocol/worker/residents.hpp"

#include <algorithm>

#include "core/require.hpp"

namespace bw {
namespace {

// How many rounds deep a worker takes some blocks while others could run. Deeper gains little
// more, and delays a commit, whose cut is at the furthest round.
constexpr std::uint64_t rounds_in_band = 16;

}  // namespace

void Mailbox::put(Letter&& letter, Round now) {
  BW_REQUIRE(letter.round >= now);
  if (letter.round == now) {
    current_.push_back(std::move(letter));
  } else if (letter.round == now + 1) {
    next_.push_back(std::move(letter));
  } else {
    later_.push_back(std::move(letter));
    std::ranges::push_heap(later_, std::greater(), &Letter::round);
  }
}

void Mailbox::turn_to(Round now) {
  current_.clear();
  current_.swap(next_);
  while (!later_.empty() && later_.front().round == now + 1) {
    std::ranges::pop_heap(later_, std::greater(), &Letter::round);
    next_.push_back(std::move(later_.back()));
    later_.pop_back();
  }
}

void Residents::on_epoch(const Decomposition& decomposition, const Placement& placement,
                         WorkerId self, Epoch known, Round next, Resident::Phase phase) {
  Residents fresh;
  for (const Placement::Run& run : placement.runs) {
    if (run.worker != self) continue;
    if (fresh.stretches_.empty() || fresh.stretches_.back().blocks.end != run.blocks.first) {
      fresh.stretches_.push_back({run.blocks, fresh.blocks_.size()});
    }
    fresh.stretches_.back().blocks.end = run.blocks.end;
    for (BlockId id = run.blocks.first; id < run.blocks.end; id = id + 1) {
      if (run.since > known) {
        fresh.blocks_.push_back({.id = id, .phase = phase, .round = next});
      } else {
        BW_REQUIRE(find(id) != nullptr);
        fresh.blocks_.push_back(std::move(*find(id)));
      }
    }
  }
  *this = std::move(fresh);
  rank_blocks(decomposition);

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

void Residents::rank_blocks(const Decomposition& decomposition) {
  std::vector<BlockId> ids;
  for (const Resident& block : blocks_) ids.push_back(block.id);
  for (const BlockId id : morton_order(decomposition, std::move(ids))) {
    by_rank_.push_back(find(id));
    by_rank_.back()->rank = by_rank_.size() - 1;
  }
}

Resident* Residents::find(BlockId block) {
  const auto end_of = [](const Stretch& stretch) { return stretch.blocks.end; };
  const auto stretch = std::ranges::upper_bound(stretches_, block, {}, end_of);
  if (stretch == stretches_.end() || block < stretch->blocks.first) return nullptr;
  return &blocks_[stretch->index + (block.value - stretch->blocks.first.value)];
}

void Residents::wake(Resident& block, bool first) {
  if (std::exchange(block.queued, true)) return;
  if (!block.loaded()) {
    (block.is_latecomer ? late_ : loadable_).push_back(&block);
  } else if (first) {
    urgent_.push_back(&block);
  } else {
    runnable_.push((block.round.value / rounds_in_band) << 32 | block.rank);
  }
}

bool Residents::take_turn(Resident& block, std::uint32_t rank) {
  if (&block == has_turn_) return true;
  if (!std::exchange(block.queued, true)) in_line_.emplace(rank, &block);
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
  } else if (!runnable_.empty()) {
    block = by_rank_[static_cast<std::uint32_t>(runnable_.top())];
    runnable_.pop();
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
  block.phase = Resident::Phase::ready;
  block.mailbox.turn_to(block.round);
}

}  // namespace bw
