#include "protocol/segments/dealer.hpp"

#include "protocol/coordinator/hang_detector.hpp"
#include "protocol/segments/dealing.hpp"
#include "protocol/segments/lanes.hpp"
#include "protocol/segments/scan_plan.hpp"

namespace bw {
namespace {

// The first of a machine's accepted attempts whose pieces its heartbeat does not count.
auto first_unlisted(const ClusterSnapshot& cluster, MachineId machine,
                    const std::deque<AttemptReport>& accepted) {
  const Heartbeat* heartbeat = cluster.current_heartbeat(cluster.view.member(machine));
  const std::int64_t listed = heartbeat != nullptr ? heartbeat->slide.listed_through : 0;
  return std::ranges::upper_bound(accepted, listed, {}, &AttemptReport::end);
}

std::int64_t end_of_reported_attempts(const ClusterSnapshot& cluster) {
  std::int64_t end = 0;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    for (const AttemptReport& report : heartbeat.slide.attempts) end = std::max(end, report.end);
  }
  return end;
}

// They are computed and joined. Their carries come only once they are open.
void add_reserves(const SegmentTable& table, const Hands& hands, std::vector<Deal>& deals) {
  for (const SegmentTable::Attempt* reserve : table.reserves()) {
    const AttemptReport& report = reserve->report;
    DealtAttempt dealt{.id = report.id, .first = report.first, .end = report.end};
    if (const auto at = table.segments().find(report.first); at != table.segments().begin()) {
      for (const SegmentTable::Attempt& before : std::prev(at)->second.attempts) {
        if (!dealt.predecessor && hands.is_alive(before)) dealt.predecessor = before.machine;
      }
    }
    deals[reserve->machine.value].attempts.push_back(std::move(dealt));
  }
}

}  // namespace

Dealer::Dealer(Host& host, const Record& record, ReplicaPlanner& replicas,
               const OutputDriver& output)
    : host_(host),
      table_(record),
      committer_(host, replicas, output),
      knows_all_attempts_(!record.view->started()),
      blocks_moved_(record.counters.blocks_moved),
      position_{Round(table_.frontier())} {}

void Dealer::on_record(const Record& before, const Record& after) {
  if (!before.view || before.generation == after.generation) return;
  table_.on_record(before, after);
  committer_.on_record(before, after);
  deals_.clear();
  rests_until_ = {};
  checks_asked_at_.reset();
  has_lost_its_seam_ = false;
  if (after.view->rolled_back == after.view->epoch && before.view->epoch != after.view->epoch) {
    knows_all_attempts_ = true;
    scan_from_ = 0;
  }
}

void Dealer::update(const ClusterSnapshot& cluster, const Burdens& burdens,
                    const CheckpointHistory& history) {
  const Record& record = cluster.record;
  if (!cluster.view.started() || record.start_over || record.outcome || cluster.now < rests_until_)
    return;
  if (!knows_all_attempts_) {
    ever_dealt_ = std::max(ever_dealt_, end_of_reported_attempts(cluster));
    if (!cluster.total) return measure(cluster);
    table_.adopt(cluster);
    knows_all_attempts_ = true;
  }
  table_.absorb(cluster);
  if (cluster.goes_on) table_.withdraw_from_leavers(cluster);
  accept(cluster);
  committer_.consider(cluster, table_, history);

  Hands hands(cluster, table_, burdens);
  blocks_moved_ += deal_lost_segments(cluster, table_, hands) * cluster.block_count();
  deal_donations(cluster, table_, hands, host_);
  const std::int64_t first_new = table_.end();
  // If all leave, they read no more input than their last commit needs.
  const bool do_all_leave = !cluster.goes_on && cluster.is_any_leaving;
  if (!do_all_leave || table_.segments().empty()) deal_new_segments(cluster, table_, hands);
  // After a rollback, or under a new coordinator, those may have been dealt before.
  blocks_moved_ +=
      (std::clamp(ever_dealt_, first_new, table_.end()) - first_new) * cluster.block_count();
  ever_dealt_ = std::max(ever_dealt_, table_.end());
  blocks_moved_ += deal_duplicates(cluster, table_, hands, host_) * cluster.block_count();
  write_deals(cluster, hands);
  measure(cluster);

  const Duration rest = Timeouts::rest_per_open_segment * std::ranges::distance(table_.open());
  if (rest > Timeouts::tick) rests_until_ = cluster.now + rest;
}

void Dealer::accept(const ClusterSnapshot& cluster) {
  while (!PrefixCommitter::holds_back(cluster, table_) && table_.accept_next(cluster)) {
  }
  if (table_.frontier() >= scan_from_ && table_.has_mismatch()) scan_from_ = table_.end();
  const SegmentTable::Attempt* last = table_.last_accepted();
  has_lost_its_seam_ = last != nullptr && last->report.is_trimmed && cluster.total &&
                       cluster.absences.silent.empty();
}

