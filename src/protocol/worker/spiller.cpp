#include "protocol/worker/spiller.hpp"

#include <algorithm>

namespace bw {
namespace {

using Phase = LocalBlock::Phase;

// After a search that found nothing to spill, wait this many times as long as the search took.
constexpr int rest_per_futile_try = 30;
// The wait ends early if this much more must be freed, since blocks may have been loaded meanwhile.
constexpr std::uint64_t growth_that_ends_rest = 256 << 10;

bool has_state_in_memory(const LocalBlock& block) {
  return block.data.state.if_in_memory() != nullptr || !block.saved.empty();
}

// Visits the messages and the partial values that are in memory, and are worth spilling.
void for_each_waiting_value(LocalBlock& block, std::uint64_t min_bytes, const auto& visit) {
  const auto if_large = [&](Bytes& value) {
    if (value.size() >= min_bytes && value.size() > SpilledValues::stub_bytes) visit(value);
  };
  block.mailbox.for_each_body(if_large);
  // Such a block waits for its merge's schedule, and the MergeSampler reads its value meanwhile.
  if (block.phase != Phase::prepared) std::ranges::for_each(block.data.partial_values, if_large);
}

// Blocks take turns, so the one that ran last is the one that is needed last. The best victims are
// at the back of the list: finished blocks, then those that wait for others, then those that are
// furthest ahead.
std::vector<LocalBlock*> choose_victims(std::span<LocalBlock> blocks, std::uint64_t min_bytes) {
  std::vector<LocalBlock*> victims;
  // A worker's only block would be read back at once, which takes twice the memory of keeping it.
  if (blocks.size() < 2) return victims;
  for (LocalBlock& block : blocks) {
    bool has_data = has_state_in_memory(block);
    if (!has_data) for_each_waiting_value(block, min_bytes, [&](Bytes&) { has_data = true; });
    if (has_data) victims.push_back(&block);
  }
  std::ranges::sort(victims, {}, [](const LocalBlock* block) {
    return std::tuple(block->phase == Phase::finished, !block->queued, block->round, block->rank);
  });
  return victims;
}

}  // namespace

bool Spiller::is_short_of_memory() {
  if (spill_host_ == nullptr) return false;
  const std::uint64_t wanted = spill_host_->bytes_to_free(largest_state_bytes_);
  if (wanted > 0) return host_.now() >= rest_.until || wanted >= rest_.unless_wanted_bytes;
  unblock();
  return false;
}

void Spiller::unblock() {
  if (!blockage_) return;
  const Time now = host_.now();
  if (!lasting_error().empty()) {
    // The job is paused until the node hears that the error is over, and the next callback may take
    // any time. So the blocks wait for a moment longer, in which the worker reports.
    blockage_ = {"", now, now};
    rest_ = {now + Timeouts::tick};
  } else if (!blockage_->error.empty() || now >= rest_.until) {
    // The wait after a failure ends with it. Otherwise the worker would neither spill nor be
    // blocked when memory next ran short, and would pass the limit.
    blockage_.reset();
    rest_ = {};
  }
}

void Spiller::make_room(std::span<LocalBlock> blocks, const Guard& guard) {
  const Time start = host_.now();
  // Until something has been spilled, it may be enough to give back what is free already.
  if (largest_state_bytes_ == 0) spill_host_->return_free_memory();
  std::vector<LocalBlock*> victims = choose_victims(blocks, min_bytes_);
  std::uint64_t spilled_bytes = 0;
  try {
    while (const std::uint64_t wanted = spill_host_->bytes_to_free(largest_state_bytes_)) {
      spilled_bytes += spill_some(victims, wanted, guard);
      spill_host_->return_free_memory();
      if (!victims.empty()) continue;
      if (spilled_bytes == 0) {
        rest_ = {start + (host_.now() - start) * rest_per_futile_try,
                 wanted + growth_that_ends_rest};
      }
      break;
    }
    unblock();
  } catch (const SpillFailed& error) {
    spill_host_->return_free_memory();
    if (!blockage_) host_.note(Event::spill_failed, error.what());
    blockage_ = {error.what(), blockage_ ? blockage_->since : start, host_.now()};
    rest_ = {host_.now() + Timeouts::worker_beat};
  }
}

std::uint64_t Spiller::spill_some(std::vector<LocalBlock*>& victims, std::uint64_t wanted_bytes,
                                  const Guard& guard) {
  bool has_thrown = false;
  const Guard until_it_throws = [&](const LocalBlock& block, const std::function<void()>& code) {
    has_thrown = !guard(block, code);
    return !has_thrown;
  };
  std::uint64_t bytes = 0;
  for (; bytes < wanted_bytes && !victims.empty() && !has_thrown; victims.pop_back()) {
    bytes += spill(*victims.back(), until_it_throws);
  }
  if (has_thrown) victims.clear();  // The worker has halted.
  return bytes;
}

// Returns how many bytes it wrote. The write is inside the guard too, so that a disk that hangs is
// detected in the same way as a callback that hangs.
std::uint64_t Spiller::spill(LocalBlock& block, const Guard& guard) {
  const std::uint64_t before = written_bytes_;
  std::optional<std::string> error;
  guard(block, [&] {
    try {
      if (has_state_in_memory(block)) spill_state(block);
      spill_values(block);
    } catch (const SpillFailed& failure) {
      error = failure.what();  // This is not the block's fault, and its data is intact.
    }
  });
  if (error) throw SpillFailed(*error);
  return written_bytes_ - before;
}

void Spiller::spill_state(LocalBlock& block) {
  BlockState& state = block.data.state;
  const Bytes bytes = block.loaded() ? encode_block(plan_, {}, state.get()) : block.saved;
  if (bytes.size() < min_bytes_) return;
  if (block.loaded()) {
    state.spill(plan_, *spill_host_, bytes);
  } else {
    block.spilled_saved = std::make_unique<SpilledBytes>(*spill_host_, bytes);
    block.saved = {};
  }
  count_written(bytes.size());
}

void Spiller::spill_values(LocalBlock& block) {
  for_each_waiting_value(block, min_bytes_, [&](Bytes& value) {
    if (!block.spilled_values) block.spilled_values = std::make_unique<SpilledValues>();
    const std::uint64_t bytes = value.size();
    block.spilled_values->spill(value, *spill_host_);
    count_written(bytes);
  });
}

void Spiller::count_written(std::uint64_t bytes) {
  if (largest_state_bytes_ == 0 && bytes > 0)
    host_.note(Event::spill, "memory is short, so blocks' states are spilled to the disk");
  largest_state_bytes_ = std::max(largest_state_bytes_, bytes);
  written_bytes_ += bytes;
}

std::optional<Time> Spiller::blocked_until() const {
  return blockage_ ? std::optional(rest_.until) : std::nullopt;
}

std::string Spiller::lasting_error() const {
  const bool has_lasted =
      blockage_ && blockage_->last_try - blockage_->since >= Timeouts::spill_failure_lasts;
  return has_lasted ? blockage_->error : "";
}

}  // namespace bw
