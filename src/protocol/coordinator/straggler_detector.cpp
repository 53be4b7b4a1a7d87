#include "protocol/coordinator/straggler_detector.hpp"

namespace bw {
namespace {

// An eviction gives up the little that the machine does, so it must be very slow, and one of
// several.
constexpr double min_slowness = 2.5;
constexpr std::size_t min_machines = 4;
// One that has already shed most of its blocks is busy, but holds nobody up.
constexpr double min_share_of_usual_blocks = 0.5;
constexpr double min_processor_share = 1e-3;  // keeps the slowness finite

double median_of(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

std::optional<StragglerDetector::Straggler> StragglerDetector::observe(
    std::span<const Sample> machines, Seconds unsaved, std::uint32_t recent_evictions, Time now) {
  // No decision is made while the ledger is being written, and nothing is known of that time.
  const Seconds elapsed =
      std::min(now - std::exchange(observed_at_, now), Timeouts::status_interval);
  const std::map<MachineId, Seconds> lost_before = std::exchange(time_lost_, {});

  std::vector<double> shares;
  std::vector<double> blocks;
  for (const Sample& sample : machines) {
    if (sample.processors.share) shares.push_back(*sample.processors.share);
    blocks.push_back(sample.blocks_per_worker);
  }
  if (machines.size() < min_machines || 2 * shares.size() <= machines.size()) return std::nullopt;
  const double usual_share = median_of(std::move(shares));
  const double usual_blocks = median_of(std::move(blocks));
  // Where every machine is short of processors, their shares also swing more.
  const Seconds fixed_cost =
      Timeouts::replay_cost(machines.size()) / std::max(usual_share, min_processor_share);

  std::optional<Straggler> slowest;
  for (const auto& [machine, processors, blocks_per_worker] : machines) {
    if (!processors.share) continue;
    const double slowness = usual_share / std::max<double>(*processors.share, min_processor_share);
    if (slowness < min_slowness || blocks_per_worker < min_share_of_usual_blocks * usual_blocks)
      continue;
    // It loses no time while it waits for others, but what it has lost still counts.
    const auto earlier = lost_before.find(machine);
    Seconds& lost = time_lost_[machine];
    if (earlier == lost_before.end()) continue;
    lost = earlier->second;
    if (!processors.is_busy) continue;
    lost += elapsed * (1 - 1 / slowness);

    const double helpers =
        std::clamp(blocks_per_worker, 1.0, static_cast<double>(machines.size() - 1));
    const Seconds replay = fixed_cost + std::max(unsaved - lost, Seconds()) / helpers;
    const bool is_due = lost > back_off(replay, recent_evictions);
    if (is_due && (!slowest || slowness > slowest->slowness)) slowest = {machine, slowness};
  }
  return slowest;
}

}  // namespace bw
