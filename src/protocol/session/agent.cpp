#include "protocol/session/agent.hpp"

#include "base/require.hpp"

namespace bw::session {

bool Agent::step(Time now) {
  if (!seat_) seat_ = roster_.take_seat(own_);
  if (!seat_) return !is_leaving_;
  if (!watched_at_ || now - *watched_at_ >= LeaseRenewal::interval) {
    watched_at_ = now;
    show();
    roster_.watch(*seat_ + 1, now);
  }
  const bool is_current = latest_.catch_up(now);
  if (sign_.is_running) follow_program(now);
  if (sign_.is_running || !is_current) return true;

  JobLog& log = latest_.log();
  BW_REQUIRE(log.job() >= sign_.job);
  if (final_ && log.job() == sign_.job && !log.settle(*final_)) return true;
  final_.reset();
  if (is_leaving_) return !try_to_leave(now);
  if (log.verdict()) return true;
  if (log.job() == sign_.job) {
    settle_if_last(now);
    return true;
  }
  sign_.job = log.job();
  sign_.is_running = true;
  host_.start(log.job(), latest_.submission());
  show();
  return true;
}

// Until its own verdict is written, the others must not take the job for one that all have quit.
void Agent::show() {
  ++sign_.beat;
  Sign shown = sign_;
  shown.is_running = sign_.is_running || final_.has_value();
  roster_.show(*seat_, shown);
}

void Agent::follow_program(Time now) {
  const JobLog& log = latest_.log();
  const bool is_over = log.job() > sign_.job || log.verdict();
  if (host_.is_running()) {
    if (is_over) return host_.stop(log.job() == sign_.job ? *log.verdict() : Verdict());
    if (is_leaving_) host_.ask_to_leave();
    return;
  }
  sign_.is_running = false;
  if (is_over) return;
  if (const AgentHost::Report report = host_.report(); report.is_final) final_ = report.verdict;
  others_ran_at_ = now;
  show();
}

// The program has ended here without a final word. A machine that fell silent in this job may only
// have stalled, so it is given some time before the job is called a failure.
void Agent::settle_if_last(Time now) {
  if (!roster_.refresh()) return;
  bool may_return = false;
  for (int seat = 0; seat < std::ssize(roster_.seats()); ++seat) {
    const Sign other = seat == seat_ ? sign_ : roster_.sign_of(seat);
    const bool is_in_job = other.job == sign_.job && other.is_running;
    if (other.is_present() && (is_in_job || other.job < sign_.job)) {
      others_ran_at_ = now;
      return;
    }
    may_return = may_return || (is_in_job && other.presence == Sign::Presence::lost);
  }
  const Verdict verdict = host_.report().verdict;
  const bool must_wait = may_return && now - others_ran_at_ < Timeouts::holders_timeout;
  if (verdict.kind == Verdict::Kind::done || !must_wait) latest_.log().settle(verdict);
}

// It shows that it has left before it counts the others, so of several that leave at once, at least
// one finds that it is the last.
bool Agent::try_to_leave(Time now) {
  sign_.presence = Sign::Presence::left;
  show();
  if (!roster_.refresh() || !latest_.catch_up(now)) return false;
  if (!roster_.present().empty() || latest_.log().verdict()) return true;
  const bool has_run = latest_.log().job() == sign_.job;
  const Verdict own = has_run ? host_.report().verdict : Verdict{Verdict::Kind::deserted};
  return latest_.log().settle(own.kind == Verdict::Kind::done ? own
                                                              : Verdict{Verdict::Kind::deserted});
}

}  // namespace bw::session
