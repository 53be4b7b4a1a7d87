#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"
#include "protocol/settings.hpp"

namespace bw {

// One machine's part in a job: it looks after its workers and its copies, follows the coordinator,
// and becomes the coordinator when there is none. Runs no callbacks.
class Node {
 public:
  // `founder` makes the first record at once; the others give it a moment to.
  Node(const detail::Plan& plan, const Settings& settings, NodeInfo self, bool founder,
       NodeHost& host);
  ~Node();

  void start();
  void tick();  // every pace::tick

  void on_message(NodeMessage message);
  void on_broken(const Address& node, Lane lane);

  void on_worker_message(std::uint16_t slot, FromWorker message);
  // A worker died or stopped. `crash` is set if it died inside a callback.
  void on_worker_lost(std::optional<Crash> crash);

  // Asks for one commit as soon as can be, because the job is about to be stopped.
  void save_soon();
};

}  // namespace bw
