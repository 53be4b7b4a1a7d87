// The coordinator status tells status how the job is doing, and other nodes that the coordinator is
// at work.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"
#include "protocol/plan_checks.hpp"

namespace bw {
namespace {

constexpr Round last_noted_round(64);  // shows where a census spends its time, and bounds the log
constexpr std::size_t max_long_callbacks_shown = 8;

}  // namespace

void Coordinator::publish_status() {
  const std::vector<CurrentHeartbeat> reports = current_heartbeats();
  Progress total;
  for (const auto& [machine, heartbeat] : reports) combine(total, heartbeat.progress);
  if (reports.size() < view().count_alive()) {  // the others may be no further than they were
    total.recovering = true;
    total.slowest = std::min(total.slowest.value_or(status_.round), status_.round);
  }

  status_.no_room.clear();
  for (const auto& [machine, heartbeat] : reports) {
    if (heartbeat.progress.spill_error.empty()) continue;
    status_.no_room = fmt::format("{} is out of memory and {}", heartbeat.node.name,
                                  heartbeat.progress.spill_error);
  }
  status_.silent = failure_detector_.absences(view()).silent;
  const JobState state = job_state(total.recovering);
  const bool is_news = state != status_.state || status_.epoch != view().epoch;
  if (!is_news && context_.now - published_at_ < Timeouts::status_interval) return;

  published_at_ = context_.now;
  ++status_.sequence;
  status_.epoch = view().epoch;
  status_.state = state;
  if (total.slowest && total.slowest != status_.round && *total.slowest <= last_noted_round) {
    context_.host.note(Event::round, fmt::format("every block is past {}", total.slowest->value));
  }
  status_.round = total.slowest.value_or(status_.round);
  if (!total.recovering && total.slowest) status_.progress = total.fraction;
  status_.saving = checkpoint().stage != Checkpoint::Stage::never;
  status_.checkpoints = checkpoints_.policy().history();
  status_.missing = missing_;
  const bool was_paused_for_room = !status_.full_stores.empty();
  status_.full_stores = full_stores_.paused_for();
  if (!was_paused_for_room && !status_.full_stores.empty()) {
    context_.host.note(Event::no_room, "the job is paused, since no store takes its result");
  }
  status_.output_is_missing = !missing_.empty() && output_.is_committed_log_missing();
  status_.long_callbacks.clear();
  for (const LongCall& call : long_calls()) {
    if (status_.long_callbacks.size() == max_long_callbacks_shown) break;
    const CallSite& site = call.callback.site;
    const std::uint32_t step =
        site.step < CallSite::starting ? step_number(context_.plan, site.step) : 0;
    status_.long_callbacks.push_back(
        {call.machine, site.block, site.round, step, call.callback.seconds, call.is_outlier});
  }
  status_.reached = std::ranges::count_if(failure_detector_.peers(), [&](const auto& entry) {
    return failure_detector_.present(entry.second);
  });
  context_.host.ledger().write_status(to_bytes(status_));
}

JobState Coordinator::job_state(bool recovering) const {
  if (record().outcome) {
    return record().outcome->kind == OutcomeKind::done ? JobState::done : JobState::failed;
  }
  if (!missing_.empty() || !status_.no_room.empty() || !full_stores_.paused_for().empty()) {
    return JobState::paused;
  }
  if (!view().started()) return JobState::starting;
  if (!status_.silent.empty()) return JobState::recovering;

  // Blocks are also restored at the start and when they move, which is no recovery.
  const bool follows_loss =
      record().replayed || (record().counters.recoveries > 0 && view().rolled_back == view().epoch);
  const bool has_recovered = status_.epoch == view().epoch && status_.state == JobState::running;
  return recovering && follows_loss && !has_recovered ? JobState::recovering : JobState::running;
}

}  // namespace bw
