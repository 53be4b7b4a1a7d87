#include "protocol/coordinator/speed_meter.hpp"

#include <numeric>

namespace bw {
namespace {

// A node looks at its workers once a tick, so a shorter time is measured too roughly.
constexpr double min_busy_ticks = 40;
// A machine has always run some blocks ahead when it saves the last, so a measurement spans several
// checkpoints. One unlucky window then moves no blocks, either.
constexpr std::size_t max_marks = 3;
// A machine with few blocks, or nearly free ones, may seem to have any speed.
constexpr double max_speed = 2;

std::vector<double> weights_by_machine(const ClusterSnapshot& cluster) {
  const std::vector<float>& hinted = cluster.plan.hints.weights;
  std::vector<double> weights(cluster.view.members.size());
  for (const auto& [blocks, worker, since] : cluster.view.placement.ranges) {
    weights[worker.machine.value] += hinted.empty()
                                         ? blocks.size()
                                         : std::reduce(hinted.begin() + blocks.first.value,
                                                       hinted.begin() + blocks.end.value, 0.0);
  }
  return weights;
}

}  // namespace

bool SpeedMeter::observe(const ClusterSnapshot& cluster) {
  const Record& record = cluster.record;
  if (generation_ == Generation() && record.commit) marks_.clear();  // It has taken over.
  if (std::exchange(generation_, record.generation) != record.generation) {
    next_ = {.recoveries = record.counters.recoveries};
    is_complete_ = false;
  }
  if (record.replayed || (!marks_.empty() && marks_.back().recoveries != next_.recoveries))
    marks_.clear();
  if (is_complete_) return false;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (heartbeat.shards)
      next_.busy_seconds.emplace(heartbeat.incarnation, heartbeat.callbacks.busy_seconds);
  }
  if (!cluster.total || next_.busy_seconds.size() < cluster.heartbeats.size()) return false;
  is_complete_ = true;
  next_.fraction = cluster.total->fraction;
  const bool is_measured = !marks_.empty() && measure(cluster);
  const auto will_move = [](const MemberHeartbeat& one) { return !one.heartbeat.costs.empty(); };
  if (std::ranges::any_of(cluster.heartbeats, will_move)) marks_.clear();
  if (is_measured || marks_.empty()) marks_.push_back(next_);
  if (marks_.size() > max_marks) marks_.pop_front();
  return is_measured;
}

bool SpeedMeter::measure(const ClusterSnapshot& cluster) {
  struct Timing {
    double seconds_per_weight;  // of one worker
    double seconds;
    MachineId machine;
  };
  const std::vector<double> weights = weights_by_machine(cluster);
  std::vector<Timing> timings;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (weights[machine.value] == 0) continue;
    const double seconds = next_.busy_seconds[heartbeat.incarnation] -
                           marks_.front().busy_seconds[heartbeat.incarnation];
    const auto workers =
        static_cast<double>(cluster.view.member(machine).worker_group.ports.size());
    timings.push_back({seconds * workers / weights[machine.value], seconds, machine});
  }
  const double done = next_.fraction - marks_.front().fraction;
  if (timings.empty() || done <= 0) return false;
  const auto usual = timings.begin() + std::ssize(timings) / 2;
  std::ranges::nth_element(timings, usual, {}, &Timing::seconds_per_weight);
  if (Seconds(usual->seconds) < min_busy_ticks * Timeouts::tick) return false;

  for (const Timing& timing : timings) {
    slowness_[timing.machine] =
        std::max(timing.seconds_per_weight / usual->seconds_per_weight, 1 / max_speed);
  }
  const double after_next = 1 - next_.fraction - (next_.fraction - marks_.back().fraction);
  time_left_ = Seconds(usual->seconds_per_weight * std::max(after_next, 0.0) / done);
  return true;
}

}  // namespace bw
