#include "protocol/worker/block_table.hpp"

#include "base/require.hpp"

namespace bw {

using Phase = LocalBlock::Phase;

void BlockTable::on_epoch(const Placement& placement, WorkerId self, Epoch known, Round next,
                          Phase phase) {
  std::vector<LocalBlock> blocks;
  for (const Placement::Range& range : placement.ranges) {
    if (range.worker != self) continue;
    for (BlockId id = range.blocks.first; id < range.blocks.end; id = id + 1) {
      if (range.since > known) {
        blocks.push_back({.round = next, .phase = phase, .id = id});
      } else {
        BW_REQUIRE(find(id) != nullptr);
        blocks.push_back(std::move(*find(id)));
      }
    }
  }
  blocks_ = std::move(blocks);
  index_blocks(next);

  if (unloaded_count_ == blocks_.size()) return;
  for (LocalBlock& block : blocks_) block.is_catching_up |= placement.find(block.id).since > known;
}

void BlockTable::index_blocks(Round next) {
  unloaded_count_ = std::ranges::count(blocks_, false, &LocalBlock::loaded);
  finished_count_ = std::ranges::count(blocks_, Phase::finished, &LocalBlock::phase);
  rounds_worked_ = 0;
  by_id_.clear();
  count_by_round_ = ByRound<std::uint32_t>(next);
  if (blocks_.empty()) return;

  first_ = blocks_.front().id;
  by_id_.resize(blocks_.back().id.value - first_.value + 1);
  count_by_round_ =
      ByRound<std::uint32_t>(std::ranges::min_element(blocks_, {}, &LocalBlock::round)->round);
  for (LocalBlock& block : blocks_) {
    by_id_[block.id.value - first_.value] = &block;
    while (count_by_round_.end() <= block.round) count_by_round_.push_back(0);
    ++count_by_round_[block.round];
    rounds_worked_ += block.round.value - (block.phase >= Phase::prepared ? 0 : 1);
  }
}

void BlockTable::mark_loaded(LocalBlock& block) {
  BW_REQUIRE(block.phase == Phase::unloaded);
  block.phase = Phase::ready;
  --unloaded_count_;
}

void BlockTable::advance(LocalBlock& block) {
  BW_REQUIRE(block.phase == Phase::sent);
  --count_by_round_[block.round];
  block.round = block.round + 1;
  if (block.round == count_by_round_.end()) count_by_round_.push_back(0);
  ++count_by_round_[block.round];
  if (count_by_round_[slowest()] == 0) count_by_round_.pop_front();
  block.phase = Phase::ready;
  block.mailbox.turn_to(block.round);
}

void BlockTable::mark_finished(LocalBlock& block) {
  BW_REQUIRE(block.phase == Phase::prepared);
  block.phase = Phase::finished;
  ++finished_count_;
}

Bytes BlockTable::encode(const LocalBlock& block,
                         const std::function<Bytes(std::size_t)>& allocate) const {
  BW_REQUIRE(block.phase == Phase::ready);
  const SpilledBytes* spilled = block.data.state.if_spilled();
  if (spilled != nullptr && block.data.partial_values.empty()) return spilled->read();
  std::vector<Bytes> values = block.data.partial_values;
  if (block.spilled_values) {
    for (Bytes& value : values) value = block.spilled_values->copy_of(value);
  }
  return encode_block(plan_, values, block.data.state.get(), allocate);
}

std::size_t BlockTable::encoded_size(const LocalBlock& block) const {
  const SpilledBytes* spilled = block.data.state.if_spilled();
  const std::vector<Bytes>& values = block.data.partial_values;
  std::size_t bytes = spilled != nullptr
                          ? spilled->size() + serialized_size(values)
                          : write_block(plan_, values, block.data.state.get(), nullptr);
  if (block.spilled_values) {
    for (const Bytes& value : values) bytes += block.spilled_values->size_of(value) - value.size();
  }
  return bytes;
}

}  // namespace bw
