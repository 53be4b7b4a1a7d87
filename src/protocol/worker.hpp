#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"
#include "protocol/settings.hpp"

namespace bw {

// Holds blocks and takes each through the plan at its own pace.
//
// The host feeds it events, calls step() for as long as there is work, and calls flush() after a
// short while of that and always before it sleeps.
class Worker {
 public:
  Worker(const detail::Plan& plan, const Settings& settings, Life life, std::uint16_t slot,
         WorkerHost& host);
  ~Worker();

  void on_node_message(ToWorker message);
  void on_peer_message(PeerMessage message);
  void on_broken(Life peer);

  // Takes one block as far as its next wait. False if none could run.
  bool step();

  // Sends what has gathered. Returns when to call it again if nothing else happens.
  std::optional<Time> flush();
};

}  // namespace bw
