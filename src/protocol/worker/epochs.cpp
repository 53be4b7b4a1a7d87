// Starting, resuming, moving blocks and both paths of recovery are one thing to a worker: a new
// epoch, in whose placement some blocks are newer than the last epoch that it knew.

#include <algorithm>

#include "core/require.hpp"
#include "protocol/worker.hpp"

namespace bw {

using Phase = LocalBlock::Phase;

void Worker::on_node_message(ToWorker message) {
  if (auto* config = std::get_if<WorkerConfig>(&message)) {
    on_config(std::move(*config));
  } else if (auto* restored = std::get_if<Restored>(&message)) {
    taken_bytes_ += restored->state.size();
    on_restored(std::move(*restored));
    if (make_room()) acknowledge_restored();  // only then does the node send more
  } else if (const auto* stored = std::get_if<EmittedStored>(&message)) {
    if (emitter_.on_stored(stored->bytes)) blocks_.wake_parked();
  } else {
    on_written(std::get<Written>(message).bytes);
  }
}

void Worker::on_config(WorkerConfig config) {
  if (view_) send_envelopes();  // under the epoch in which they were addressed
  const bool is_new_generation = config.generation != generation_;
  generation_ = config.generation;
  commit_ = config.commit;
  schedules_ = std::move(config.schedules);
  // The limit that was reported must stand: the cut may already have been announced to others, and
  // what they have sent since would raise it.
  const bool has_answered = !is_new_generation && checkpoint_.stage == Checkpoint::Stage::asking &&
                            config.checkpoint.stage == Checkpoint::Stage::asking;
  checkpoint_ = config.checkpoint;

  if (execution_ && is_new_generation) forget_through(committed());
  if (config.view) on_epoch(std::move(config.view));
  if (execution_ && execution_->sequence) execution_->sequence->on_schedules();
  if (is_new_generation) begin_generation();
  if (!has_answered) {
    limit_ = find_limit();
    // Nobody passes the cut before all have answered, so a log begun now covers what follows it.
    if (execution_ && checkpoint_.stage == Checkpoint::Stage::asking) execution_->log.resume();
  }
  blocks_.wake_parked();
  for (PeerMessage& early : std::exchange(from_later_epochs_, {}))
    on_peer_message(std::move(early));
}

void Worker::on_epoch(std::shared_ptr<const View> view) {
  const Epoch known = view_ ? view_->epoch : Epoch();
  if (view_) {
    for (const Member& member : view_->members) {
      if (member.alive && !view->find_alive(member.worker_group.incarnation))
        host_.hang_up(member.worker_group.incarnation);
    }
  }
  view_ = std::move(view);
  emitter_.on_epoch(view_->epoch);
  BW_REQUIRE(view_->find_alive(incarnation_).has_value());
  self_.machine = *view_->find_alive(incarnation_);
  std::erase_if(progress_.unreachable,
                [&](IncarnationId incarnation) { return !view_->find_alive(incarnation); });

  const Placement& placement = view_->placement;
  const bool survives = std::ranges::any_of(placement.ranges, [&](const Placement::Range& run) {
    return run.worker == self_ && run.since <= known;
  });
  blocks_.on_epoch(plan_.decomposition, placement, self_, known, committed() + 1,
                   commit_ ? Phase::absent : Phase::unloaded);
  unloaded_blocks_ = std::ranges::count(blocks_.all(), false, &LocalBlock::loaded);
  finished_blocks_ = std::ranges::count(blocks_.all(), Phase::finished, &LocalBlock::phase);

  load_meter_ = {};
  early_values_ = {};
  watch_ = MergeWatch();
  if (!survives) execution_.reset();
  if (blocks_.size() == 0) return;
  if (survives) {
    prepare_replay(known);
  } else {
    execution_.emplace(committed(), settings_.chunk_bytes,
                       [this](WorkerId to, auto body) { send_to(to, std::move(body)); });
    if (!commit_) begin_sequence(nullptr);
  }
  if (halted()) return;
  const BlockId root = order_.root();
  execution_->values.on_epoch(placement, self_, root, placement.find(root).since > known);
  ask_for_saved_state();
}

// The fast path, as a survivor sees it: say again what the restored blocks had been told, and
// expect them to say again what they had said.
void Worker::prepare_replay(Epoch known) {
  const Placement& placement = view_->placement;
  const auto is_restored = [&](BlockId block) { return placement.find(block).since > known; };
  if (halted() || std::ranges::none_of(placement.ranges, [&](const Placement::Range& run) {
        return run.since > known;
      })) {
    return;
  }
  if (!execution_->log.covers(committed())) return invalidate_replay("log-incomplete");

  execution_->log.await_replay(is_restored);
  Batches again;  // not `outgoing_`, which would log them twice
  execution_->log.for_each_sent([&](Envelope envelope) {
    if (!is_restored(envelope.to)) return;
    LocalBlock* local = blocks_.find(envelope.to);
    local != nullptr ? deliver(*local, std::move(envelope)) : add_to(again, std::move(envelope));
  });
  for (auto& [worker, envelopes] : again) send_to(worker, std::move(envelopes));
}

bool Worker::is_replayed(const Envelope& envelope) {
  const ReplayLog::Match match = execution_->log.match(envelope);
  if (match == ReplayLog::Match::differs) invalidate_replay("letter-differs");
  return match != ReplayLog::Match::is_new;
}

void Worker::ask_for_saved_state() {
  if (!commit_) return;
  RestoreWanted wanted{commit_->generation, {}};
  if (!execution_->sequence) wanted.blocks.push_back(plan_state_id(plan_));
  for (const LocalBlock& block : blocks_.all()) {
    if (block.phase == Phase::absent) wanted.blocks.push_back(block.id);
  }
  if (!wanted.blocks.empty()) host_.tell_node(std::move(wanted));
}

void Worker::acknowledge_restored() {
  if (taken_bytes_ >= settings_.restore_window_bytes / 8) {
    host_.tell_node(Taken{std::exchange(taken_bytes_, 0)});
  }
}

void Worker::on_restored(Restored restored) {
  if (halted() || !commit_ || restored.commit != commit_->generation) return;
  if (restored.block == plan_state_id(plan_)) {
    if (!execution_->sequence) begin_sequence(&restored.state);
    return;
  }
  LocalBlock* block = blocks_.find(restored.block);
  if (block == nullptr || block->phase != Phase::absent) return;
  block->saved = std::move(restored.state);
  block->phase = Phase::unloaded;
  blocks_.wake(*block);
}

void Worker::begin_sequence(const Bytes* plan_state) {
  guard(blocks_.all().front().id, committed(), [&] {
    execution_->sequence.emplace(
        plan_, order_, schedules_, committed(),
        plan_state != nullptr ? from_bytes<PlanState>(*plan_state) : PlanState());
  });
}

void Worker::invalidate_replay(std::string_view why) {
  if (!std::exchange(execution_->replay_invalid, true)) host_.note(why, "replay is in doubt");
}

void Worker::on_broken(IncarnationId peer) {
  if (view_ && view_->find_alive(peer)) progress_.unreachable.insert(peer);
}

}  // namespace bw
