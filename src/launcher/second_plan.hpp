#pragma once

// The launcher's side of detail/second_plan.hpp.

#include <blockwork/detail/second_plan.hpp>

#include "launcher/prepared_job.hpp"

namespace bw {

using RunPrepared =
    std::function<std::optional<Result>(PreparedJob&, const RunOptions&, const Finish&)>;

// Calls `run`. If a wrong presumption ends that, it calls it again with the second plan.
std::optional<Result> run_either_plan(PreparedJob& job, const RunOptions& options,
                                      const Finish& finish, const RunPrepared& run);

// Not empty while the program declares a second plan. Its launch must then be left to this.
using Launch =
    std::function<std::optional<Result>(const detail::Plan&, const RunOptions&, const Finish&)>;
const Launch& launch_of_second_plan();

}  // namespace bw
