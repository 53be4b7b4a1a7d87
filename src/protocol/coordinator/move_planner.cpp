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
  forecaster_.observe(cluster, burdens_, checkpoints_.policy().history().run_time,
                      commit_cost(cluster));
}

void MovePlanner::observe_windows(const ClusterSnapshot& cluster) {
  if (speeds_.observe(cluster)) compared_in_ = {};
  if (!cluster.total || compared_in_ == cluster.view.epoch) return;
  burdens_.slowness = speeds_.slowness();
  if (speeds_.time_left() == Seconds()) return rebalancer_.observe_nothing(cluster.now);
  compared_in_ = cluster.view.epoch;
  const Comparison times = compare_with_new_placement(
      cluster, capacities(cluster, cluster.view, cluster.record.health, burdens_), slowness());
  rebalancer_.expect(speeds_.time_left() *
                     (times.present - times.anew * time_after_over_predicted));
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
  return forecaster_.course() == Course::move ||
         rebalancer_.move_pays(commit_cost(cluster), cluster.now);
}

Seconds MovePlanner::commit_cost(const ClusterSnapshot& cluster) const {
  return checkpoints_.policy().cost(
      checkpoints_.expected_size(checkpoint_size(cluster), cluster.plan.has_windows()));
}

std::optional<EpochChange> MovePlanner::roll_back(const ClusterSnapshot& cluster) const {
  if (forecaster_.course() != Course::roll_back) return std::nullopt;
  const Outlook& outlook = forecaster_.outlook();
  EpochChange change(cluster.record);
  change.places_anew = outlook.anew < 1;
  change.roll_back(
      outlook.set_back > outlook.thrown_away()
          ? "machines fail faster than their blocks can be replayed"
          : fmt::format("to place the blocks anew, which costs {:.1f} s and saves {:.1f} s",
                        outlook.thrown_away().count(),
                        outlook.to_checkpoint.count() * (1 - outlook.anew)));
  return change;
}

void MovePlanner::move_blocks(const ClusterSnapshot& cluster, Record& next) {
  if (const BlockRanges blocks = blocks_to_hand_over(cluster); !blocks.empty())
    return hand_over(cluster, blocks, next);
  rebalancer_.on_move();
  forecaster_.on_move();
  std::vector<float> costs(cluster.block_count());
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    for (const auto [block, seconds] : heartbeat.costs) costs.at(block.value) = seconds;
  }
  const View& view = cluster.view;
  View moved = view;
  moved.epoch = moved.epoch + 1;
  const std::vector<Capacity> machines = capacities(cluster, moved, next.health, burdens_);
  // Costs are measured only in a loop, and again whenever a worker's blocks have changed.
  const bool has_costs = cluster.total && cluster.total->load &&
                         std::ranges::any_of(costs, [](float seconds) { return seconds > 0; });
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
