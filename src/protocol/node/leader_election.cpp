#include "protocol/node/leader_election.hpp"

#include <bit>

namespace bw {
namespace {

// In a job no larger than this, the bootstrap node writes the first record without reading the
// ledger.
constexpr std::uint32_t max_machines_to_bootstrap_unread = 16;
constexpr int uneasy_after_heartbeats = 3;
constexpr int vote_lasts_heartbeats = 4;
constexpr std::size_t challengers = 5;
// So many candidates can all read the ledger as often as they like.
constexpr std::size_t eager_candidates = 32;

}  // namespace

void LeaderElection::on_coordinator_heard(bool ledger_unreachable) {
  heard_at_ = context_.now;
  if (!ledger_unreachable) effective_at_ = context_.now;
  broken_ = false;
  voters_.clear();
}

void LeaderElection::on_vote(const TakeoverVote& vote) {
  const auto& view = ledger_.record().view;
  if (!view || vote.against != view->coordinator.instance) return;
  voters_[vote.from] = context_.now;
  if (!vote.holds_missing_blocks || vote.against == context_.self.instance) return;
  // As a partition heals, a holder's vote may get through a moment before its heartbeat does.
  const Duration heartbeat = context_.timeouts().heartbeat();
  if (!holders_votes_ || context_.now - holders_votes_->last > context_.timeouts().healing())
    holders_votes_ = {context_.now, context_.now};
  holders_votes_->last = context_.now;
  if (context_.now - holders_votes_->first >= context_.timeouts().healing() &&
      time_since_heard() < uneasy_after_heartbeats * heartbeat) {
    take_over_to_unpause();
  }
}

// This node hears both the coordinator and a holder that the coordinator cannot reach, so it takes
// over to end the pause. It may itself be partitioned from other holders, so it does that only once
// for each coordinator and commit.
void LeaderElection::take_over_to_unpause() {
  const Record& record = ledger_.record();
  if (!record.commit || record.health.of(context_.self.name).is_flapping()) return;
  if (!ledger_.can_propose()) return ledger_.refresh(Timeouts::status_interval);
  if (std::exchange(took_over_at_, record.commit->generation) != record.commit->generation) {
    took_over_from_.clear();
  }
  if (took_over_from_.insert(record.view->coordinator.instance).second) {
    take_over("it cannot reach replicas that this machine can");
  }
}

// Whether the job is paused for blocks of which this machine is listed as a holder.
bool LeaderElection::holds_missing_blocks() const {
  const Record& record = ledger_.record();
  const std::optional<MachineId> self = record.view->find(context_.self.name);
  return self && record.commit &&
         std::ranges::any_of(record.commit->shards, [&](const Shard& shard) {
           return std::ranges::count(shard.holders, *self) > 0 &&
                  !intersection(shard.blocks, ledger_.coordinator_status().missing).empty();
         });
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
    return take_over("it was this machine, before it restarted");
  }
  // A coordinator that cannot reach the ledger can decide nothing, however well it is heard.
  const Duration absence = context_.now - effective_at_;
  if (!broken_ && absence < uneasy_after_heartbeats * context_.timeouts().heartbeat()) return;

  // Thousands of nodes may be watching, so those with a high rank read the ledger less often. Most
  // have heard from a new coordinator before they read it at all.
  const std::size_t place = rank();
  // The turns are longer in a very large job, whose record takes longer to write. Otherwise
  // hundreds would try before the first had succeeded, and none would.
  const Duration turn = std::max(Timeouts::election_turn, context_.timeouts().max_heartbeat);
  const Duration wait = turn * std::bit_width(place);
  const bool is_eager = place < eager_candidates || !voters_.empty();
  const Duration patience = Timeouts::election_read_per_rank * (is_eager ? 0 : place);
  if (absence >= patience)
    ledger_.refresh(std::max(Timeouts::status_interval / 2 + wait / 4, patience));
  if (time_since_heard() >
      context_.scaled_failure_timeout() - uneasy_after_heartbeats * context_.timeouts().heartbeat())
    send_vote();
  if (absence < context_.congestion().scaled_for_congestion(
                    broken_ ? context_.timeouts().after_break() : context_.timeouts().failure) +
                    wait)
    return;

  std::erase_if(voters_, [&](auto& one) {
    return context_.now - one.second > vote_lasts_heartbeats * context_.timeouts().heartbeat();
  });
  if (ledger_.status_stalled_for() >= Timeouts::status_stalled + wait) {
    take_over("it has stopped writing its status");
  } else if (ledger_.coordinator_status().reached > 0 &&
             voters_.size() + 1 > ledger_.coordinator_status().reached) {
    take_over("this side of a partition is the larger");
  }
}

// This node's place among the candidates. Live members that do not flap come first, in the order of
// their ids, and then all other nodes. Before a large job begins, that is all of them, so they draw
// their places at random.
std::size_t LeaderElection::rank() const {
  const View& view = *ledger_.record().view;
  // Even before there are members, a node that flaps lets the others go first.
  std::size_t ahead = ledger_.record().health.of(context_.self.name).is_flapping() ? 8 : 0;
  for (const Member& member : view.members) {
    if (!member.alive || member.node.instance == view.coordinator.instance) continue;
    if (ledger_.record().health.of(member.node.name).is_flapping()) continue;
    if (member.node.name == context_.self.name) return ahead;
    ++ahead;
  }
  const std::size_t machines = context_.settings.machines;
  if (machines <= ahead + eager_candidates) return ahead;
  return ahead + context_.self.instance.value % (machines - ahead);
}

// Writes the job's first record, if there is none.
void LeaderElection::bootstrap() {
  const Duration backoff =
      ledger_.unreachable() ? Timeouts::ledger_backoff(context_.settings.machines, context_.self.instance.value) : Duration();
  ledger_.refresh(backoff + std::min<Duration>(context_.now / 8, context_.timeouts().heartbeat()));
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

void LeaderElection::take_over(std::string_view why) {
  if (!ledger_.can_propose()) return ledger_.refresh(Timeouts::status_interval);
  Record next = ledger_.record();
  context_.host.note(voters_.empty() ? Event::takeover : Event::takeover_with_votes,
                     "from " + next.view->coordinator.name + ": " + std::string(why));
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

// The vote goes to a few machines that are spread over the members, so that a partition is unlikely
// to separate this node from all of them.
void LeaderElection::send_vote() {
  if (context_.now - voted_at_ < context_.timeouts().heartbeat()) return;
  voted_at_ = context_.now;
  const View& view = *ledger_.record().view;
  std::vector<const NodeInfo*> others;
  for (const Member& member : view.members) {
    if (member.node.name != view.coordinator.name) others.push_back(&member.node);
  }
  const std::size_t count = std::min(challengers, others.size());
  for (std::size_t i = 0; i < count; ++i) {
    const NodeInfo& challenger = *others[i * others.size() / count];
    if (challenger.name == context_.self.name) continue;
    context_.host.send(
        challenger.address, Lane::control,
        TakeoverVote{context_.self.instance, view.coordinator.instance, holds_missing_blocks()});
  }
}

}  // namespace bw
