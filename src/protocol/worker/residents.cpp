#include "protocol/worker/residents.hpp"

#include <algorithm>

#include "core/require.hpp"

namespace bw {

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

void Residents::on_epoch(const Placement& placement, WorkerId self, Epoch known, Round next,
                         Resident::Phase phase) {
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
        fresh.blocks_.back().mailbox.reserve(6);
      } else {
        BW_REQUIRE(find(id) != nullptr);
        fresh.blocks_.push_back(std::move(*find(id)));
      }
    }
  }
  *this = std::move(fresh);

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

Resident* Residents::find(BlockId block) {
  const auto end_of = [](const Stretch& stretch) { return stretch.blocks.end; };
  const auto stretch = std::ranges::upper_bound(stretches_, block, {}, end_of);
  if (stretch == stretches_.end() || block < stretch->blocks.first) return nullptr;
  return &blocks_[stretch->index + (block.value - stretch->blocks.first.value)];
}

void Residents::wake(Resident& block, bool first) {
  if (std::exchange(block.queued, true)) return;
  static const bool sweeps = std::getenv("BW_TRY_SWEEP") != nullptr;
  if (sweeps && block.loaded() && !first) {
    const std::size_t index = &block - blocks_.data();
    sweep_.resize(blocks_.size() / 64 + 1);
    sweep_[index / 64] |= std::uint64_t{1} << (index % 64);
    ++sweep_count_;
    static const bool low = std::getenv("BW_TRY_LOW") != nullptr;
    if (low) sweep_at_ = std::min(sweep_at_, index);
    return;
  }
  auto& queue = block.loaded() ? runnable_ : loadable_;
  first ? queue.push_front(&block) : queue.push_back(&block);
}

void Residents::wake_first(Resident& block) {
  static const bool newest_first = std::getenv("BW_TRY_NEWEST_FIRST") != nullptr;
  if (!newest_first) return wake(block);
  if (!std::exchange(block.queued, true)) runnable_.push_front(&block);
}

bool Residents::take_turn(Resident& block, std::uint32_t rank) {
  if (&block == has_turn_) return true;
  if (!std::exchange(block.queued, true)) in_line_.emplace(rank, &block);
  return false;
}

Resident* Residents::next() {
  has_turn_ = nullptr;
  if (idle()) return nullptr;
  if (runnable_.empty() && sweep_count_ > 0) {
    std::size_t word = sweep_at_ / 64;
    std::uint64_t bits = sweep_[word] & (~std::uint64_t{0} << (sweep_at_ % 64));
    while (bits == 0) bits = sweep_[word = (word + 1) % sweep_.size()];
    const std::size_t index = word * 64 + std::countr_zero(bits);
    sweep_[word] &= ~(std::uint64_t{1} << (index % 64));
    --sweep_count_;
    sweep_at_ = index + 1;
    runnable_.push_back(&blocks_[index]);
  }
  if (runnable_.empty() && loadable_.empty()) {
    runnable_.push_back(in_line_.extract(in_line_.begin()).value().second);
    has_turn_ = runnable_.back();
  }
  auto& queue = runnable_.empty() ? loadable_ : runnable_;
  Resident* block = queue.front();
  queue.pop_front();
  block->queued = false;
  static const char* mode = std::getenv("BW_TRY_PREFETCH");
  if (mode != nullptr) {
    const auto bodies = [](Resident& b) {
      for (const Letter& letter : b.mailbox.current()) {
        const std::size_t size = std::min<std::size_t>(letter.body.size(), 512);
        for (std::size_t at = 0; at < size + 16 + 63; at += 64) __builtin_prefetch(letter.body.data() + at - 16);
      }
      __builtin_prefetch(b.data.state.get());
    };
    if (*mode == '0') bodies(*block);
    if (*mode == '2' && block + 2 < blocks_.data() + blocks_.size()) {
      bodies(block[1]);
      auto& v = block[2].mailbox.current();
      for (std::size_t i = 0; i < 4; ++i) __builtin_prefetch((char*)v.data() + 64 * i);
    }
    if (*mode == '1' && runnable_.size() > 2) {
      bodies(*runnable_[0]);
      auto& v = runnable_[1]->mailbox.current();
      for (std::size_t i = 0; i < 4; ++i) __builtin_prefetch((char*)v.data() + 64 * i);
      for (std::size_t i = 0; i < 3; ++i) __builtin_prefetch((char*)runnable_[2] + 64 * i);
    }
  }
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
