#pragma once

// Keeps a plan's Basis (detail/plan.hpp) from just before its job may publish: on one host in the
// job's directory, and on separate machines in a register beside its ledger.

#include "launcher/prepared_job.hpp"
#include "protocol/registers.hpp"

namespace bw {

// Returns false if the ledger does not answer. Throws JobFailed.
bool keep_basis(const PreparedJob& job, RunId run, Registers& registers);

// Both return nothing if the job has kept none. The second waits for the ledger, and throws
// JobFailed after a signal.
std::optional<detail::Basis> basis_in(const JobDir& dir);
std::optional<detail::Basis> basis_in(const LedgerPlace& place, const std::string& group);

}  // namespace bw
