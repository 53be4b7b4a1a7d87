#include "protocol/coordinator/move_planner.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/commit_planner.hpp"

namespace bw {
namespace {

std::vector<StragglerDetector::Sample> straggler_samples(const ClusterSnapshot& cluster) {
  const View& view = cluster.view;
  std::vector<double> blocks(view.members.size());
  for (const Placement::Range& range : view.placement.ranges)
    blocks[range.worker.machine.value] += range.blocks.size();
  std::vector<StragglerDetector::Sample> samples;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (blocks[machine.value] == 0) continue;
    const auto workers = static_cast<double>(view.member(machine).worker_group.ports.size());
    samples.push_back({machine, heartbeat.processors, blocks[machine.value] / workers});
  }
  return samples;
}

}  // namespace

void MovePlanner::observe(const ClusterSnapshot& cluster) {
  const std::uint64_t recoveries = cluster.record.counters.recoveries;
  if (std::exchange(recoveries_, recoveries) != recoveries) rebalancer_.on_recovery();
  if (!cluster.total) return;
  // The first loading of the blocks is no reason to wait. A worker takes some blocks through many
  // rounds before it loads the last, so the load is known well before all are loaded.
  const Record& record = cluster.record;
  const bool is_restoring = cluster.total->recovering && (record.commit || record.replayed);
  if (!cluster.total->load || is_restoring) return rebalancer_.observe_nothing(cluster.now);

  std::vector<std::uint16_t> workers(cluster.view.members.size());  // that may be given blocks
  for (const Capacity one : capacities(cluster, cluster.view, record.health))
    workers[one.machine.value] = one.workers;
  std::vector<Rebalancer::Sample> samples;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const bool has_blocks = heartbeat.progress.slowest.has_value();
    if (!has_blocks && workers[machine.value] == 0) continue;
    samples.push_back({machine, workers[machine.value], *heartbeat.progress.load, has_blocks});
  }
  rebalancer_.observe(samples, cluster.now);
}

bool MovePlanner::move_pays(const ClusterSnapshot& cluster) const {
  const Seconds commit_cost = checkpoints_.policy().cost(
      checkpoints_.expected_size(checkpoint_size(cluster), cluster.plan.has_windows()));
  return rebalancer_.move_pays(commit_cost, cluster.now);
}

void MovePlanner::move_blocks(const ClusterSnapshot& cluster, Record& next) {
  rebalancer_.on_move();
  std::vector<float> costs(cluster.block_count());
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    for (const auto [block, seconds] : heartbeat.costs) costs.at(block.value) = seconds;
  }
  const View& view = cluster.view;
  View moved = view;
  moved.epoch = moved.epoch + 1;
  moved.placement = balance(view.placement, costs, capacities(cluster, moved, next.health),
                            moved.epoch, slowness());
  const std::uint32_t count = count_moved(view.placement, moved.placement);
  if (count == 0) return host_.note(Event::move_useless, "no move would even out the load");

  constexpr std::size_t max_machines_named = 4;
  std::string why = fmt::format("{} blocks, to even out the load", count);
  for (const auto& [machine, factor] : slowness() | std::views::take(max_machines_named)) {
    why += fmt::format("; {} is {:.1f} times as slow as others", view.member(machine).node.name,
                       factor);
  }
  host_.note(Event::move, why);
  next.counters.blocks_moved += count;
  next.view = std::make_shared<View>(std::move(moved));
}

std::optional<EpochChange> MovePlanner::evict_straggler(const ClusterSnapshot& cluster) {
  if (!cluster.total || !cluster.total->can_replay) return std::nullopt;
  const std::optional<StragglerDetector::Straggler> straggler =
      stragglers_.observe(straggler_samples(cluster), checkpoints_.policy().history().unsaved,
                          standings_.count(Incident::Kind::starved, cluster.now), cluster.now);
  if (!straggler || !cluster.absences.silent.empty() || cluster.is_commit_at_risk() ||
      is_about_to_shed_blocks(*cluster.current_heartbeat(cluster.view.member(straggler->machine))))
    return std::nullopt;

  EpochChange change(cluster.record);
  change.kind = EpochChange::Kind::move;
  change.evict(straggler->machine,
               fmt::format("is {:.1f} times as slow as others", straggler->slowness));
  standings_.add({Incident::Kind::starved, cluster.view.member(straggler->machine).node.name},
                 cluster.now);
  rebalancer_.observe_nothing(cluster.now);
  return change;
}

// Whether the machine has already reached a checkpoint at which blocks are to be moved.
bool MovePlanner::is_about_to_shed_blocks(const Heartbeat& heartbeat) const {
  const Checkpoint checkpoint = checkpoints_.checkpoint();
  const bool is_round_known =
      checkpoint.stage == Checkpoint::Stage::saving && !checkpoint.between_windows;
  return checkpoint.hold &&
         (heartbeat.shards || (is_round_known && heartbeat.progress.slowest >= checkpoint.round));
}

}  // namespace bw
