#include "protocol/node/leader_election.hpp"

#include <cmath>

#include "protocol/relay.hpp"

namespace bw {
namespace {

// In a job no larger than this, the bootstrap node writes the first record without reading the
// ledger.
constexpr std::uint32_t max_machines_to_bootstrap_unread = 16;
constexpr std::size_t successors = 3;
constexpr int missed_statuses = 4;  // that show a coordinator to have stopped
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

void LeaderElection::on_coordinator_heard(const HeartbeatReply& reply) {
  heard_at_ = context_.now;
  if (!reply.ledger_unreachable) effective_at_ = context_.now;
  if (!std::exchange(is_paused_, reply.is_paused)) no_holder_at_ = context_.now;
  broken_ = false;
}

void LeaderElection::on_answer(const TcpProbe& answer) {
  missing_coordinator_.erase(answer.from);
  if (answer.misses_coordinator) missing_coordinator_[answer.from] = context_.now;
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
  // A successor keeps its connections to the relays open, since it would need them all at once.
  if (is_successor() && view->started() && context_.settings.has_relays() &&
      context_.now >= warm_at_) {
    warm_at_ = context_.now + Timeouts::path_goes_cold / 2;
    for (const auto& group : groups_of(*view, context_.settings))
      context_.probe_by_tcp(*group.back());
  }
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
  const Duration wait =
      std::chrono::round<Duration>(2 * Timeouts::status_interval * std::sqrt(rank_));
  const Duration timeout =
      broken_ && is_successor
          ? context_.congestion().scaled_for_congestion(context_.timeouts().after_break())
          : std::max(context_.scaled_failure_timeout(), context_.heartbeat_timeout() / 2);
  const Duration time_left =
      wait + std::min(timeout - absence, context_.scaled_failure_timeout() - silence);
  const bool is_overdue = time_left <= 0s;
  // It takes a while to see that the status has stalled, so reading begins that much sooner.
  const bool is_uneasy =
      is_successor ? silence > 0s || broken_ || absence > timeout / 2
                   : time_left <= std::min(missed_statuses * Timeouts::status_interval, wait);
  if (!is_uneasy) return;

  ledger_.refresh(Timeouts::tick / 2 + wait / 4);
  const Duration stalled = ledger_.status_stalled_for();
  const bool is_urgent = is_successor && prober_.is_urgent(coordinator) &&
                         std::min(stalled, time_since_heard()) >= prober_.patience() + wait;
  // A node's replies may have ceased long before, for a fault of its relay. The successors go
  // first.
  const Duration head_start = context_.settings.has_relays() && !is_successor ? timeout : 0s;
  if (is_urgent ||
      (is_overdue && stalled >= missed_statuses * Timeouts::status_interval + head_start)) {
    take_over(Event::takeover, "it has stopped writing its status");
  } else if (is_overdue && is_in_sample_) {
    challenge_minority();
  }
}

// Both sides of a partition count their part of the same sample of the members, so the smaller side
// cannot take the role back.
void LeaderElection::challenge_minority() {
  const std::vector<const Member*> sample = ledger_.record().view->sample();
  const std::size_t reached = ledger_.coordinator_status().reached;
  if (ledger_.coordinator_status().sequence > 0 && 2 * reached < sample.size() &&
      count_who_miss_coordinator(sample) > reached)
    take_over(Event::takeover_from_live, "this side of a partition is the larger");
}

// This node takes over if it hears both the coordinator and a holder of missing blocks that the
// coordinator cannot reach. That must last, since a partition does not heal for all at one moment.
// This node may be cut off from other holders, so it tries once for each coordinator and commit.
void LeaderElection::end_pause() {
  const Record& record = ledger_.record();
  if (!record.commit || record.health.of(context_.self.name).is_flapping()) return;
  ledger_.refresh(Timeouts::ledger_read_interval);
  std::vector<const Member*> holders;
  for (const Shard& shard : record.commit->shards) {
    if (holders.size() >= max_holders_polled) break;
    if (intersection(shard.blocks, ledger_.coordinator_status().missing).empty()) continue;
    for (const MachineId holder : shard.holders) holders.push_back(&record.view->member(holder));
  }
  if (misses_coordinator() || count_who_miss_coordinator(holders) == 0)
    no_holder_at_ = context_.now;
  if (context_.now - no_holder_at_ >= context_.timeouts().healing() && ledger_.can_propose() &&
      took_over_from_.emplace(record.view->coordinator.instance, record.commit->generation).second)
    take_over(Event::takeover_from_live, "it cannot reach replicas that this machine can");
}

// Keeps asking these members, and counts those that have lately answered that they miss it.
std::size_t LeaderElection::count_who_miss_coordinator(const std::vector<const Member*>& members) {
  if (context_.now - polled_at_ >= context_.heartbeat()) {
    polled_at_ = context_.now;
    for (const Member* member : members) context_.probe_by_tcp(member->node);
  }
  std::erase_if(missing_coordinator_, [&](const auto& entry) {
    return context_.now - entry.second > context_.heartbeat_timeout() / 2;
  });
  return std::ranges::count_if(members, [&](const Member* member) {
    return missing_coordinator_.contains(member->node.address);
  });
}

// Writes the job's first record, if there is none.
void LeaderElection::bootstrap() {
  const Duration backoff =
      ledger_.unreachable()
          ? Timeouts::ledger_backoff(context_.settings.machines, context_.self.instance.value)
          : Duration();
  ledger_.refresh(backoff + std::min<Duration>(context_.now / 8, context_.heartbeat()));
  if (!ledger_.can_propose()) return;
  if (!is_bootstrap_node_ && context_.now < Timeouts::bootstrap_head_start) return;
  // Even a compare-and-swap that loses is a write to etcd, and hundreds at once stall it for
  // seconds.
  if (!ledger_.was_read() &&
      (!is_bootstrap_node_ || context_.settings.machines > max_machines_to_bootstrap_unread))
    return;

  Record first;
  first.fingerprint = context_.settings.fingerprint;
  first.generation = Generation(1);
  first.view = std::make_shared<View>(View{Epoch(1), Epoch(), context_.self, {}, {}});
  ledger_.propose(std::move(first));
}

void LeaderElection::take_over(Event event, std::string_view why) {
  if (!ledger_.can_propose()) return ledger_.refresh(Timeouts::status_interval);
  Record next = ledger_.record();
  context_.host.note(event, "from " + next.view->coordinator.name + ": " + std::string(why));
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
  next.view = std::make_shared<View>(std::move(view));
  next.generation = next.generation + 1;
  ledger_.propose(std::move(next));
}

}  // namespace bw
