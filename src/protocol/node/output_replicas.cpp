#include "protocol/node/output_replicas.hpp"

namespace bw {

bool OutputReplicas::add(LogId log) {
  return replicas_.try_emplace(log, context_, replica_manager_, changed_, log).second;
}

// Until it is admitted, a node looks on its disk for every stripe, as it does for every shard.
void OutputReplicas::on_record(const Record& record) {
  if (record.commit && !record.commit->stripes.empty()) {
    const std::optional<MachineId> self = record.view->find(context_.self.name);
    for (const auto& [log, shard] : record.commit->stripes) {
      if (!replica_manager_.is_admitted() || std::ranges::count(shard.holders, self) > 0) add(log);
    }
  }
  for (auto& [log, replica] : replicas_) replica.on_record(record);
  std::erase_if(replicas_, [](const auto& entry) {
    return entry.first != main_log && entry.second.is_absent();
  });
}

void OutputReplicas::on_assignments(const OutputAssignments& assignments, const Record& record) {
  for (const auto& [log, assignment] : assignments) {
    if (add(log)) replicas_.at(log).on_record(record);
  }
  for (auto& [log, replica] : replicas_) {
    const auto found = assignments.find(log);
    replica.on_assignment(found != assignments.end() ? std::optional(found->second) : std::nullopt);
  }
}

void OutputReplicas::on_pieces(const PiecesGiven& given) {
  for (auto& [log, replica] : replicas_) replica.on_pieces(given);
}

void OutputReplicas::on_missing(Hash blob) {
  for (auto& [log, replica] : replicas_) replica.on_missing(blob);
}

void OutputReplicas::serve(const PiecesWanted& request) const {
  const auto replica = replicas_.find(request.stripe);
  if (replica != replicas_.end()) replica->second.serve(request);
}

void OutputReplicas::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  for (auto& [log, replica] : replicas_) replica.for_each_transfer(visit);
}

void OutputReplicas::tick() {
  for (auto& [log, replica] : replicas_) replica.tick();
}

void OutputReplicas::add_to(Heartbeat& heartbeat) const {
  for (const auto& [log, replica] : replicas_) replica.add_to(heartbeat);
}

bool OutputReplicas::list_blobs(std::vector<Hash>& blobs) const {
  return std::ranges::all_of(replicas_,
                             [&](const auto& entry) { return entry.second.list_blobs(blobs); });
}

}  // namespace bw
