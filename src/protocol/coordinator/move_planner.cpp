#include "protocol/coordinator/move_planner.hpp"

#include <fmt/format.h>

#include "layout/balance.hpp"
#include "protocol/coordinator/commit_planner.hpp"

namespace bw {
namespace {

// Speeds are not known exactly, and after a move more links cross between machines.
constexpr double time_after_over_predicted = 1.1;

bool is_placed_anew(const ClusterSnapshot& cluster) {
  return (cluster.plan.has_windows() || cluster.plan.hints.group > 1) &&
         cluster.view.count_alive() > 1;
}

// All blocks wait while some move, so large ones are not pulled through a slow link or disk.
std::vector<bool> machines_to_empty(const ClusterSnapshot& cluster) {
  constexpr std::uint64_t max_bytes_to_move_slowly = 16 << 20;
  std::vector<bool> chosen(cluster.view.members.size());
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const bool is_light =
        cluster.plan.has_windows() || heartbeat.progress.state_bytes <= max_bytes_to_move_slowly;
    chosen[machine.value] =
        (heartbeat.leaving && cluster.goes_on) ||
        (is_light && cluster.standings.has_slow_io(heartbeat.node.name, cluster.now));
  }
  for (const Capacity one : capacities(cluster, cluster.view, cluster.record.health, {}))
    chosen[one.machine.value] = false;  // No other is better.
  return chosen;
}

BlockRanges blocks_to_hand_over(const ClusterSnapshot& cluster) {
  if (!cluster.is_any_leaving && cluster.standings.count(Incident::Kind::slow_io, cluster.now) == 0)
    return {};
  const std::vector<bool> chosen = machines_to_empty(cluster);
  std::vector<BlockRange> blocks;
  for (const Placement::Range& range : cluster.view.placement.ranges) {
    if (chosen[range.worker.machine.value]) blocks.push_back(range.blocks);
  }
  return normalized(std::move(blocks));
}

// The first loading of the blocks does not count. A worker takes some blocks through many rounds
// before it loads the last, so the load is known well before all are loaded.
bool is_restoring(const ClusterSnapshot& cluster) {
  return cluster.total->recovering && (cluster.record.commit || cluster.record.replayed);
}

// Of the whole job: blocks move only at the end of their window, or else of their round.
double share_until_checkpoint(const ClusterSnapshot& cluster) {
  if (cluster.plan.has_windows())
    return 1 / static_cast<double>(cluster.plan.decomposition.window_count());
  const Round round = std::max(cluster.total->slowest.value_or(Round()), Round(1));
  return cluster.total->fraction / static_cast<double>(round.value);
}

std::set<MachineId> machines_of(const Placement& placement) {
  std::set<MachineId> machines;
  for (const Placement::Range& range : placement.ranges) machines.insert(range.worker.machine);
  return machines;
}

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

void MovePlanner::observe(const ClusterSnapshot& cluster,
                          const std::vector<MachineId>& output_replicas) {
  const std::uint64_t recoveries = cluster.record.counters.recoveries;
  if (std::exchange(recoveries_, recoveries) != recoveries) rebalancer_.on_recovery();
  burdens_.output_replicas = output_replicas;
  is_placed_anew(cluster) ? observe_windows(cluster) : observe_iterations(cluster);
  if (is_placed_anew(cluster) || (cluster.total && !cluster.total->load))
    observe_idle_machines(cluster);
}

void MovePlanner::observe_windows(const ClusterSnapshot& cluster) {
  if (speeds_.observe(cluster)) comparison_ = {};
  if (!cluster.total || comparison_.epoch == cluster.view.epoch) return;
  burdens_.slowness = speeds_.slowness();
  if (speeds_.time_left() == Seconds()) return rebalancer_.observe_nothing(cluster.now);
  compare_placements(cluster);
  rebalancer_.expect(speeds_.time_left() * (comparison_.before - comparison_.after));
}

// Speeds are measured only from one checkpoint to the next, and those may be a minute apart. But
// what a machine without blocks would gain can be told from the job's progress alone.
void MovePlanner::observe_idle_machines(const ClusterSnapshot& cluster) {
  if (!cluster.total) return;
  const Epoch placed_in =
      std::ranges::max(cluster.view.placement.ranges, {}, &Placement::Range::since).since;
  const double fraction = cluster.total->fraction;
  if (!mark_ || mark_->placed_in != placed_in || is_restoring(cluster))
    mark_ = {placed_in, cluster.now, fraction};
  if (placed_in == cluster.view.epoch || fraction <= mark_->fraction) return;
  if (comparison_.epoch != cluster.view.epoch) compare_placements(cluster);
  if (!comparison_.has_idle_machine) return;
  const Seconds whole_job = (cluster.now - mark_->at) / (fraction - mark_->fraction);
  const double left_after_move = std::max(1 - fraction - share_until_checkpoint(cluster), 0.0);
  rebalancer_.expect(whole_job * left_after_move * (1 - comparison_.after / comparison_.before));
}

void MovePlanner::compare_placements(const ClusterSnapshot& cluster) {
  const View& view = cluster.view;
  std::vector<Capacity> present;
  for (const auto& [machine, heartbeat] : cluster.heartbeats)
    present.push_back(measured_capacity(view, machine, slowness()));
  const std::vector<Capacity> wanted = capacities(cluster, view, cluster.record.health, burdens_);
  const PlacementHints& hints = cluster.plan.hints;
  const Placement better = place(cluster.block_count(), hints, wanted, view.epoch);
  comparison_ = {view.epoch, time_for(view.placement, hints, present),
                 time_for(better, hints, present) * time_after_over_predicted,
                 !std::ranges::includes(machines_of(view.placement), machines_of(better))};
}

void MovePlanner::observe_iterations(const ClusterSnapshot& cluster) {
  if (!cluster.total) return;
  const Record& record = cluster.record;
  if (!cluster.total->load || is_restoring(cluster))
    return rebalancer_.observe_nothing(cluster.now);

  std::vector<std::uint16_t> workers(cluster.view.members.size());  // that may be given blocks
  for (const Capacity one : capacities(cluster, cluster.view, record.health, burdens_))
    workers[one.machine.value] = one.speed > 0 ? one.workers : 0;
  std::vector<Rebalancer::Sample> samples;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const bool has_blocks = heartbeat.progress.slowest.has_value();
    if (!has_blocks && workers[machine.value] == 0) continue;
    samples.push_back({machine, workers[machine.value], *heartbeat.progress.load, has_blocks});
  }
  rebalancer_.observe(samples, cluster.now);
  burdens_.slowness = rebalancer_.slowness();
}

