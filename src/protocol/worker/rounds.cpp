// A block goes round and round: prepare, send, wait, receive. Nothing but its own envelopes holds
// it back, apart from a merged value that it needs and the limit that an open cut sets.

#include <fmt/format.h>

#include <algorithm>

#include "core/require.hpp"
#include "protocol/worker.hpp"

namespace bw {
namespace {

// A failure's reason goes into reports and the ledger's record, which must stay small. A traceback
// says most at its end.
std::string abridged(std::string_view text) {
  constexpr std::size_t bytes_at_each_end = 8 << 10;
  if (text.size() <= 2 * bytes_at_each_end) return std::string(text);
  const auto start_of_character = [&](std::size_t at) {  // in UTF-8
    for (int left = 3; left > 0 && (text[at] & 0xC0) == 0x80; --left) --at;
    return at;
  };
  const std::string_view head = text.substr(0, start_of_character(bytes_at_each_end));
  return fmt::format("{} [...] {}", head,
                     text.substr(start_of_character(text.size() - bytes_at_each_end)));
}

}  // namespace

using Phase = LocalBlock::Phase;

Worker::Worker(const detail::Plan& plan, const Settings& settings, IncarnationId incarnation,
               std::uint16_t slot, WorkerHost& host)
    : plan_(plan),
      settings_(settings),
      incarnation_(incarnation),
      host_(host),
      order_(plan),
      self_{{}, slot} {}

bool Worker::step(Duration slice) {
  if (!make_room()) return false;
  Time now = host_.now();  // read once for each block, since a small one takes less than 1 us
  const Time end = now + slice;
  do {
    if (halted() || !execution_->sequence) return false;
    LocalBlock* block = blocks_.next();
    if (block == nullptr) return false;
    guard(block->id, block->round, [this, block] { run(*block); });
    const Time start = std::exchange(now, host_.now());
    LoadMeter::charge(block->cost, now - start);
    if (now - start >= pace::slow_callback && block->cost.iteration_seconds) {
      blocks_.keep_in_step(block->round);
    }
  } while (now < end && !must_flush_);
  return true;
}

// False while the blocks fit neither in memory nor on the disk.
bool Worker::make_room() {
  const bool was_blocked = spiller_.blocked_until().has_value();
  if (spiller_.is_short_of_memory() && !halted()) {
    send_envelopes();
    trim_history();  // the replay log goes first
    spiller_.make_room(blocks_.all(), [this](const LocalBlock& block, const auto& code) {
      guard(block.id, block.round, code);
      return !halted();
    });
  }
  if (is_blocked()) return false;
  if (was_blocked) acknowledge_restored();
  return true;
}

// Runs the job's own code. If that throws, the worker halts and reports where.
void Worker::guard(BlockId block, Round round, const std::function<void()>& callbacks) {
  const auto fail = [&](OutcomeKind kind, std::string_view why) {
    const LocalBlock* local = blocks_.find(block);
    if (local != nullptr) round = local->loaded() ? local->round : local->round - 1;
    const std::string place =
        kind == OutcomeKind::bad_input
            ? ""
            : fmt::format("block {} failed in round {}: ", block.value, round.value);
    execution_->failure = {kind, place + abridged(why), {block, round}};
  };
  host_.enter_callback(block, round);
  try {
    callbacks();
  } catch (const BadInput& error) {
    fail(OutcomeKind::bad_input, error.what());
  } catch (const std::exception& error) {
    fail(OutcomeKind::failed, error.what());
  } catch (...) {
    fail(OutcomeKind::failed, "it threw something that is not a std::exception");
  }
  host_.leave_callback();
}

// Does at most one round's real work, so that other blocks and the network get their turn.
void Worker::run(LocalBlock& block) {
  if (block.phase == Phase::absent || block.phase == Phase::finished) return;
  if (block.phase == Phase::unloaded) load(block);
  for (bool worked = false; !halted();) {
    const RoundSpec& spec = execution_->sequence->at(block.round);
    if (block.phase == Phase::ready) {
      if (!prepare(block, spec)) return;
      worked = worked || !spec.local_steps.empty() || spec.merge == nullptr;
    } else {
      host_.enter_step(spec.cursor.step);
    }
    if (block.phase == Phase::prepared && !send(block, spec)) return;
    if (worked && block.has_its_envelopes()) {
      return blocks_.wake(block, /*first=*/!block.data.partial_values.empty());
    }
    const Round slowest = blocks_.slowest();
    if (!receive(block, spec)) return;
    if (blocks_.slowest() != slowest && time_round()) return blocks_.wake(block, true);
  }
}

void Worker::load(LocalBlock& block) {
  const Round round = block.round - 1;
  host_.enter_callback(block.id, round);
  host_.enter_step(CallSite::loading);
  if (commit_) {
    if (block.spilled_saved) block.saved = std::exchange(block.spilled_saved, {})->read();
    block.data.state.set(
        decode_block(plan_, std::exchange(block.saved, {}), block.data.partial_values));
  } else {
    const Time start = host_.now();
    const MergedValues none;
    block.data.state.set(
        plan_.load(Block(plan_.decomposition, block.id, round, PlanContext(none, 0))));
    count_reading_since(start);
    if (unloaded_blocks_ == 1) host_.check_input();
  }
  --unloaded_blocks_;
  block.phase = Phase::ready;
}

void Worker::count_reading_since(Time start) {
  progress_.read_seconds += std::chrono::duration<double>(host_.now() - start).count();
}

// This, send() and receive() return whether the block has gone on to its next phase.
bool Worker::prepare(LocalBlock& block, const RoundSpec& spec) {
  if (!pass_checkpoint(block, spec)) return false;
  if (emitter_.is_full()) {
    blocks_.park(block);
    return false;
  }
  if (spec.opens_merge() && !may_enter_merge(block, spec)) return false;
  execution_->furthest = std::max(execution_->furthest, block.round);
  if (spec.begins_iteration) load_meter_.begin_iteration(block.cost, blocks_.size(), host_);
  host_.enter_callback(block.id, block.round);
  for (const RoundSpec::LocalStep& local_step : spec.local_steps) {
    void* state = block.data.state.get();
    const Time start = local_step.work->reads ? host_.now() : Time();
    host_.enter_step(local_step.step);
    emitter_.begin_call(&local_step - spec.local_steps.data());
    local_step.work->run(state, as_block(block, spec, &local_step));
    if (local_step.work->reads) count_reading_since(start);
  }
  host_.enter_step(spec.cursor.step);
  emitter_.begin_call(Emitter::after_local_steps);
  if (spec.opens_merge()) enter_merge(block, spec);
  block.phase = Phase::prepared;
  return true;
}

bool Worker::send(LocalBlock& block, const RoundSpec& spec) {
  if (spec.awaits_schedule()) {
    blocks_.park(block);
    return false;
  }
  if (spec.opens_merge() && watch_.on_entered(block.round) == blocks_.size()) {
    watch_.start(host_.now());
  }
  block.expected = 0;
  switch (spec.kind) {
    case RoundSpec::Kind::envelopes:
      drafted_.clear();
      spec.pattern->send(block.data, as_block(block, spec), drafted_);
      for (Envelope& envelope : drafted_) {
        envelope.step = spec.cursor.step;
        post(std::move(envelope));
      }
      block.expected = spec.pattern->expects(block.id);
      break;
    case RoundSpec::Kind::broadcast:
      broadcast(block, spec);
      break;
    case RoundSpec::Kind::decision:
      broadcast_decision(block, spec);
      break;
    case RoundSpec::Kind::idle:
      break;
    case RoundSpec::Kind::end:
      finish(block, spec);
      return false;
  }
  block.phase = Phase::sent;
  return true;
}

void Worker::finish(LocalBlock& block, const RoundSpec& spec) {
  const Bytes result = spec.merge != nullptr ? conclude_merge(block, spec) : Bytes();
  if (block.id == order_.root()) {
    PlanState last{spec.cursor, spec.start.values};
    if (spec.merge != nullptr) {
      stop_watch(block, spec);
      last.values.set(spec.merge->index, result);
    }
    execution_->result = to_bytes(last);
    save(plan_state_id(plan_), execution_->result, Saved::Kind::result);
  }
  if (plan_.gather) {
    BW_REQUIRE(block.data.partial_values.empty());
    Bytes piece = plan_.gather(block.data.state.get(), as_block(block, spec));
    if (!piece.empty()) block.data.partial_values.push_back(std::move(piece));
    save_piece(block);
  }
  if (finished_blocks_ + 1 == blocks_.size() && plan_.reads_after_loading()) host_.check_input();
  block.phase = Phase::finished;
  ++finished_blocks_;
}

bool Worker::receive(LocalBlock& block, const RoundSpec& spec) {
  std::vector<Envelope>& envelopes = block.mailbox.current();
  if (envelopes.size() < block.expected) return false;
  check_envelopes(envelopes.size() == block.expected);
  check_envelopes(std::ranges::count(envelopes, spec.cursor.step, &Envelope::step) ==
                  std::ssize(envelopes));

  const Bytes* value = nullptr;
  if (spec.kind == RoundSpec::Kind::envelopes) {
    take_envelopes(block, spec, envelopes);
  } else if (spec.is_broadcast()) {
    value = execution_->values.find(block.round);
    if (value == nullptr) {
      blocks_.park(block);
      return false;
    }
    if (spec.merge != nullptr) {
      stop_watch(block, spec);
      execution_->values.on_all_reached(block.round);
    }
  }
  if (block.round == execution_->sequence->last()) execution_->sequence->extend(value);
  blocks_.advance(block);
  return true;
}

Block Worker::as_block(const LocalBlock& block, const RoundSpec& spec,
                       const RoundSpec::LocalStep* local_step) {
  const PlanContext context =
      local_step != nullptr
          ? PlanContext(spec.start.values, local_step->iteration, local_step->place)
          : PlanContext(spec.start.values, spec.cursor.iteration(), spec.place);
  Block told(
      plan_.decomposition_in(local_step != nullptr ? local_step->window : spec.cursor.window),
      block.id, block.round, context);
  told.set_sink(&emitter_);
  return told;
}

[[gnu::flatten]] inline void Worker::post(Envelope&& envelope) {
  LocalBlock* local = blocks_.find(envelope.to);
  if (local == nullptr) return add_to(outgoing_, std::move(envelope));
  if (!execution_->log.awaiting() || !is_replayed(envelope)) deliver(*local, std::move(envelope));
}

void Worker::add_to(Batches& batches, Envelope&& envelope) const {
  batches[view_->placement.find(envelope.to).worker].add(std::move(envelope));
}

void Worker::deliver(LocalBlock& block, Envelope&& envelope) {
  if (envelope.round < block.round) return invalidate_replay("letter-unexpected");
  const bool is_current = envelope.round == block.round;
  block.mailbox.put(std::move(envelope), block.round);
  if (is_current && block.phase == Phase::sent && block.has_its_envelopes()) {
    blocks_.wake(block, /*first=*/!block.data.partial_values.empty());
  }
}

void Worker::on_peer_message(PeerMessage message) {
  if (!view_ || message.epoch > view_->epoch) {
    from_later_epochs_.push_back(std::move(message));
    return;
  }
  if (halted()) return;
  if (auto* envelopes = std::get_if<EnvelopeBatch>(&message.body)) {
    on_envelopes(message.epoch, message.from, envelopes->open());
  } else if (message.epoch < view_->epoch) {
    // The tree has changed, and everyone asks again.
  } else if (const auto* wanted = std::get_if<ValueWanted>(&message.body)) {
    if (!execution_->values.on_wanted(message.from, *wanted)) invalidate_replay("value-forgotten");
  } else {
    const auto& given = std::get<ValueGiven>(message.body);
    const bool is_as_before = execution_->values.on_given(given);
    if (given.is_last) on_value(is_as_before);
  }
}

// An envelope outlives its epoch, but not the restoring of its sender or its receiver.
void Worker::on_envelopes(Epoch epoch, WorkerId from, std::vector<Envelope> envelopes) {
  const auto is_restored = [&](BlockId block) {
    return view_->placement.find(block).since > epoch;
  };
  for (Envelope& envelope : envelopes) {
    if (epoch < view_->epoch && (is_restored(envelope.from) || is_restored(envelope.to))) continue;
    if (execution_->log.awaiting() && is_replayed(envelope)) continue;
    if (from.machine != self_.machine) execution_->log.on_received(envelope);
    LocalBlock* block = blocks_.find(envelope.to);
    BW_REQUIRE(block != nullptr);
    deliver(*block, std::move(envelope));
  }
}

void Worker::send_envelopes() {
  for (auto& [worker, envelopes] : outgoing_) {
    if (worker.machine != self_.machine) execution_->log.on_sent(envelopes);
    host_.throttle(is_throttled(envelopes.last_round()));
    send_to(worker, std::move(envelopes));
  }
  outgoing_.clear();
}

void Worker::send_to(WorkerId worker, PeerMessage::Body body) {
  if (std::holds_alternative<ValueGiven>(body)) host_.throttle(false);
  host_.send(view_->member(worker.machine), worker.slot, {view_->epoch, self_, std::move(body)});
}

std::optional<Time> Worker::flush() {
  if (!view_) return std::nullopt;
  send_envelopes();
  if (!halted()) trim_history();
  const std::optional<Time> wake = report();
  return is_blocked() ? std::min(*spiller_.blocked_until(), wake.value_or(Time::max())) : wake;
}

}  // namespace bw
