#pragma once

// A job from its launch to its output, as the process that the user started sees it.

#include <blockwork/detail/plan.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/options.hpp>
#include <blockwork/result.hpp>
#include <map>

#include "launcher/prepared_job.hpp"

namespace bw {

// Why outputs may not be replaced, by their numbers. That does not matter for one that a resumed
// job has published already.
using Protected = std::map<std::size_t, BadInput>;

// Runs the job to its end and writes its output. Returns nothing if another machine writes the
// output instead. Throws BadInput or JobFailed.
std::optional<Result> run_job(const detail::Plan& plan, const RunOptions& options,
                              const Finish& finish, const Protected& protected_outputs = {});

// Calls `finish`, and then prints the result if the options ask for JSON.
void write_output(Result& result, const Finish& finish, const RunOptions& options);

}  // namespace bw
