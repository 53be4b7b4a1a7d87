#pragma once

// One machine's part in what follows a job of a program. Every machine runs that program, but only
// the leader runs it on past a job. It is the session's client: it submits the next job, or ends
// the session. The others await that, and one of them takes the lead if the leader falls silent.

#include "protocol/session/job_log.hpp"

namespace bw::session {

class Lead {
 public:
  using Answer = JobLog::Answer;

  // If the program itself is what kills its leaders, it must not be tried on every machine in turn.
  static constexpr std::size_t max_takeovers = 2;

  Lead(Registers& registers, int job, std::string machine, std::uint64_t process)
      : log_(registers, job, std::move(machine), process) {}

  JobLog& log() { return log_; }

  // For the machine that has published the job. It leads unless it has stalled for so long that
  // another does. It does so even if the registers cannot record that, as on a full disk.
  Answer claim(Time now);

  // For the others, which call the first until the log has a sequel, or the second has succeeded.
  // `has_run` says whether this process has taken part in the job, and so expects a leader.
  bool may_take_over(Time now, bool has_run);
  bool try_take_over(Time now) { return log_.try_lead(now) == Answer::yes; }
  bool has_too_many_takeovers() const;

  // For a leader. One that has been replaced may still submit, since all machines come to the same
  // next job. But it must not end the session, whose last files its successor may be writing.
  Answer submit(Time now, const Bytes& next_job);
  Answer end(Time now, Sequel ending);

 private:
  JobLog log_;
  std::optional<std::size_t> earlier_leaders_;
};

}  // namespace bw::session
