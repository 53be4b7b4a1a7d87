#include "session/pool_progress.hpp"

#include <fmt/format.h>

#include "job/failed_start.hpp"
#include "job/sequence_dir.hpp"

namespace bw::session {
namespace {

detail::Plan plan_with_only(const PoolProgress::Hook& hook) {
  detail::Plan plan(Grid{.blocks = {1}});
  plan.on_progress = hook;
  return plan;
}

std::string last_line_of(const fs::path& file) {
  std::string text = read_file(file).value_or("");
  if (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

PoolProgress::PoolProgress(const PoolDir& pool, const Hook& hook)
    : pool_(pool),
      no_plan_(plan_with_only(hook)),
      dir_(pool.path()),
      display_(no_plan_, dir_),
      next_at_(Clock::now() + 2 * Timeouts::status_interval) {
  roster_.refresh();
  counted_ = roster_.present();
}

void PoolProgress::show(const Client& client, Client::State state) {
  const int job = client.log().job();
  if (state == Client::State::settled) {
    if (ledger_ && client.log().verdict()->kind == Verdict::Kind::done) show_ledger(job);
    return;
  }
  if (state == Client::State::withdrawn || Clock::now() < next_at_) return;
  next_at_ = Clock::now() + Timeouts::status_interval;
  if (state == Client::State::queued) {
    const std::string line = fmt::format("waiting for job {} of the pool", job);
    if (std::exchange(waits_for_, job) != job)
      say(fmt::format("{}; to cancel that: {} --cancel --job {}", line,
                      command_on("pool --dir", pool_.path()), job));
    if (no_plan_.on_progress) no_plan_.on_progress(0, line);
    return;
  }
  if (!std::exchange(was_silent_, client.is_pool_silent()) && was_silent_) {
    display_.announce("no machine of the pool answers, so the job waits. If the pool has ended, " +
                      pool_.how_to_start());
  }
  show_ledger(job);
  if (!ledger_->latest().record || ledger_->latest().ended()) return;
  see_to_failures(job);
  see_to_lost_seats();
}

void PoolProgress::show_ledger(int job) {
  const SequenceDir sequence(pool_.job(job).path());
  if (const int latest = sequence.latest_job(); std::exchange(job_of_program_, latest) != latest) {
    dir_ = JobDir(sequence.of_job(latest));
    ledger_.emplace(sequence.ledger_of(latest, {.dir = pool_.job(job).ledger()}));
  }
  const bool answers = !storage::status_of(dir_.ledger()) || ledger_->refresh();
  Status status = status_of(ledger_->latest());
  status.ledger_answers = answers;
  if (const auto& latest = ledger_->latest().coordinator_status;
      !status.no_room.empty() && latest && latest->awaits_second_store) {
    status.no_room = fmt::format(
        "the input is not re-readable, so no round runs until two machines with working stores "
        "have saved it. Add a machine with: {}. To run on the one that is left, cancel the job and "
        "send it again",
        command_on("pool --dir", pool_.path()));
  }
  display_.show(status, {.fraction = status.progress}, {});
}

// The job goes on without such a machine, which only its own log can explain.
void PoolProgress::see_to_failures(int job) {
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(through_held(pool_.job(job).logs()), absent)) {
    const std::string machine = entry.path().stem();
    if (entry.path().extension() != ".failed" || failed_.contains(machine)) continue;
    const std::string said = read_file(pool_.file_of(job, machine, "why"))
                                 .value_or(last_line_of(pool_.file_of(job, machine, "err")));
    give_up_on(machine, said.empty() ? "its program has died" : said);
  }
}

void PoolProgress::see_to_lost_seats() {
  for (const int seat : counted_) {
    if (ledger_->latest().record->view->started()) return;
    if (!roster_.sign_of(seat).is_present()) give_up_on(name_of_seat(seat), "it has left the pool");
  }
}

void PoolProgress::give_up_on(const std::string& machine, const std::string& reason) {
  if (!failed_.insert(machine).second) return;
  if (ledger_->latest().record->view->started())
    return display_.announce(fmt::format("{} has dropped out of the job: {}", machine, reason));
  try {
    note_absence(*ledger_, machine, reason);  // which the display then announces
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch): the job only starts later
  }
}

}  // namespace bw::session
