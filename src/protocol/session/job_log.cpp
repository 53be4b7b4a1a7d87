#include "protocol/session/job_log.hpp"

#include <fmt/format.h>

#include <blockwork/serialize.hpp>

#include "base/require.hpp"

namespace bw::session {
namespace {

const std::string hint_of_latest_job = "latest-job";

// The note of each entry of the lease that is no claim. A claim has an empty one, and so ends with
// a zero byte too if the session is open after it.
struct Step {
  Bytes next_job;
  Sequel sequel = Sequel::open;
};

RoleLease::Role role_after(int job) {
  // The timeout is long, because a shared file system may stall, and a program would then go on
  // twice.
  return {fmt::format("after-{}", job), Timeouts::role_stall_timeout};
}

}  // namespace

JobLog::JobLog(Registers& registers, int job, std::string machine, std::uint64_t process)
    : registers_(registers),
      job_(job),
      lease_(registers, role_after(job), std::move(machine), process) {
  if (job == 0) verdict_.emplace();
}

// The verdict is read last, since it is written first.
bool JobLog::refresh(Time now) {
  for (Answer answer = Answer::yes; answer == Answer::yes && sequel() != Sequel::continued;) {
    answer = lease_.refresh(now);
    if (answer == Answer::unanswered) return false;
  }
  if (verdict_) return true;
  const std::optional<Bytes> found = registers_.read(name_of_verdict(job_));
  if (found && !found->empty()) verdict_ = from_bytes<Verdict>(*found);
  return found.has_value();
}

bool JobLog::settle(const Verdict& verdict) {
  if (verdict_) return true;
  const std::optional<Bytes> standing =
      registers_.propose(name_of_verdict(job_), to_bytes(verdict), Durable::yes);
  if (standing) verdict_ = from_bytes<Verdict>(*standing);
  return standing.has_value();
}

Sequel JobLog::sequel() const {
  return lease_.is_done() ? from_bytes<Step>(lease_.entries().back().note).sequel : Sequel::open;
}

Bytes JobLog::next_job() const {
  BW_REQUIRE(sequel() == Sequel::continued);
  return from_bytes<Step>(lease_.entries().back().note).next_job;
}

JobLog::Answer JobLog::try_submit(Time now, const Bytes& next_job) {
  BW_REQUIRE(verdict_.has_value());
  return try_append(now, Sequel::continued, next_job);
}

std::size_t JobLog::leaders() const {
  return lease_.entries().empty() || lease_.is_done() ? 0 : lease_.takeovers() + 1;
}

std::string JobLog::last_leader() const {
  const std::vector<std::string> machines = all_leaders();
  return machines.empty() ? "" : machines.front();
}

std::vector<std::string> JobLog::all_leaders() const {
  std::vector<std::string> machines;
  for (auto entry = lease_.entries().rbegin(); entry != lease_.entries().rend(); ++entry) {
    if (entry->is_done && from_bytes<Step>(entry->note).sequel == Sequel::open) break;
    if (!entry->machine.empty()) machines.push_back(entry->machine);
  }
  return machines;
}

JobLog::Answer JobLog::try_lead(Time now) {
  return sequel() == Sequel::open ? lease_.try_take(now) : Answer::no;
}

JobLog::Answer JobLog::try_end(Time now, Sequel ending) {
  BW_REQUIRE(is_ending(ending) && sequel() == Sequel::open);
  return try_append(now, ending, {});
}

JobLog::Answer JobLog::try_reopen(Time now) {
  BW_REQUIRE(is_ending(sequel()));
  return lease_.try_give(now, last_leader());
}

JobLog::Answer JobLog::try_vacate(Time now) { return try_append(now, Sequel::open, {}); }

std::string JobLog::prefix_of_steps(int job) { return role_after(job).name + "-"; }

JobLog::Answer JobLog::try_append(Time now, Sequel sequel, const Bytes& next_job) {
  if (this->sequel() == Sequel::continued) return Answer::no;
  return lease_.try_finish(now, to_bytes(Step{next_job, sequel}));
}

std::string JobLog::name_of_verdict(int job) { return fmt::format("verdict-{}", job); }

LatestJob::LatestJob(Registers& registers, std::string machine, std::uint64_t process,
                     int first_job)
    : registers_(registers), machine_(std::move(machine)), process_(process) {
  int first = 0;
  try {
    if (const auto hint = registers.glance(hint_of_latest_job)) first = from_bytes<int>(*hint) - 1;
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): it was lost with the power
  }
  log_.emplace(registers_, std::max(first, first_job), machine_, process_);
}

JobLog::Answer LatestJob::advance(Time now) {
  if (!log_->refresh(now)) return JobLog::Answer::unanswered;
  if (log_->sequel() != Sequel::continued) return JobLog::Answer::no;
  submission_ = log_->next_job();
  const int next = log_->job() + 1;
  log_.emplace(registers_, next, machine_, process_);
  return JobLog::Answer::yes;
}

bool LatestJob::catch_up(Time now) {
  JobLog::Answer answer = JobLog::Answer::yes;
  while (answer == JobLog::Answer::yes) answer = advance(now);
  return answer == JobLog::Answer::no;
}

void LatestJob::leave_hint(Registers& registers, int job) {
  registers.overwrite(hint_of_latest_job, to_bytes(job));
}

}  // namespace bw::session
