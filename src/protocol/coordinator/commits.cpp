// A commit: ask how far the blocks have come, announce the cut, see that every part gets two
// holders, and only then swap the ledger.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"

namespace bw {

// None if no commit can be made. A job that never had a second machine keeps a copy to resume from,
// but one that has lost all but one must not replace a commit that has two copies.
std::size_t Coordinator::replicas_needed(std::size_t replica_targets) const {
  if (replica_targets >= 2) return 2;
  return view().members.size() == 1 && context_.settings.machines == 1 ? replica_targets : 0;
}

std::optional<Record> Coordinator::commit(ReplicaMap& copies,
                                          const std::optional<Progress>& total) {
  if (!total) return std::nullopt;
  if (checkpoint().stage != Checkpoint::Stage::saving) {
    agree_on_checkpoint(copies, *total);
    return std::nullopt;
  }
  const std::size_t needed = replicas_needed(copies.replica_targets());
  if (needed == 0) return std::nullopt;
  // A cut of `--commit N` is announced up to N rounds ahead, and one between windows up to a window
  // ahead. Only a new generation can drop it.
  const bool is_too_far_to_stop = context_.settings.commit_every > 1 && !checkpoint().urgent &&
                                  total->slowest < checkpoint().round && !total->finished &&
                                  is_asked_to_save();
  if (is_too_far_to_stop || (checkpoint().between_windows &&
                             checkpoints_.is_overtaken(checkpoint_situation(copies), *total))) {
    context_.host.note(Event::checkpoint_dropped,
                       is_asked_to_save()
                           ? "for an earlier one, since the job is about to be stopped"
                           : "for an earlier one, since the window is too long");
    Record next = record();
    next.generation = next.generation + 1;
    return next;
  }
  // Blocks cannot be told to wait at a checkpoint that some may be passing. On a slow machine, the
  // end of the next window is far off.
  if (checkpoint().between_windows && !checkpoint().hold && move_pays() && !total->window_end) {
    context_.host.note(Event::checkpoint_dropped, "for one at which blocks can move");
    Record next = record();
    next.generation = next.generation + 1;
    return next;
  }
  if (!checkpoint().urgent && is_asked_to_save()) checkpoints_.hurry();

  std::optional<Commit> commit = replicate_checkpoint(copies, needed, *total);
  if (!commit) return std::nullopt;

  context_.host.note(Event::commit, fmt::format("round {}", checkpoint().round.value));
  Record next = record();
  next.generation = next.generation + 1;
  next.commit = std::make_shared<Commit>(std::move(*commit));
  next.replayed = false;
  ++next.counters.commits;
  if (checkpoint().hold) move_blocks(next);
  return next;
}

// Takes at most one step toward announcing a cut.
void Coordinator::agree_on_checkpoint(const ReplicaMap& copies, const Progress& total) {
  if (checkpoint().stage == Checkpoint::Stage::asking) {
    if (!total.limit) return;
    checkpoints_.on_answers(*total.limit);
    return context_.host.note(Event::checkpoint,
                              fmt::format("after round {}", checkpoint().round.value));
  }
  if (!failure_detector_.absences(view()).silent.empty()) return;
  CheckpointDriver::Situation situation = checkpoint_situation(copies);
  situation.to_move = situation.can_save && move_pays();
  checkpoints_.consider(situation, total);
}

CheckpointDriver::Situation Coordinator::checkpoint_situation(const ReplicaMap& copies) const {
  const auto& commit = record().commit;
  const auto has_no_replica = [&](const Shard& shard) {
    return copies.holders(shard.manifest).empty();
  };
  return {.can_save = replicas_needed(copies.replica_targets()) > 0,
          .required = context_.settings.commit_every > 0 || (!commit && !context_.plan.rereadable),
          .urgent = is_asked_to_save(),
          .at_risk = commit && std::ranges::any_of(commit->shards, has_no_replica),
          .has_windows = context_.plan.has_windows(),
          .committed = commit ? commit->round : Round(),
          .size = checkpoint_size()};
}

// The announced cut, once every part has enough holders. Until then it sends for copies.
std::optional<Commit> Coordinator::replicate_checkpoint(ReplicaMap& copies, std::size_t needed,
                                                        const Progress& total) {
  Commit commit{.generation = record().generation, .replicated = needed > 1};
  bool all_saved = total.window_end || !checkpoint().between_windows;
  bool all_replicated = true;
  std::uint64_t saved_bytes = 0;
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    all_saved = all_saved && heartbeat.shards;
    saved_bytes = std::max(saved_bytes, heartbeat.saved_bytes);
    for (std::size_t index = 0; heartbeat.shards && index < heartbeat.shards->size(); ++index) {
      Shard& shard = commit.shards.emplace_back((*heartbeat.shards)[index]);
      all_replicated =
          copies.ensure_replicated(shard, needed, machine, {index, heartbeat.shards->size()}) &&
          all_replicated;
    }
  }
  checkpoints_.on_progress(total, all_saved ? std::optional(saved_bytes) : std::nullopt);
  commit.round = checkpoint().round;
  if (has_outputs()) {
    commit.output = output_.synced_through(commit.round, current_heartbeats());
    std::ranges::sort(commit.output.holders);
    all_replicated = all_replicated && commit.output.holders.size() >= needed;
  }
  return all_saved && all_replicated ? std::optional(std::move(commit)) : std::nullopt;
}

