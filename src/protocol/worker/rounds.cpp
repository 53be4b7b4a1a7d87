// A block goes round and round: prepare, send, wait, receive. Nothing but its own letters holds it
// back, apart from a merged value that it needs and the limit that an open cut sets.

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

using Phase = Resident::Phase;

Worker::Worker(const detail::Plan& plan, const Settings& settings, Life life, std::uint16_t slot,
               WorkerHost& host)
    : plan_(plan), settings_(settings), life_(life), host_(host), order_(plan), self_{{}, slot} {}

bool Worker::step(Duration slice) {
  if (!make_room()) return false;
  Time now = host_.now();  // read once for each block, since a small one takes less than 1 us
  const Time end = now + slice;
  do {
    if (halted() || !journey_->itinerary) return false;
    Resident* block = residents_.next();
    if (block == nullptr) return false;
    guard(block->id, block->round, [this, block] { run(*block); });
    const Time start = std::exchange(now, host_.now());
    WorkerHeat::charge(block->heat, now - start);
    if (now - start >= pace::slow_callback && block->heat.lap_seconds) {
      residents_.keep_in_step(block->round);
    }
  } while (now < end && !must_flush_);
  return true;
}

// False while the blocks fit neither in memory nor on the disk.
bool Worker::make_room() {
  const bool was_blocked = spiller_.blocked_until().has_value();
  if (spiller_.is_short_of_memory() && !halted()) {
    send_letters();
    trim_history();  // the replay log goes first
    spiller_.make_room(residents_.all(), [this](const Resident& block, const auto& code) {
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
  const auto fail = [&](Verdict verdict, std::string_view why) {
    const Resident* resident = residents_.find(block);
    if (resident != nullptr) round = resident->loaded() ? resident->round : resident->round - 1;
    const std::string place =
        verdict == Verdict::bad_input
            ? ""
            : fmt::format("block {} failed in round {}: ", block.value, round.value);
    journey_->failure = {verdict, place + abridged(why), {block, round}};
  };
  host_.enter_callback(block, round);
  try {
    callbacks();
  } catch (const BadInput& error) {
    fail(Verdict::bad_input, error.what());
  } catch (const std::exception& error) {
    fail(Verdict::failed, error.what());
  } catch (...) {
    fail(Verdict::failed, "it threw something that is not a std::exception");
  }
  host_.leave_callback();
}

// Does at most one round's real work, so that other blocks and the network get their turn.
void Worker::run(Resident& block) {
  if (block.phase == Phase::absent || block.phase == Phase::finished) return;
  if (block.phase == Phase::unloaded) load(block);
  for (bool worked = false; !halted();) {
    const Leg& leg = journey_->itinerary->at(block.round);
    if (block.phase == Phase::ready) {
      if (!prepare(block, leg)) return;
      worked = worked || !leg.chores.empty() || leg.merge == nullptr;
    } else {
      host_.enter_step(leg.cursor.step);
    }
    if (block.phase == Phase::prepared && !send(block, leg)) return;
    if (worked && block.has_its_letters()) {
      return residents_.wake(block, /*first=*/!block.data.carried.empty());
    }
    const Round slowest = residents_.slowest();
    if (!receive(block, leg)) return;
    if (residents_.slowest() != slowest && time_round()) return residents_.wake(block, true);
  }
}

void Worker::load(Resident& block) {
  const Round round = block.round - 1;
  host_.enter_callback(block.id, round);
  host_.enter_step(CallSite::loading);
  if (commit_) {
    if (block.spilled_saved) block.saved = std::exchange(block.spilled_saved, {})->read();
    block.data.state.set(decode_block(plan_, std::exchange(block.saved, {}), block.data.carried));
  } else {
    const Time start = host_.now();
    const MergedValues none;
    block.data.state.set(plan_.load(Block(plan_.decomposition, block.id, round, Moment(none, 0))));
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
bool Worker::prepare(Resident& block, const Leg& leg) {
  if (!pass_cut(block, leg)) return false;
  if (emitter_.is_full()) {
    residents_.park(block);
    return false;
  }
  if (leg.opens_merge() && !may_enter_merge(block, leg)) return false;
  journey_->furthest = std::max(journey_->furthest, block.round);
  if (leg.begins_lap) heat_.begin_lap(block.heat, residents_.size(), host_);
  host_.enter_callback(block.id, block.round);
  for (const Leg::Chore& chore : leg.chores) {
    void* state = block.data.state.get();
    const Time start = chore.work->reads ? host_.now() : Time();
    host_.enter_step(chore.step);
    emitter_.begin_call(&chore - leg.chores.data());
    chore.work->run(state, as_block(block, leg, &chore));
    if (chore.work->reads) count_reading_since(start);
  }
  host_.enter_step(leg.cursor.step);
  emitter_.begin_call(Emitter::after_chores);
  if (leg.opens_merge()) enter_merge(block, leg);
  block.phase = Phase::prepared;
  return true;
}

bool Worker::send(Resident& block, const Leg& leg) {
  if (leg.awaits_schedule()) {
    residents_.park(block);
    return false;
  }
  if (leg.opens_merge() && watch_.on_entered(block.round) == residents_.size()) {
    watch_.start(host_.now());
  }
  block.expected = 0;
  switch (leg.kind) {
    case Leg::Kind::letters:
      drafted_.clear();
      leg.pattern->send(block.data, as_block(block, leg), drafted_);
      for (Letter& letter : drafted_) {
        letter.step = leg.cursor.step;
        post(std::move(letter));
      }
      block.expected = leg.pattern->expects(block.id);
      break;
    case Leg::Kind::hand_back:
      hand_back(block, leg);
      break;
    case Leg::Kind::decision:
      broadcast_decision(block, leg);
      break;
    case Leg::Kind::idle:
      break;
    case Leg::Kind::end:
      finish(block, leg);
      return false;
  }
  block.phase = Phase::sent;
  return true;
}

void Worker::finish(Resident& block, const Leg& leg) {
  const Bytes result = leg.merge != nullptr ? conclude_merge(block, leg) : Bytes();
  if (block.id == order_.root()) {
    Bookmark last{leg.cursor, leg.start.values};
    if (leg.merge != nullptr) {
      stop_watch(block, leg);
      last.values.set(leg.merge->index, result);
    }
    journey_->result = to_bytes(last);
    save(bookmark_id(plan_), journey_->result, Saved::Kind::result);
  }
  if (plan_.gather) {
    BW_REQUIRE(block.data.carried.empty());
    Bytes piece = plan_.gather(block.data.state.get(), as_block(block, leg));
    if (!piece.empty()) block.data.carried.push_back(std::move(piece));
    save_piece(block);
  }
  if (finished_blocks_ + 1 == residents_.size() && plan_.reads_after_loading()) host_.check_input();
  block.phase = Phase::finished;
  ++finished_blocks_;
}

bool Worker::receive(Resident& block, const Leg& leg) {
  std::vector<Letter>& letters = block.mailbox.current();
  if (letters.size() < block.expected) return false;
  check_letters(letters.size() == block.expected);
  check_letters(std::ranges::count(letters, leg.cursor.step, &Letter::step) == std::ssize(letters));

  const Bytes* value = nullptr;
  if (leg.kind == Leg::Kind::letters) {
    take_letters(block, leg, letters);
  } else if (leg.is_broadcast()) {
    value = journey_->values.find(block.round);
    if (value == nullptr) {
      residents_.park(block);
      return false;
    }
    if (leg.merge != nullptr) {
      stop_watch(block, leg);
      journey_->values.on_all_reached(block.round);
    }
  }
  if (block.round == journey_->itinerary->last()) journey_->itinerary->extend(value);
  residents_.advance(block);
  return true;
}

Block Worker::as_block(const Resident& block, const Leg& leg, const Leg::Chore* chore) {
  const Moment moment = chore != nullptr
                            ? Moment(leg.start.values, chore->iteration, chore->place)
                            : Moment(leg.start.values, leg.cursor.iteration(), leg.place);
  Block told(plan_.decomposition_in(chore != nullptr ? chore->window : leg.cursor.window), block.id,
             block.round, moment);
  told.set_sink(&emitter_);
  return told;
}

[[gnu::flatten]] inline void Worker::post(Letter&& letter) {
  Resident* local = residents_.find(letter.to);
  if (local == nullptr) return add_to(outgoing_, std::move(letter));
  if (!journey_->log.awaiting() || !is_replayed(letter)) deliver(*local, std::move(letter));
}

void Worker::add_to(Batches& batches, Letter&& letter) const {
  batches[view_->placement.find(letter.to).worker].add(std::move(letter));
}

void Worker::deliver(Resident& block, Letter&& letter) {
  if (letter.round < block.round) return raise_doubt("letter-unexpected");
  const bool is_current = letter.round == block.round;
  block.mailbox.put(std::move(letter), block.round);
  if (is_current && block.phase == Phase::sent && block.has_its_letters()) {
    residents_.wake(block, /*first=*/!block.data.carried.empty());
  }
}

void Worker::on_peer_message(PeerMessage message) {
  if (!view_ || message.epoch > view_->epoch) {
    from_later_epochs_.push_back(std::move(message));
    return;
  }
  if (halted()) return;
  if (auto* letters = std::get_if<Letters>(&message.body)) {
    on_letters(message.epoch, message.from, letters->open());
  } else if (message.epoch < view_->epoch) {
    // The tree has changed, and everyone asks again.
  } else if (const auto* wanted = std::get_if<ValueWanted>(&message.body)) {
    if (!journey_->values.on_wanted(message.from, *wanted)) raise_doubt("value-forgotten");
  } else {
    const auto& given = std::get<ValueGiven>(message.body);
    const bool is_as_before = journey_->values.on_given(given);
    if (given.is_last) on_value(is_as_before);
  }
}

// A letter outlives its epoch, but not the restoring of its sender or its receiver.
void Worker::on_letters(Epoch epoch, WorkerId from, std::vector<Letter> letters) {
  const auto is_restored = [&](BlockId block) {
    return view_->placement.find(block).since > epoch;
  };
  for (Letter& letter : letters) {
    if (epoch < view_->epoch && (is_restored(letter.from) || is_restored(letter.to))) continue;
    if (journey_->log.awaiting() && is_replayed(letter)) continue;
    if (from.machine != self_.machine) journey_->log.on_received(letter);
    Resident* block = residents_.find(letter.to);
    BW_REQUIRE(block != nullptr);
    deliver(*block, std::move(letter));
  }
}

void Worker::send_letters() {
  for (auto& [worker, letters] : outgoing_) {
    if (worker.machine != self_.machine) journey_->log.on_sent(letters);
    host_.throttle(is_throttled(letters.last_round()));
    send_to(worker, std::move(letters));
  }
  outgoing_.clear();
}

void Worker::send_to(WorkerId worker, PeerMessage::Body body) {
  if (std::holds_alternative<ValueGiven>(body)) host_.throttle(false);
  host_.send(view_->member(worker.machine), worker.slot, {view_->epoch, self_, std::move(body)});
}

std::optional<Time> Worker::flush() {
  if (!view_) return std::nullopt;
  send_letters();
  if (!halted()) trim_history();
  const std::optional<Time> wake = report();
  return is_blocked() ? std::min(*spiller_.blocked_until(), wake.value_or(Time::max())) : wake;
}

}  // namespace bw
