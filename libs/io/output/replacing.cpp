#include "io/output/replacing.hpp"

namespace bw::io {

std::string objection_to_replacing(const Destination& destination, Scrutiny scrutiny,
                                   Replacement::Passed& passed) {
  passed.stamp.clear();
  passed.edition.clear();
  passed.is_lent = false;
  // Another writer may publish while the output is being read, and the verdict is then void.
  constexpr int max_tries = 10;
  std::optional<std::string> failed;
  for (int tries = 0; tries < max_tries; ++tries) {
    const std::optional<Occupant> occupant = destination.area().occupant();
    if (!occupant) return "";
    if (!occupant->obstacle.empty()) return occupant->obstacle + "; choose another path";
    for (const std::string& input : destination.provenance().inputs) {
      if (!occupant->holds(input)) continue;
      return "it would replace the input " + input + "; choose another path";
    }
    passed.is_lent = occupant->is_lent;
    if (occupant->is_empty) return "";
    if (occupant->version == failed) break;
    if (occupant->version == passed.version || occupant->is_intact(scrutiny)) {
      passed = {occupant->version, occupant->stamp, occupant->is_lent, occupant->edition()};
      return "";
    }
    if (occupant->is_lent) {  // It is not condemned, so the writer keeps it.
      passed.edition = occupant->edition();
      return "";
    }
    failed = occupant->version;
  }
  return "it exists and is not an earlier " + destination.author() +
         "'s output, or has been edited since; remove it, or choose another path";
}

void fail_as_superseded(const Destination& destination) {
  destination.fail(destination.succession().replaced_stamp
                       ? "another job or program has changed it since this job began to append to "
                         "it; start a new job"
                       : "another job has written it since this job began, or where this job did "
                         "not look then, and that output is "
                         "kept; to write this job's, move it away and give: blockwork resume");
}

std::string name_for_displaced(const fs::path& output) {
  return "displaced-" + random_word() + output.extension().native() + ".kept";
}

// Files that are kept need not be read: the new seal fails if the earlier one would have.
void Replacement::check_contents() {
  destination_.area().restore_occupant();
  const bool keeps_files = destination_.has_many_files() && destination_.succession().kept > 0;
  const std::string reason = objection_to_replacing(
      destination_, keeps_files ? Scrutiny::at_the_start : Scrutiny::in_full, passed_);
  if (!reason.empty()) destination_.fail(reason);
}

void Replacement::check() {
  check_contents();
  if (!destination_.may_replace(passed_.edition, passed_.is_lent)) fail_as_superseded(destination_);
}

}  // namespace bw::io
