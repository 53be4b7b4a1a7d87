// The pulse tells status how the job is doing, and other nodes that the coordinator is at work.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"
#include "protocol/plan_checks.hpp"

namespace bw {
namespace {

constexpr Round last_noted_round(64);  // shows where a census spends its time, and bounds the log
constexpr std::size_t max_long_callbacks_shown = 8;

}  // namespace

void Coordinator::beat() {
  const std::vector<CurrentReport> reports = current_reports();
  Progress total;
  for (const auto& [machine, report] : reports) combine(total, report.progress);
  if (reports.size() < view().count_alive()) {  // the others may be no further than they were
    total.recovering = true;
    total.slowest = std::min(total.slowest.value_or(pulse_.round), pulse_.round);
  }

  pulse_.no_room.clear();
  for (const auto& [machine, report] : reports) {
    if (report.progress.spill_error.empty()) continue;
    pulse_.no_room =
        fmt::format("{} is out of memory and {}", report.node.name, report.progress.spill_error);
  }
  pulse_.silent = roll_.absences(view()).silent;
  const JobState state = job_state(total.recovering);
  const bool is_news = state != pulse_.state || pulse_.epoch != view().epoch;
  if (!is_news && context_.now - pulsed_at_ < pace::pulse) return;

  pulsed_at_ = context_.now;
  ++pulse_.beat;
  pulse_.epoch = view().epoch;
  pulse_.state = state;
  if (total.slowest && total.slowest != pulse_.round && *total.slowest <= last_noted_round) {
    context_.host.note("round", fmt::format("every block is past {}", total.slowest->value));
  }
  pulse_.round = total.slowest.value_or(pulse_.round);
  if (!total.recovering && total.slowest) pulse_.progress = total.fraction;
  pulse_.saving = cut().stage != Cut::Stage::never;
  pulse_.checkpoints = checkpoints_.policy().history();
  pulse_.missing = missing_;
  const bool was_paused_for_room = !pulse_.full_stores.empty();
  pulse_.full_stores = full_stores_.paused_for();
  if (!was_paused_for_room && !pulse_.full_stores.empty()) {
    context_.host.note("no-room", "the job is paused, since no store takes its result");
  }
  pulse_.output_is_missing = !missing_.empty() && output_.is_committed_log_missing();
  pulse_.long_callbacks.clear();
  for (const LongCall& call : long_calls()) {
    if (pulse_.long_callbacks.size() == max_long_callbacks_shown) break;
    const CallSite& site = call.callback.site;
    const std::uint32_t step =
        site.step < CallSite::starting ? step_number(context_.plan, site.step) : 0;
    pulse_.long_callbacks.push_back(
        {call.machine, site.block, site.round, step, call.callback.seconds, call.is_outlier});
  }
  pulse_.reached = std::ranges::count_if(
      roll_.contacts(), [&](const auto& entry) { return roll_.present(entry.second); });
  context_.host.ledger().write_pulse(to_bytes(pulse_));
}

JobState Coordinator::job_state(bool recovering) const {
  if (record().ending) {
    return record().ending->verdict == Verdict::done ? JobState::done : JobState::failed;
  }
  if (!missing_.empty() || !pulse_.no_room.empty() || !full_stores_.paused_for().empty()) {
    return JobState::paused;
  }
  if (!view().started()) return JobState::starting;
  if (!pulse_.silent.empty()) return JobState::recovering;

  // Blocks are also restored at the start and when they move, which is no recovery.
  const bool follows_loss =
      record().replayed || (record().tally.recoveries > 0 && view().rolled_back == view().epoch);
  const bool has_recovered = pulse_.epoch == view().epoch && pulse_.state == JobState::running;
  return recovering && follows_loss && !has_recovered ? JobState::recovering : JobState::running;
}

}  // namespace bw
