#include "protocol/coordinator/loss_policy.hpp"

#include <fmt/format.h>

namespace bw {
namespace {

using Cause = EpochChange::Origin::Cause;

// A job waits for its holders for this share of the time that it would take to do without them.
constexpr double share_of_redo_to_wait = 0.1;

// A copy may have all of its objects and yet be of no use, as when a bit has flipped. The job must
// not return to that for ever.
constexpr std::uint8_t max_times_set_aside = 2;

// The newest commit that is older than the record's and wholly there, or null for the input.
std::shared_ptr<const Commit> fallback_of(const Record& record) {
  const bool is_older =
      record.commit && record.lasting && record.lasting->generation < record.commit->generation;
  return is_older ? record.lasting : nullptr;
}

// Rounds are taken to be equally long. The fewer machines are left, the longer each takes.
Seconds time_to_redo(const ClusterSnapshot& cluster, Seconds run_time) {
  const auto lost = static_cast<double>(cluster.record.commit->round.value);
  const std::shared_ptr<const Commit> fallback = fallback_of(cluster.record);
  const double share =
      fallback ? (lost - static_cast<double>(fallback->round.value)) / std::max(lost, 1.0) : 1;
  const auto machines = static_cast<double>(cluster.view.count_alive());
  return run_time * share * machines / std::max(cluster.detector.count_heard(), 1U);
}

bool may_redo(const ClusterSnapshot& cluster) {
  return cluster.settings.on_loss == OnLoss::redo && cluster.plan.rereadable;
}

bool can_any_member_read_copies(const ClusterSnapshot& cluster, const View& next) {
  return cluster.is_any_present([&](const Heartbeat& one) {
    return one.takes_replicas && !one.store.lasting.folder.has_missed(cluster.record) &&
           next.find_alive(one.incarnation);
  });
}

std::string name_of(const std::shared_ptr<const Commit>& commit) {
  return commit ? fmt::format("round {}", commit->round.value) : "the input";
}

// It counts against a copy only if some machine has tried to read it, and has failed.
std::shared_ptr<const Commit> set_aside_once_more(const ClusterSnapshot& cluster, Commit lasting) {
  const bool has_failed = cluster.is_any_present([&](const Heartbeat& one) {
    return one.store.lasting.has_failed_to_read_copy(cluster.record);
  });
  if (has_failed) ++lasting.copy.times_set_aside;
  if (lasting.copy.times_set_aside > max_times_set_aside) return nullptr;
  return std::make_shared<Commit>(std::move(lasting));
}

}  // namespace

bool lacks_room_for_its_copy(const ClusterSnapshot& cluster) {
  return cluster.record.is_commit_lasting() && !cluster.is_any_present(&Heartbeat::takes_replicas);
}

void LossPolicy::observe(const ClusterSnapshot& cluster, const Situation& situation) {
  const Record& record = cluster.record;
  slowest_ = situation.slowest;
  returned_copy_ = situation.returned_copy;
  const std::pair latest(cluster.view.epoch, record.holder_signs);
  if (std::exchange(seen_, latest).value_or(latest) != latest || !situation.ledger_works ||
      situation.has_holder_answered || (situation.is_paused && lacks_room_for_its_copy(cluster))) {
    silent_since_ = cluster.now;
    deserted_since_.reset();
  }
  time_left_.reset();
  if (!situation.is_paused || !record.commit) return paused_since_.reset();
  if (!paused_since_) paused_since_ = silent_since_ = cluster.now;
  if (may_redo(cluster) && !lacks_room_for_its_copy(cluster))
    time_left_ = std::max(due_at(cluster, situation.run_time) - cluster.now, Duration());
}

// A job that was deserted may only have lost power, and its holders be about to return. So that
// silence counts only if little is at stake, which it is with a lasting copy.
Time LossPolicy::due_at(const ClusterSnapshot& cluster, Seconds run_time) const {
  const Time silent_since =
      fallback_of(cluster.record) ? deserted_since_.value_or(silent_since_) : silent_since_;
  const Seconds worth_waiting = share_of_redo_to_wait * time_to_redo(cluster, run_time);
  return std::max(silent_since + Timeouts::before_redo,
                  *paused_since_ + std::chrono::round<Duration>(worth_waiting));
}

// `blockwork restart` is a redo that does not wait. Any other request is for the input, as is one
// that passes the work to another launch.
void LossPolicy::restart_if_asked(const ClusterSnapshot& cluster, EpochChange& change) {
  const Record& record = cluster.record;
  if (!record.start_over) return;
  const bool may_keep_work = record.start_over == StartOver::on_machines_left &&
                             count_able_to_work(record, change.view) > 0;
  // It then keeps all that the redo would have kept.
  const bool is_redo = may_keep_work && record.commit && may_redo(cluster);
  change.origin = {is_redo ? Cause::loss : Cause::operator_asked,
                   may_keep_work ? fallback_of(record) : nullptr};
}

void LossPolicy::reinstate_if_whole(const ClusterSnapshot& cluster, EpochChange& change) const {
  const Record& record = cluster.record;
  if (record.set_aside.empty() || change.origin || count_able_to_work(record, change.view) == 0)
    return;
  const auto is_ahead = [&](const Commit& one) { return paused_since_ || one.round > slowest_; };
  const auto is_held = [&](const Shard* part) {
    return std::ranges::any_of(part->holders, [&](MachineId holder) {
      const PeerState* peer = cluster.replicas.peer(holder);
      return peer != nullptr && change.view.member(holder).alive &&
             peer->heartbeat->store.set_aside.contains(part->manifest);
    });
  };
  // The one that is furthest ahead comes first.
  const auto whole = std::ranges::find_if(record.set_aside.commits, [&](const auto& one) {
    return is_ahead(*one) && std::ranges::all_of(one->parts(), is_held);
  });
  const std::shared_ptr<const Commit> copied =
      returned_copy_ ? record.set_aside.find_lasting(*returned_copy_) : nullptr;
  if (whole != record.set_aside.commits.end()) {
    change.origin = {Cause::holders_returned, *whole};
    change.roll_back("the holders of a later commit have returned");
  } else if (copied && is_ahead(*copied) && can_any_member_read_copies(cluster, change.view)) {
    // A commit may have gained holders since it was copied.
    const std::shared_ptr<const Commit> same = record.set_aside.find(copied->generation);
    change.origin = {Cause::copy_returned, same ? same : copied};
    change.roll_back("the lasting copy of a later commit is there again");
  }
}

void LossPolicy::redo_if_due(const ClusterSnapshot& cluster, EpochChange& change) const {
  if (time_left_ != Seconds() || count_able_to_work(cluster.record, change.view) == 0) return;
  change.origin = {Cause::loss, fallback_of(cluster.record)};
  change.roll_back("what was lost is computed again");
}

void begin_lineage(const ClusterSnapshot& cluster, const EpochChange::Origin& origin,
                   Record& next) {
  const std::shared_ptr<const Commit> given_up = std::exchange(next.commit, origin.commit);
  if (origin.cause == Cause::copy_returned) {
    next.lasting = next.set_aside.find_lasting(origin.commit->generation);
  } else if (origin.cause == Cause::operator_asked) {
    next.set_aside.commits.clear();
  } else if (origin.cause == Cause::loss) {
    next.set_aside.commits.push_back(cluster.replicas.with_holders(given_up));
  }
  // A lasting commit that is no newer than the origin is one that the origin went on from.
  if (next.lasting && (!next.commit || next.commit->generation < next.lasting->generation)) {
    if (auto kept =
            origin.cause == Cause::loss ? set_aside_once_more(cluster, *next.lasting) : nullptr)
      next.set_aside.lasting.push_back(std::move(kept));
    next.lasting = nullptr;
  }
  if (given_up == next.commit) return;
  ++next.lineage.number;
  next.lineage.first_round.reset();
  if (next.commit) next.lineage.first_round = next.commit->round.value;
  const bool goes_forward =
      origin.cause == Cause::holders_returned || origin.cause == Cause::copy_returned;
  cluster.note_if_recorded(
      goes_forward ? Event::reinstate : Event::redo,
      fmt::format("lineage {} begins from {}, in place of {}", next.lineage.number,
                  name_of(next.commit), name_of(given_up)));
}

void release_if_overtaken(Record& next) {
  const auto is_overtaken = [&](const std::shared_ptr<const Commit>& aside) {
    return next.commit && next.commit->round >= aside->round;
  };
  std::erase_if(next.set_aside.commits, is_overtaken);
  if (next.is_done()) next.set_aside.commits.clear();
  std::erase_if(next.set_aside.lasting, is_overtaken);
  if (next.set_aside.empty()) next.set_aside.lasting.clear();
}

}  // namespace bw