bool MovePlanner::move_pays(const ClusterSnapshot& cluster) const {
  if (!blocks_to_hand_over(cluster).empty()) return cluster.total && !cluster.total->finished;
  const Seconds commit_cost = checkpoints_.policy().cost(
      checkpoints_.expected_size(checkpoint_size(cluster), cluster.plan.has_windows()));
  return rebalancer_.move_pays(commit_cost, cluster.now);
}

void MovePlanner::move_blocks(const ClusterSnapshot& cluster, Record& next) {
  if (const BlockRanges blocks = blocks_to_hand_over(cluster); !blocks.empty())
    return hand_over(cluster, blocks, next);
  rebalancer_.on_move();
  std::vector<float> costs(cluster.block_count());
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    for (const auto [block, seconds] : heartbeat.costs) costs.at(block.value) = seconds;
  }
  const View& view = cluster.view;
  View moved = view;
  moved.epoch = moved.epoch + 1;
  const std::vector<Capacity> machines = capacities(cluster, moved, next.health, burdens_);
  // Costs are measured only in a loop.
  const bool has_costs = std::ranges::any_of(costs, [](float seconds) { return seconds > 0; });
  moved.placement =
      is_placed_anew(cluster) || !has_costs
          ? with_moves(view.placement, place_all(cluster.plan, machines, moved.epoch), moved.epoch)
          : balance(view.placement, costs, machines, moved.epoch);
  const std::uint32_t count = count_moved(view.placement, moved.placement);
  if (count == 0) return host_.note(Event::move_useless, "no move would even out the load");

  std::string why = fmt::format("{} blocks, to even out the load", count);
  if (!slowness().empty()) {
    const auto [machine, factor] =
        *std::ranges::max_element(slowness(), {}, &Slowness::value_type::second);
    why += fmt::format("; {} is {:.1f} times as slow as others", view.member(machine).node.name,
                       factor);
  }
  cluster.note_if_recorded(Event::move, why);
  next.counters.blocks_moved += count;
  next.view = std::make_shared<View>(std::move(moved));
}

void MovePlanner::hand_over(const ClusterSnapshot& cluster, const BlockRanges& blocks,
                            Record& next) {
  rebalancer_.on_recovery();
  rebalancer_.observe_nothing(cluster.now);
  View moved = cluster.view;
  moved.epoch = moved.epoch + 1;
  moved.placement = reassign(moved.placement, blocks, cluster.plan.hints,
                             capacities(cluster, moved, next.health, burdens_), moved.epoch);
  cluster.note_if_recorded(
      Event::move,
      fmt::format("{} blocks, from machines that leave or are slow", count_blocks(blocks)));
  next.counters.blocks_moved += count_blocks(blocks);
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
