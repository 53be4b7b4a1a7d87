#include "protocol/coordinator/forecaster.hpp"

namespace bw {
namespace {

// Blocks pass through cheap rounds in bursts, which seem for a moment to leave much work behind. So
// a rollback must keep winning for this share of the time that it would throw away.
constexpr double share_to_confirm = 0.125;
constexpr double growth_between_marks = 1.2;

double workers_of(const ClusterSnapshot& cluster, MachineId machine) {
  return static_cast<double>(cluster.view.member(machine).worker_group.ports.size());
}

// The stages that the machine's blocks must still pass until each has passed `furthest`.
double stages_left(const Unsaved& own, std::uint64_t furthest) {
  return std::max(static_cast<double>(own.blocks * furthest) - static_cast<double>(own.stages),
                  0.0);
}

Seconds mean_stage_cost(const Unsaved& now, const Unsaved& before = {}) {
  if (now.stages <= before.stages || now.seconds <= before.seconds) return {};
  return Seconds((now.seconds - before.seconds) / static_cast<double>(now.stages - before.stages));
}

// All blocks are taken to cost the same.
void estimate_unsaved_work(const ClusterSnapshot& cluster, Seconds next_stage, Outlook& outlook) {
  const Unsaved& all = cluster.total->unsaved;
  const Seconds past_stage = mean_stage_cost(all);
  outlook.from_commit = outlook.to_checkpoint = {};
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    const Unsaved& own = heartbeat.progress.unsaved;
    const double workers = workers_of(cluster, machine);
    const Seconds left = next_stage * stages_left(own, all.furthest) / workers;
    outlook.to_checkpoint = std::max(outlook.to_checkpoint, left);
    outlook.from_commit = std::max(outlook.from_commit, past_stage * own.stages / workers + left);
  }
}

// Of the whole job: blocks move only at the end of their window, or else of their round.
double share_until_checkpoint(const ClusterSnapshot& cluster, Round reached, double fraction) {
  if (cluster.plan.has_windows())
    return 1 / static_cast<double>(cluster.plan.decomposition.window_count());
  return fraction / static_cast<double>(std::max(reached, Round(1)).value);
}

// A coordinator that took over during a replay has not seen how far the job had come. The last
// heartbeats of the machines that have no blocks to replay still show it.
Round furthest_of_any_machine(const ClusterSnapshot& cluster) {
  Round furthest;
  for (const Member& member : cluster.view.members) {
    const std::optional<Heartbeat>& heartbeat = cluster.detector.of(member).heartbeat;
    if (member.alive && heartbeat)
      furthest = std::max(furthest, heartbeat->progress.slowest.value_or(Round()));
  }
  return furthest;
}

std::set<MachineId> machines_of(const Placement& placement) {
  std::set<MachineId> machines;
  for (const Placement::Range& range : placement.ranges) machines.insert(range.worker.machine);
  return machines;
}

// It must not load again what can be read only once, make the job pause, or undo the work that a
// machine with notice is waiting to have saved.
bool may_roll_back(const ClusterSnapshot& cluster) {
  if (cluster.is_about_to_stop() || cluster.is_any_leaving || !cluster.absences.silent.empty())
    return false;
  if (!cluster.record.commit) return cluster.plan.rereadable.has_value();
  return std::ranges::all_of(cluster.record.commit->parts(), [&](const Shard* part) {
    return !cluster.replicas.holders(part->manifest).empty();
  });
}

}  // namespace

void Forecaster::observe(const ClusterSnapshot& cluster, const Burdens& burdens, Seconds run_time,
                         Seconds commit_cost) {
  follow_record(cluster);
  course_ = Course::stay;
  if (!cluster.total || cluster.total->finished) return;
  follow_progress(*cluster.total);
  compare_placements(cluster, burdens);

  estimate_unsaved_work(cluster, next_stage_cost(cluster), outlook_);
  const double left = 1 - fraction_ - share_until_checkpoint(cluster, reached_, fraction_);
  outlook_.after = fraction_ > 0 ? run_time * std::max(left, 0.0) / fraction_ : Seconds();
  outlook_.commit_cost = commit_cost;
  outlook_.set_back = setback_ ? setback_->last - setback_->first : Duration();

  course_ = quickest_course(outlook_);
  if (course_ != Course::roll_back) return rollback_wins_since_.reset();
  if (!rollback_wins_since_) rollback_wins_since_ = cluster.now;
  const bool is_confirmed =
      outlook_.set_back > outlook_.thrown_away() ||
      cluster.now - *rollback_wins_since_ >= outlook_.thrown_away() * share_to_confirm;
  if (is_confirmed && may_roll_back(cluster)) {
    has_chosen_rollback_ = true;
    return;
  }
  Outlook from_checkpoint = outlook_;
  from_checkpoint.to_checkpoint = from_checkpoint.set_back = {};
  course_ = quickest_course(from_checkpoint) == Course::stay ? Course::stay : Course::move;
}

