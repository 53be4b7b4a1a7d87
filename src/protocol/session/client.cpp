#include "protocol/session/client.hpp"

namespace bw::session {

using Answer = JobLog::Answer;

Client::State Client::step(Time now) {
  watch_machines(now);
  return latest_.submission() == submission_ ? await(now) : submit(now);
}

void Client::watch_machines(Time now) {
  if (watched_at_ && now - *watched_at_ < LeaseRenewal::interval) return;
  watched_at_ = now;
  const bool is_alive = roster_.watch(0, now);
  has_seen_life_ = has_seen_life_ || is_alive;
  is_pool_silent_ = !is_alive && roster_.refresh() && roster_.present().empty();
}

Client::State Client::submit(Time now) {
  while (true) {
    // It looks at every job on the way, since any of them may be its own unanswered proposal.
    const Answer has_advanced = latest_.advance(now);
    is_answered_ = has_advanced != Answer::unanswered;
    if (!is_answered_) return State::queued;
    if (latest_.submission() == submission_) break;
    if (has_advanced == Answer::yes) continue;
    JobLog& last = latest_.log();
    const bool may_yet_land = proposed_after_ == last.job();
    // It waits for silent machines as long as the client of the running job does.
    if (last.verdict() && is_pool_silent_) is_pool_silent_ = roster_.present().empty();
    const bool gives_up = last.verdict() ? is_pool_silent_ && !has_processes_() : is_pool_gone();
    if ((is_cancelling_ || gives_up) && !may_yet_land) return State::withdrawn;
    if (!last.verdict()) return State::queued;
    proposed_after_ = last.job();
    is_answered_ = last.try_submit(now, submission_) != Answer::unanswered;
    if (!is_answered_) return State::queued;
  }
  has_seen_life_ = false;  // The last machine may have left just before it could see this job.
  latest_.leave_hint();
  return State::running;
}

Client::State Client::await(Time now) {
  JobLog& own = latest_.log();
  own.refresh(now);
  if (is_cancelling_) own.settle({Verdict::Kind::cancelled});
  if (is_pool_gone()) own.settle({Verdict::Kind::deserted});
  return own.verdict() ? State::settled : State::running;
}

}  // namespace bw::session
