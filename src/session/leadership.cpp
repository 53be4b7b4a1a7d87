#include "session/leadership.hpp"

#include <fmt/format.h>

#include "storage/ledger/registers.hpp"

namespace bw {

using session::Lead;

Leadership::Leadership(const ProgramNode& node, int job)
    : node_(node),
      job_(job),
      registers_(storage::directory_registers(node.dir.session())),
      lead_(*registers_, job, node.options().name, random_number()) {}

void Leadership::claim(bool is_asked_again) {
  node_.dir.fail_if_dropped();
  cease();
  if (is_asked_again) node_.dir.forget_leaders();
  const Lead::Answer answer = lead_.claim(clock_.now());
  is_leader_ = answer != Lead::Answer::no;
  if (answer == Lead::Answer::yes) keep_leading();
}

bool Leadership::try_take_over() {
  node_.dir.fail_if_dropped();
  is_leader_ = lead_.try_take_over(clock_.now());
  if (!is_leader_) return false;
  const bool is_hopeless = lead_.has_too_many_takeovers();
  keep_leading();
  say(fmt::format("the program goes on here after job {}, since no other machine runs it", job_));
  if (!is_hopeless) return true;
  throw JobFailed(fmt::format("the program was killed on {} machines in turn after job {}",
                              Lead::max_takeovers + 1, job_));
}

// The program shows no progress, and may take any time. A leader that has been replaced watches its
// successor as any machine does, and must claim the role again before it goes on: that successor
// may only have stalled too.
void Leadership::keep_leading() {
  // A pool ends all machines once the program has failed on one. Slurm's command starts all again.
  const bool may_relaunch = !node_.options().is_slurms && !node_.first.pool;
  const RoleLease& lease = lead_.log().lease();
  guard_ = std::make_unique<LeaderGuard>(
      node_.dir, job_, lease.entries().size(),
      may_relaunch ? Relaunch::if_possible(node_.first) : nullptr,
      node_.options().is_slurms ? SequenceDir::status_of_stall_with_lock : 1, node_.first.pool);
  keeper_ = at_each_renewal([this, &lease, renewal = lease.renewal().while_alive()]() mutable {
    if (guard_->put_off()) return renewal.tick(*registers_, lease_clock(), 0);
    if (!may_take_over(/*has_run=*/true) || !lead_.try_take_over(clock_.now())) return;
    renewal = lease.renewal().while_alive();
    guard_->on_taken_back(lease.entries().size());
  });
}

void Leadership::submit(const Bytes& next_job) {
  keeper_ = {};
  if (lead_.submit(clock_.now(), next_job) != Lead::Answer::yes)
    throw JobFailed("cannot write to " + node_.dir.session().string());
  session::LatestJob::leave_hint(*registers_, job_ + 1);
  cease();
}

bool Leadership::end(session::Sequel ending) {
  cease();
  // The program may have removed its directory, which must not then be made again.
  const Lead::Answer answer = storage::status_of(node_.dir.session())
                                  ? lead_.end(clock_.now(), ending)
                                  : Lead::Answer::unanswered;
  if (answer == Lead::Answer::unanswered)
    throw JobFailed("cannot write to " + node_.dir.session().string());
  return answer == Lead::Answer::yes;
}

void Leadership::cease() {
  is_leader_ = false;
  keeper_ = {};
  guard_.reset();
}

}  // namespace bw
