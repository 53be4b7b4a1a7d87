#include "protocol/coordinator/rebalancer.hpp"

#include <cmath>

#include "base/require.hpp"

namespace bw {
namespace {

// Equal work can cost this much more on one worker than on the average, as when two share a core
// for a while.
constexpr double noise = 1.4;
constexpr double noise_with_an_idle_machine = 1.04;

// A machine is slow if even the best iteration of its fastest worker takes this many times as long
// as an average iteration on the usual machine. It then counts as such until the ratio is within
// the noise.
constexpr double min_slowness = 2;

// A move off a slow machine has failed if an iteration then takes this much longer than it should.
constexpr double max_shortfall = 1.7;

// The job stands still for the commit, and then again while blocks are restored. The gain must be
// larger than those two, since after a move more envelopes cross between machines.
constexpr double commits_to_repay = 3;

// Returns nothing unless there are two machines to compare.
std::optional<double> usual_seconds_per_weight(std::span<const Rebalancer::Sample> machines) {
  std::vector<double> figures;
  for (const Rebalancer::Sample& machine : machines) {
    const double figure = machine.load.mean_seconds_per_weight;
    if (std::isfinite(figure) && figure > 0) figures.push_back(figure);
  }
  if (figures.size() < 2) return std::nullopt;
  const auto median = figures.begin() + (std::ssize(figures) - 1) / 2;
  std::ranges::nth_element(figures, median);
  return *median;
}

}  // namespace

void Rebalancer::observe(std::span<const Sample> machines, Time now) {
  BW_REQUIRE(!machines.empty());
  // If the last move took blocks off a slow machine and their cost has followed them, then the
  // blocks were hot and the machine was not slow.
  const auto busiest = std::ranges::max_element(
      machines, {}, [](const Sample& one) { return one.load.busiest_seconds; });
  if (const auto promised = std::exchange(promised_iteration_seconds_, std::nullopt);
      promised && busiest->load.busiest_seconds > *promised * max_shortfall &&
      slowness_of(busiest->machine) == 1) {
    ignore_slowness_until_ = now + Timeouts::checkpoint_interval;
  }
  estimate_slowness(machines, now);

  double work = 0;  // in seconds of a usual worker
  double workers = 0;
  double heaviest_block = 0;
  double iterations_left = std::numeric_limits<double>::max();
  bool is_steady = true;
  bool has_idle_machine = false;
  for (const auto& [machine, slots, load, has_blocks] : machines) {
    const double slowness = slowness_of(machine);
    work += load.total_seconds / slowness;
    workers += slots / slowness;
    heaviest_block = std::max(heaviest_block, load.heaviest_block_seconds / slowness);
    iterations_left = std::min(iterations_left, load.iterations_left);
    is_steady = is_steady && load.is_steady;
    has_idle_machine = has_idle_machine || (!has_blocks && slowness == 1);
  }
  const double at_best = std::max(work / workers, heaviest_block);
  const double excess = busiest->load.busiest_seconds -
                        at_best * (has_idle_machine ? noise_with_an_idle_machine : noise);
  const bool is_held_up_by_slow_machine = slowness_of(busiest->machine) > 1;
  if (excess <= 0 || (!is_steady && !is_held_up_by_slow_machine && !has_idle_machine))
    return observe_nothing(now);

  // Page faults strike all machines alike, so one that is slow as a whole is believed sooner.
  const Duration must_last = has_idle_machine             ? Duration()
                             : is_held_up_by_slow_machine ? Timeouts::imbalance_lasts / 10
                                                          : Timeouts::imbalance_lasts;
  prospect_ = {Seconds(excess * iterations_left), must_last, at_best};
}

void Rebalancer::observe_nothing(Time now) {
  even_at_ = now;
  prospect_.reset();
}

void Rebalancer::estimate_slowness(std::span<const Sample> machines, Time now) {
  const std::optional<double> usual = usual_seconds_per_weight(machines);
  for (const Sample& sample : machines) {
    const MachineId machine = sample.machine;
    if (!usual || !std::isfinite(sample.load.min_seconds_per_weight)) continue;
    const double ratio = sample.load.min_seconds_per_weight / *usual;
    if (ratio < (slowness_.contains(machine) ? noise : min_slowness)) {
      found_slow_at_.erase(machine);
    } else {
      found_slow_at_[machine] = now;
      slowness_[machine] = sample.load.mean_seconds_per_weight / *usual;
    }
  }
  std::erase_if(found_slow_at_, [&](const auto& entry) {
    return now < ignore_slowness_until_ || now - entry.second > Timeouts::checkpoint_interval;
  });
  std::erase_if(slowness_,
                [&](const auto& entry) { return !found_slow_at_.contains(entry.first); });
}

double Rebalancer::slowness_of(MachineId machine) const {
  const auto found = slowness_.find(machine);
  return found == slowness_.end() ? 1 : found->second;
}

// Each move doubles the gain that the next one needs, so a cause that moving cannot cure costs
// little.
bool Rebalancer::move_pays(Seconds commit_cost, Time now) const {
  return prospect_ && now - even_at_ >= prospect_->must_last &&
         prospect_->gain > back_off(commit_cost * commits_to_repay, moves_tried_);
}

void Rebalancer::on_move() {
  ++moves_tried_;
  if (prospect_ && !slowness_.empty()) promised_iteration_seconds_ = prospect_->iteration_seconds;
  prospect_.reset();
}

}  // namespace bw
