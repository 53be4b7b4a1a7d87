#include "protocol/worker/residents.hpp"

#include <algorithm>

#include "core/require.hpp"

namespace bw {
namespace {

// How many rounds deep a worker takes some blocks while others could run. Deeper gains little
// more, and delays a commit, whose cut is at the furthest round.
constexpr std::uint64_t rounds_in_band = 16;

void fetch(Resident& block) {
  __builtin_prefetch(block.data.state.get());
  __builtin_prefetch(&block.heat);
  const auto letters = block.mailbox.letters(block.round);
  if (letters.size() > 32) return;
  for (const Letter& letter : letters) {
    const std::byte* data = letter.body.data() - 16;
    const std::size_t size = std::min<std::size_t>(letter.body.size() + 63, 512);
    for (std::size_t i = 0; i < size; i += 64) __builtin_prefetch(data + i);
  }
  asm volatile("");
}

}  // namespace

void Residents::on_epoch(const Decomposition& decomposition, const Placement& placement,
                         WorkerId self, Epoch known, Round next, Resident::Phase phase) {
  Residents fresh;
  for (const Placement::Run& run : placement.runs) {
    if (run.worker != self) continue;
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
  index_blocks(decomposition);

  slowest_ =
      blocks_.empty() ? next : std::ranges::min_element(blocks_, {}, &Resident::round)->round;
  for (Resident& block : blocks_) {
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
  if (!(tries & 16)) ids = morton_order(decomposition, std::move(ids));
  for (const BlockId id : ids) {
    by_rank_.push_back(find(id));
    by_rank_.back()->rank = by_rank_.size() - 1;
  }
  runnable_ = RankQueue(blocks_.size());
}

void Residents::wake(Resident& block, bool first) {
  if (std::exchange(block.queued, true)) return;
  if (!block.loaded()) {
    loadable_.push_back(&block);
  } else if (first || tries & 8) {
    urgent_.push_back(&block);
  } else {
    runnable_.push((tries & 32) ? block.round.value : block.round.value / rounds_in_band, block.rank);
    if (tries & 2) fetch(block);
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
  } else if (tries & 64 && (!runnable_.empty() || !deck_.empty())) {
    while (deck_.size() < 4 && !runnable_.empty()) deck_.push_back(by_rank_[runnable_.pop()]);
    block = deck_.front();
    deck_.erase(deck_.begin());
    if (deck_.size() > 2) {
      for (int i = 0; i < 3; ++i) __builtin_prefetch(reinterpret_cast<char*>(deck_[2]) + 64 * i);
    }
    if (deck_.size() > 1) {
      const auto letters = deck_[1]->mailbox.letters(deck_[1]->round);
      __builtin_prefetch(deck_[1]->data.state.get());
      for (std::size_t i = 0; i < std::min<std::size_t>(letters.size_bytes() + 63, 1024); i += 64)
        __builtin_prefetch(reinterpret_cast<char*>(letters.data()) + i);
    }
    if (deck_.size() > 0) {
      fetch(*deck_[0]);
      const auto letters = deck_[0]->mailbox.letters(deck_[0]->round);
      if (letters.size() < 32) for (auto& letter : letters) __builtin_prefetch(find(letter.from));
    }
    if (tries & 256) {
      const auto letters = block->mailbox.letters(block->round);
      if (letters.size() < 32)
        for (std::size_t i = 0; i < letters.size(); ++i)
          if (auto* other = find(letters[i].from))
            other->mailbox.expect(block->round + 1, letters.size() - 1 - i);
    }
  } else if (!runnable_.empty()) {
    block = by_rank_[runnable_.pop()];
    if (tries & 1) fetch(*block);
    if (tries & 4 && !runnable_.empty()) fetch(*by_rank_[runnable_.top()]);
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
  block.mailbox.leave(block.round);
  block.round = block.round + 1;
  block.phase = Resident::Phase::ready;
}

}  // namespace bw
