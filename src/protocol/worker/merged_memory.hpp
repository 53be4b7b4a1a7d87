#pragma once

#include "protocol/worker/environment.hpp"

namespace bw {

// Says why this machine's workers cannot each take a merge's result of `bytes` beside the results
// that they hold, if they cannot.
std::optional<std::string> lack_of_room(const WorkerEnvironment& env, const MergedValues& held,
                                        std::uint64_t bytes);

}  // namespace bw
