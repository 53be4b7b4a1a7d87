#include "protocol/segments/segment_table.hpp"

#include "base/require.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

bool has_lost_a_helper(const AttemptReport& report, const View& view) {
  return std::ranges::any_of(report.helpers, [&](const auto& helper) {
    const Member& member = view.member(helper.first);
    return !member.alive || member.worker_group.incarnation != helper.second;
  });
}

bool is_lost(const SegmentTable::Attempt& attempt, const std::vector<bool>& is_gone) {
  return is_gone[attempt.machine.value] ||
         std::ranges::any_of(attempt.report.helpers,
                             [&](const auto& helper) { return is_gone[helper.first.value]; });
}

}  // namespace

void SegmentTable::accept_anew(const Record& record) {
  frontier_ = committed_windows(record);
  edge_ = record.commit ? record.commit->edge : Edge();
  epoch_ = record.view->epoch;
  accepted_.clear();
  with_reserves_.clear();
  absorbed_.clear();
}

void SegmentTable::on_record(const Record& before, const Record& after) {
  const std::int64_t committed = committed_windows(after);
  segments_.erase(segments_.begin(), segments_.lower_bound(committed));
  with_reserves_.erase(with_reserves_.begin(), with_reserves_.lower_bound(committed));
  for (auto& [machine, attempts] : accepted_) {
    while (!attempts.empty() && attempts.front().first < committed) attempts.pop_front();
  }
  std::erase_if(accepted_, [](const auto& entry) { return entry.second.empty(); });
  BW_REQUIRE(frontier_ >= committed || after.view->epoch != epoch_);
  if (after.view->epoch == epoch_) return;

  accept_anew(after);
  // Another coordinator may have come and gone in between, and have committed other segments.
  if (before.view->rolled_back != after.view->rolled_back || !segments_.contains(committed))
    segments_.clear();
  std::vector<bool> is_gone;
  for (const Member& was : before.view->members) {
    const Member& is = after.view->members[is_gone.size()];
    is_gone.push_back(!is.alive || is.worker_group.incarnation != was.worker_group.incarnation);
  }
  for (auto& [first, segment] : segments_) {
    std::erase_if(segment.attempts, [&](const Attempt& one) { return is_lost(one, is_gone); });
    for (Attempt& attempt : segment.attempts) attempt.is_reported = false;
  }
}

// Attempts that overlap without being of the same segment come from different coordinators, and
// only one of them is kept. A team's attempt is kept only if it is computed, since some of its
// machines may never have heard of it.
void SegmentTable::adopt(const ClusterSnapshot& cluster) {
  BW_REQUIRE(segments_.empty());
  std::vector<Attempt> found;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    for (const AttemptReport& report : heartbeat.slide.attempts) {
      if (has_lost_a_helper(report, cluster.view)) continue;
      if (report.helpers.empty() || report.stage >= AttemptReport::Stage::computed)
        found.push_back({machine, {}, report, false, cluster.now});
    }
  }
  std::ranges::stable_sort(found, {}, [](const Attempt& one) {
    return std::pair(one.report.first, !one.is_computed());
  });
  for (const Attempt& attempt : found) {
    const AttemptReport& report = attempt.report;
    if (report.first > end()) {
      // Its windows may be long, or each need a team.
      const std::int64_t length = report.end - report.first;
      while (report.first > end()) add_segment(std::min(end() + length, report.first));
    }
    if (report.first == end()) add_segment(report.end);
    const auto segment = segments_.find(report.first);
    if (segment != segments_.end() && segment->second.end == report.end)
      segment->second.attempts.push_back(attempt);
  }
}

void SegmentTable::absorb(const ClusterSnapshot& cluster) {
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (std::exchange(absorbed_[machine], heartbeat.serial) == heartbeat.serial) continue;
    for (const AttemptReport& report : heartbeat.slide.attempts) {
      const auto segment = segments_.find(report.first);
      if (segment == segments_.end()) continue;
      std::vector<Attempt>& attempts = segment->second.attempts;
      const auto attempt =
          std::ranges::find(attempts, report.id, [](const Attempt& one) { return one.report.id; });
      if (attempt == attempts.end()) continue;
      if (report.first < frontier_ && attempt == attempts.begin()) continue;
      BW_REQUIRE(attempt->machine == machine);
      if (std::exchange(attempt->report, report) != report) attempt->changed_at = cluster.now;
      attempt->is_reported = true;
      if (attempt->is_computed()) attempt->team.clear();
      if (report.stage == AttemptReport::Stage::spoiled) attempts.erase(attempt);
    }
  }
}

