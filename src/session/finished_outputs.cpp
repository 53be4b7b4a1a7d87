#include "session/finished_outputs.hpp"

#include <fmt/format.h>

#include "job/lease_keeper.hpp"
#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "protocol/publishing/publisher.hpp"

namespace bw {
namespace {

const std::string sign_of_writer = "writer-goes-on";

// A writer that has stalled and been replaced may still have its file, in a folder of its own.
bool has_own_publication(const Output& output) { return output.is_published(output.summary()); }

}  // namespace

// One of the result's holders writes those that are gone, unless other machines are past the job
// already. But what a machine has never seen may lie on another's disk, so it cannot call that
// gone.
bool FinishedOutputs::see_to(const std::function<void()>& write) const {
  if (outputs_.empty() && dir_.files_written(job_).empty()) return false;
  constexpr Duration wait_for_a_holder = 3 * Timeouts::role_stall_timeout;
  const std::unique_ptr<Registers> signs = dir_.signs_of(job_);
  RoleLease lease(*signs, {"writer", Timeouts::role_stall_timeout}, node_.options().name,
                  random_number());
  std::optional<std::size_t> known;
  std::optional<bool> is_holder;
  const std::optional<bool> saw = dir_.saw_outputs(job_, node_.options().name);
  std::optional<Bytes> first_sign;
  for (Time busy_at = lease_clock();;) {
    while (lease.refresh(lease_clock()) == RoleLease::Answer::yes && lease.is_done()) {
    }
    if (!known) known = lease.entries().size();
    std::string gone;
    if (!lease.entries().empty() && !lease.is_done() && !lease.has_lapsed(lease_clock())) {
      busy_at = lease_clock();
    } else {
      try {
        gone = find_gone();
      } catch (const JobFailed&) {  // it may be a file that a holder has not recorded yet
        if (lease.refresh(lease_clock()) == RoleLease::Answer::no) throw;
        continue;
      }
      // This machine need not see the writer's disk.
      if (gone.empty() || (lease.is_done() && lease.entries().size() > *known)) return false;
      const std::optional<Bytes> sign = signs->glance(sign_of_writer);
      if (sign && first_sign && sign != first_sign) return false;
      if (!first_sign) first_sign = sign;
      if (!is_holder && node_.is_running()) return false;
      if (!is_holder) is_holder = holds_result();
      if (*is_holder && lease.try_take(lease_clock()) == RoleLease::Answer::yes) {
        write_again(lease, write);
        return true;
      }
      if (!*is_holder && saw == false && dir_.has_continued(job_)) return false;
    }
    const StopSignals signals;  // Python's own handler would not run until the wait was over
    std::this_thread::sleep_for(Timeouts::role_poll(node_.machines));
    node_.stop_if_asked();
    if (dir_.has_ended(job_)) return false;  // on a machine that has seen to them
    if (gone.empty() || lease_clock() - busy_at < wait_for_a_holder || is_holder == true) continue;
    if (node_.is_running()) return false;
    if (!saw && dir_.has_continued(job_)) {
      say(fmt::format("warning: {} is not on this machine; it is taken to be on another's disk",
                      gone));
      return false;
    }
    throw JobFailed(fmt::format(
        "{} is gone, and no machine that holds the result of job {} has written it again; resume "
        "on those too, or compute all jobs again with: {}",
        gone, job_, node_.resume_command(/*from_start=*/true)));
  }
}

// The saved result stays as it is, since later jobs may have been given it.
void FinishedOutputs::write_again(RoleLease& lease, const std::function<void()>& write) const {
  {
    const std::jthread keeper = keep_lease(
        lease.renewal().while_alive(), [this] { return dir_.signs_of(job_); },
        [] { return std::uint64_t{0}; });
    write();
    dir_.note_inodes(job_, inodes_of(outputs_));
  }
  lease.try_finish(lease_clock(), {});
}

// As check_published(), but with the files that are not in the plan. Returns a path, or an empty
// text.
std::string FinishedOutputs::find_gone() const {
  const Output* const output = check_published();
  std::string gone = output != nullptr ? output->path() : "";
  for (const std::string& path : dir_.files_written(job_)) {
    const std::optional<bool> is_same = dir_.is_as_written(job_, path);
    if (!is_same) gone = path;
    if (is_same != false) continue;
    throw JobFailed(
        fmt::format("{} is no longer what job {} wrote; move it away and resume, or compute all "
                    "jobs again with: {}. Give each job a path of its own",
                    path, job_, node_.resume_command(/*from_start=*/true)));
  }
  return gone;
}

bool FinishedOutputs::holds_result() const {
  const LedgerReading ledger = node_.read_ledger(job_);
  return ledger.ended() &&
         std::ranges::count(result_holders(*ledger.record), node_.options().name) > 0;
}

std::optional<std::vector<Bytes>> FinishedOutputs::summaries_in_ledger() const {
  return published_summaries(
      dir_.ledger_of(job_, node_.options().ledger), node_.options().share_with, outputs_,
      [this] { node_.stop_if_asked(); }, run_);
}

// As has_own_publication(), for a writer that has died and been started again. But its file lacks
// whatever `finish` has added to the one that the ledger knows.
bool FinishedOutputs::adopt_own_file(std::size_t index, const Bytes& recorded) const {
  Output& output = *outputs_[index];
  if (output.was_amended(recorded) || output.is_published(recorded) || !output.is_occupied())
    return false;
  const LedgerReading ledger = node_.read_ledger(job_);
  if (!ledger.ended()) return false;
  const JobDir store(node_.options().dir);
  const std::optional<Bytes> own = find_own_publication(
      JobDir(job_ == 1 ? store.path() : store.later_job(job_)), *ledger.record, outputs_, index);
  if (own) output.set_summary(*own);
  return own.has_value();
}

// Refuses an output that has been replaced, and returns one that is gone, if any. The summaries are
// the ledger's, since a holder that has been replaced may still save a result.
const Output* FinishedOutputs::check_published() const {
  const std::optional<std::vector<Bytes>> found = summaries_in_ledger();
  // A result is saved for good only once the ledger says that its job is published.
  if (!found || (found->empty() && !outputs_.empty())) {
    throw JobFailed(fmt::format(
        "the ledger has gone back: it lacks the end of job {}, so {} cannot be checked; "
        "put the right ledger in its place, or compute all jobs again with: {}",
        job_, outputs_.front()->path(), node_.resume_command(/*from_start=*/true)));
  }
  const std::vector<Bytes>& summaries = *found;
  const Output* gone = nullptr;
  for (std::size_t i = 0; i < std::min(outputs_.size(), summaries.size()); ++i) {
    if (has_own_publication(*outputs_[i]) || adopt_own_file(i, summaries[i])) continue;
    refuse_if_superseded(*outputs_[i], summaries[i]);
    if (outputs_[i]->is_published(summaries[i])) {
      outputs_[i]->set_summary(summaries[i]);
    } else {
      gone = outputs_[i].get();
    }
  }
  return gone;
}

void FinishedOutputs::take_summaries_from_ledger() const {
  const std::vector<Bytes> summaries = summaries_in_ledger().value_or(std::vector<Bytes>());
  // A census's map comes last, and is not among the outputs.
  for (std::size_t i = 0; i < std::min(outputs_.size(), summaries.size()); ++i) {
    if (!has_own_publication(*outputs_[i])) outputs_[i]->set_summary(summaries[i]);
  }
}

// What `finish` adds to an output is not sealed.
std::string FinishedOutputs::seal_of(std::size_t index) const {
  const Output& output = *outputs_[index];
  const auto* const sealed = dynamic_cast<const detail::Sealed*>(&output);
  const std::optional<std::vector<Bytes>> summaries = summaries_in_ledger();
  if (sealed == nullptr || !summaries || index >= summaries->size()) return "";
  std::string seal = sealed->recorded_seal();
  const Bytes& summary = (*summaries)[index];
  return output.is_published(summary) && !output.was_amended(summary) ? std::move(seal) : "";
}

std::jthread FinishedOutputs::show_that_they_are_written(const SequenceDir& dir,
                                                         const std::vector<int>& jobs) {
  if (jobs.empty()) return {};
  std::vector<std::shared_ptr<Registers>> all;
  for (const int job : jobs) all.push_back(dir.signs_of(job));
  return at_each_renewal([all] {
    for (const auto& signs : all) signs->overwrite(sign_of_writer, to_bytes(random_number()));
  });
}

}  // namespace bw