bool Coordinator::is_asked_to_save() const {
  for (const auto& [name, peer] : failure_detector_.peers()) {
    if (failure_detector_.present(peer) && peer.heartbeat->save_soon &&
        peer.heartbeat->version == record().version) {
      return true;
    }
  }
  return false;
}

CheckpointPolicy::Size Coordinator::checkpoint_size() const {
  std::uint64_t largest = 0;
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    largest = std::max(largest, heartbeat.progress.state_bytes);
  }
  return {largest, view().count_alive()};
}

std::optional<Record> Coordinator::repair(ReplicaMap& copies) {
  if (!record().commit) return std::nullopt;
  // A machine that is still checking its disk may yet turn up a copy that seems to be missing.
  const bool any_is_checking = std::ranges::any_of(view().members, [&](const Member& member) {
    const PeerState& peer = failure_detector_.of(member);
    return member.alive && failure_detector_.present(peer) && peer.heartbeat->checking;
  });
  if (!any_is_checking && failure_detector_.absences(view()).settled) {
    for (const Shard& shard : record().commit->shards) copies.repair(shard);
  }

  if (context_.now - holders_updated_at_ < Timeouts::holder_update_interval) return std::nullopt;
  std::shared_ptr<const Commit> updated = with_holders(record().commit, copies);
  if (updated == record().commit) return std::nullopt;
  holders_updated_at_ = context_.now;
  context_.host.note(Event::repair, "more machines hold copies of the last commit");
  Record next = record();
  next.commit = std::move(updated);
  return next;
}

std::shared_ptr<const Commit> with_holders(const std::shared_ptr<const Commit>& commit,
                                           const ReplicaMap& copies) {
  if (!commit) return commit;
  const auto has_grown = [&](const Shard& shard) {
    return !std::ranges::includes(shard.holders, copies.holders(shard.manifest));
  };
  if (std::ranges::none_of(commit->shards, has_grown) && !has_grown(commit->output)) return commit;

  // Those that are away stay listed, since they may come back with their copies.
  const auto add_holders = [&](Shard& shard) {
    const std::vector<MachineId> listed = std::exchange(shard.holders, {});
    std::ranges::set_union(listed, copies.holders(shard.manifest),
                           std::back_inserter(shard.holders));
  };
  auto updated = std::make_shared<Commit>(*commit);
  std::ranges::for_each(updated->shards, add_holders);
  add_holders(updated->output);
  return updated;
}

}  // namespace bw
