#pragma once

// A session is a series of jobs on the same machines, one at a time: those of a pool, or those of
// one program. This is its state machine, for one job:
//
//   running --settle--> settled --submit--> continued (for good: the next job is running)
//                        |    ^
//                       end  reopen
//                        v    |
//                    ended or failed
//
// The verdict is one write-once register. What follows it is the history of one lease, so of any
// two processes that submit, end or take the lead at once, exactly one succeeds. See
// journal/sessions.md.

#include "protocol/role_lease.hpp"

namespace bw::session {

struct Verdict {
  enum class Kind : std::uint8_t {
    done,
    failed,
    cancelled,
    deserted,  // no machine was left to run it
  };

  Kind kind = Kind::done;
  std::string machine{};  // that has left the result, or the reason for the failure
  int exit_status = 0;    // of the program there

  bool operator==(const Verdict&) const = default;
};

// What has followed a job.
enum class Sequel : std::uint8_t { open, continued, ended, failed };

constexpr bool is_ending(Sequel sequel) {
  return sequel == Sequel::ended || sequel == Sequel::failed;
}

// One process's view of a job. Jobs are numbered from 1. Job 0 stands for the time before the
// first, and is settled from the start. A program's first job needs no submission.
class JobLog {
 public:
  using Answer = RoleLease::Answer;

  JobLog(Registers& registers, int job, std::string machine, std::uint64_t process);

  int job() const { return job_; }
  bool refresh(Time now);  // false if the registers did not answer

  const std::optional<Verdict>& verdict() const { return verdict_; }
  // The first verdict stands, so it may be another's afterwards. False if there was no answer.
  bool settle(const Verdict& verdict);

  Sequel sequel() const;
  Bytes next_job() const;  // as it was submitted; only once the session has continued

  // The leaders of a program (lead.hpp). A pool has none.
  const RoleLease& lease() const { return lease_; }
  std::size_t leaders() const;  // that have followed each other since it was last opened
  bool is_led_by_another() const { return leaders() > 0 && !lease_.is_held(); }
  std::string last_leader() const;               // also after an ending; empty if it has had none
  std::vector<std::string> all_leaders() const;  // that one, and then those that it followed

  // These succeed only if nothing has happened since the last refresh. If one is unanswered, it
  // may still take effect.
  Answer try_submit(Time now, const Bytes& next_job);
  Answer try_lead(Time now);  // only while it is open
  Answer try_end(Time now, Sequel ending);
  // After the first, the last leader has some time to return. After the second, any machine may
  // lead at once, so it is only for when none is running.
  Answer try_reopen(Time now);
  Answer try_vacate(Time now);

  // For a signal handler, which can use none of the above. The registers of what follows a job are
  // named by this prefix and a number from 1, and the last byte of each is the Sequel after it.
  static std::string prefix_of_steps(int job);
  static std::string name_of_verdict(int job);

 private:
  Answer try_append(Time now, Sequel sequel, const Bytes& next_job);

  Registers& registers_;
  int job_;
  std::optional<Verdict> verdict_;
  RoleLease lease_;
};

// Follows a session to its latest job.
class LatestJob {
 public:
  LatestJob(Registers& registers, std::string machine, std::uint64_t process, int first_job = 0);

  // Moves on by at most one job, and says whether it has.
  JobLog::Answer advance(Time now);
  bool catch_up(Time now);  // false if the registers did not answer

  JobLog& log() { return *log_; }
  const JobLog& log() const { return *log_; }
  const Bytes& submission() const { return submission_; }  // of that job, once it has advanced

  // Call it after a submission, so that those who come later need not start from the first job.
  static void leave_hint(Registers& registers, int job);
  void leave_hint() { leave_hint(registers_, log_->job()); }

 private:
  Registers& registers_;
  std::string machine_;
  std::uint64_t process_;
  std::optional<JobLog> log_;
  Bytes submission_;
};

}  // namespace bw::session
