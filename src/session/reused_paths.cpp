#include "session/reused_paths.hpp"

#include "launcher/existing_outputs.hpp"

namespace bw {
namespace {

// A job that stands in names the record that the real one has written as its input.
std::vector<std::string> places_written_by(const detail::Plan& plan) {
  std::vector<std::string> places;
  if (plan.stands_in)
    std::ranges::transform(plan.provenance.inputs, std::back_inserter(places), place_of);
  for (const auto& output : plan.outputs) places.push_back(place_of(output->path()));
  return places;
}

}  // namespace

void ReusedPaths::come_to(int job, const detail::Plan& plan) {
  for (const std::string& place : places_written_by(plan)) first_writers_.try_emplace(place, job);
}

void ReusedPaths::take_part_in(int job, const detail::Plan& plan) {
  is_catching_up_ = false;
  if (plan.stands_in) return;
  std::vector<ReusedPath> reused;
  for (const std::string& place : places_written_by(plan)) {
    if (const int first = first_writers_.at(place); first < job)
      reused.push_back({place, first, plan.basis.has_value()});
  }
  if (!reused.empty()) node_.dir.note_reused_paths(job, reused);
}

bool ReusedPaths::may_be_published(int job) const {
  return node_.dir.has_result(job) ||
         (job > node_.jobs_begun_before && node_.read_ledger(job).ended());
}

std::optional<Overtaking> ReusedPaths::by_present_job(int job, const detail::Plan& plan) const {
  if (job <= node_.first.finished_jobs) return std::nullopt;
  // An append may have been published by then, although its result was saved only since.
  const bool is_late_for_append = (plan.stands_in && job <= node_.jobs_begun_before) ||
                                  ((plan.stands_in || plan.basis) && node_.first.finished_jobs > 0);
  if (is_late_for_append && is_catching_up_) return std::nullopt;
  for (const std::string& place : places_written_by(plan)) {
    if (first_writers_.contains(place) && may_be_published(job)) return Overtaking{job, place};
  }
  return std::nullopt;
}

// A call on the newer output has the identity of a later job, just as if the program had skipped
// those between. A job that only creates its output may be skipped, since nothing could read that.
std::optional<Overtaking> ReusedPaths::by_skipped_job(int last, int job) const {
  const int finished = node_.first.finished_jobs;
  for (int skipped = std::max(last, finished) + 1; skipped < job; ++skipped) {
    for (const ReusedPath& reused : node_.dir.reused_paths(skipped)) {
      if (reused.is_append && finished > 0 && is_catching_up_) continue;
      if (reused.first_writer <= last) return Overtaking{skipped, reused.place};
    }
  }
  return std::nullopt;
}

std::optional<Overtaking> ReusedPaths::by_later_job(int job) const {
  const int latest = node_.dir.latest_job();
  for (int later = std::max(job, node_.first.finished_jobs) + 1; later <= latest; ++later) {
    for (const ReusedPath& reused : node_.dir.reused_paths(later)) {
      if (reused.first_writer <= job && may_be_published(later))
        return Overtaking{later, reused.place};
    }
  }
  return std::nullopt;
}

}  // namespace bw
