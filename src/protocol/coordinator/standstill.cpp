#include "protocol/coordinator/standstill.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace bw {
namespace {

constexpr std::size_t max_named = 4;

// Of the things that can be waited for, those come first that hold up the later ones.
std::string diagnose(const ClusterSnapshot& cluster, const Progress& total,
                     const Standstill::Demands& demands) {
  std::string text;
  const auto wait_for = [&](std::string_view what, const auto& is_awaited) {
    std::vector<std::string_view> names;
    for (MachineId id; text.empty() && id.value < cluster.view.members.size(); id = id + 1) {
      const Member& member = cluster.view.member(id);
      if (member.alive && is_awaited(id, cluster.current_heartbeat(member)))
        names.push_back(member.node.name);
    }
    if (names.empty()) return;
    const std::size_t more = names.size() - std::min(names.size(), max_named);
    names.resize(names.size() - more);
    text = fmt::format("{}{} to {}", fmt::join(names, ", "),
                       more > 0 ? fmt::format(" and {} more", more) : "", what);
  };
  using Beat = const Heartbeat*;  // never null once the first of these has found nobody
  wait_for("answer", [](MachineId, Beat one) { return one == nullptr; });
  wait_for("reach another machine", [](MachineId, Beat one) { return !one->unreachable.empty(); });
  wait_for("read or fetch saved blocks", [](MachineId, Beat one) { return !one->needs.empty(); });
  wait_for("return from a callback",
           [](MachineId, Beat one) { return one->callbacks.running.has_value(); });
  wait_for("verify saved replicas", [](MachineId, Beat one) { return one->checking; });
  wait_for("store a replica", [&](MachineId id, Beat) {
    return demands.replicas != nullptr && demands.replicas->contains(id);
  });
  wait_for("save blocks", [&](MachineId, Beat one) {
    return (demands.is_saving || total.finished) && one->progress.slowest && !one->shards &&
           !(total.finished && cluster.has_outputs());
  });
  wait_for("store the output", [&](MachineId id, Beat) {
    return (demands.is_saving || total.finished) &&
           std::ranges::count(demands.output_replicas, id) > 0;
  });
  wait_for(fmt::format("finish round {}", total.slowest.value_or(Round()).value + 1),
           [&](MachineId, Beat one) {
             return !total.finished && total.slowest && one->progress.slowest == total.slowest;
           });
  return text.empty() ? "the coordinator " + cluster.view.coordinator.name + " to decide" : text;
}

}  // namespace

const std::string& Standstill::review(const ClusterSnapshot& cluster, const Progress& total,
                                      const Demands& demands) {
  double busy_seconds = 0;
  for (const auto& [machine, heartbeat] : cluster.heartbeats)
    busy_seconds += heartbeat.callbacks.running ? 0 : heartbeat.callbacks.busy_seconds;
  const Mark mark{total.slowest, total.fraction, cluster.record.counters.commits, busy_seconds};
  if (std::exchange(mark_, mark) != mark) {
    since_ = cluster.now;
    waiting_for_.clear();
  } else if (cluster.now - since_ >= Timeouts::standstill) {
    since_ = cluster.now;
    waiting_for_ = diagnose(cluster, total, demands);
  }
  return waiting_for_;
}

}  // namespace bw
