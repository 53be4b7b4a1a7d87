#include "protocol/segments/prefix_committer.hpp"

#include <fmt/format.h>

#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

// The whole job is not committed, since its outcome takes the place of that.
bool has_prefix_to_save(const ClusterSnapshot& cluster, const SegmentTable& table) {
  const SegmentTable::Attempt* last = table.last_accepted();
  if (last == nullptr || last->report.is_trimmed) return false;
  const Heartbeat* saver = cluster.current_heartbeat(cluster.view.member(last->machine));
  return (saver == nullptr || !saver->store_failing) && can_save(cluster) &&
         table.frontier() < cluster.plan.decomposition.window_count();
}

// Soon after a failure the next may be near, so `--commit auto` then commits more often.
Seconds time_unsaved(const ClusterSnapshot& cluster, const CheckpointHistory& history) {
  constexpr int commits_between_failures = 10;
  const Seconds usual = Timeouts::prefix_unsaved(cluster.view.count_alive());
  if (cluster.is_commit_at_risk()) return {};
  if (history.failures.empty()) return usual;
  return std::min(usual, (history.run_time - history.failures.back()) / commits_between_failures);
}

std::string describe(const Commit& commit, const View& view) {
  std::string text = fmt::format("round {}", commit.round.value);
  for (const char* before = ", with its output on"; const MachineId holder : commit.output.holders)
    text += fmt::format("{} {}", std::exchange(before, " and"), view.member(holder).node.name);
  return text;
}

}  // namespace

void PrefixCommitter::on_record(const Record& before, const Record& after) {
  if (before.generation != after.generation) checkpoint_.reset();
  if (committed_windows(before) != committed_windows(after)) unsaved_since_.reset();
}

// A grace may be too short for a commit at every N-th of the windows that are finished.
bool PrefixCommitter::holds_back(const ClusterSnapshot& cluster, const SegmentTable& table) {
  const std::int64_t every = cluster.settings.commit_every;
  return every > 0 && table.frontier() / every > committed_windows(cluster.record) / every &&
         !cluster.is_any_leaving && has_prefix_to_save(cluster, table);
}

void PrefixCommitter::consider(const ClusterSnapshot& cluster, const SegmentTable& table,
                               const CheckpointHistory& history) {
  if (table.frontier() == cluster.plan.decomposition.window_count()) checkpoint_.reset();
  if (checkpoint_ || !has_prefix_to_save(cluster, table)) return;
  if (!unsaved_since_) unsaved_since_ = cluster.now;
  const bool is_due = cluster.settings.commit_every > 0
                          ? holds_back(cluster, table)
                          : cluster.now - *unsaved_since_ >= time_unsaved(cluster, history);
  // A machine that has only helped a team needs a commit to leave, and does not know that itself.
  const bool is_awaited = cluster.is_any_leaving && cluster.goes_on;
  if (!cluster.total || !(is_due || is_awaited || cluster.is_about_to_stop())) return;
  checkpoint_ = {table.frontier(), table.last_accepted()->machine, table.edge()};
  host_.note(Event::checkpoint, fmt::format("after round {}", table.frontier()));
}

std::optional<Record> PrefixCommitter::advance(const ClusterSnapshot& cluster, bool is_checked) {
  if (!checkpoint_ || !can_save(cluster) || cluster.record.start_over) return std::nullopt;
  const Heartbeat* saver = cluster.current_heartbeat(cluster.view.member(checkpoint_->saver));
  if (saver == nullptr || !saver->shards) return std::nullopt;

  const std::size_t needed = cluster.replicas_needed(cluster.replicas.targets().size());
  Commit commit{.generation = cluster.record.generation,
                .round = Round(checkpoint_->end),
                .replicated = needed > 1,
                .shards = *saver->shards,
                .edge = checkpoint_->edge};
  if (!replicas_.ensure_replicated(cluster.replicas, commit.shards.at(0), needed,
                                   checkpoint_->saver, {0, 1}) ||
      !is_checked)
    return std::nullopt;
  if (cluster.has_outputs() && !output_.cover(commit, cluster, needed)) return std::nullopt;

  cluster.note_if_recorded(Event::commit, describe(commit, cluster.view));
  Record next = cluster.record;
  next.generation = next.generation + 1;
  next.commit = std::make_shared<Commit>(std::move(commit));
  ++next.counters.commits;
  return next;
}

}  // namespace bw
