#pragma once

// One machine of a pool, as a process. This drives protocol/session/agent.hpp.

#include "job/pool_dir.hpp"

namespace bw::session {

struct MachineOptions {
  std::string listen = "127.0.0.1";
  std::string store;  // empty to keep its replicas in the pool's directory
  int processes = 0;
  int machines_on_host = 1;  // which share its cores and memory
};

// Prints one line once the machine has its seat. Returns when it has left, which it does on SIGTERM
// or at the end of its standard input.
void serve_as_machine(const PoolDir& pool, const MachineOptions& options);

}  // namespace bw::session
