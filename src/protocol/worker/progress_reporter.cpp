#include "protocol/worker/progress_reporter.hpp"

#include <algorithm>

namespace bw {
namespace {

constexpr std::size_t blocks_in_size_sample = 4;
// If sampling is slow, it is done less often, so that it takes at most this fraction of the time.
constexpr int time_per_size_sample = 200;

}  // namespace

std::optional<Time> ProgressReporter::report() {
  // Neither a checkpoint nor the end of the job may rest on a replay that is not verified.
  const bool settled = !execution_ || (!execution_->is_halted() && blocks_.unloaded_count() == 0 &&
                                       execution_->is_verified());
  if (settled && checkpoints_.try_to_finish()) {
    AllSaved all_saved{env_.generation};
    if (checkpoints_.is_for_a_move()) all_saved.costs = load_meter_.block_costs();
    env_.host.tell_node(std::move(all_saved));
  }
  const bool running = can_run(execution_);
  if (running && scheduler_.idle()) merge_sampler_.sample(*execution_);
  update_status(settled);

  const bool is_urgent = std::exchange(is_urgent_, false) || is_news(progress_, reported_);
  // A new cost counts as progress, since a slow worker's slowest block may not move for a second.
  const bool has_progressed = progress_.slowest != reported_.slowest || load_meter_.has_news() ||
                              count_unsaved_stages() != reported_.unsaved.stages;
  if (!is_urgent && !has_progressed) return std::nullopt;
  const Time now = env_.host.now();
  if (!is_urgent && now < reported_at_ + Timeouts::worker_progress_interval)
    return reported_at_ + Timeouts::worker_progress_interval;

  progress_.fraction = running ? execution_->sequence->fraction(blocks_.slowest()) : 1;
  if (!execution_) progress_.state_bytes = 0;
  if (running && now >= next_size_sample_) sample_state_size();
  progress_.load = measure_load();
  progress_.unsaved = measure_unsaved();
  load_meter_.on_reported();
  reported_ = progress_;
  reported_at_ = now;
  env_.host.tell_node(progress_);
  // Sampling runs the job's own code. If that has failed, another report must follow at once.
  return running && is_halted(execution_) ? std::optional(now) : std::nullopt;
}

// Fills in all that is cheap to find out.
void ProgressReporter::update_status(bool settled) {
  progress_.generation = env_.generation;
  progress_.slowest = slowest();
  progress_.limit = checkpoints_.proposal();
  progress_.window_end = checkpoints_.window_end();
  progress_.recovering = !settled;
  progress_.finished = settled && blocks_.all_finished();
  progress_.can_replay = !execution_ || execution_->replay.covers(env_.committed());
  progress_.is_log_filling = execution_ && execution_->is_log_filling();
  progress_.replay_invalid = execution_ && execution_->replay.status() == Replay::Status::invalid;
  progress_.failure = execution_ ? execution_->executor.failure() : std::nullopt;
  progress_.spill_error = is_halted(execution_) ? "" : spiller_.lasting_error();
  progress_.unreachable = router_.unreachable();
  progress_.read_seconds = load_meter_.read_seconds();
  progress_.samples = merge_sampler_.samples();
  progress_.merge_times = merge_sampler_.times();
}

void ProgressReporter::on_round_finished() {
  const Time now = env_.host.now();
  is_urgent_ |= now - std::exchange(round_finished_at_, now) >= env_.settings.slow_round;
}

std::optional<Load> ProgressReporter::measure_load() const {
  if (blocks_.size() == 0) return Load{.iterations_left = std::numeric_limits<double>::max()};
  std::optional<Load> load = is_halted(execution_) ? std::nullopt : load_meter_.load();
  if (load) {
    const Round furthest = std::max(blocks_.slowest(), execution_->furthest);
    load->iterations_left = execution_->sequence->iterations_left(furthest);
  }
  return load;
}

std::uint64_t ProgressReporter::count_unsaved_stages() const {
  if (env_.window != nullptr || !can_run(execution_)) return 0;
  const std::size_t loaded = env_.commit ? 0 : blocks_.size() - blocks_.unloaded_count();
  return blocks_.rounds_worked() - blocks_.size() * env_.committed().value + loaded;
}

Unsaved ProgressReporter::measure_unsaved() const {
  Unsaved unsaved{.blocks = blocks_.size(), .stages = count_unsaved_stages()};
  if (unsaved.stages == 0) return unsaved;
  const Round furthest = std::max(execution_->furthest, env_.committed());
  unsaved.furthest = furthest.value - env_.committed().value + (env_.commit ? 0 : 1);
  unsaved.seconds = Seconds(run_ahead_.time_since_commit()).count();
  return unsaved;
}

// Measures a few blocks without copying them, so that the coordinator can tell what a checkpoint
// would cost before it takes one.
void ProgressReporter::sample_state_size() {
  if (env_.window != nullptr) return;  // Its blocks are never saved.
  if (env_.settings.commit_every > 0 || blocks_.unloaded_count() > 0) return;
  const Time start = env_.host.now();
  const std::size_t count = std::min(blocks_in_size_sample, blocks_.size());
  std::uint64_t bytes = count * overhead_bytes_per_block;
  ++size_samples_;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t index = (size_samples_ + i * blocks_.size() / count) % blocks_.size();
    const LocalBlock& block = blocks_.all()[index];
    execution_->executor.guard(block, block.round, [&] { bytes += blocks_.encoded_size(block); });
  }
  progress_.state_bytes = bytes * blocks_.size() / count;
  if (blocks_.find(env_.order.root()) != nullptr) {  // The root's worker saves the plan state too.
    const RoundSequence& sequence = *execution_->sequence;
    progress_.state_bytes += serialized_size(sequence.at(sequence.last()).start);
  }
  const Time end = env_.host.now();
  next_size_sample_ = end + std::max(Timeouts::worker_beat, (end - start) * time_per_size_sample);
}

}  // namespace bw
