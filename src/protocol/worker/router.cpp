#include "protocol/worker/router.hpp"

#include <algorithm>

#include "base/require.hpp"

namespace bw {

[[gnu::flatten]] void Router::post(std::span<Envelope> envelopes) {
  for (Envelope& envelope : envelopes) {
    LocalBlock* local = blocks_.find(envelope.to);
    if (local == nullptr) {
      add_to(outgoing_, std::move(envelope));
    } else if (!execution_->replay.is_repeat(envelope)) {
      deliver(*local, std::move(envelope));
    }
  }
}

void Router::add_to(Batches& batches, Envelope&& envelope) const {
  batches[env_.view->placement.find(envelope.to).worker].add(std::move(envelope));
}

void Router::deliver(LocalBlock& block, Envelope&& envelope) {
  // Only a replay that took another way than the first run can send to a round that is over.
  if (envelope.round < block.round)
    return execution_->replay.invalidate(Event::envelope_unexpected);
  const Round round = envelope.round;
  block.mailbox.put(std::move(envelope), block.round);
  if (block.has_all_it_awaits_of(round)) scheduler_.resume(block);
}

void Router::send_batches() {
  for (auto& [worker, batch] : outgoing_) {
    if (worker.machine != env_.self.machine) execution_->replay.on_sent(batch);
    env_.host.throttle(is_throttled(batch.last_round()));
    send(worker, std::move(batch));
  }
  outgoing_.clear();
}

bool Router::is_throttled(Round round) const {
  const detail::Merge* merge = execution_->sequence->at(round).merge;
  return merge != nullptr && env_.schedules.at(merge->index).throttled;
}

void Router::broadcast(Round round, const Bytes& value, std::optional<BlockId> source) {
  on_value(execution_->broadcasts.on_made(round, value, source));
}

void Router::send(WorkerId worker, PeerMessage::Body body) {
  if (std::holds_alternative<ValueGiven>(body)) env_.host.throttle(false);
  env_.host.send(env_.view->member(worker.machine), worker.slot,
                 {env_.view->epoch, env_.self, std::move(body)});
}

void Router::on_message(PeerMessage message) {
  if (!env_.view || message.epoch > env_.view->epoch) {
    early_messages_.push_back(std::move(message));
    return;
  }
  if (is_halted(execution_)) return;
  BroadcastTree& broadcasts = execution_->broadcasts;
  if (auto* batch = std::get_if<EnvelopeBatch>(&message.body)) {
    on_envelopes(message.epoch, message.from, batch->open());
  } else if (message.epoch < env_.view->epoch) {
    // Each epoch has its own broadcast tree, in which every worker asks for its values again.
  } else if (const auto* wanted = std::get_if<ValueWanted>(&message.body)) {
    if (!broadcasts.on_wanted(message.from, *wanted)) {
      execution_->replay.invalidate(Event::value_forgotten);
    }
  } else {
    const auto& given = std::get<ValueGiven>(message.body);
    const bool is_as_before = broadcasts.on_given(given);
    if (given.is_last) on_value(is_as_before);
  }
}

void Router::deliver_early_messages() {
  for (PeerMessage& early : std::exchange(early_messages_, {})) on_message(std::move(early));
}

// An envelope from an earlier epoch is still good, unless its sender or its receiver has been
// restored since. In that case it will be sent again.
void Router::on_envelopes(Epoch epoch, WorkerId from, std::vector<Envelope> envelopes) {
  const View& view = *env_.view;
  const auto is_restored = [&](BlockId block) { return view.placement.find(block).since > epoch; };
  Replay& replay = execution_->replay;
  for (Envelope& envelope : envelopes) {
    if (epoch < view.epoch && (is_restored(envelope.from) || is_restored(envelope.to))) continue;
    if (replay.is_repeat(envelope)) continue;
    if (from.machine != env_.self.machine) replay.on_received(envelope);
    LocalBlock* block = blocks_.find(envelope.to);
    BW_REQUIRE(block != nullptr);
    deliver(*block, std::move(envelope));
  }
}

void Router::on_value(bool is_as_before) {
  if (!is_as_before) execution_->replay.invalidate(Event::value_differs);
  scheduler_.wake_parked();
}

void Router::disconnect_evicted(const View& next) {
  BW_REQUIRE(outgoing_.empty());
  peers_.disconnect_evicted(next);
}

void Router::begin_replay(Epoch known) {
  const Placement& placement = env_.view->placement;
  const bool has_restored_blocks = std::ranges::any_of(
      placement.ranges, [&](const Placement::Range& range) { return range.since > known; });
  if (is_halted(execution_) || !has_restored_blocks) return;
  Replay& replay = execution_->replay;
  if (!replay.covers(env_.committed())) return replay.invalidate(Event::log_incomplete);

  const auto is_restored = [&](BlockId block) { return placement.find(block).since > known; };
  replay.expect_again_from(is_restored);
  Batches again;  // Going through `outgoing_` would log these a second time.
  replay.for_each_sent([&](Envelope envelope) {
    if (!is_restored(envelope.to)) return;
    LocalBlock* local = blocks_.find(envelope.to);
    local != nullptr ? deliver(*local, std::move(envelope)) : add_to(again, std::move(envelope));
  });
  for (auto& [worker, batch] : again) send(worker, std::move(batch));
}

}  // namespace bw
