#pragma once

// The last step of a job: once the ledger says that it is done, one launcher reads the result and
// writes the output files.

#include "launcher/ledger_client.hpp"
#include "launcher/output_files.hpp"
#include "launcher/prepare.hpp"

namespace bw {

std::vector<std::string> result_holders(const Record& record);

// Checks that the outputs can be written. Call it before the nodes are started. Throws BadInput.
OutputFiles prepare_outputs(const PreparedJob& job);

// Reads the result of a job that is done from this host's stores, publishes the plan's outputs, and
// calls `write_output`. Among separate machines only a holder of the result does so; the others
// return nothing. With `again`, a holder does so whatever the other has done. Throws JobFailed if
// its replica is gone.
std::optional<Result> deliver(const PreparedJob& job, LedgerClient& ledger, OutputFiles& outputs,
                              bool again, const std::function<void(Result&)>& write_output);

// The machine that has written the output, or is to.
std::string output_writer(const Record& record);

}  // namespace bw
