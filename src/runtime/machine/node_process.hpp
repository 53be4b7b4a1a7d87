#pragma once

#include "runtime/machine/setup.hpp"

namespace bw {

// A node's one word to its launcher, as a datagram: why it cannot take part, or nothing if the
// ledger holds an ending.
using Notice = std::optional<Failure>;

// After SIGTERM a node asks for a commit, and stays this long to help with it.
inline constexpr std::chrono::seconds grace_to_save = 20s;

// The whole of a node process.
void run_node(const JobSetup& job, const MachineSetup& machine, int notice_socket);

}  // namespace bw
