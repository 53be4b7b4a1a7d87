#pragma once

// One machine of a pool, as a process. This drives protocol/session/agent.hpp.

#include "session/program_runner.hpp"

namespace bw::session {

// Prints one line once the machine has its seat. Returns when it has left, which it does on SIGTERM
// or at the end of its standard input.
void serve_as_machine(const PoolDir& pool, const MachineOptions& options);

}  // namespace bw::session
