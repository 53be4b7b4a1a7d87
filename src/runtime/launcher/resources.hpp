#pragma once

#include <blockwork/options.hpp>

#include "storage/registers.hpp"

namespace bw {

// The resources of a job on real machines are those of the first to ask. Nothing if the ledger does
// not answer. `has_begun` says whether the ledger has a record, or nothing if that is not known.
std::optional<Resources> agree_on_resources(storage::Registers& registers,
                                            const std::string& machine, const Resources& own,
                                            const std::function<std::optional<bool>()>& has_begun);

// What RunOptions::resources() last told the program, if it asked. The job's directory keeps it.
std::optional<Resources> resources_given_out();

}  // namespace bw
