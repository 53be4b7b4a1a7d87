#pragma once

#include <set>

#include "world/timeline.hpp"

namespace bw::sim {

class Machine;
class Process;
class World;

// Over the network, sent and received together.
struct Traffic {
  std::uint64_t messages = 0;
  std::uint64_t bytes = 0;  // only with Hardware::weigh
  std::uint64_t datagrams = 0;
  std::uint64_t ledger_calls = 0;
  std::set<const Process*> peers;

  void count(std::size_t message_bytes) {
    ++messages;
    bytes += message_bytes;
  }
};

// A node or a worker. It outlasts its own death, since events and connections still point to it.
class Process : public Thread {
 public:
  Process(Machine& machine, std::string name, bool is_worker)
      : machine(machine), name(std::move(name)), is_worker(is_worker) {}

  Machine& machine;
  const std::string name;
  const bool is_worker;
  Traffic traffic;
};

}  // namespace bw::sim
