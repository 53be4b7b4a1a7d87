#include "protocol/coordinator/handover.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace bw {
namespace {

std::array<bool, 3> drawbacks(const ClusterSnapshot& cluster, MachineId machine) {
  const PeerState& peer = *cluster.replicas.peer(machine);
  return {cluster.seems_dead(peer), cluster.record.health.of(peer.node.name).is_flapping(),
          !std::ranges::binary_search(cluster.replicas.preferred(), machine)};
}

// It is the one that an election would prefer, since that may have been kept free.
MachineId find_successor(const ClusterSnapshot& cluster) {
  return std::ranges::min(cluster.replicas.staying(), {},
                          [&](MachineId one) { return drawbacks(cluster, one); });
}

}  // namespace

Record hand_over(const ClusterSnapshot& cluster, std::string_view why) {
  View view = cluster.view;
  view.epoch = view.epoch + 1;
  view.coordinator = cluster.replicas.peer(find_successor(cluster))->node;
  cluster.note_if_recorded(Event::handover, fmt::format("to {}: {}", view.coordinator.name, why));
  Record next = cluster.record;
  next.generation = next.generation + 1;
  next.outsiders.clear();
  next.view = std::make_shared<View>(std::move(view));
  return next;
}

std::optional<Record> hand_over_if_slow(const ClusterSnapshot& cluster) {
  const std::string& self = cluster.view.coordinator.name;
  if (!cluster.standings.has_slow_io(self, cluster.now) || !cluster.total ||
      !cluster.absences.silent.empty() || !cluster.goes_on)
    return std::nullopt;
  const MachineId successor = find_successor(cluster);
  if (cluster.standings.has_slow_io(cluster.view.member(successor).node.name, cluster.now) ||
      std::ranges::count(drawbacks(cluster, successor), true) > 0)
    return std::nullopt;
  return hand_over(cluster, "this machine's link or disk is slow");
}

}  // namespace bw
