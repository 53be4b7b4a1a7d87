#include "protocol/coordinator/move_planner.hpp"

#include <fmt/format.h>

#include <cmath>

#include "layout/balance.hpp"
#include "protocol/coordinator/commit_planner.hpp"

namespace bw {
namespace {

// Equal work can cost this much more on one worker than on the average, as when two share a core
// for a while. But there is no doubt about a machine that has no blocks.
constexpr double noise = 1.4;
constexpr double noise_with_an_idle_machine = 1.04;
// Hot blocks can make their machine seem to have any speed. With this limit it keeps some, and so
// is timed again.
constexpr double max_slowness = 4;
// The job stands still for the commit, and again while blocks are restored. Afterwards more
// envelopes cross between machines.
constexpr double commits_in_a_move = 3;
// An eviction gives up the little that the machine does, so it must be very slow, and one of
// several.
constexpr double min_slowness_to_evict = 2.5;
constexpr std::size_t min_machines_to_evict = 4;
constexpr double min_processor_share = 1e-3;  // keeps the slowness finite

double median_of(std::vector<double> values, bool upper) {
  const auto median = values.begin() + (std::ssize(values) - (upper ? 0 : 1)) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Between two windows the blocks hold next to nothing, and groups must be kept whole. Any other job
// moves as few blocks as will do.
bool is_placed_anew(const ClusterSnapshot& cluster) {
  return (cluster.plan.has_windows() || cluster.plan.hints.group > 1) &&
         cluster.view.count_alive() > 1;
}

// The first loading of the blocks is no reason to wait. A worker takes some blocks through many
// rounds before it loads the last, so the load is known well before all are loaded.
bool is_load_known(const ClusterSnapshot& cluster) {
  const Record& record = cluster.record;
  return cluster.total->load && !(cluster.total->recovering && (record.commit || record.replayed));
}

// How long an iteration would take if the work were spread evenly over `machines`.
double seconds_if_even(const ClusterSnapshot& cluster, std::span<const Capacity> machines,
                       const Slowness& slowness) {
  double workers = 0;  // of the usual speed
  for (const Capacity& one : machines) workers += one.workers * one.speed;
  double work = 0;
  double heaviest_block = 0;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const double speed = measured_capacity(cluster.view, machine, slowness).speed;
    work += heartbeat.progress.load->total_seconds * speed;
    heaviest_block =
        std::max(heaviest_block, heartbeat.progress.load->heaviest_block_seconds * speed);
  }
  return std::max(work / workers, heaviest_block);
}

}  // namespace

void MovePlanner::observe(const ClusterSnapshot& cluster,
                          const std::vector<MachineId>& output_replicas) {
  const std::uint64_t recoveries = cluster.record.counters.recoveries;
  if (std::exchange(recoveries_, recoveries) != recoveries) moves_tried_ = 0;
  burdens_.output_replicas = output_replicas;
  if (!cluster.total) return;
  // No decision is made while the ledger is being written, and nothing is known of that time.
  const Seconds elapsed =
      std::min(cluster.now - std::exchange(observed_at_, cluster.now), Timeouts::status_interval);
  count_loss_by_starvation(cluster, elapsed);
  if (is_load_known(cluster)) {
    find_slow_machines(cluster);
    count_loss(cluster, elapsed);
  } else {
    loss_ = {};
  }
}

// A machine is slow if even the best iteration of its fastest worker takes longer than an average
// one on the usual machine. That tells it from a few hot blocks, and from one unlucky iteration.
void MovePlanner::find_slow_machines(const ClusterSnapshot& cluster) {
  std::vector<double> paces;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const double pace = heartbeat.progress.load->mean_seconds_per_weight;
    if (std::isfinite(pace) && pace > 0) paces.push_back(pace);
  }
  const double usual = paces.empty() ? INFINITY : median_of(std::move(paces), /*upper=*/false);
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const Load& load = *heartbeat.progress.load;
    const bool is_timed = std::isfinite(load.min_seconds_per_weight);
    if (is_timed && load.min_seconds_per_weight >= usual * noise) {
      found_slow_at_[machine] = cluster.now;
      // It is rounded, so that placements are not compared again for each new timing.
      burdens_.slowness[machine] =
          std::min(std::round(4 * load.mean_seconds_per_weight / usual) / 4, max_slowness);
    } else if (is_timed || cluster.now - found_slow_at_[machine] > Timeouts::checkpoint_interval) {
      burdens_.slowness.erase(machine);
    }
  }
}

void MovePlanner::count_loss(const ClusterSnapshot& cluster, Seconds elapsed) {
  const std::vector<Capacity> machines =
      capacities(cluster, cluster.view, cluster.record.health, burdens_);
  const auto has_blocks = [&](const Capacity& one) {
    return cluster.current_heartbeat(cluster.view.member(one.machine))
        ->progress.slowest.has_value();
  };
  // A gain that rests on timings is in doubt, even if the blocks would go to a spare machine.
  const bool has_idle_machine =
      std::ranges::any_of(machines,
                          [&](auto& one) { return one.speed == 1 && !has_blocks(one); }) &&
      std::ranges::none_of(machines, [&](auto& one) { return one.speed < 1 && has_blocks(one); });
  const Load& load = *cluster.total->load;
  const double share_of_time =
      is_placed_anew(cluster)
          ? share_of_time_if_placed_anew(cluster, machines)
          : seconds_if_even(cluster, machines, slowness()) / load.busiest_seconds;
  const double wasted = 1 - share_of_time * (has_idle_machine ? noise_with_an_idle_machine : noise);
  const Seconds ahead(wasted * load.busiest_seconds * load.iterations_left);
  // There is no need to wait and see whether a machine stays idle.
  loss_ = wasted > 0
              ? Loss{has_idle_machine ? Seconds::max() : loss_.so_far + wasted * elapsed, ahead}
              : Loss();
}