void Dealer::write_deals(const ClusterSnapshot& cluster, Hands& hands) {
  const std::int64_t total = cluster.plan.decomposition.window_count();
  std::vector<Deal> deals;
  for (const Member& member : cluster.view.members) {
    deals.push_back(
        {.incarnation = member.worker_group.incarnation, .is_last = table_.frontier() == total});
  }
  add_accepted(cluster, deals);
  add_reserves(table_, hands, deals);
  add_open(cluster, hands, deals);
  for (const Hand& hand : hands.all()) {
    const auto share = static_cast<std::int64_t>(std::ceil(hands.fair_share(hand)));
    deals[hand.machine.value].windows_to_come =
        hand.cores > 1 ? std::min({share, total - table_.end(), hand.cores}) : 0;
  }
  const auto& checkpoint = committer_.checkpoint();
  if (checkpoint) deals[checkpoint->saver.value].save_at = checkpoint->end;
  if (checkpoint || table_.frontier() == total) {
    const std::int64_t end = checkpoint ? checkpoint->end : total;
    for (const MachineId machine : readers_before(end)) deals[machine.value].check_through = end;
    if (!checks_asked_at_) checks_asked_at_ = cluster.now;
  }

  // A reply is sent at once if its deal is another object than before.
  deals_.resize(deals.size());
  for (std::size_t i = 0; i < deals.size(); ++i) {
    if (!deals_[i] || *deals_[i] != deals[i])
      deals_[i] = std::make_shared<Deal>(std::move(deals[i]));
  }
}

void Dealer::add_accepted(const ClusterSnapshot& cluster, std::vector<Deal>& deals) const {
  for (const auto& [machine, accepted] : table_.accepted()) {
    for (auto one = first_unlisted(cluster, machine, accepted); one != accepted.end(); ++one) {
      deals[machine.value].attempts.push_back(
          {.id = one->id, .first = one->first, .end = one->end, .is_accepted = true});
    }
  }
}

// Of several attempts at a segment, the others take their values from the one that is furthest.
void Dealer::add_open(const ClusterSnapshot& cluster, const Hands& hands,
                      std::vector<Deal>& deals) {
  const auto leader_of = [&](const SegmentTable::Segment& segment) -> std::optional<MachineId> {
    if (segment.attempts.empty() || !cluster.plan.slide->join) return std::nullopt;
    return std::ranges::max_element(segment.attempts, {},
                                    [&](const SegmentTable::Attempt& one) {
                                      return std::pair(hands.is_alive(one), one.is_computed());
                                    })
        ->machine;
  };
  std::vector<ScanSegment> scanned;
  for (const auto& [first, segment] : table_.open()) {
    const std::optional<MachineId> leader = leader_of(segment);
    if (!leader || table_.frontier() < scan_from_) break;
    scanned.push_back({first, segment.number, *leader});
  }
  const std::vector<ScanPart> parts = plan_scan(scanned);

  std::size_t index = 0;
  std::optional<MachineId> predecessor;
  if (const SegmentTable::Attempt* last = table_.last_accepted()) predecessor = last->machine;
  for (const auto& [first, segment] : table_.open()) {
    for (const SegmentTable::Attempt& attempt : segment.attempts) {
      DealtAttempt dealt{attempt.report.id, first, segment.end, attempt.team};
      for (const auto& [helper, incarnation] : attempt.report.helpers) {
        if (!attempt.is_computed()) deals[helper.value].attempts.push_back(dealt);
      }
      dealt.predecessor = predecessor;
      if (!attempt.is_computed() && attempt.team.empty())
        dealt.donor = donor_of(cluster, hands, segment);
      if (index == 0) dealt.must_take = table_.edge();
      if (index < parts.size()) dealt.scan = parts[index];
      if (attempt.is_finished()) dealt.scan.carry.clear();
      deals[attempt.machine.value].attempts.push_back(std::move(dealt));
    }
    predecessor = leader_of(segment);
    ++index;
  }
}

// Each machine may have its own copy of the input.
std::set<MachineId> Dealer::readers_before(std::int64_t end) const {
  std::set<MachineId> readers;
  for (const auto& [machine, accepted] : table_.accepted()) {
    for (auto one = accepted.begin(); one != accepted.end() && one->first < end; ++one) {
      readers.insert(readers.end(), machine);
      for (const auto& [helper, incarnation] : one->helpers) readers.insert(helper);
    }
  }
  return readers;
}

