#pragma once

#include "runtime/machine/node_event.hpp"
#include "runtime/machine/setup.hpp"

namespace bw {

// After SIGTERM a node asks for a commit, and stays this long to help with it.
inline constexpr std::chrono::seconds grace_to_save = 20s;

// The main function of a node process.
void run_node(const JobSetup& job, const MachineSetup& machine, int event_socket);

}  // namespace bw