double MovePlanner::share_of_time_if_placed_anew(const ClusterSnapshot& cluster,
                                                 const std::vector<Capacity>& machines) {
  const View& view = cluster.view;
  if (comparison_.epoch != view.epoch || comparison_.machines != machines) {
    std::vector<Capacity> present;
    for (const auto& [machine, heartbeat] : cluster.heartbeats)
      present.push_back(measured_capacity(view, machine, slowness()));
    const PlacementHints& hints = cluster.plan.hints;
    const Placement anew = place(cluster.block_count(), hints, machines, view.epoch);
    comparison_ = {view.epoch, machines,
                   time_for(anew, hints, present) / time_for(view.placement, hints, present)};
  }
  return comparison_.share_of_time;
}

// Each move doubles the price of the next, so a cause that moving cannot cure costs little.
bool MovePlanner::move_pays(const ClusterSnapshot& cluster) const {
  const Seconds commit = checkpoints_.policy().cost(
      checkpoints_.expected_size(checkpoint_size(cluster), cluster.plan.has_windows()));
  // A commit also waits for the output to be replicated, which may take far longer than saving.
  const Seconds price = commits_in_a_move * commit +
                        std::max(checkpoints_.policy().history().last_wait - commit, Seconds());
  return loss_.so_far > Timeouts::replay_cost(cluster.heartbeats.size()) &&
         loss_.ahead > back_off(price, moves_tried_);
}

void MovePlanner::move_blocks(const ClusterSnapshot& cluster, Record& next) {
  ++moves_tried_;
  loss_ = {};
  std::vector<float> costs(cluster.block_count());
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    for (const auto [block, seconds] : heartbeat.costs) costs.at(block.value) = seconds;
  }
  const View& view = cluster.view;
  View moved = view;
  moved.epoch = moved.epoch + 1;
  const std::vector<Capacity> machines = capacities(cluster, moved, next.health, burdens_);
  moved.placement =
      is_placed_anew(cluster)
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
  host_.note(Event::move, why);
  next.counters.blocks_moved += count;
  next.view = std::make_shared<View>(std::move(moved));
}

// Only the operating system's figures count here. A machine that takes long for any other reason
// may just have hot blocks, which would take as long in a replay.
void MovePlanner::count_loss_by_starvation(const ClusterSnapshot& cluster, Seconds elapsed) {
  const std::map<MachineId, Starved> before = std::exchange(starved_, {});
  std::map<MachineId, double> blocks;  // for each worker
  for (const auto& [range, worker, since] : cluster.view.placement.ranges) {
    const std::size_t workers = cluster.view.member(worker.machine).worker_group.ports.size();
    blocks[worker.machine] += range.size() / static_cast<double>(workers);
  }
  std::vector<double> shares;
  std::vector<double> counts;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (!blocks.contains(machine)) continue;
    if (heartbeat.processors.share) shares.push_back(*heartbeat.processors.share);
    counts.push_back(blocks[machine]);
  }
  if (counts.size() < min_machines_to_evict || 2 * shares.size() <= counts.size()) return;
  const double usual_share = std::max(median_of(shares, /*upper=*/true), min_processor_share);
  const double usual_blocks = median_of(counts, /*upper=*/true);

  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const auto [share, is_busy] = heartbeat.processors;
    // One that has already shed most of its blocks is busy, but holds nobody up.
    if (!share || 2 * blocks[machine] < usual_blocks) continue;
    const double slowness = usual_share / std::max<double>(*share, min_processor_share);
    if (slowness < min_slowness_to_evict) continue;
    // It loses no time while it waits for others, but what it has lost still counts.
    Seconds loss{};
    if (const auto earlier = before.find(machine); earlier != before.end())
      loss = earlier->second.loss + elapsed * (is_busy ? 1 - 1 / slowness : 0);
    const double helpers = std::clamp(blocks[machine], 1.0, static_cast<double>(counts.size() - 1));
    // Where every machine is short of processors, their shares also swing more.
    const Seconds replay =
        Timeouts::replay_cost(counts.size()) / usual_share +
        std::max(checkpoints_.policy().history().unsaved - loss, Seconds()) / helpers;
    starved_[machine] = {slowness, loss, replay};
  }
}

// Each recent eviction doubles the price of the next, in case all machines are starved in turn.
std::optional<EpochChange> MovePlanner::evict_straggler(const ClusterSnapshot& cluster) {
  if (!cluster.total || !cluster.total->can_replay || !cluster.absences.silent.empty())
    return std::nullopt;
  const std::uint32_t evictions = standings_.count(Incident::Kind::starved, cluster.now);
  for (const auto& [machine, starved] : starved_) {
    const Member& member = cluster.view.member(machine);
    if (starved.loss <= back_off(starved.price_of_replay, evictions) ||
        is_about_to_shed_blocks(*cluster.current_heartbeat(member)) || cluster.is_commit_at_risk())
      continue;
    EpochChange change(cluster.record);
    change.kind = EpochChange::Kind::move;
    change.evict(machine, fmt::format("is {:.1f} times as slow as others", starved.slowness));
    standings_.add({Incident::Kind::starved, member.node.name}, cluster.now);
    loss_ = {};
    return change;
  }
  return std::nullopt;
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
