#include "protocol/node/leader_election.hpp"

#include "protocol/window_schedules.hpp"

namespace bw {
namespace {

// In a job no larger than this, the bootstrap node writes the first record without reading the
// ledger.
constexpr std::uint32_t max_machines_to_bootstrap_unread = 16;
constexpr std::size_t successors = 3;
// A status that has not changed for this long shows that its coordinator has stopped. After the
// first few takeovers in a row, each doubles the time.
constexpr Duration min_stall = 4 * Timeouts::status_interval;
constexpr std::uint32_t free_takeovers = 2;
constexpr std::uint32_t max_doublings = 6;
constexpr std::size_t max_outsiders = 16;
constexpr std::size_t max_holders_polled = 8;

}  // namespace

// Live members that do not flap come first in line, in the order of their ids. All other nodes draw
// their places at random, since before a job begins there may be a thousand of them.
void LeaderElection::on_record() {
  const Record& record = ledger_.record();
  const View& view = *record.view;
  const NodeInfo& self = context_.self;
  std::vector<const NodeInfo*> line;
  for (const Member& member : view.members) {
    if (member.alive && member.node.instance != view.coordinator.instance &&
        !record.health.of(member.node.name).is_flapping())
      line.push_back(&member.node);
  }
  rank_ = std::ranges::find(line, self.name, &NodeInfo::name) - line.begin();
  if (rank_ == line.size()) {
    const std::size_t others = std::max<std::size_t>(context_.settings.machines, rank_ + 1) - rank_;
    rank_ +=
        self.instance.value % others + (record.health.of(self.name).is_flapping() ? others : 0);
  }
  is_in_sample_ = std::ranges::any_of(
      view.sample(), [&](const Member* member) { return member->node.name == self.name; });

  std::vector<NodeInfo> partners;
  for (const NodeInfo* successor : std::span(line).first(std::min(line.size(), successors))) {
    if (view.coordinator.instance == self.instance) partners.push_back(*successor);
    if (successor->instance == self.instance) partners.push_back(view.coordinator);
  }
  prober_.on_view(record.view, std::move(partners));
}

bool LeaderElection::is_successor() const { return rank_ < successors; }

void LeaderElection::on_new_coordinator(bool is_another_machine) {
  if (is_another_machine) ++takeovers_in_a_row_;
  coordinator_since_ = heard_at_ = effective_at_ = context_.now;
  is_paused_ = is_unheard_ = broken_ = false;
  holders_at_.reset();
  polled_at_.clear();
}

void LeaderElection::on_coordinator_heard(const HeartbeatReply& reply) {
  const bool is_own = ledger_.record().view &&
                      ledger_.record().view->coordinator.instance == context_.self.instance;
  is_unheard_ = reply.is_unheard;
  if (!is_own && !misses_coordinator() &&
      context_.now - coordinator_since_ > context_.timeouts().wait_for_members())
    takeovers_in_a_row_ = 0;
  heard_at_ = context_.now;
  if (!reply.ledger_unreachable && !is_unheard_) effective_at_ = context_.now;
  is_paused_ = reply.is_paused;
  // Replies also cross a one-way partition, and then say nothing of what this side has.
  if (is_paused_ || (reply.has_heartbeat && !is_unheard_)) lacked_replicas_ = is_paused_;
  broken_ = false;
}

void LeaderElection::on_answer(const TcpProbe& answer) {
  missing_coordinator_.erase(answer.from);
  if (answer.misses_coordinator) missing_coordinator_[answer.from] = {context_.now, answer.lost};
}

void LeaderElection::tick() {
  const auto& view = ledger_.record().view;
  if (!view) return bootstrap();
  if (view->coordinator.instance == context_.self.instance) return;
  // A restarted coordinator takes its role back at once, unless it keeps restarting. While the job
  // is paused no epoch records its restarts, and there is no hurry either.
  const bool may_be_flapping = ledger_.record().health.of(context_.self.name).is_flapping() ||
                               ledger_.coordinator_status().state == JobState::paused;
  if (view->coordinator.name == context_.self.name &&
      view->coordinator.address == context_.self.address && !may_be_flapping) {
    return take_over(Event::takeover, "it was this machine, before it restarted");
  }
  if (is_paused_ && is_in_sample_) end_pause();
  watch_coordinator();
}

// The status in the ledger is a second witness: while it changes, the coordinator is alive, and it
// may be this node that is cut off.
void LeaderElection::watch_coordinator() {
  const NodeInstanceId coordinator = ledger_.record().view->coordinator.instance;
  const bool is_successor = rank_ < successors;
  const Duration silence = prober_.silence_of(coordinator);
  // A coordinator that cannot reach the ledger can decide nothing, however well it is heard.
  const Duration absence = context_.now - effective_at_;
  // Those before this node get time to act. This keeps a thousand from coming to the ledger at
  // once, and still lets the last of them try within seconds.
  const Duration wait = Timeouts::turn_of(rank_);
  if (!ledger_.record().view->started() && time_since_heard() > Timeouts::report_absence + wait)
    report_absence(wait);
  const Duration timeout =
      broken_ && is_successor
          ? context_.congestion().scaled_for_congestion(context_.timeouts().after_break())
          : context_.heartbeat_timeout();
  const Duration time_left =
      wait + std::min(timeout - absence, context_.scaled_failure_timeout() - silence);
  const bool is_overdue = time_left <= 0s;
  // It takes a while to see that the status has stalled, so reading begins that much sooner.
  const bool is_uneasy = is_successor ? silence > 0s || broken_ || absence > timeout / 2
                                      : time_left <= std::min(min_stall, wait);
  if (!is_uneasy) return;

  ledger_.refresh(Timeouts::tick / 2 + wait / 4);
  const Duration stalled = ledger_.status_stalled_for() - extra_patience();
  const bool is_urgent = is_successor && prober_.is_urgent(coordinator) &&
                         std::min(stalled, time_since_heard()) >= prober_.patience() + wait;
  if (is_urgent || (is_overdue && stalled >= min_stall)) {
    take_over(Event::takeover, "it has stopped writing its status");
  } else if (is_overdue) {
    challenge_other_side(wait);
  }
}

// Takeovers that follow each other show a status that is slow, and not one that has stopped. But a
// coordinator that keeps restarting really does stop, and each of its lives would renew the wait.
Duration LeaderElection::extra_patience() const {
  const Record& record = ledger_.record();
  if (record.health.of(record.view->coordinator.name).is_flapping() &&
      !record.health.of(context_.self.name).is_flapping())
    return {};
  const std::uint32_t doublings =
      std::clamp(takeovers_in_a_row_, free_takeovers, free_takeovers + max_doublings) -
      free_takeovers;
  return back_off(min_stall, doublings) - min_stall;
}

// Before the start, the coordinator has no other way to tell a machine that is cut off from one
// that is not there. It gives the first kind time to challenge it.
void LeaderElection::report_absence(Duration wait) {
  if (is_outsider()) return;
  ledger_.refresh(Timeouts::ledger_read_interval + wait);
  const CoordinatorStatus& status = ledger_.coordinator_status();
  if (status.sequence > 0 && 2 * status.heard < context_.settings.machines) make_address_known();
}

bool LeaderElection::is_here(const NodeInfo& node) const {
  return node.name == context_.self.name && node.address == context_.self.address;
}

bool LeaderElection::is_outsider() const {
  return std::ranges::any_of(ledger_.record().outsiders,
                             [&](const NodeInfo& node) { return is_here(node); });
}

bool LeaderElection::is_coordinator_in_minority() const {
  const std::size_t machines =
      std::max<std::size_t>(context_.settings.machines, ledger_.record().view->members.size());
  return 2 * std::size_t{ledger_.coordinator_status().heard} < machines;
}

// The coordinator is alive, and this node does not hear it. The larger side gets the role, unless
// only the other has what the job needs.
void LeaderElection::challenge_other_side(Duration wait) {
  const Record& record = ledger_.record();
  const CoordinatorStatus& status = ledger_.coordinator_status();
  // A status from before the partition says nothing of the size of the coordinator's side.
  if (status.sequence == 0 || !ledger_.was_read_since(effective_at_)) return;
  const bool is_paused = !status.missing.empty();
  const bool is_first_contact = time_since_heard() <= context_.timeouts().first_contact() + wait;
  if (!record.view->started() && is_first_contact) return;
  // All of the sample may have died, so any other member may have to add itself too.
  const bool is_known =
      is_outsider() ||
      (is_in_sample_ && std::ranges::any_of(record.view->members, [&](const Member& member) {
         return is_here(member.node);
       }));
  const bool needs_others = is_paused || status.awaits_second_store;
  if (!is_known && (needs_others || is_coordinator_in_minority()) && !is_first_contact)
    return make_address_known();
  if (!is_in_sample_ && !is_outsider()) return;
  const std::optional<std::uint32_t> votes = outvote_coordinator();
  if (votes && (is_paused || !lacked_replicas_ || has_side_every_replica()))
    return take_over(Event::takeover_with_votes, "this side of a partition is the larger", *votes);
  if (is_paused) take_over_for_replicas(has_side_every_replica());
}

void LeaderElection::make_address_known() {
  Record next = ledger_.record();
  std::erase_if(next.outsiders,
                [&](const NodeInfo& node) { return node.name == context_.self.name; });
  if (next.outsiders.size() >= max_outsiders || !ledger_.can_propose()) return;
  next.outsiders.push_back(context_.self);
  Note note{Event::outsider,
            "this machine cannot reach the coordinator " + next.view->coordinator.name};
  ledger_.propose(std::move(next), {std::move(note)});
}

// Every side counts all of its machines, so the role only ever passes to a larger one. A new
// coordinator needs a while to hear its whole side, and until then its votes stand for that. Nobody
// is asked unless the answers could win, so a machine that is cut off from a majority dials no one.
std::optional<std::uint32_t> LeaderElection::outvote_coordinator() {
  const Record& record = ledger_.record();
  std::vector<const NodeInfo*> voters;
  voters.reserve(record.view->members.size());
  for (const Member& member : record.view->members) voters.push_back(&latest(member));
  for (const NodeInfo& outsider : record.outsiders) {
    if (std::ranges::count(voters, &outsider) == 0) voters.push_back(&outsider);
  }
  const bool is_new = context_.now - coordinator_since_ < context_.timeouts().wait_for_other_side();
  const std::size_t others =
      std::max(ledger_.coordinator_status().heard, is_new ? record.view->votes : 0);
  // Before the start the record lists nobody on the coordinator's side.
  const std::size_t listed = record.view->members.empty() ? 0 : others;
  if (listed + others >= voters.size()) return std::nullopt;
  const std::size_t votes = count_who_miss_coordinator(voters);
  return votes > others ? std::optional<std::uint32_t>(votes) : std::nullopt;
}

bool LeaderElection::has_side_every_replica() {
  const Record& record = ledger_.record();
  if (!record.commit) return true;
  // One holder of each is asked, unless it does not answer. The first few shards that have none
  // settle the question, so that a small side does not dial all of a large job.
  std::size_t lacking = 0;
  const auto look_for = [&](const Shard& shard) {
    const auto is_on_side = [&](MachineId holder) { return is_holder_on_side(holder, shard); };
    if (lacking < max_holders_polled && std::ranges::none_of(shard.holders, is_on_side)) ++lacking;
  };
  for (const Shard* log : record.commit->logs()) look_for(*log);
  std::ranges::for_each(record.commit->shards, look_for);
  return lacking == 0;
}

// The record still lists a holder whose disk has been emptied, so its own answer counts too.
bool LeaderElection::is_holder_on_side(MachineId holder, const Shard& shard) {
  const NodeInfo& node = latest(ledger_.record().view->member(holder));
  return count_who_miss_coordinator({&node}) > 0 &&
         std::ranges::count(missing_coordinator_.at(node.address).lost, shard.manifest) == 0;
}

// This node takes over if it hears both the coordinator and a holder of what is missing that the
// coordinator cannot reach.
void LeaderElection::end_pause() {
  const Record& record = ledger_.record();
  if (!record.commit || misses_coordinator()) return;
  ledger_.refresh(Timeouts::ledger_read_interval);
  const CoordinatorStatus& status = ledger_.coordinator_status();
  std::size_t polled = 0;
  bool reaches_one = false;
  const auto poll_holders = [&](const Shard& shard) {
    polled += shard.holders.size();
    for (const MachineId holder : shard.holders) reaches_one |= is_holder_on_side(holder, shard);
  };
  for (const Shard* part : missing_parts(status, *record.commit)) {
    if (polled < max_holders_polled) poll_holders(*part);
  }
  take_over_for_replicas(reaches_one);
}

// What this node reaches must last, since a partition does not heal for all at one moment. It may
// still lack some replica, so it waits ever longer before it tries again for the same coordinator
// and commit. It cannot give up, since the partition may be a new one.
void LeaderElection::take_over_for_replicas(bool has_them) {
  const Record& record = ledger_.record();
  if (!has_them || !record.commit || record.health.of(context_.self.name).is_flapping())
    return holders_at_.reset();
  if (!holders_at_ || context_.now - *holders_at_ > context_.heartbeat_timeout())
    holders_since_ = context_.now;
  holders_at_ = context_.now;
  std::uint32_t& tries =
      took_over_from_[{record.view->coordinator.instance, record.commit->generation}];
  const Duration wait = tries == 0 ? context_.timeouts().healing()
                                   : back_off(context_.timeouts().second_search(),
                                              std::min(tries - 1, max_doublings));
  if (context_.now - holders_since_ < wait || !ledger_.can_propose()) return;
  ++tries;
  holders_at_.reset();
  take_over(Event::takeover_with_votes, "it cannot reach replicas that this machine can");
}

// The view has the address at which a machine was last admitted, which a restart may have changed.
const NodeInfo& LeaderElection::latest(const Member& member) const {
  const std::vector<NodeInfo>& outsiders = ledger_.record().outsiders;
  const auto found = std::ranges::find(outsiders, member.node.name, &NodeInfo::name);
  return found != outsiders.end() ? *found : member.node;
}

// Keeps asking these nodes, and counts those that have lately answered that they miss it.
std::size_t LeaderElection::count_who_miss_coordinator(const std::vector<const NodeInfo*>& nodes) {
  std::size_t count = 0;
  for (const NodeInfo* node : nodes) {
    const auto [polled, is_first] = polled_at_.try_emplace(node->address);
    if (is_first || context_.now - polled->second >= context_.timeouts().heartbeat()) {
      polled->second = context_.now;
      context_.probe_by_tcp(*node);
    }
    const auto answer = missing_coordinator_.find(node->address);
    if (answer != missing_coordinator_.end() &&
        context_.now - answer->second.at <= context_.heartbeat_timeout() / 2)
      ++count;
  }
  return count;
}

// Writes the job's first record, if there is none.
void LeaderElection::bootstrap() {
  const Duration backoff =
      ledger_.unreachable()
          ? Timeouts::ledger_backoff(context_.settings.machines, context_.self.instance.value)
          : Duration();
  ledger_.refresh(backoff + std::min<Duration>(context_.now / 8, context_.timeouts().heartbeat()));
  if (!ledger_.can_propose()) return;
  if (!is_bootstrap_node_ && context_.now < Timeouts::bootstrap_head_start) return;
  // Even a compare-and-swap that loses is a write to etcd, and hundreds at once stall it for
  // seconds.
  if (!ledger_.was_read() &&
      (!is_bootstrap_node_ || context_.settings.machines > max_machines_to_bootstrap_unread))
    return;

  if (context_.host.stored_run()) return;  // LedgerView refuses a ledger that turns out to be empty

  Record first;
  first.run = RunId(context_.self.instance.value);  // a process proposes no other first record
  first.fingerprint = context_.settings.fingerprint;
  first.has_second_plan = context_.settings.has_second_plan;
  first.began_on_several = context_.settings.machines > 1;
  first.generation = Generation(1);
  first.schedules = window_schedules(context_.plan, context_.settings.schedule);
  first.view = std::make_shared<View>(View{Epoch(1), Epoch(), context_.self, {}, {}});
  ledger_.propose(std::move(first));
}

void LeaderElection::take_over(Event event, std::string_view why, std::uint32_t votes) {
  if (!ledger_.can_propose()) return ledger_.refresh(Timeouts::status_interval);
  Record next = ledger_.record();
  Note note{event, "from " + next.view->coordinator.name + ": " + std::string(why)};
  // A restart of this node is normally counted against it when it is evicted. If the last process
  // was never even admitted, there is no eviction, so the restart is counted here.
  const NodeInfo& last = next.view->coordinator;
  const auto is_last = [&](const Member& member) { return member.node.instance == last.instance; };
  if (last.name == context_.self.name && std::ranges::none_of(next.view->members, is_last)) {
    next.health.add({Incident::Kind::lost, last.name});
  }
  View view = *next.view;
  view.epoch = view.epoch + 1;
  view.coordinator = context_.self;
  view.votes = votes;
  next.view = std::make_shared<View>(std::move(view));
  next.generation = next.generation + 1;
  next.outsiders.clear();
  ledger_.propose(std::move(next), {std::move(note)});
}

}  // namespace bw
