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

const FolderSighting& folder_of(const ClusterSnapshot& cluster, MachineId machine) {
  return cluster.replicas.peer(machine)->heartbeat->store.lasting.folder;
}

bool is_without_folder(const ClusterSnapshot& cluster) {
  return cluster.is_any_present([&](const Heartbeat& one) {
    return one.node.instance == cluster.view.coordinator.instance &&
           one.store.lasting.folder.has_missed(cluster.record);
  });
}

bool is_steady(const ClusterSnapshot& cluster) {
  return cluster.total && cluster.absences.silent.empty() && cluster.goes_on;
}

// It is the one that an election would prefer, since that may have been kept free.
MachineId find_successor(const ClusterSnapshot& cluster) {
  return std::ranges::min(cluster.replicas.staying(), {}, [&](MachineId one) {
    return std::pair(drawbacks(cluster, one), folder_of(cluster, one).has_missed(cluster.record));
  });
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
  if (!cluster.standings.has_slow_io(self, cluster.now) || !is_steady(cluster)) return std::nullopt;
  const MachineId successor = find_successor(cluster);
  if (cluster.standings.has_slow_io(cluster.view.member(successor).node.name, cluster.now) ||
      std::ranges::count(drawbacks(cluster, successor), true) > 0)
    return std::nullopt;
  // That machine would hand the role back at once.
  if (folder_of(cluster, successor).has_missed(cluster.record) && !is_without_folder(cluster))
    return std::nullopt;
  return hand_over(cluster, "this machine's link or disk is slow");
}

std::optional<Record> hand_over_if_without_folder(const ClusterSnapshot& cluster) {
  if (!cluster.record.names_a_copy() || !is_steady(cluster) || !is_without_folder(cluster))
    return std::nullopt;
  const MachineId successor = find_successor(cluster);
  if (!folder_of(cluster, successor).has_found(cluster.record) ||
      std::ranges::count(drawbacks(cluster, successor), true) > 0)
    return std::nullopt;
  return hand_over(cluster, "this machine does not see the folder of the lasting copy");
}

}  // namespace bw
