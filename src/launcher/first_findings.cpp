#include "launcher/first_findings.hpp"

#include <blockwork/detail/earlier_outputs.hpp>
#include <blockwork/detail/publisher_role.hpp>

#include "protocol/publishing/publisher.hpp"
#include "status/status.hpp"

namespace bw {
namespace {

using Ids = std::map<std::string, std::string>;  // by path

std::vector<Edition> present_findings(const PreparedJob& job) {
  std::vector<Edition> found = editions_found(job.setup.plan.outputs);
  std::ranges::move(detail::announced_files(), std::back_inserter(found));
  return found;
}

std::optional<Ids> read_ids(const fs::path& path) try {
  return from_bytes<Ids>(Bytes::copy_of(read_file(path).value_or("")));
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace

void keep_or_recall_findings(PreparedJob& job) {
  const fs::path path = job.dir.path() / "noted-findings";
  Ids present;
  for (const Edition& edition : present_findings(job)) present[edition.path] = edition.id;
  if (present.empty()) return;
  if (job.was_here_before && !job.from_start) {
    const std::optional<Record> seen = read_record_copy(job.dir.last_record());
    std::optional<Ids> kept = read_ids(path);
    // Without them the job replaces nothing. But an append has its record in its fingerprint.
    if (!kept && job.resumed && !job.setup.plan.basis) {
      for (auto& [output, id] : kept.emplace(present)) id.clear();
    }
    if (kept && (job.resumed || !seen)) {
      job.first_findings = {*kept, seen};
      return;
    }
  }
  storage::try_replace_file(path, to_bytes(present).text(), Durable::no);
}

std::vector<Edition> first_findings_of(const PreparedJob& job, const Record& record) {
  std::vector<Edition> found = present_findings(job);
  if (!job.first_findings) return found;
  const auto& [ids, seen] = *job.first_findings;
  // Only --from-start looks again. Another run may merely mean that the ledger was lost.
  const bool is_same_run = seen && seen->run == record.run;
  if (record.fresh_starts != (is_same_run ? seen->fresh_starts : 0)) return found;
  for (Edition& one : found) one.id = ids.contains(one.path) ? ids.at(one.path) : one.id;
  return found;
}

}  // namespace bw
