// A job ends once two machines each hold the whole of its result, so that either can give it alone.
// The root's machine has the last plan state. The pieces of a gathered list lie where they were
// made, and the holders fetch them side by side, beginning with those of the machines that finish
// first. If the job has outputs, the holders are the replicas of their log, which have most of it
// by then.

#include "protocol/coordinator.hpp"

namespace bw {
namespace {

// How often a machine on probation is admitted, to be the result's second holder.
constexpr std::uint32_t max_tries_for_replica = 8;

// In a job of this many, a third machine fetches the pieces too, and the first two to have them all
// are the holders. So neither a death nor a slow machine makes anyone begin again.
constexpr std::size_t min_machines_for_a_spare = 5;

}  // namespace

std::optional<Record> Coordinator::finish(ReplicaMap& copies,
                                          const std::optional<Progress>& total) {
  const MachineId root = view().placement.find(root_block_).worker.machine;
  const Heartbeat* of_root = current_heartbeat(view().member(root));
  const bool is_complete = total && total->finished && of_root != nullptr && of_root->result;

  std::vector<ResultShard> result_shards;
  std::vector<Hash> pieces;
  if (is_complete) result_shards.push_back({of_root->result->manifest, root});
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    if (!heartbeat.pieces) continue;
    result_shards.push_back({heartbeat.pieces->manifest, machine, heartbeat.pieces->bytes});
    pieces.push_back(heartbeat.pieces->manifest);
  }
  if (result_shards.empty()) return std::nullopt;
  if (is_complete && (!pieces.empty() || has_outputs()) &&
      !std::exchange(has_noted_pieces_, true)) {
    context_.host.note(Event::result_made, "every piece of the result has been made");
  }

  // The first holder writes the output.
  std::vector<MachineId> holders = copies.holders_of_all(result_shards);
  const Shard output = output_.synced_through(every_round, current_heartbeats());
  if (has_outputs()) {
    for (const MachineId replica : output_.replicas())
      copies.fetch_result_to(result_shards, replica);
    holders = output_.holders_of_result(output, holders);
  } else {
    const bool has_spare = !pieces.empty() && view().count_alive() >= min_machines_for_a_spare;
    if (holders.size() < 2) copies.gather(result_shards, root, has_spare ? 2 : 1);
    if (has_spare && holders.size() == 1) quickest_holder_ = holders.front();
    std::ranges::stable_partition(holders, [&](MachineId one) { return one == quickest_holder_; });
  }
  if (!is_complete || !may_end_with(holders, copies, result_shards, root)) return std::nullopt;

  Shard result = *of_root->result;
  if (holders.size() > 2) holders.resize(2);
  result.holders = std::move(holders);
  Record next = record();
  next.outcome = Outcome{OutcomeKind::done,
                         "",
                         std::move(result),
                         total->read_seconds,
                         total->merge_times,
                         std::move(pieces),
                         total->slowest.value_or(Round()),
                         output.manifest};
  return next;
}

// Each of its failures begins a new generation, so one that keeps failing would keep the job from
// ever outcome.
bool Coordinator::is_worth_trying_for_replica(const std::string& machine,
                                              const Health& health) const {
  return alone_since_ && health.of(machine).failures <
                             health_when_first_alone_->of(machine).failures + max_tries_for_replica;
}

// One holder is enough only if no second can be had.
bool Coordinator::may_end_with(const std::vector<MachineId>& holders, ReplicaMap& copies,
                               std::span<const ResultShard> result_shards, MachineId root) {
  if (holders.size() != 1) return holders.size() > 1;
  // A machine that has only just fallen silent still counts, until it is evicted.
  if (copies.has_target_besides(has_outputs() ? holders.front() : root) ||
      !failure_detector_.absences(view()).silent.empty())
    return false;
  if (!alone_since_) alone_since_ = context_.now;
  if (!health_when_first_alone_) health_when_first_alone_ = record().health;
  if (view().count_alive() == 1 ||
      context_.now - *alone_since_ >= Timeouts::last_try_for_result_replica) {
    return true;
  }
  copies.try_flapping_machines(result_shards, root);
  return false;
}

}  // namespace bw
