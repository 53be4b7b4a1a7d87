#include "protocol/messages/worker.hpp"

#include <algorithm>

namespace bw {

bool is_news(const Progress& now, const Progress& before) {
  const auto key = [](const Progress& p) {
    return std::tuple(p.generation, p.limit, p.window_end, p.recovering, p.finished,
                      p.replay_invalid, p.unreachable.size(), p.samples.size(),
                      p.failure.has_value(), p.spill_error.empty());
  };
  return key(now) != key(before);
}

void combine(Unsaved& total, const Unsaved& more) {
  total.blocks += more.blocks;
  total.stages += more.stages;
  total.furthest = std::max(total.furthest, more.furthest);
  total.seconds += more.seconds;
}

void combine(Progress& total, const Progress& more) {
  total.generation = std::min(total.generation, more.generation);
  if (more.slowest && (!total.slowest || more.slowest < total.slowest)) {
    total.slowest = more.slowest;
    total.fraction = more.fraction;
  }
  total.limit = total.limit && more.limit ? std::max(total.limit, more.limit) : std::nullopt;
  total.window_end = std::max(total.window_end, more.window_end);
  total.recovering = total.recovering || more.recovering;
  total.finished = total.finished && more.finished;
  total.can_replay = total.can_replay && more.can_replay;
  total.is_log_filling = total.is_log_filling || more.is_log_filling;
  total.replay_invalid = total.replay_invalid || more.replay_invalid;
  combine(total.unsaved, more.unsaved);
  total.state_bytes += more.state_bytes;
  total.read_seconds = std::max(total.read_seconds, more.read_seconds);
  if (total.load && more.load) {
    Load& load = *total.load;
    load.total_seconds += more.load->total_seconds;
    load.busiest_seconds = std::max(load.busiest_seconds, more.load->busiest_seconds);
    load.heaviest_block_seconds =
        std::max(load.heaviest_block_seconds, more.load->heaviest_block_seconds);
    load.iterations_left = std::min(load.iterations_left, more.load->iterations_left);
    load.min_seconds_per_weight =
        std::min(load.min_seconds_per_weight, more.load->min_seconds_per_weight);
    load.mean_seconds_per_weight =
        std::min(load.mean_seconds_per_weight, more.load->mean_seconds_per_weight);
    load.is_steady = load.is_steady && more.load->is_steady;
  } else {
    total.load.reset();
  }
  for (const auto& [merge, seconds] : more.merge_times) {
    total.merge_times[merge] = std::max(total.merge_times[merge], seconds);
  }
  total.unreachable.insert(more.unreachable.begin(), more.unreachable.end());
  for (const auto& [merge, sample] : more.samples) {
    MergeSample& kept = total.samples.try_emplace(merge, sample).first->second;
    if (sample.value_bytes > kept.value_bytes) kept = sample;
  }
  if (!total.failure) total.failure = more.failure;
  if (total.spill_error.empty()) total.spill_error = more.spill_error;
}

}  // namespace bw
