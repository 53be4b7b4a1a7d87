#pragma once

// Tells which of a resumed program's jobs is being launched again.
//
// A program may pass over the jobs whose output is there, so counting launches will not do. Nor
// will the identity alone, which all jobs of a sweep may share. So a job is known by its name. One
// without a name is known by its identity, and among its equals by how many jobs had been made
// before it. Unless it is closed, that takes the analyst's word (job/words.hpp).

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

  // For a job that has no directory of its own. Null if the job is new. It may return one with
  // another identity, which has its name or stands at its position, so that the change is refused.
  const Job* find(const JobPosition& position) const;
  const Job* in(const fs::path& dir) const;  // null if it has been taken

  // Call one of these for each launch. No job is found twice.
  void take(const Job& job, const JobPosition& position);
  void pass(const JobPosition& position);
  // From now on, a job that matches none is new, and is not refused.
  void expect_other_jobs() { expects_other_jobs_ = true; }

  std::vector<const Job*> still_to_come() const;
  // The same, with the named jobs that have been passed over, since those may come in any order.
  std::vector<const Job*> still_to_be_found() const;
  const std::vector<Job>& all() const { return jobs_; }

 private:
  const Job* find_by_name(const JobPosition& position) const;

  std::vector<Job> jobs_;
  int ordinal_ = 0;
  int jobs_not_made_ = 0;
  bool expects_other_jobs_ = false;
  bool has_new_name_ = false;  // so later jobs have moved from their positions
};

}  // namespace bw
