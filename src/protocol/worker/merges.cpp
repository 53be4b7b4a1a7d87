// What a worker does around the rounds of a merge: making values, describing them for the choice of
// a schedule, handing back the result, and timing it all.

#include "core/require.hpp"
#include "protocol/worker.hpp"

namespace bw {
namespace {

// Until a merge has a schedule nothing can be folded, so only about this much of its values is
// made.
constexpr std::uint64_t max_early_bytes = 4 << 20;
// Blocks whose values are this large make them in the declared order, so that each is folded at
// once, in the cache.
constexpr std::uint64_t min_ordered_bytes = 16 << 10;

// The first round of the merge that the block is in.
Round opening_of(const LocalBlock& block, const RoundSpec& spec) {
  return block.round - spec.cursor.level;
}

// Measures the time and the growth of folding two values, and leaves them as they are.
void try_fold(const detail::Merge& merge, const Bytes& earlier, const Bytes& later, Host& host,
              MergeSample& sample) {
  std::size_t combined = 0;
  // The first try also pays for cold code and fresh pages.
  sample.combine_time = Duration::max();
  for (int tries = earlier.size() <= max_early_bytes ? 3 : 1; tries > 0; --tries) {
    const std::array copies{Bytes::copy_of(earlier.text()), later};  // one to write over
    const Time start = host.now();
    combined = merge.fold(copies).size();
    sample.combine_time = std::min(sample.combine_time, host.now() - start);
  }
  sample.growth =
      static_cast<float>(2 * combined + 2) / static_cast<float>(earlier.size() + later.size() + 2);
}

}  // namespace

// If not, the block is set to wait.
bool Worker::may_enter_merge(LocalBlock& block, const RoundSpec& spec) {
  if (!spec.awaits_schedule()) {
    const std::uint64_t bytes = schedules_.at(spec.merge->index).value_bytes;
    return bytes < min_ordered_bytes || blocks_.take_turn(block, order_.position_of(block.id));
  }
  if (early_values_.round != block.round) early_values_ = {block.round};
  // However large they are, the sample needs two that the merge will combine.
  if (early_values_.bytes <= max_early_bytes || value_of_partner(block) != nullptr) return true;
  blocks_.park(block);
  return false;
}

// The value that this block's will first be combined with, if that is here and waiting.
const Bytes* Worker::value_of_partner(const LocalBlock& block) {
  const std::uint32_t position = order_.position_of(block.id) ^ 1U;
  const LocalBlock* other = position < order_.size() ? blocks_.find(order_.at(position)) : nullptr;
  const bool has =
      other != nullptr && other->round == block.round && !other->data.partial_values.empty();
  return has ? &other->data.partial_values.front() : nullptr;
}

void Worker::enter_merge(LocalBlock& block, const RoundSpec& spec) {
  BW_REQUIRE(block.data.partial_values.empty());
  block.data.partial_values.push_back(
      spec.merge->value_of(block.data.state.get(), as_block(block, spec)));
  if (spec.awaits_schedule()) early_values_.bytes += block.data.partial_values.back().size();
}

void Worker::take_envelopes(LocalBlock& block, const RoundSpec& spec,
                            std::span<Envelope> envelopes) {
  const bool is_timed =
      spec.merge != nullptr && !envelopes.empty() && watch_.is_filling(opening_of(block, spec));
  const Time start = is_timed ? host_.now() : Time();
  spec.pattern->receive(block.data, as_block(block, spec), envelopes);
  if (is_timed) watch_.on_folded(host_.now() - start);
}

bool Worker::is_throttled(Round round) const {
  const detail::Merge* merge = execution_->sequence->at(round).merge;
  return merge != nullptr && schedules_.at(merge->index).throttled;
}

Bytes Worker::conclude_merge(LocalBlock& block, const RoundSpec& spec) {
  return conclude(*spec.merge, order_, block.data, as_block(block, spec));
}

void Worker::broadcast(LocalBlock& block, const RoundSpec& spec) {
  const Bytes result = conclude_merge(block, spec);
  if (block.id == order_.root()) on_value(execution_->values.on_made(block.round, result));
  execution_->values.need({block.round, schedules_.at(spec.merge->index).fan_out});
}

void Worker::broadcast_decision(const LocalBlock& block, const RoundSpec& spec) {
  if (block.id == order_.root()) {
    on_value(execution_->values.on_made(block.round, execution_->sequence->decide(spec)));
  }
  execution_->values.need({block.round, ValueTree::fan_out_for_small_values});
}

void Worker::on_value(bool is_as_before) {
  if (!is_as_before) invalidate_replay("value-differs");
  blocks_.wake_parked();
}

void Worker::stop_watch(const LocalBlock& block, const RoundSpec& spec) {
  if (!watch_.is_running(opening_of(block, spec))) return;
  const double seconds = std::chrono::duration<double>(watch_.stop(host_.now())).count();
  double& least = progress_.merge_times.try_emplace(spec.merge->index, seconds).first->second;
  least = std::min(least, seconds);
}

// Describes the values of a merge that waits for its schedule.
void Worker::sample_merge() {
  const Round round = execution_->sequence->last();
  const RoundSpec& spec = execution_->sequence->at(round);
  if (!spec.awaits_schedule() || progress_.samples.contains(spec.merge->index)) return;

  std::uint64_t count = 0;
  MergeSample sample;
  const LocalBlock* first_of_pair = nullptr;  // the largest that the merge itself will combine
  std::size_t pair_bytes = 0;
  for (const LocalBlock& block : blocks_.all()) {
    if (block.round != round || block.data.partial_values.empty()) continue;
    const std::size_t bytes = block.data.partial_values.front().size();
    ++count;
    sample.value_bytes += bytes;
    const Bytes* other = order_.position_of(block.id) % 2 == 0 ? value_of_partner(block) : nullptr;
    if (other != nullptr && (first_of_pair == nullptr || bytes + other->size() > pair_bytes)) {
      first_of_pair = &block;
      pair_bytes = bytes + other->size();
    }
  }
  if (count == 0) return;
  sample.value_bytes /= count;
  if (first_of_pair != nullptr) {
    guard(first_of_pair->id, round, [&] {
      try_fold(*spec.merge, first_of_pair->data.partial_values.front(),
               *value_of_partner(*first_of_pair), host_, sample);
    });
  }
  progress_.samples[spec.merge->index] = sample;
}

}  // namespace bw
