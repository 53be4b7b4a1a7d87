#include "launcher/first_findings.hpp"

#include <blockwork/detail/earlier_outputs.hpp>
#include <blockwork/detail/publisher_role.hpp>

#include "protocol/publishing/publisher.hpp"
#include "status/status.hpp"

namespace bw {
namespace {

using Ids = std::vector<std::string>;

std::vector<Edition> present_findings(const PreparedJob& job) {
  std::vector<Edition> found = editions_found(job.setup.plan.outputs);
  std::ranges::move(detail::announced_files(), std::back_inserter(found));
  return found;
}

Ids read_ids(const fs::path& path) try {
  return from_bytes<Ids>(Bytes::copy_of(read_file(path).value_or("")));
} catch (const Malformed&) {
  return {};
}

}  // namespace

void keep_or_recall_findings(PreparedJob& job) {
  const fs::path path = job.dir.path() / "noted-findings";
  if (job.resumed && job.was_here_before && !job.from_start) {
    job.first_findings = {read_ids(path), read_record_copy(job.dir.last_record())};
    return;
  }
  Ids ids;
  for (const Edition& edition : present_findings(job)) ids.push_back(edition.id);
  if (!ids.empty()) storage::try_replace_file(path, to_bytes(ids).text(), Durable::no);
}

// One that was not kept counts as no output, so that the job replaces nothing there.
std::vector<Edition> first_findings_of(const PreparedJob& job, const Record& record) {
  std::vector<Edition> found = present_findings(job);
  if (!job.first_findings) return found;
  const auto& [ids, seen] = *job.first_findings;
  const bool has_begun_again =
      seen ? seen->run != record.run || seen->fresh_starts != record.fresh_starts
           : record.fresh_starts > 0;
  if (has_begun_again) return found;
  for (std::size_t i = 0; i < found.size(); ++i) found[i].id = i < ids.size() ? ids[i] : "";
  return found;
}

}  // namespace bw
