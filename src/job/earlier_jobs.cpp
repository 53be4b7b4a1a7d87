#include "job/earlier_jobs.hpp"

namespace bw {

JobPosition EarlierJobs::position_of(JobPosition launched) const {
  launched.ordinal = ordinal_;
  launched.serial += jobs_not_made_;
  return launched;
}

const EarlierJobs::Job* EarlierJobs::find(const JobPosition& position) {
  // Without the first jobs, one that seems to have been passed over may only be missing.
  const bool has_all = !jobs_.empty() && jobs_.front().file.position.ordinal == 0;
  const auto distance = [&](const JobPosition& earlier) {
    return std::pair(earlier.call_site != position.call_site, earlier.serial);
  };
  const Job* same = nullptr;
  const Job* in_its_place = nullptr;
  for (const Job& job : jobs_) {
    const JobPosition& earlier = job.file.position;
    // One with a lower serial has been made again, and not launched.
    if (job.is_taken || !earlier.named_dir.empty() || earlier.serial < position.serial) continue;
    if (earlier.identity == position.identity && (has_all || earlier.serial == position.serial) &&
        (same == nullptr || distance(earlier) < distance(same->file.position))) {
      same = &job;
    }
    if (earlier.ordinal == position.ordinal) in_its_place = &job;
  }
  if (same != nullptr && same->file.position.call_site != position.call_site &&
      storage::status_of(JobDir(same->dir).last_delivery())) {
    expect_other_jobs();
    return nullptr;
  }
  return same != nullptr || expects_other_jobs_ ? same : in_its_place;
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

std::vector<const EarlierJobs::Job*> EarlierJobs::still_to_come() const {
  std::vector<const Job*> jobs;
  for (const Job& job : jobs_) {
    if (!job.is_taken && job.file.position.ordinal >= ordinal_) jobs.push_back(&job);
  }
  return jobs;
}

}  // namespace bw
