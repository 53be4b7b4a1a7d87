#include "protocol/node/holder_sign.hpp"

namespace bw {

bool HolderSign::is_awaited(const std::set<Hash>& holds) const {
  const CoordinatorStatus& status = ledger_.coordinator_status();
  const std::shared_ptr<const Commit>& commit = ledger_.record().commit;
  return status.redo_in && commit &&
         std::ranges::any_of(missing_parts(status, *commit),
                             [&](const Shard* part) { return holds.contains(part->manifest); });
}

// A paused job waits only for holders, so others must not put off its redo.
bool HolderSign::is_missed_with_most_others() const {
  const CoordinatorStatus& status = ledger_.coordinator_status();
  const std::shared_ptr<const View>& view = ledger_.record().view;
  const auto is_self = [&](const Member& one) {
    return one.alive && one.node.instance == context_.self.instance;
  };
  return view && status.sequence > 0 &&
         (status.state == JobState::running || status.state == JobState::recovering) &&
         2 * std::size_t{status.heard} < view->count_alive() &&
         std::ranges::any_of(view->members, is_self);
}

// Hundreds of holders may be cut off together. They take turns, and one sign does for all.
void HolderSign::tick(bool misses_coordinator, const std::set<Hash>& holds) {
  const Record& record = ledger_.record();
  const bool has_any_signed =
      std::exchange(signs_seen_, record.holder_signs) != record.holder_signs;
  // The election reads the ledger only near the end of the failure timeout, which may be far longer
  // than the wait before a redo.
  if (misses_coordinator && record.view && context_.settings.on_loss == OnLoss::redo)
    ledger_.refresh(Timeouts::holder_sign_interval);
  if (!misses_coordinator || !(is_awaited(holds) || is_missed_with_most_others()))
    return due_at_.reset();
  const Duration turn =
      Timeouts::turn_of(context_.self.instance.value % context_.settings.machines);
  if (!due_at_) due_at_ = context_.now + turn;
  if (has_any_signed) due_at_ = context_.now + Timeouts::holder_sign_interval + turn;
  if (context_.now < *due_at_ || !ledger_.can_propose()) return;
  due_at_ = context_.now + Timeouts::ledger_retry;
  Record next = record;
  ++next.holder_signs;
  const std::string what = is_awaited(holds) ? "holds what the job is paused for" : "is alive";
  ledger_.propose(std::move(next), {{Event::holder_sign, "this machine " + what +
                                                             ", but cannot reach the coordinator " +
                                                             record.view->coordinator.name}});
}

}  // namespace bw
