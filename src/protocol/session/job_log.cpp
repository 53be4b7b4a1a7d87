#include "protocol/session/job_log.hpp"

#include <fmt/format.h>

#include <blockwork/serialize.hpp>

#include "base/require.hpp"

namespace bw::session {
namespace {

const std::string hint_of_latest_job = "latest-job";

// The note of each entry of the lease that is no claim.
struct Step {
  Bytes next_job;
  Sequel sequel = Sequel::open;
};

}  // namespace

JobLog::JobLog(Registers& registers, int job, std::string machine, std::uint64_t process)
    : registers_(registers),
      job_(job),
      lease_(registers, {fmt::format("after-{}", job), Timeouts::role_stall_timeout},
             std::move(machine), process) {
  if (job == 0) verdict_.emplace();
}

// The verdict is read last, since it is written first.
bool JobLog::refresh(Time now) {
  for (Answer answer = Answer::yes; answer == Answer::yes && sequel() != Sequel::continued;) {
    answer = lease_.refresh(now);
    if (answer == Answer::unanswered) return false;
  }
  if (verdict_) return true;
  const std::optional<Bytes> found = registers_.read(name_of_verdict());
  if (found && !found->empty()) verdict_ = from_bytes<Verdict>(*found);
  return found.has_value();
}

bool JobLog::settle(const Verdict& verdict) {
  if (verdict_) return true;
  const std::optional<Bytes> standing =
      registers_.propose(name_of_verdict(), to_bytes(verdict), Durable::yes);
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

JobLog::Answer JobLog::try_append(Time now, Sequel sequel, const Bytes& next_job) {
  if (this->sequel() == Sequel::continued) return Answer::no;
  return lease_.try_finish(now, to_bytes(Step{next_job, sequel}));
}

std::string JobLog::name_of_verdict() const { return fmt::format("verdict-{}", job_); }

LatestJob::LatestJob(Registers& registers, std::string machine, std::uint64_t process)
    : registers_(registers), machine_(std::move(machine)), process_(process) {
  int first = 0;
  try {
    if (const auto hint = registers.glance(hint_of_latest_job)) first = from_bytes<int>(*hint) - 1;
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): it was lost with the power
  }
  log_.emplace(registers_, std::max(first, 0), machine_, process_);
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

void LatestJob::leave_hint() { registers_.overwrite(hint_of_latest_job, to_bytes(log_->job())); }

}  // namespace bw::session
