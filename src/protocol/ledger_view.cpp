#include "protocol/ledger_view.hpp"

#include <fmt/format.h>

#include "base/require.hpp"
#include "protocol/invariants.hpp"
#include "protocol/launches.hpp"

namespace bw {

// Another node may be further behind than this machine's last process was. Only the ledger can show
// that the ledger has gone back, and a node that has no record reads it.
void LedgerView::learn(Record record) {
  if (record_.view || !marker_.is_ahead_of(record)) learn(std::move(record), {});
}

void LedgerView::learn(Record record, Notes notes) {
  if (record.version <= record_.version) return note(std::move(notes));
  if (record.fingerprint != context_.settings.fingerprint) {
    return context_.host.refuse(
        {OutcomeKind::other_job,
         "the ledger belongs to a job with another program, plan, input or secret"});
  }
  if (record.has_second_plan && !context_.settings.has_second_plan)
    return context_.host.refuse({OutcomeKind::bad_input, refusal_of_first_plan()});
  // This node was started after the ledger had turned to the second plan, so that is an old record.
  if (record.has_second_plan != context_.settings.has_second_plan) return;
  const std::optional<RunId> own = record_.view ? record_.run : context_.host.stored_run();
  if (own && record.run != own) return refuse_other_run();
  if (marker_.is_ahead_of(record) || (record_.view && !can_follow(record, record_)))
    return refuse_lost_commit();
  // Its program may have read the very files or settings for whose sake the work was dropped.
  const bool is_of_dropped_launch =
      !context_.plan.is_closed() && record.fresh_starts > context_.settings.ticket.fresh_starts;
  if (is_of_dropped_launch || (record_.view && record.fresh_starts != record_.fresh_starts)) {
    return context_.host.refuse(
        {OutcomeKind::failed,
         "--from-start on another machine has dropped what this one was doing; to join the new "
         "start, run `blockwork resume --from-start` here too"});
  }
  if (!record_.view) context_.host.store().dedicate(record.run);
  if (!record_.view || record.view->coordinator.instance != record_.view->coordinator.instance)
    status_ = {};
  // A new epoch shows that its coordinator lives, and the status of that epoch comes only later.
  if (!record_.view || record.view->epoch != record_.view->epoch) {
    status_seen_at_.reset();
    status_stalled_for_ = {};
  }
  // A job of which a holder has just given a sign is not deserted. Nor is one that any other node
  // has changed: a member reads no status while it gets replies, and may be handed the role.
  const bool is_own_takeover = record.version == record_.version + 1 &&
                               record.view->coordinator.instance == context_.self.instance;
  if (record_.view && (record.holder_signs != record_.holder_signs || !is_own_takeover))
    first_written_at_ = Duration::min();
  if (write_ == Write::unsure) write_ = Write::idle;
  failed_swaps_ = 0;
  proposals_.clear();
  marker_.on_record(record_, record);
  note(std::move(notes));
  changed_(std::exchange(record_, std::move(record)));
}

void LedgerView::note(Notes notes) {
  for (Note& one : notes) {
    if (one.event == Event::commit) {
      marker_.note_commit(std::move(one.detail));
    } else {
      context_.host.note(one.event, one.detail);
    }
  }
}

void LedgerView::refuse_lost_commit() {
  context_.host.refuse(
      {OutcomeKind::failed,
       "the ledger has gone back: it lacks a commit that it had acknowledged; put the right one in "
       "its place, or drop what was saved with: blockwork resume --from-start"});
}

bool LedgerView::refuses_writes() const {
  constexpr int min_failed_swaps = 3;
  return failed_swaps_ >= min_failed_swaps &&
         context_.now - swap_failed_at_ < 3 * Timeouts::ledger_call;
}

// Another run's records would make garbage of this machine's replicas.
void LedgerView::refuse_other_run() {
  context_.host.refuse(
      {OutcomeKind::failed,
       "the ledger has gone back: it does not hold the run of which this machine has replicas; put "
       "the right one in its place, or drop them with: blockwork resume --from-start"});
}

void LedgerView::refresh(Duration age) {
  if (reading_ || (asked_at_ && context_.now - *asked_at_ < age)) return;
  reading_ = true;
  asked_at_ = context_.now;
  const std::uint64_t known = record_.version;
  context_.host.ledger().read(known, [this, known](std::optional<Ledger::Entry> entry) {
    reading_ = false;
    unreachable_ = !entry;
    context_.advance_clock();
    if (entry) return on_entry(*entry, *asked_at_, known);
    context_.host.note(Event::ledger_unreachable, "the ledger does not answer");
    // The coordinator may be unable to reach the ledger too, so its status proves nothing for now.
    status_seen_at_.reset();
    status_stalled_for_ = {};
  });
}

void LedgerView::on_entry(const Ledger::Entry& entry, Time asked_at, std::uint64_t known) {
  if (entry.version < known) {
    return context_.host.refuse(
        {OutcomeKind::failed,
         fmt::format("the ledger has gone back from version {} to {}: it lost writes that it had "
                     "acknowledged, and cannot be trusted",
                     known, entry.version)});
  }
  if (entry.version == 0 && context_.host.stored_run()) return refuse_other_run();
  read_at_ = asked_at;
  if (write_ == Write::unsure) write_ = Write::idle;
  if (entry.version > record_.version) {
    Record record;
    try {
      record = decode_record(entry.record);
      if (record.version != entry.version) throw Malformed("it is not the version it claims to be");
    } catch (const Malformed& error) {
      return context_.host.refuse(
          {OutcomeKind::failed,
           fmt::format("the ledger's record cannot be read: {}. If another version of Blockwork "
                       "wrote it, only that can resume its job",
                       error.what())});
    }
    const std::shared_ptr<Proposal> own = find_proposal(entry.record);
    learn(std::move(record), own ? std::exchange(own->notes, {}) : Notes());
  }
  if (record_.view) on_status(entry.coordinator_status, asked_at);
}

void LedgerView::on_status(const Bytes& bytes, Time asked_at) {
  CoordinatorStatus coordinator_status = status_;
  try {
    if (!bytes.empty()) {
      coordinator_status = from_bytes<CoordinatorStatus>(bytes);
      checkpoint_history_ = coordinator_status.checkpoints;
      away_ = coordinator_status.away;
      under_way_at_ = coordinator_status.under_way_at;
      last_written_at_ = coordinator_status.written_at;
      // A later epoch shows that some node has reached the ledger since this status was written.
      const bool is_last_sign = coordinator_status.epoch >= record_.view->epoch;
      if (!first_written_at_) first_written_at_ = is_last_sign ? last_written_at_ : Duration::min();
    }
  } catch (const Malformed&) {
    context_.host.note(Event::status_malformed, "the coordinator's status cannot be read");
  }
  // A status from an older epoch may have been written by a coordinator that has been replaced.
  const bool beats = coordinator_status.epoch >= record_.view->epoch &&
                     (coordinator_status.epoch != status_.epoch ||
                      coordinator_status.sequence != status_.sequence);
  if (beats) status_ = std::move(coordinator_status);
  if ((beats && !status_.cannot_write) || !status_seen_at_) status_seen_at_ = context_.now;
  status_stalled_for_ = asked_at - *status_seen_at_;
}

std::optional<Time> LedgerView::deserted_since() const {
  if (first_written_at_ != last_written_at_) return std::nullopt;
  const Duration age = context_.host.calendar_time() - last_written_at_;
  if (age <= context_.host.now() - started_at_) return std::nullopt;
  // A later one may still be on its way to the ledger.
  if (age <= Timeouts::status_interval + Timeouts::ledger_call) return context_.now;
  // Its writer may have lived, and committed, until the next was due.
  return context_.now - age + Timeouts::status_interval;
}

std::shared_ptr<LedgerView::Proposal> LedgerView::find_proposal(const Bytes& record) const {
  const auto found = std::ranges::find(proposals_, record.text(),
                                       [](const auto& one) { return one->record.text(); });
  return found == proposals_.end() ? nullptr : *found;
}

// Two tries at the very same record share their notes, so that those are logged once.
std::shared_ptr<LedgerView::Proposal> LedgerView::remember_proposal(Bytes record, Notes notes) {
  constexpr std::size_t max_proposals = 16;
  if (std::shared_ptr<Proposal> same = find_proposal(record)) return same;
  if (proposals_.size() == max_proposals) proposals_.pop_front();
  return proposals_.emplace_back(
      std::make_shared<Proposal>(Proposal{std::move(record), std::move(notes)}));
}

void LedgerView::propose(Record next, Notes notes) {
  BW_REQUIRE(can_propose());
  require_valid_successor(record_, next, context_.block_count(), context_.plan.slide.has_value());
  write_ = Write::in_flight;
  next.version = record_.version + 1;
  if (next.counters.commits != record_.counters.commits || next.is_done() ||
      next.lineage.number != record_.lineage.number)
    next.lineage.add_save(context_.self.instance.value);
  const std::shared_ptr<Proposal> proposal = remember_proposal(to_bytes(next), std::move(notes));
  context_.host.ledger().compare_and_swap(
      record_.version, proposal->record, [this, next, proposal](Ledger::CasResult result) {
        write_ = Write::idle;
        context_.advance_clock();
        if (result == Ledger::CasResult::won)
          return learn(next, std::exchange(proposal->notes, {}));
        context_.host.note(result == Ledger::CasResult::lost ? Event::cas_lost : Event::cas_unknown,
                           "");
        if (record_.version < next.version) {
          write_ = Write::unsure;
          ++failed_swaps_;
          swap_failed_at_ = context_.now;
        }
        refresh({});
      });
}

}  // namespace bw
