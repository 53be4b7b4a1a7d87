#pragma once

#include <blockwork/options.hpp>

#include "job/job_dir.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {

// What this machine has, whatever the job's other machines have. It asks no ledger.
Resources own_resources(const RunOptions& options, const std::optional<NodeOptions>& node);

// All machines of a job must plan with the same resources, and they take those of the first machine
// to ask. Returns nothing if the ledger does not answer. `has_begun` says whether the ledger has a
// record, or nothing if that is not known.
std::optional<Resources> agree_on_resources(storage::Registers& registers,
                                            const std::string& machine, const Resources& own,
                                            const std::function<std::optional<bool>()>& has_begun);

// What RunOptions::resources() last told the program, for each request. The job's directory keeps
// it.
std::map<std::string, Resources> resources_given_out();

}  // namespace bw
