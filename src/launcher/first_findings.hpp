#pragma once

// A job notes the editions that it has found only once its ledger has a record (edition_log.hpp),
// but it can be resumed sooner, and the ledger may lose that note. So its directory keeps them too.

#include "launcher/prepared_job.hpp"

namespace bw {

// Call it as soon as the job is prepared. It may set PreparedJob::first_findings.
void keep_or_recall_findings(PreparedJob& job);

// For each of the job's outputs, and each file that its `finish` is known to write.
std::vector<Edition> first_findings_of(const PreparedJob& job, const Record& record);

}  // namespace bw
