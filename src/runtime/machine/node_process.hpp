#pragma once

#include "runtime/machine/setup.hpp"

namespace bw {

// What a node tells its launcher, as a datagram that may be lost: the launcher has the ledger to
// fall back on.
struct Notice {
  static constexpr std::size_t most_bytes = 2 << 20;

  std::optional<Failure> refusal{};  // why it cannot take part
  std::optional<Record> record{};    // saves hundreds of launchers from fetching it all at once
  bool ended = false;
};

// After SIGTERM a node asks for a commit, and stays this long to help with it.
inline constexpr std::chrono::seconds grace_to_save = 20s;

// The whole of a node process.
void run_node(const JobSetup& job, const MachineSetup& machine, int notice_socket);

}  // namespace bw
