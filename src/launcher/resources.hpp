#pragma once

#include <blockwork/options.hpp>

#include "launcher/job_dir.hpp"
#include "storage/registers.hpp"

namespace bw {

// What this machine has, whatever the job's other machines have. It asks no ledger.
Resources own_resources(const RunOptions& options, const std::optional<NodeOptions>& node);

// The resources of a job on real machines are those of the first to ask. Nothing if the ledger does
// not answer. `has_begun` says whether the ledger has a record, or nothing if that is not known.
std::optional<Resources> agree_on_resources(storage::Registers& registers,
                                            const std::string& machine, const Resources& own,
                                            const std::function<std::optional<bool>()>& has_begun);

// What RunOptions::resources() last told the program, if it asked. The job's directory keeps it.
std::optional<Resources> resources_given_out();

}  // namespace bw
