#pragma once

#include "runtime/launcher/ledger_client.hpp"
#include "runtime/launcher/prepare.hpp"

namespace bw {

// What earlier launches have left in the ledger, once a resume has taken back what it may. If that
// is an ending, there is nothing to run. Throws JobFailed if the ledger has lost a commit.
LedgerReading take_up_ledger(const PreparedJob& job);

}  // namespace bw
