#include "protocol/node/holder_sign.hpp"

namespace bw {

bool HolderSign::is_awaited(const std::set<Hash>& holds) const {
  const CoordinatorStatus& status = ledger_.coordinator_status();
  const std::shared_ptr<const Commit>& commit = ledger_.record().commit;
  return status.redo_in && commit &&
         std::ranges::any_of(missing_parts(status, *commit),
                             [&](const Shard* part) { return holds.contains(part->manifest); });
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
  if (!misses_coordinator || !is_awaited(holds)) return due_at_.reset();
  const Duration turn =
      Timeouts::turn_of(context_.self.instance.value % context_.settings.machines);
  if (!due_at_) due_at_ = context_.now + turn;
  if (has_any_signed) due_at_ = context_.now + Timeouts::holder_sign_interval + turn;
  if (context_.now < *due_at_ || !ledger_.can_propose()) return;
  due_at_ = context_.now + Timeouts::ledger_retry;
  Record next = record;
  ++next.holder_signs;
  ledger_.propose(std::move(next), {{Event::holder_sign,
                                     "this machine holds what the job is paused for, but cannot "
                                     "reach the coordinator " +
                                         record.view->coordinator.name}});
}

}  // namespace bw
