#include "protocol/coordinator/speed_judge.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace bw {

void SpeedJudge::observe(const ClusterSnapshot& cluster) {
  constexpr std::uint32_t max_doublings = 5;
  judge_losses(cluster);
  if (trial_ != 0 && cluster.now >= ends_at_) {
    trial_ = 0;
    next_at_ = cluster.now +
               back_off(Timeouts::speed_trial, std::min(trials_in_vain_, max_doublings)) -
               Timeouts::speed_trial;
  }
  if (trial_ != 0) return judge(cluster);
  const auto asks = [&](const MemberHeartbeat& one) {
    return (one.heartbeat.speeds.*device_).asks_for_trial;
  };
  if (cluster.now < next_at_ || std::ranges::none_of(cluster.heartbeats, asks)) return;
  trial_ = context_.self.instance.value + ++trials_;  // unlike any of an earlier coordinator
  ++trials_in_vain_;
  ends_at_ = cluster.now + Timeouts::speed_trial;
}

// A machine that is busy, or whose link is, holds nobody up by losing packets. And if over a
// quarter of the machines lose some, the fault is in the network that they share.
void SpeedJudge::judge_losses(const ClusterSnapshot& cluster) {
  constexpr float min_loss = 0.07F;
  const auto loss_of = [&](const MemberHeartbeat& one) {
    return (one.heartbeat.speeds.*device_).loss;
  };
  const std::size_t lossy = std::ranges::count_if(cluster.heartbeats, loss_of);
  if (!cluster.total || lossy == 0 || 4 * lossy > cluster.heartbeats.size()) return;
  for (const MemberHeartbeat& one : cluster.heartbeats) {
    const std::string& name = one.heartbeat.node.name;
    if (loss_of(one) < min_loss || !(one.heartbeat.speeds.*device_).has_waited ||
        standings_.has_slow_io(name, cluster.now))
      continue;
    standings_.add({Incident::Kind::slow_io, name}, cluster.now);
    context_.host.note(
        Event::slow_io,
        fmt::format("the link of {} loses {:.0f}% of its round trips", name, 100 * loss_of(one)));
  }
}

// The usual speed is one that most members have reached, so the slowest need not be waited for.
void SpeedJudge::judge(const ClusterSnapshot& cluster) {
  std::vector<float> speeds;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const SpeedReport& report = heartbeat.speeds.*device_;
    if (report.trial == trial_) speeds.push_back(report.bytes_per_second);
  }
  const auto half = static_cast<std::ptrdiff_t>(cluster.view.count_alive() / 2);
  if (std::ssize(speeds) <= half) return;
  std::ranges::nth_element(speeds, speeds.begin() + half, std::greater());
  const float least = std::min(speeds[half] / min_speed_ratio, adequate_bytes_per_second);

  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const SpeedReport& own = heartbeat.speeds.*device_;
    const std::string& name = heartbeat.node.name;
    if (!own.asks_for_trial || own.trial != trial_ || own.bytes_per_second >= least ||
        standings_.has_slow_io(name, cluster.now))
      continue;
    trials_in_vain_ = 0;
    standings_.add({Incident::Kind::slow_io, name}, cluster.now);
    context_.host.note(Event::slow_io, fmt::format("the {} of {} moves only {:.1f} MB/s",
                                                   device_ == &SpeedReports::link ? "link" : "disk",
                                                   name, own.bytes_per_second / 1e6));
  }
}

}  // namespace bw
