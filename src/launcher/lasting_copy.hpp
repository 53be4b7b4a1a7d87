#pragma once

// The launcher's part in the lasting copy (protocol/lasting/README.md).

#include "launcher/prepared_job.hpp"

namespace bw {

// `file` has its ledger already. Throws BadInput.
LastingSetup lasting_setup_for(const RunOptions& options, const JobFile& file,
                               const Secret& secret);

// Whether machines with empty disks could go on from a commit of this record, as far as this host
// can tell: there is a lasting copy, or it sees a store for each part of the commit.
bool has_commit_that_outlasts_machines(const Record& record, bool reads_orphaned_stores);

// Call it once the record's result has been published.
void remove_lasting_copy(const PreparedJob& job, const Record& record, bool may_complain);

}  // namespace bw
