// What a worker tells its node: at once if someone may be waiting for it, otherwise now and then.

#include <algorithm>

#include "protocol/worker.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr Duration report_interval = 40ms;
constexpr Duration size_sample_interval = 200ms;
constexpr std::size_t blocks_in_size_sample = 4;

float own_seconds(const LocalBlock& block) {
  constexpr float min_seconds = 1e-9F;
  return block.cost.cost.seconds() + min_seconds;
}

}  // namespace

std::optional<Time> Worker::report() {
  const bool settled = !execution_ || (!halted() && unloaded_blocks_ == 0 && verified());
  if (settled && checkpoint_.stage == Checkpoint::Stage::saving &&
      blocks_in_checkpoint_ == blocks_.size() && !std::exchange(told_all_saved_, true)) {
    host_.tell_node(
        AllSaved{generation_, checkpoint_.hold ? block_costs() : std::vector<BlockCost>()});
  }
  const bool running = !halted() && execution_->sequence;
  std::erase_if(progress_.samples, [&](auto& entry) { return schedules_.contains(entry.first); });
  if (running && blocks_.idle()) sample_merge();

  progress_.generation = generation_;
  progress_.slowest = slowest();
  progress_.limit = checkpoint_.stage == Checkpoint::Stage::asking ? limit_ : std::nullopt;
  progress_.recovering = !settled;
  progress_.finished = settled && finished_blocks_ == blocks_.size();
  progress_.can_replay = !execution_ || execution_->log.covers(committed());
  progress_.spill_error = is_blocked() ? spiller_.lasting_error() : "";
  progress_.replay_invalid = execution_ && execution_->replay_invalid;
  progress_.failure = execution_ ? execution_->failure : std::nullopt;

  const bool urgent = std::exchange(must_flush_, false) || is_news(progress_, reported_);
  // A slow worker may run some blocks for a second before its slowest block moves.
  if (!urgent && progress_.slowest == reported_.slowest && !load_meter_.has_news())
    return std::nullopt;
  const Time now = host_.now();
  if (!urgent && now < reported_at_ + report_interval) return reported_at_ + report_interval;

  progress_.fraction = running ? execution_->sequence->fraction(blocks_.slowest()) : 1;
  if (!execution_) progress_.state_bytes = 0;
  if (running && now >= next_size_sample_) sample_state_size();
  progress_.load = measure_load();
  load_meter_.on_reported();
  reported_ = progress_;
  reported_at_ = now;
  host_.tell_node(progress_);
  // Measuring runs callbacks, and one that failed is news.
  return running && halted() ? std::optional(now) : std::nullopt;
}

// Every block here has finished a round. True if it was slow: then the next may be too, and nothing
// can be reported from inside its callbacks.
bool Worker::time_round() {
  const Time now = host_.now();
  must_flush_ |= now - std::exchange(round_ended_at_, now) >= settings_.slow_round;
  return must_flush_;
}

std::optional<Round> Worker::slowest() const {
  return execution_ ? std::optional(blocks_.slowest() - 1) : std::nullopt;
}

void Worker::take_costs(const std::function<void(BlockId, float)>& take) {
  for (LocalBlock& block : blocks_.all()) {
    take(block.id, std::exchange(block.cost.untaken_seconds, 0.0F));
  }
}

std::optional<Load> Worker::measure_load() {
  if (blocks_.size() == 0) return Load{.iterations_left = std::numeric_limits<double>::max()};
  if (halted() || !load_meter_.cost().known()) return std::nullopt;
  const double seconds = load_meter_.cost().seconds();
  float heaviest = 0;
  double weight = 0;
  const std::vector<float>& weights = plan_.hints.weights;
  for (const LocalBlock& block : blocks_.all()) {
    heaviest = std::max(heaviest, own_seconds(block));
    weight += weights.empty() ? 1 : weights[block.id.value];
  }
  const double iterations_left =
      execution_->sequence->iterations_left(std::max(blocks_.slowest(), execution_->furthest));
  Load load{seconds, seconds, heaviest * cost_scale(), iterations_left};
  load.processor_share = load_meter_.processor_share();
  load.is_steady = load_meter_.cost().is_steady();
  if (weight > 0) {
    load.min_seconds_per_weight = seconds / weight;
    load.mean_seconds_per_weight = load_meter_.cost().mean_seconds() / weight;
  }
  return load;
}

std::vector<BlockCost> Worker::block_costs() {
  const float scale = cost_scale();
  std::vector<BlockCost> costs;
  for (const LocalBlock& block : blocks_.all()) {
    costs.push_back({block.id, own_seconds(block) * scale});
  }
  return costs;
}

// The worker's cost is shared out in proportion to its blocks' own.
float Worker::cost_scale() {
  float sum = 0;
  for (const LocalBlock& block : blocks_.all()) sum += own_seconds(block);
  return load_meter_.cost().seconds() / sum;
}

// Measures a few blocks, without copying them, so that a commit can be priced before it is made.
void Worker::sample_state_size() {
  if (settings_.commit_every > 0 || unloaded_blocks_ > 0) return;
  const Time start = host_.now();
  const std::size_t count = std::min(blocks_in_size_sample, blocks_.size());
  std::uint64_t bytes = count * overhead_bytes_per_block;
  ++size_samples_;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t index = (size_samples_ + i * blocks_.size() / count) % blocks_.size();
    const LocalBlock& block = blocks_.all()[index];
    guard(block.id, block.round, [&] { bytes += encoded_size(block); });
  }
  progress_.state_bytes = bytes * blocks_.size() / count;
  if (blocks_.find(order_.root()) != nullptr) {  // it also saves the merged values
    const RoundSequence& sequence = *execution_->sequence;
    progress_.state_bytes += serialized_size(sequence.at(sequence.last()).start);
  }
  const Time end = host_.now();
  next_size_sample_ = end + std::max(size_sample_interval, (end - start) * 200);
}

}  // namespace bw
