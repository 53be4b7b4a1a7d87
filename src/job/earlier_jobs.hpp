#pragma once

// Tells which of a resumed program's jobs is being launched again.
//
// A program may pass over the jobs whose output is there, so counting launches will not do. Nor
// will the identity alone, which all jobs of a sweep in C++ may share. So a job is known by its
// identity, and among its equals by its call site, and then by how many jobs had been made before
// it.

#include "job/job_dir.hpp"

namespace bw {

class EarlierJobs {
 public:
  struct Job {
    fs::path dir;
    JobFile file;
    bool is_taken = false;
  };

  EarlierJobs() = default;
  explicit EarlierJobs(std::vector<Job> jobs) : jobs_(std::move(jobs)) {}  // in the order of launch

  // Where a job that is launched now would have stood, had the program passed over nothing.
  JobPosition position_of(JobPosition launched) const;

  // For a job that has no directory of its own. If none has its identity, but one stands at its
  // position, this returns that, so that the change is refused. Null if the job is new, as it is
  // if its equal has finished at another call site, since the program may have skipped that one.
  const Job* find(const JobPosition& position);
  const Job* in(const fs::path& dir) const;  // null if it has been taken

  // Call one of these for each launch. No job is found twice.
  void take(const Job& job, const JobPosition& position);
  void pass() { ++ordinal_; }
  // From now on, a job that matches none is new, and is not refused.
  void expect_other_jobs() { expects_other_jobs_ = true; }

  std::vector<const Job*> still_to_come() const;
  const std::vector<Job>& all() const { return jobs_; }

 private:
  std::vector<Job> jobs_;
  int ordinal_ = 0;
  int jobs_not_made_ = 0;
  bool expects_other_jobs_ = false;
};

}  // namespace bw
