#include <blockwork/detail/appending.hpp>

#include "launcher/basis.hpp"
#include "session/job_sequence.hpp"

namespace bw {

// The program may skip some of the jobs that are still to come.
std::optional<Bytes> detail::earlier_basis(const RunOptions& options, const std::string& topic) {
  const std::optional<NodeOptions> node = Handover::from_environment().node;
  const auto first_among = [&](const auto& places, const auto&... more) -> std::optional<Bytes> {
    for (const auto& place : places) {
      const std::optional<Basis> basis = basis_in(place, more...);
      if (basis && basis->topic == topic) return basis->facts;
    }
    return std::nullopt;
  };
  if (!node) return first_among(earlier_jobs_to_come(options));
  const JobSequence* const sequence = JobSequence::of_this_process();
  return first_among(sequence != nullptr ? sequence->ledgers_to_come() : std::vector{node->ledger},
                     node->share_with);
}

bool detail::is_starting_again() { return Handover::from_environment().from_start; }

bool detail::may_have_later_append(const RunOptions& options, const std::string& topic) {
  const char* const restarts = std::getenv("SLURM_RESTART_COUNT");
  const bool is_requeued = restarts != nullptr && std::string_view(restarts) != "0";
  // A resume may find no Basis: --from-start drops the ledgers, and an idle append keeps none.
  const Handover handover = Handover::from_environment();
  const bool is_repeated = !handover.pool && (handover.resumed || handover.finished_jobs > 0);
  return is_repeated || (is_requeued && is_in_batch_script()) || earlier_basis(options, topic);
}

bool detail::has_missed_append(const RunOptions& options, const Basis& basis) {
  const auto is_among = [&](const auto& places, const auto&... more) {
    return std::ranges::any_of(places, [&](const auto& place) {
      const std::optional<Basis> kept = basis_in(place, more...);
      return kept && kept->topic == basis.topic && kept->facts == basis.facts;
    });
  };
  const std::optional<NodeOptions> node = Handover::from_environment().node;
  if (!node) return is_among(earlier_jobs_not_taken(options));
  const JobSequence* const sequence = JobSequence::of_this_process();
  return sequence != nullptr && is_among(sequence->ledgers_skipped(), node->share_with);
}

bool detail::is_catching_up() {
  JobSequence* const sequence = JobSequence::of_this_process();
  return sequence != nullptr && sequence->reused_paths().is_catching_up();
}

void detail::note_read_of_record(const std::string& path) {
  if (JobSequence* const sequence = JobSequence::of_this_process())
    sequence->reused_paths().note_read(path);
}

void detail::leave_if_overtaken() {
  if (const JobSequence* const sequence = JobSequence::of_this_process())
    sequence->leave_if_behind();
}

bool detail::is_in_batch_script() {
  const std::optional<NodeOptions> node = Handover::from_environment().node;
  return node && node->is_slurms;
}

}  // namespace bw