// A new epoch accepts everything again, which is not shown as a setback.
void Dealer::measure(const ClusterSnapshot& cluster) {
  std::int64_t computed = table_.frontier();
  for (const auto& [first, segment] : table_.open()) {
    std::uint32_t most = 0;
    for (const auto& attempt : segment.attempts) most = std::max(most, attempt.report.computed);
    computed += most;
  }
  position_ = {
      std::max(Round(table_.frontier()), cluster.total ? Round() : position_.round),
      static_cast<float>(computed) / static_cast<float>(cluster.plan.decomposition.window_count())};
}

std::shared_ptr<const Deal> Dealer::deal_of(MachineId machine) const {
  return machine.value < deals_.size() ? deals_[machine.value] : nullptr;
}

Round Dealer::round_to_commit() const {
  return is_checkpoint_open() ? Round(committer_.checkpoint()->end) : every_round;
}

Round Dealer::listed_through(const ClusterSnapshot& cluster) const {
  std::int64_t end = table_.frontier();
  for (const auto& [machine, accepted] : table_.accepted()) {
    const auto unlisted = first_unlisted(cluster, machine, accepted);
    if (unlisted != accepted.end()) end = std::min(end, unlisted->first);
  }
  return Round(end);
}

std::optional<MachineId> Dealer::find_hung_reader(const ClusterSnapshot& cluster) const {
  constexpr Duration patience = 2 * Timeouts::long_callback;
  if (!checks_asked_at_ || cluster.now - *checks_asked_at_ < patience) return std::nullopt;
  std::vector<CallbackSample> samples;
  std::set<MachineId> awaited;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    samples.push_back(
        {machine, heartbeat.node.name, &heartbeat.callbacks, heartbeat.slide.is_computing});
    const std::shared_ptr<const Deal> deal = deal_of(machine);
    if (deal && deal->check_through && deal->check_through != heartbeat.slide.checked_through)
      awaited.insert(machine);
  }
  const auto is_awaited = [&](const Capacity& one) { return awaited.contains(one.machine); };
  if (std::ranges::all_of(capacities(cluster, cluster.view, cluster.record.health, {}), is_awaited))
    return std::nullopt;  // No other machine could take the work.
  for (const LongCall& call :
       find_long_calls(samples, cluster.record.health, cluster.standings, cluster.now)) {
    // The comparison itself may be long. It looks like the loading of the first uncommitted window.
    const CallSite& site = call.callback.site;
    const bool may_compare = site.step == CallSite::loading &&
                             site.round == round_of_window(committed_windows(cluster.record));
    if (awaited.contains(call.machine) && call.is_outlier &&
        Seconds(call.callback.seconds) > patience && site.round <= Round(table_.frontier()) &&
        !may_compare)
      return call.machine;
  }
  return std::nullopt;
}

std::optional<EpochChange> Dealer::evict_slow_machines(const ClusterSnapshot& cluster) const {
  const std::optional<MachineId> hung = find_hung_reader(cluster);
  if (!cluster.total ||
      (!hung && cluster.standings.count(Incident::Kind::slow_io, cluster.now) == 0) ||
      cluster.settings.recovery == Recovery::rollback || !cluster.absences.silent.empty() ||
      cluster.is_commit_at_risk())
    return std::nullopt;
  EpochChange change(cluster.record);
  change.kind = EpochChange::Kind::move;
  if (hung) {
    change.evict(*hung, "hangs in a window that is already finished");
    return change;
  }
  const std::vector<Capacity> best = capacities(cluster, cluster.view, cluster.record.health, {});
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (heartbeat.progress.slowest &&
        cluster.standings.has_slow_io(heartbeat.node.name, cluster.now) &&
        std::ranges::count(best, machine, &Capacity::machine) == 0)
      change.evict(machine, "has a slow link or disk");
  }
  return change.is_needed() ? std::optional(std::move(change)) : std::nullopt;
}

std::int64_t Dealer::count_computed_only_on(const std::vector<bool>& machines) const {
  std::int64_t count = 0;
  for (const auto& [first, segment] : table_.segments()) {
    std::int64_t there = 0;
    std::int64_t elsewhere = 0;
    for (const SegmentTable::Attempt& attempt : segment.attempts) {
      std::int64_t& most = machines[attempt.machine.value] ? there : elsewhere;
      most = std::max<std::int64_t>(most, attempt.report.computed);
    }
    count += std::max<std::int64_t>(there - elsewhere, 0);
  }
  return count;
}

std::optional<Record> Dealer::commit(const ClusterSnapshot& cluster) {
  if (!is_checkpoint_open()) return std::nullopt;
  const std::int64_t end = committer_.checkpoint()->end;
  const auto has_checked = [&](MachineId machine) {
    const Heartbeat* heartbeat = cluster.current_heartbeat(cluster.view.member(machine));
    return heartbeat != nullptr && heartbeat->slide.checked_through == end;
  };
  return committer_.advance(cluster, std::ranges::all_of(readers_before(end), has_checked));
}

}  // namespace bw
