#include "protocol/coordinator/status_publisher.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/loss_policy.hpp"
#include "protocol/plan_checks.hpp"

namespace bw {
namespace {

// Logging the first rounds shows where a job spends its time, and the limit bounds the log.
constexpr Round last_noted_round(64);
constexpr std::size_t max_long_callbacks_shown = 8;

// Empty unless some machine's blocks fit neither in its memory nor on its disk. A new generation
// makes no room, so a heartbeat of the one before counts too.
std::string why_out_of_room(const ClusterSnapshot& cluster) {
  for (const Member& member : cluster.view.members | std::views::reverse) {
    const std::optional<Heartbeat>& heartbeat = cluster.detector.of(member).heartbeat;
    if (member.alive && heartbeat && heartbeat->incarnation == member.worker_group.incarnation &&
        !heartbeat->progress.spill_error.empty())
      return fmt::format("{} is out of memory and {}", member.node.name,
                         heartbeat->progress.spill_error);
  }
  return "";
}

std::vector<LongCallback> describe(std::span<const LongCall> calls, const detail::Plan& plan) {
  std::vector<LongCallback> shown;
  for (const LongCall& call : calls | std::views::take(max_long_callbacks_shown)) {
    const CallSite& site = call.callback.site;
    const std::uint32_t step = site.step < CallSite::starting ? step_number(plan, site.step) : 0;
    shown.push_back(
        {call.machine, site.block, site.round, step, call.callback.seconds, call.is_outlier});
  }
  return shown;
}

bool knows_a_member(const ClusterSnapshot& cluster) {
  return !cluster.heartbeats.empty() ||
         std::ranges::any_of(cluster.view.members, [&](const Member& member) {
           return member.node.instance == cluster.view.coordinator.instance;
         });
}

}  // namespace

StatusPublisher::StatusPublisher(NodeHost& host, const Record& record, Duration under_way_at)
    : host_(host) {
  status_.under_way_at = under_way_at;
  if (record.commit) status_.round = record.commit->round;
}

void StatusPublisher::publish(const ClusterSnapshot& cluster, const Situation& situation) {
  Progress total = known_progress(cluster);
  if (situation.dealer != nullptr) {
    total.slowest = situation.dealer->position().round;
    total.fraction = situation.dealer->position().fraction;
  }
  std::string no_room = why_out_of_room(cluster);
  if (no_room.empty() && !situation.missing.empty() && lacks_room_for_its_copy(cluster)) {
    no_room = fmt::format(
        "no store can take the lasting copy: that of {} is full or failing, like any other",
        cluster.view.coordinator.name);
  }
  const bool is_paused = !situation.missing.empty() || !no_room.empty() ||
                         !situation.full_stores.empty() || situation.awaits_second_store ||
                         situation.awaits_word;
  const JobState state = job_state(cluster, is_paused, total.recovering);
  const bool is_news = state != status_.state || status_.epoch != cluster.view.epoch;
  if (!is_news && !is_due(cluster.now)) return;

  if (total.slowest && total.slowest != status_.round && *total.slowest <= last_noted_round)
    host_.note(Event::round, fmt::format("every block is past {}", total.slowest->value));
  if (status_.full_stores.empty() && !situation.full_stores.empty())
    host_.note(Event::no_room, "the job is paused, since no store takes its result");

  status_ = {.epoch = cluster.view.epoch,
             .sequence = status_.sequence + 1,
             .written_at = host_.calendar_time(),
             .state = state,
             .round = total.slowest.value_or(status_.round),
             .progress = !total.recovering && total.slowest ? total.fraction : status_.progress,
             .saving = situation.dealer != nullptr
                           ? can_save(cluster) || !cluster.total
                           : situation.checkpoints.checkpoint().stage != Checkpoint::Stage::never,
             .missing = situation.missing,
             .missing_manifests = situation.missing_manifests,
             .redo_in = situation.redo_in,
             .silent = cluster.absences.silent,
             .checkpoints = situation.checkpoints.policy().history(),
             .full_stores = situation.full_stores,
             .long_callbacks = describe(HealthMonitor::long_calls(cluster), cluster.plan),
             .no_room = std::move(no_room),
             .heard = cluster.detector.count_heard(),
             .cannot_write = situation.cannot_write,
             .grace = cluster.settings.timeouts.grace,
             .awaits_second_store = situation.awaits_second_store,
             .awaits_word = situation.awaits_word,
             .lasting_trouble = situation.lasting_trouble,
             .under_way_at = status_.under_way_at,
             .away = cluster.detector.away(cluster.view)};
  // The first machine of a resume says "running" too, until the old members count as silent.
  if (state == JobState::paused || (state == JobState::running && knows_a_member(cluster)))
    status_.under_way_at = status_.written_at;
  if (situation.missing.empty()) status_.missing_manifests.clear();
  if (state == JobState::running || state == JobState::recovering) {
    status_.waiting_for = standstill_.review(cluster, total, situation.demands);
  } else {
    standstill_ = {};
  }
  published_at_ = cluster.now;
  host_.ledger().write_status(to_bytes(status_));
}

// Members that have not reported in this generation may be no further than they were last shown.
Progress StatusPublisher::known_progress(const ClusterSnapshot& cluster) const {
  Progress total;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) combine(total, heartbeat.progress);
  if (cluster.heartbeats.size() < cluster.view.count_alive()) {
    total.recovering = true;
    total.slowest = std::min(total.slowest.value_or(status_.round), status_.round);
  }
  return total;
}

JobState StatusPublisher::job_state(const ClusterSnapshot& cluster, bool is_paused,
                                    bool is_restoring) const {
  const Record& record = cluster.record;
  const View& view = cluster.view;
  if (record.outcome)
    return record.outcome->kind == OutcomeKind::done ? JobState::done : JobState::failed;
  if (is_paused) return JobState::paused;
  if (!view.started()) return JobState::starting;
  if (!cluster.absences.silent.empty()) return JobState::recovering;

  // Blocks are also restored at the start and when they move, and neither is a recovery.
  const bool follows_loss =
      record.replayed || (record.counters.recoveries > 0 && view.rolled_back == view.epoch);
  const bool has_recovered = status_.epoch == view.epoch && status_.state == JobState::running;
  return is_restoring && follows_loss && !has_recovered ? JobState::recovering : JobState::running;
}

}  // namespace bw
