#pragma once

#include "protocol/coordinator/cluster_snapshot.hpp"
#include "protocol/coordinator/network_probe.hpp"

namespace bw {

// Chooses how to run each merge. It does so once, when the first worker has reached the merge and
// described its values, and the choice then stays in the record.
class ScheduleChooser {
 public:
  explicit ScheduleChooser(NodeContext& context) : probe_(context) {}

  // Proposes a record with schedules for the merges that wait for one, as far as enough is known of
  // the network to price them.
  std::optional<Record> choose(const ClusterSnapshot& cluster);

  // Call it after each decision.
  void measure_network(const View& view) { probe_.advance(view); }
  // Returns whether more is now known of the network.
  bool on_pong(const Pong& pong) { return probe_.on_pong(pong); }

 private:
  NetworkProbe probe_;
};

}  // namespace bw