// Only a current heartbeat has been absorbed, and so shows what had been begun at the notice.
void SegmentTable::withdraw_from_leavers(const ClusterSnapshot& cluster) {
  std::set<MachineId> leaving;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (heartbeat.leaving) leaving.insert(machine);
  }
  if (leaving.empty()) return;
  for (auto at = segments_.lower_bound(frontier_); at != segments_.end(); ++at) {
    const bool is_kept = std::ranges::any_of(at->second.attempts, [&](const Attempt& one) {
      return one.report.can_donate && !cluster.is_leaving(one.machine);
    });
    std::erase_if(at->second.attempts, [&](const Attempt& one) {
      const bool is_queued = one.report.stage == AttemptReport::Stage::queued && one.team.empty();
      return (is_queued || (is_kept && one.report.can_donate)) && leaving.contains(one.machine);
    });
  }
}

void SegmentTable::add_segment(std::int64_t end) {
  BW_REQUIRE(end > this->end());
  segments_.emplace_hint(segments_.end(), this->end(), Segment{end, segments_made_++});
}

void SegmentTable::add_attempt(std::int64_t first, MachineId machine, std::vector<WorkerId> team,
                               const ClusterSnapshot& cluster) {
  Segment& segment = segments_.at(first);
  BW_REQUIRE((first >= frontier_ || team.empty()) &&
             std::ranges::count(segment.attempts, machine, &Attempt::machine) == 0);
  if (first < frontier_) with_reserves_.insert(first);
  const AttemptId id(std::uint64_t{epoch_.value} << 32 | ++attempts_dealt_);
  AttemptReport report{
      .id = id, .first = first, .end = segment.end, .helpers = helpers_in(team, cluster.view)};
  segment.attempts.push_back({machine, std::move(team), std::move(report), false, cluster.now});
}

bool SegmentTable::accept_next(const ClusterSnapshot& cluster) {
  const auto segment = segments_.find(frontier_);
  if (segment == segments_.end()) return false;
  std::vector<Attempt>& attempts = segment->second.attempts;
  const auto winner = std::ranges::find_if(attempts, [&](const Attempt& one) {
    return one.is_reported && one.is_finished() && one.report.took == edge_ &&
           cluster.replicas.peer(one.machine) != nullptr;
  });
  if (winner == attempts.end()) return false;
  attempts = {*winner};
  attempts.front().report.can_donate = false;
  accepted_[attempts.front().machine].push_back(attempts.front().report);
  edge_ = attempts.front().report.gives;
  frontier_ = segment->second.end;
  advanced_at_ = cluster.now;
  return true;
}

std::vector<const SegmentTable::Attempt*> SegmentTable::reserves() const {
  std::vector<const Attempt*> found;
  for (const std::int64_t first : with_reserves_) {
    for (const Attempt& attempt : std::span(segments_.at(first).attempts).subspan(1))
      found.push_back(&attempt);
  }
  return found;
}

bool SegmentTable::has_mismatch() const {
  const auto segment = segments_.find(frontier_);
  return segment != segments_.end() &&
         std::ranges::any_of(segment->second.attempts, [&](const Attempt& one) {
           return one.is_finished() && one.report.took != edge_;
         });
}

const SegmentTable::Attempt* SegmentTable::last_accepted() const {
  const auto next = segments_.lower_bound(frontier_);
  return next == segments_.begin() ? nullptr : &std::prev(next)->second.attempts.front();
}

bool SegmentTable::has_only_duplicates_on(const std::vector<bool>& machines) const {
  const auto stays = [&](const Attempt& one) { return !is_lost(one, machines); };
  return std::ranges::all_of(segments_, [&](const auto& entry) {
    const auto& attempts = entry.second.attempts;
    return std::ranges::all_of(attempts, [&](const Attempt& one) {
      return stays(one) || (!one.is_computed() && std::ranges::any_of(attempts, stays));
    });
  });
}

bool SegmentTable::has_attempt_on(const std::vector<bool>& machines) const {
  return std::ranges::any_of(segments_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.attempts,
                               [&](const Attempt& one) { return is_lost(one, machines); });
  });
}

}  // namespace bw
