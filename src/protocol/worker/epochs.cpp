// Starting, resuming, moving blocks and both paths of recovery are one thing to a worker: a new
// epoch, in whose placement some blocks are newer than the last epoch that it knew.

#include <algorithm>

#include "core/require.hpp"
#include "protocol/worker.hpp"

namespace bw {

using Phase = Resident::Phase;

void Worker::on_node_message(ToWorker message) {
  if (auto* orders = std::get_if<Orders>(&message)) {
    on_orders(std::move(*orders));
  } else if (auto* restored = std::get_if<Restored>(&message)) {
    taken_bytes_ += restored->state.size();
    on_restored(std::move(*restored));
    if (make_room()) acknowledge_restored();  // only then does the node send more
  } else if (const auto* stored = std::get_if<EmittedStored>(&message)) {
    if (emitter_.on_stored(stored->bytes)) residents_.wake_parked();
  } else {
    on_written(std::get<Written>(message).bytes);
  }
}

void Worker::on_orders(Orders orders) {
  if (view_) send_letters();  // under the epoch in which they were addressed
  const bool is_new_generation = orders.generation != generation_;
  generation_ = orders.generation;
  commit_ = orders.commit;
  schedules_ = std::move(orders.schedules);
  // The limit that was reported must stand: the cut may already have been announced to others, and
  // what they have sent since would raise it.
  const bool has_answered = !is_new_generation && cut_.stage == Cut::Stage::asking &&
                            orders.cut.stage == Cut::Stage::asking;
  cut_ = orders.cut;

  if (journey_ && is_new_generation) forget_through(committed());
  if (orders.view) on_epoch(std::move(orders.view));
  if (journey_ && journey_->itinerary) journey_->itinerary->on_schedules();
  if (is_new_generation) begin_generation();
  if (!has_answered) {
    limit_ = find_limit();
    // Nobody passes the cut before all have answered, so a log begun now covers what follows it.
    if (journey_ && cut_.stage == Cut::Stage::asking) journey_->log.resume();
  }
  residents_.wake_parked();
  for (PeerMessage& early : std::exchange(from_later_epochs_, {}))
    on_peer_message(std::move(early));
}

void Worker::on_epoch(std::shared_ptr<const View> view) {
  const Epoch known = view_ ? view_->epoch : Epoch();
  if (view_) {
    for (const Member& member : view_->members) {
      if (member.alive && !view->find_alive(member.crew.life)) host_.hang_up(member.crew.life);
    }
  }
  view_ = std::move(view);
  emitter_.on_epoch(view_->epoch);
  BW_REQUIRE(view_->find_alive(life_).has_value());
  self_.machine = *view_->find_alive(life_);
  std::erase_if(progress_.unreachable, [&](Life life) { return !view_->find_alive(life); });

  const Placement& placement = view_->placement;
  const bool survives = std::ranges::any_of(placement.runs, [&](const Placement::Run& run) {
    return run.worker == self_ && run.since <= known;
  });
  residents_.on_epoch(plan_.decomposition, placement, self_, known, committed() + 1,
                      commit_ ? Phase::absent : Phase::unloaded);
  unloaded_blocks_ = std::ranges::count(residents_.all(), false, &Resident::loaded);
  finished_blocks_ = std::ranges::count(residents_.all(), Phase::finished, &Resident::phase);

  heat_ = {};
  early_values_ = {};
  watch_ = MergeWatch();
  if (!survives) journey_.reset();
  if (residents_.size() == 0) return;
  if (survives) {
    prepare_replay(known);
  } else {
    journey_.emplace(committed(), settings_.chunk_bytes,
                     [this](WorkerId to, auto body) { send_to(to, std::move(body)); });
    if (!commit_) begin_itinerary(nullptr);
  }
  if (halted()) return;
  const BlockId root = order_.root();
  journey_->values.on_epoch(placement, self_, root, placement.find(root).since > known);
  ask_for_saved_state();
}

// The fast path, as a survivor sees it: say again what the restored blocks had been told, and
// expect them to say again what they had said.
void Worker::prepare_replay(Epoch known) {
  const Placement& placement = view_->placement;
  const auto is_restored = [&](BlockId block) { return placement.find(block).since > known; };
  if (halted() || std::ranges::none_of(placement.runs, [&](const Placement::Run& run) {
        return run.since > known;
      })) {
    return;
  }
  if (!journey_->log.covers(committed())) return raise_doubt("log-incomplete");

  journey_->log.await_replay(is_restored);
  Batches again;  // not `outgoing_`, which would log them twice
  journey_->log.for_each_sent([&](Letter letter) {
    if (!is_restored(letter.to)) return;
    Resident* local = residents_.find(letter.to);
    local != nullptr ? deliver(*local, std::move(letter)) : add_to(again, std::move(letter));
  });
  for (auto& [worker, letters] : again) send_to(worker, std::move(letters));
}

bool Worker::is_replayed(const Letter& letter) {
  const ReplayLog::Match match = journey_->log.match(letter);
  if (match == ReplayLog::Match::differs) raise_doubt("letter-differs");
  return match != ReplayLog::Match::is_new;
}

void Worker::ask_for_saved_state() {
  if (!commit_) return;
  RestoreWanted wanted{commit_->generation, {}};
  if (!journey_->itinerary) wanted.blocks.push_back(bookmark_id(plan_));
  for (const Resident& block : residents_.all()) {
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
  if (restored.block == bookmark_id(plan_)) {
    if (!journey_->itinerary) begin_itinerary(&restored.state);
    return;
  }
  Resident* block = residents_.find(restored.block);
  if (block == nullptr || block->phase != Phase::absent) return;
  block->saved = std::move(restored.state);
  block->phase = Phase::unloaded;
  residents_.wake(*block);
}

void Worker::begin_itinerary(const Bytes* bookmark) {
  guard(residents_.all().front().id, committed(), [&] {
    journey_->itinerary.emplace(plan_, order_, schedules_, committed(),
                                bookmark != nullptr ? from_bytes<Bookmark>(*bookmark) : Bookmark());
  });
}

void Worker::raise_doubt(std::string_view why) {
  if (!std::exchange(journey_->doubt, true)) host_.note(why, "replay is in doubt");
}

void Worker::on_broken(Life peer) {
  if (view_ && view_->find_alive(peer)) progress_.unreachable.insert(peer);
}

}  // namespace bw
