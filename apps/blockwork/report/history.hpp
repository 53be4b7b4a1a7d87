#pragma once

// All that can be learnt about a job from its ledger and its logs.

#include <nlohmann/json.hpp>

#include "status/profile.hpp"

namespace report {

using Json = nlohmann::json;

// `dirs` starts with the job's; the others hold more of its logs. Times are in seconds since the
// first launch. page.js is the reader of this, and says what each field is for.
Json history_of(const std::vector<std::string>& dirs);

// In the Trace Event format, for Perfetto.
Json trace_of(const Json& history);

}  // namespace report
