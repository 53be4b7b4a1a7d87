#pragma once

// What work costs for each iteration, that is, each iteration of a loop. Only a cost that has held
// for several iterations counts, so that neither a hiccup nor a hot spot that keeps moving is
// chased.

#include <algorithm>
#include <array>
#include <numeric>
#include <span>

#include "protocol/host.hpp"

namespace bw {

// The least of the last few figures, or 0 if there is none.
class SteadyCost {
 public:
  void add(float seconds) { recent_[count_++ % recent_.size()] = seconds; }
  bool known() const { return count_ >= recent_.size() / 2; }
  bool is_steady() const { return count_ >= recent_.size(); }
  float seconds() const { return count_ == 0 ? 0 : std::ranges::min(figures()); }
  float mean_seconds() const {
    return count_ == 0 ? 0
                       : std::reduce(figures().begin(), figures().end()) /
                             static_cast<float>(figures().size());
  }

 private:
  std::span<const float> figures() const {
    return std::span(recent_).first(std::min<std::size_t>(count_, recent_.size()));
  }

  std::array<float, 6> recent_{};
  std::uint32_t count_ = 0;
};

struct BlockLoad {
  std::optional<float> iteration_seconds;  // so far, once the block has begun an iteration here
  SteadyCost cost;
  float untaken_seconds = 0;  // see Worker::take_costs
};

// A worker's steady cost is measured by itself. The sum of its blocks' would miss whatever slows
// the whole worker, since that strikes a different block in each iteration.
class LoadMeter {
 public:
  static void charge(BlockLoad& block, Duration spent) {
    const float seconds = static_cast<float>(spent.count()) * 1e-9F;
    block.untaken_seconds += seconds;
    if (block.iteration_seconds) *block.iteration_seconds += seconds;
  }

  void begin_iteration(BlockLoad& block, std::size_t blocks, WorkerHost& host) {
    const std::optional<float> iteration = std::exchange(block.iteration_seconds, 0.0F);
    if (!processor_time_) processor_time_ = host.processor_time();
    if (!iteration) return;
    block.cost.add(*iteration);
    seconds_ += *iteration;
    if (++iterations_ < blocks || seconds_ < shortest_window_seconds) return;
    cost_.add(static_cast<float>(seconds_ * static_cast<double>(blocks) /
                                 static_cast<double>(iterations_)));
    const Duration before = *std::exchange(processor_time_, host.processor_time());
    processor_share_.add(static_cast<float>(Seconds(*processor_time_ - before).count() / seconds_));
    seconds_ = 0;
    iterations_ = 0;
    has_news_ = cost_.known();
  }

  // Whether the cost has been measured anew since it was last reported.
  bool has_news() const { return has_news_; }
  void on_reported() { has_news_ = false; }

  const SteadyCost& cost() const { return cost_; }
  // Too high, if anything: it includes what the worker has used between callbacks.
  float processor_share() const { return processor_share_.mean_seconds(); }

 private:
  // Several of the scheduler's time slices.
  static constexpr double shortest_window_seconds = 0.03;

  double seconds_ = 0;
  std::size_t iterations_ = 0;
  bool has_news_ = false;
  SteadyCost cost_;
  std::optional<Duration> processor_time_;  // when this window began
  SteadyCost processor_share_;              // in seconds for each second
};

}  // namespace bw
