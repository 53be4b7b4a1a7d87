#include <fmt/format.h>

#include <blockwork/detail/appending.hpp>

#include "launcher/basis.hpp"
#include "launcher/existing_outputs.hpp"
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

void detail::refuse_existing_part(const std::string& path, const RunOptions& options) {
  if (is_exist_ok(options)) return;
  throw BadInput(fmt::format(
      "{} has this part already, so a script could find that record longer than it first did. Run "
      "it as a new one that skips the parts which are there. Or, if it reads the record only "
      "through what its appends return, or after the last of them, give --exist-ok to it or to "
      "`blockwork resume` (in Python, exist_ok=True)",
      path));
}

void detail::note_read_by_program(const std::vector<std::string>& paths) {
  if (!is_on_pool()) note_paths_read(paths);
}

bool detail::is_on_pool() { return !!Handover::from_environment().pool; }

void detail::leave_if_overtaken() {
  if (const JobSequence* const sequence = JobSequence::of_this_process())
    sequence->leave_if_behind();
}

bool detail::is_in_batch_script() {
  const std::optional<NodeOptions> node = Handover::from_environment().node;
  return node && node->is_slurms;
}

}  // namespace bw
