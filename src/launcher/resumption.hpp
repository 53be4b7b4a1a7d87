#pragma once

#include "launcher/ledger_client.hpp"
#include "launcher/prepare.hpp"

namespace bw {

// What earlier launches have left in the ledger, once a resume has taken back what it may. If that
// is an outcome, there is nothing to run. A machine that was in the job before waits until the
// ledger answers. Throws JobFailed if the ledger has lost a commit, or a signal ends that wait.
LedgerReading take_up_ledger(const PreparedJob& job);

}  // namespace bw
