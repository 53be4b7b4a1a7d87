#pragma once

// Which directory a call of `blockwork slurm` gets, and whether it may go on with a job in it. The
// fingerprint does not see all that a program reads, so a job is resumed only if the user has asked
// for that, or Slurm has requeued it.

#include "job/job_dir.hpp"
#include "slurm_nodes.hpp"

namespace command {

// The latest call that has used a directory.
struct LastCall {
  SlurmRun run;  // it has no id if there was none
  bool has_succeeded = false;

  static LastCall in(const bw::JobDir& dir);
  void write(const bw::JobDir& dir) const;  // throws JobFailed
};

// blockwork-JOBID, and then blockwork-JOBID.2 and so on. After a requeue, a command gets the first
// directory that the same command had before.
std::string default_dir(const std::vector<std::string>& command);
// Whether it holds no job, or that of the same call from before Slurm has requeued this job.
bool is_free_for(const bw::JobDir& dir, std::vector<std::string> command);

// Throws BadInput if `dir` has a name that a job under Slurm needs.
void check_unused(const bw::JobDir& dir);

// For a call that is no resume, in a directory whose job has begun. To name the directory of a job
// that an earlier allocation has left unfinished is to ask for it. Throws BadInput otherwise.
void check_may_continue(const bw::JobDir& dir);

}  // namespace command
