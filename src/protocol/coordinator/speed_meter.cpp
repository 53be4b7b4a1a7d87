#include "protocol/coordinator/speed_meter.hpp"

#include <cmath>
#include <numeric>

namespace bw {
namespace {

// A node looks at its workers once a tick, so a shorter time is measured too roughly.
constexpr double min_busy_ticks = 40;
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
  if (generation_ == Generation() && record.commit) last_.reset();  // The job began before this.
  if (std::exchange(generation_, record.generation) != record.generation) {
    next_ = {.recoveries = record.counters.recoveries};
    is_complete_ = false;
  }
  if (record.replayed || (last_ && last_->recoveries != next_.recoveries)) last_.reset();
  if (is_complete_) return false;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (heartbeat.shards)
      next_.busy_seconds.emplace(heartbeat.incarnation, heartbeat.callbacks.busy_seconds);
  }
  if (!cluster.total || next_.busy_seconds.size() < cluster.heartbeats.size()) return false;
  is_complete_ = true;
  next_.fraction = cluster.total->fraction;
  const bool is_measured = last_ && measure(cluster);
  // If it was too short, it goes on to the next checkpoint, unless blocks are about to move.
  const auto will_move = [](const MemberHeartbeat& one) { return !one.heartbeat.costs.empty(); };
  if (is_measured || !last_ || std::ranges::any_of(cluster.heartbeats, will_move)) last_ = next_;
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
    const double seconds =
        next_.busy_seconds[heartbeat.incarnation] - last_->busy_seconds[heartbeat.incarnation];
    const auto workers =
        static_cast<double>(cluster.view.member(machine).worker_group.ports.size());
    timings.push_back({seconds * workers / weights[machine.value], seconds, machine});
  }
  const double done = next_.fraction - last_->fraction;
  if (timings.empty() || done <= 0) return false;
  const auto usual = timings.begin() + std::ssize(timings) / 2;
  std::ranges::nth_element(timings, usual, {}, &Timing::seconds_per_weight);
  if (Seconds(usual->seconds) < min_busy_ticks * Timeouts::tick) return false;

  for (const Timing& timing : timings) {
    const double slowness =
        std::max(timing.seconds_per_weight / usual->seconds_per_weight, 1 / max_speed);
    // Earlier figures count for half, so that one unlucky window does not move blocks to and fro.
    double& known = slowness_.emplace(timing.machine, slowness).first->second;
    known = std::sqrt(known * slowness);
  }
  time_left_ = Seconds(usual->seconds_per_weight * std::max(1 - next_.fraction - done, 0.0) / done);
  return true;
}

}  // namespace bw
