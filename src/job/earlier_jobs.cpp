#include "job/earlier_jobs.hpp"

namespace bw {

JobPosition EarlierJobs::position_of(JobPosition launched) const {
  launched.ordinal = ordinal_;
  launched.serial += jobs_not_made_;
  return launched;
}

const EarlierJobs::Job* EarlierJobs::find(const JobPosition& position) const {
  if (position.name != Hash()) return find_by_name(position);
  // Without the first jobs, one that seems to have been passed over may only be missing.
  const bool has_all = !jobs_.empty() && jobs_.front().file.position.ordinal == 0;
  const Job* same = nullptr;
  const Job* in_its_place = nullptr;
  for (const Job& job : jobs_) {
    const JobPosition& earlier = job.file.position;
    if (job.is_taken || !earlier.named_dir.empty() || earlier.name != Hash()) continue;
    if (earlier.serial < position.serial) continue;  // It has been made again, and not launched.
    if (earlier.identity == position.identity && (has_all || earlier.serial == position.serial) &&
        (same == nullptr || earlier.serial < same->file.position.serial)) {
      same = &job;
    }
    if (earlier.ordinal == position.ordinal) in_its_place = &job;
  }
  return same != nullptr || expects_other_jobs_ || has_new_name_ ? same : in_its_place;
}

// A job that was tried again, or computed again from a longer record, has left several.
const EarlierJobs::Job* EarlierJobs::find_by_name(const JobPosition& position) const {
  const Job* same = nullptr;
  const Job* changed = nullptr;
  for (const Job& job : jobs_) {
    const JobPosition& earlier = job.file.position;
    if (job.is_taken || !earlier.named_dir.empty() || earlier.name != position.name) continue;
    (earlier.identity == position.identity ? same : changed) = &job;
  }
  return same != nullptr || expects_other_jobs_ ? same : changed;
}

const EarlierJobs::Job* EarlierJobs::in(const fs::path& dir) const {
  const auto job = std::ranges::find(jobs_, dir, &Job::dir);
  return job == jobs_.end() || job->is_taken ? nullptr : &*job;
}

void EarlierJobs::take(const Job& job, const JobPosition& position) {
  jobs_.at(&job - jobs_.data()).is_taken = true;
  ordinal_ = job.file.position.ordinal + 1;
  jobs_not_made_ += job.file.position.serial - position.serial;
}

void EarlierJobs::pass(const JobPosition& position) {
  ++ordinal_;
  has_new_name_ |= position.name != Hash();
}

std::vector<const EarlierJobs::Job*> EarlierJobs::still_to_come() const {
  std::vector<const Job*> jobs;
  for (const Job& job : jobs_) {
    if (!job.is_taken && job.file.position.ordinal >= ordinal_) jobs.push_back(&job);
  }
  return jobs;
}

std::vector<const EarlierJobs::Job*> EarlierJobs::still_to_be_found() const {
  std::vector<const Job*> jobs;
  for (const Job& job : jobs_) {
    const JobPosition& earlier = job.file.position;
    if (!job.is_taken && (earlier.ordinal >= ordinal_ || earlier.name != Hash()))
      jobs.push_back(&job);
  }
  return jobs;
}

}  // namespace bw
