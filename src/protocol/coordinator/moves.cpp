// Blocks that stay hot, or sit on a slow machine, or could go to an idle one, are moved by the same
// operation as a recovery: they wait at a cut, and the epoch that comes with its commit restores
// them elsewhere.

#include <fmt/format.h>

#include <ranges>

#include "layout/balance.hpp"
#include "protocol/coordinator.hpp"

namespace bw {

void Coordinator::observe_load(const Progress& total) {
  // A worker takes some blocks through many rounds before it loads the last, so at the start the
  // load is known well before all are loaded.
  const bool is_restoring = total.recovering && (record().commit || record().replayed);
  if (!total.load || is_restoring) return rebalancer_.observe_nothing(context_.now);
  std::vector<Rebalancer::Sample> samples;
  std::vector<std::uint16_t> workers(view().members.size());  // that may be given blocks
  for (const Capacity one : capacities(view(), record().health))
    workers[one.machine.value] = one.workers;
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    const bool has_blocks = heartbeat.progress.slowest.has_value();
    if (!has_blocks && workers[machine.value] == 0) continue;
    samples.push_back({machine, workers[machine.value], *heartbeat.progress.load, has_blocks});
  }
  rebalancer_.observe(samples, context_.now);
}

bool Coordinator::move_pays() const {
  const Seconds commit_cost = checkpoints_.policy().cost(
      checkpoints_.expected_size(checkpoint_size(), context_.plan.has_windows()));
  return rebalancer_.move_pays(commit_cost, context_.now);
}

// Adds an epoch to the record of a commit at which every block is waiting.
void Coordinator::move_blocks(Record& next) {
  rebalancer_.on_move();
  std::vector<float> costs(context_.block_count());
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    for (const auto [block, seconds] : heartbeat.costs) costs.at(block.value) = seconds;
  }
  View moved = view();
  moved.epoch = moved.epoch + 1;
  moved.placement = balance(view().placement, costs, capacities(moved, next.health), moved.epoch,
                            rebalancer_.slowness());
  const std::uint32_t count = count_moved(view().placement, moved.placement);
  if (count == 0) return context_.host.note(Event::move_useless, "no move would even out the load");
  std::string why = fmt::format("{} blocks, to even out the load", count);
  for (const auto& [machine, slowness] : rebalancer_.slowness() | std::views::take(4)) {
    why += fmt::format("; {} is {:.1f} times as slow as others", view().member(machine).node.name,
                       slowness);
  }
  context_.host.note(Event::move, why);
  next.counters.blocks_moved += count;
  next.view = std::make_shared<View>(std::move(moved));
}

// The checkpoint of a move is at the furthest round, which a slow machine may need seconds to
// reach, and it may be too dear to take at all. A replay needs nothing of that machine, which comes
// straight back with no blocks.
std::optional<Record> Coordinator::evict_straggler(const ReplicaMap& copies,
                                                   const std::optional<Progress>& total) {
  if (!total || !total->can_replay || !missing_.empty()) return std::nullopt;
  std::vector<double> blocks(view().members.size());
  for (const Placement::Range& range : view().placement.ranges)
    blocks[range.worker.machine.value] += range.blocks.size();
  std::vector<StragglerDetector::Sample> samples;
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    if (blocks[machine.value] == 0) continue;
    const auto workers = static_cast<double>(view().member(machine).worker_group.ports.size());
    samples.push_back({machine, heartbeat.processors, blocks[machine.value] / workers});
  }
  const auto straggler =
      stragglers_.observe(samples, checkpoints_.policy().history().unsaved, context_.now);
  if (!straggler || !failure_detector_.absences(view()).silent.empty() ||
      checkpoint_situation(copies).at_risk)
    return std::nullopt;
  const Heartbeat& heartbeat = *current_heartbeat(view().member(straggler->machine));
  const bool has_arrived = heartbeat.shards || (!checkpoint().between_windows &&
                                                checkpoint().stage == Checkpoint::Stage::saving &&
                                                heartbeat.progress.slowest >= checkpoint().round);
  if (checkpoint().hold && has_arrived) return std::nullopt;

  Change change{view(), record().health, std::vector<bool>(view().members.size())};
  change.is_move = true;
  change.evict(straggler->machine,
               fmt::format("is {:.1f} times as slow as others", straggler->slowness));
  const BlockRanges lost = blocks_on(view().placement, change.lost);
  stragglers_.on_eviction(context_.now);
  rebalancer_.on_straggler_evicted(straggler->machine, straggler->slowness, context_.now);
  return begin_epoch(std::move(change), lost, copies);
}

}  // namespace bw
