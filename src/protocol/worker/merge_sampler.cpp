#include "protocol/worker/merge_sampler.hpp"

namespace bw {
namespace {

// Until a merge has a schedule, a worker makes only about this much of its values.
constexpr std::uint64_t max_early_bytes = 4 << 20;

// Measures how long two values take to fold and how much they grow, and leaves them as they are.
void try_fold(const detail::Merge& merge, const Bytes& earlier, const Bytes& later, Host& host,
              MergeSample& sample) {
  std::size_t combined = 0;
  // The quickest of several tries counts, since the first also pays for cold code and fresh pages.
  sample.combine_time = Duration::max();
  for (int tries = earlier.size() <= max_early_bytes ? 3 : 1; tries > 0; --tries) {
    const std::array copies{Bytes::copy_of(earlier.text()), later};  // The fold may overwrite one.
    const Time start = host.now();
    combined = merge.fold(copies).size();
    sample.combine_time = std::min(sample.combine_time, host.now() - start);
  }
  sample.growth =
      static_cast<float>(2 * combined + 2) / static_cast<float>(earlier.size() + later.size() + 2);
}

}  // namespace

void MergeSampler::on_epoch() {
  early_values_ = {};
  timer_ = {};
}

bool MergeSampler::needs_value_of(const LocalBlock& block) {
  if (early_values_.round != block.round) early_values_ = {block.round};
  // However large the values are, the sample needs two that the merge will combine.
  return early_values_.bytes <= max_early_bytes || value_of_partner(block) != nullptr;
}

void MergeSampler::on_value_made(const LocalBlock& block) {
  early_values_.bytes += block.data.partial_values.back().size();
}

// The value with which this block's will first be combined, if that is on this worker and made.
const Bytes* MergeSampler::value_of_partner(const LocalBlock& block) const {
  const std::uint32_t position = env_.order.position_of(block.id) ^ 1U;
  if (position >= env_.order.size()) return nullptr;
  const LocalBlock* partner = blocks_.find(env_.order.at(position));
  if (partner == nullptr || partner->round != block.round) return nullptr;
  return partner->data.partial_values.empty() ? nullptr : &partner->data.partial_values.front();
}

void MergeSampler::sample(Execution& execution) {
  const Round round = execution.sequence->last();
  const RoundSpec& spec = execution.sequence->at(round);
  if (!spec.awaits_schedule() || samples_.contains(spec.merge->index)) return;

  std::uint64_t count = 0;
  MergeSample sample;
  const LocalBlock* first_of_pair = nullptr;  // of the largest pair that the merge will combine
  std::size_t pair_bytes = 0;
  for (const LocalBlock& block : blocks_.all()) {
    if (block.round != round || block.data.partial_values.empty()) continue;
    const std::size_t bytes = block.data.partial_values.front().size();
    ++count;
    sample.value_bytes += bytes;
    const bool is_first = env_.order.position_of(block.id) % 2 == 0;
    const Bytes* other = is_first ? value_of_partner(block) : nullptr;
    if (other != nullptr && (first_of_pair == nullptr || bytes + other->size() > pair_bytes)) {
      first_of_pair = &block;
      pair_bytes = bytes + other->size();
    }
  }
  if (count == 0) return;
  sample.value_bytes /= count;
  if (first_of_pair != nullptr) {
    execution.executor.guard(*first_of_pair, round, [&] {
      try_fold(*spec.merge, first_of_pair->data.partial_values.front(),
               *value_of_partner(*first_of_pair), env_.host, sample);
    });
  }
  samples_[spec.merge->index] = sample;
}

const std::map<std::uint32_t, MergeSample>& MergeSampler::samples() {
  std::erase_if(samples_, [&](const auto& entry) { return env_.schedules.contains(entry.first); });
  return samples_;
}

void MergeSampler::on_entered(const LocalBlock& block) {
  if (block.round > timer_.first_round) timer_ = {block.round};
  if (block.round == timer_.first_round && ++timer_.blocks_entered == blocks_.size()) {
    timer_.started_at = env_.host.now();
  }
}

void MergeSampler::on_result(const LocalBlock& block, const RoundSpec& spec) {
  if (first_round_of(block, spec) != timer_.first_round || !timer_.started_at) return;
  const Time started_at = *std::exchange(timer_.started_at, std::nullopt);
  const double seconds = Seconds(env_.host.now() - started_at + timer_.folding).count();
  double& shortest = times_.try_emplace(spec.merge->index, seconds).first->second;
  shortest = std::min(shortest, seconds);
}

}  // namespace bw
