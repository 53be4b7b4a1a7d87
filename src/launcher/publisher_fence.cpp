#include "launcher/publisher_fence.hpp"

#include <fmt/format.h>

#include "runtime/words.hpp"

namespace bw {

PublisherFence::PublisherFence(const JobFile& file) {
  if (!file.node || file.node->jobs_dir.empty()) return;
  if (const std::optional<PoolPlace> place = Handover::from_environment().pool) {
    folder_ = pool_.emplace(place->dir).publishers();
    number_ = place->job;
  } else {
    folder_ = sequence_.emplace(file.node->jobs_dir, file.start).own_folder();
    number_ = file.start;
  }
}

PublisherFence::~PublisherFence() {
  std::error_code ignored;
  if (!note_.empty()) fs::remove(through_held(note_), ignored);
}

void PublisherFence::note(const std::string& job) {
  if (folder_.empty() || !note_.empty()) return;
  note_ = folder_ / fmt::format("publisher-{}-{}-{:016x}", number_, job, random_number());
  storage::try_replace_file(note_, "", Durable::no);
}

void PublisherFence::fail_if_dropped() const {
  if (sequence_) sequence_->fail_if_dropped();
  if (pool_ && pool_->is_settled(number_) != false)
    throw JobFailed("the pool has gone on without this job");
}

std::vector<std::string> PublisherFence::dropped_jobs() const {
  if (folder_.empty()) return {};
  std::set<std::string> jobs;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(through_held(folder_), absent)) {
    const std::vector<std::string> parts = split(entry.path().filename().string(), '-');
    if (parts.size() == 4 && parts[0] == "publisher" && std::atoi(parts[1].c_str()) < number_)
      jobs.insert(parts[2]);
  }
  return {jobs.begin(), jobs.end()};
}

}  // namespace bw
