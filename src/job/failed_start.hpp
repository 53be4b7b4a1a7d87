#pragma once

// Under `blockwork node`, a program may fail on one machine before it has joined the job, most
// often because that machine cannot read the input. It then knows too little to talk to the other
// nodes, so it records its failure in the ledger. The others name it in status, and do not wait for
// it.

#include <blockwork/detail/plan.hpp>

#include "job/ledger_client.hpp"

namespace bw {

// From now on this process knows its job, and detail::report_failed_start() does nothing.
void note_job_identified();

// So that the job does not wait for a machine that will not come. Throws JobFailed.
void note_absence(LedgerClient& ledger, const std::string& machine, std::string_view reason);

}  // namespace bw
