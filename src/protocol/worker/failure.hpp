#pragma once

#include "protocol/messages/worker.hpp"

namespace bw {

// Describes the exception that is being handled, which the callback at `site` has thrown. Unless it
// is BadInput, the reason begins with `what_failed`.
Failure current_failure(CallSite site, std::string_view what_failed);

}  // namespace bw