void Forecaster::on_move() {
  placed_for_ = fleet_;
  compared_in_ = {};
  ++outlook_.vain_moves;
}

void Forecaster::follow_record(const ClusterSnapshot& cluster) {
  const Record& record = cluster.record;
  const Counters before = std::exchange(counters_, record.counters).value_or(record.counters);
  if (before.commits != record.counters.commits) {
    outlook_.vain_rollbacks = 0;
    has_chosen_rollback_ = false;
  }
  if (before.recoveries != record.counters.recoveries) {
    outlook_.vain_moves = 0;
    outlook_.vain_rollbacks += std::exchange(has_chosen_rollback_, false) ? 1 : 0;
    if (!setback_) reached_ = std::max(reached_, furthest_of_any_machine(cluster));
    setback_ = {setback_ ? setback_->first : cluster.now, cluster.now};
  }
  if (!record.replayed) setback_.reset();
  if (std::exchange(rolled_back_, cluster.view.rolled_back) == cluster.view.rolled_back) return;
  rollback_wins_since_.reset();
  reached_ = {};
  fraction_ = 0;
}

void Forecaster::follow_progress(const Progress& total) {
  if (!total.slowest) return;
  fraction_ = std::max<double>(fraction_, total.fraction);
  if (total.slowest < reached_) return;
  reached_ = *total.slowest;
  setback_.reset();
}

// A long step may follow many cheap rounds, so new work is taken to cost what the latest did. A
// replay has the same mixture of rounds before it as the survivors have behind them.
Seconds Forecaster::next_stage_cost(const ClusterSnapshot& cluster) {
  const Unsaved& all = cluster.total->unsaved;
  if (std::exchange(marked_in_, cluster.record.generation) != cluster.record.generation)
    marks_ = {all, all};
  if (all.stages > marks_[1].stages && all.seconds > marks_[1].seconds * growth_between_marks)
    marks_ = {marks_[1], all};
  const Seconds latest = mean_stage_cost(all, marks_[0]);
  return cluster.total->slowest < reached_ || latest == Seconds() ? mean_stage_cost(all) : latest;
}

// Blocks that were moved because they are hot look uneven by their weights. So those are compared
// only if the members have changed since the last move.
void Forecaster::compare_placements(const ClusterSnapshot& cluster, const Burdens& burdens) {
  const View& view = cluster.view;
  const std::vector<Capacity> wanted = capacities(cluster, view, cluster.record.health, burdens);
  Fleet fleet{.recoveries = cluster.record.counters.recoveries};
  for (const Capacity& one : wanted) {
    if (one.speed > 0) fleet.machines.push_back(one.machine);
  }
  if (fleet == fleet_ && compared_in_ == view.epoch) return;
  if (fleet.machines.size() > fleet_.machines.size()) outlook_.vain_moves = 0;
  fleet_ = std::move(fleet);
  compared_in_ = view.epoch;

  outlook_.anew = 1;
  const bool is_undisturbed =
      fleet_.recoveries == 0 && std::ranges::includes(machines_of(view.placement), fleet_.machines);
  if (is_undisturbed || fleet_ == placed_for_) return;
  const Comparison times = compare_with_new_placement(cluster, wanted, burdens.slowness);
  outlook_.anew = std::min(times.anew / times.present, 1.0);
}

double mean_backlog(const ClusterSnapshot& cluster) {
  Unsaved all;
  double workers = 0;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    combine(all, heartbeat.progress.unsaved);
    if (heartbeat.progress.unsaved.blocks > 0) workers += workers_of(cluster, machine);
  }
  if (all.furthest == 0) return 0;
  return stages_left(all, all.furthest) / static_cast<double>(all.furthest) / workers;
}

}  // namespace bw
