#include "protocol/coordinator.hpp"

#include "protocol/relay.hpp"

namespace bw {
namespace {

// A decision looks at every machine, so in a larger job it is made once a tick, not once a report.
constexpr std::size_t max_machines_for_instant_decisions = 32;

}  // namespace

Coordinator::Coordinator(NodeContext& context, LedgerView& ledger,
                         const PreviousCoordinator& previous)
    : context_(context),
      ledger_(ledger),
      failure_detector_(context, view(), previous),
      checkpoints_(context.now, CheckpointPolicy(ledger.checkpoint_history(),
                                                 context.settings.save_bytes_per_second)),
      view_version_(record().version),
      commit_version_(record().version),
      generation_began_at_(context.now) {
  if (record().commit) status_.round = record().commit->round;
  quarantine_timer_.on_health(record().health, context.now);
}

void Coordinator::on_record(const Record& before) {
  // A record that was read from the ledger has new pointers even to what has not changed. Taking
  // its commit for a new one does no harm.
  if (!before.view || before.view->epoch != view().epoch) view_version_ = record().version;
  if (before.commit != record().commit) commit_version_ = record().version;
  if (before.generation != record().generation) {
    replicate_requests_.clear();
    output_.on_generation();
    alone_since_.reset();
    has_noted_pieces_ = false;
    generation_began_at_ = context_.now;
  }
  checkpoints_.advance_clock(context_.now, is_running());
  checkpoints_.on_record(before, record());
  if (before.counters.commits != record().counters.commits) full_stores_.on_commit();
  failure_detector_.on_view(view(), record().generation);
  quarantine_timer_.on_health(record().health, context_.now);
  decide();
}

void Coordinator::on_heartbeat(Heartbeat heartbeat) {
  if (heartbeat.version > record().version) ledger_.refresh({});
  failure_detector_.on_heartbeat(std::move(heartbeat));
  has_news_ = true;
  if (failure_detector_.peers().size() <= max_machines_for_instant_decisions) decide();
}

void Coordinator::on_pong(const Pong& pong) {
  if (probe_.on_pong(pong)) decide();
}

void Coordinator::tick() {
  // It may have been deposed, or the operator may have spoken.
  ledger_.refresh(ledger_.can_propose() ? Timeouts::ledger_read_interval
                                        : Timeouts::status_interval);
  if (has_news_ || context_.now - decided_at_ >= Timeouts::status_interval / 2) decide();
}

void Coordinator::decide() {
  has_news_ = false;
  decided_at_ = context_.now;
  checkpoints_.advance_clock(context_.now, is_running());
  context_.congestion_anywhere = failure_detector_.worst_congestion();
  if (!record().outcome && ledger_.can_propose()) {
    if (std::optional<Record> next = next_record()) ledger_.propose(std::move(*next));
  }
  for (auto& [name, peer] : failure_detector_.peers()) direct(peer);
  if (!record().outcome) probe_.advance(view());
  publish_status();
}

// Work that is complete counts before the loss of the machine that did it.
std::optional<Record> Coordinator::next_record() {
  if (!view().started()) return change_epoch();
  const std::optional<Progress> total = total_progress();
  ReplicaMap copies(failure_detector_, view(), record().generation);
  if (has_outputs()) {
    output_.update(
        {record(), copies, current_heartbeats(), total, checkpoint(), alone_since_.has_value()});
  }

  if (total) observe_load(*total);

  std::optional<Record> next = end_in_failure();
  if (!next) next = finish(copies, total);
  if (!next && !record().start_over) next = commit(copies, total);
  if (!next) next = change_epoch();
  if (!next) next = evict_straggler(copies, total);
  if (!next) next = choose_schedules();
  if (!next) next = repair(copies);
  if (!next) next = release_machines();
  replicate_requests_ = copies.take_requests();
  return next;
}

// Its latest report, if that speaks for all of its workers in this generation.
const Heartbeat* Coordinator::current_heartbeat(const Member& member) const {
  const std::optional<Heartbeat>& heartbeat = failure_detector_.of(member).heartbeat;
  const bool is_current = member.alive && heartbeat &&
                          heartbeat->incarnation == member.worker_group.incarnation &&
                          heartbeat->progress.generation == record().generation;
  return is_current ? &*heartbeat : nullptr;
}

// Of the members that have one, by rising id.
std::vector<Coordinator::CurrentHeartbeat> Coordinator::current_heartbeats() const {
  std::vector<CurrentHeartbeat> reports;
  for (MachineId machine; machine.value < view().members.size(); machine = machine + 1) {
    if (const Heartbeat* heartbeat = current_heartbeat(view().member(machine)))
      reports.push_back({machine, *heartbeat});
  }
  return reports;
}

// Nothing unless every member has been heard in this generation.
std::optional<Progress> Coordinator::total_progress() const {
  const std::vector<CurrentHeartbeat> reports = current_heartbeats();
  if (reports.empty() || reports.size() < view().count_alive()) return std::nullopt;
  Progress total = reports.front().heartbeat.progress;
  for (const auto& [machine, heartbeat] : std::span(reports).subspan(1))
    combine(total, heartbeat.progress);
  return total;
}

void Coordinator::direct(PeerState& peer) {
  const Time now = context_.now;
  const std::optional<MachineId> machine = peer.machine;
  const bool is_member = machine && view().member(*machine).alive;
  if (!is_member && (!peer.heartbeat || now - peer.spoke_at > context_.scaled_failure_timeout()))
    return;

  HeartbeatReply reply{
      .version = record().version, .to = peer.node.instance, .checkpoint = checkpoint()};
  reply.ledger_unreachable = ledger_.silent();
  reply.congestion = context_.congestion_anywhere;
  if (machine && replicate_requests_.contains(*machine))
    reply.replicate_requests = replicate_requests_.at(*machine);
  if (machine) reply.output = output_.assignment_of(*machine);
  const bool is_new_version = peer.told.version != reply.version;
  if (!is_new_version && peer.told.checkpoint == checkpoint() &&
      peer.told.replicate_requests == reply.replicate_requests &&
      peer.told.output == reply.output && now - peer.told_at < context_.timeouts().heartbeat()) {
    return;
  }
  bring_up_to_date(peer, is_member);
  reply.serial = ++serial_;
  peer.told = reply;
  peer.told_at = now;
  context_.host.send(peer.node.address, Lane::control, std::move(reply));
}

void Coordinator::bring_up_to_date(PeerState& peer, bool is_member) {
  const std::uint64_t known = peer.heartbeat ? peer.heartbeat->version : 0;
  if (known >= record().version) return;
  const bool is_new_version = peer.told.version != record().version;
  const bool is_relayed = is_member && !record().outcome;
  if (is_relayed && known >= peer.told.version) peer.record_sent_at = context_.now;
  const bool is_overdue =
      peer.broken || context_.now - peer.record_sent_at >
                         context_.congestion().scaled_for_congestion(Timeouts::resend_record);
  if (!is_overdue && (is_relayed || !is_new_version)) return;

  peer.record_sent_at = context_.now;
  context_.host.send(
      peer.node.address, Lane::control,
      make_update(record(), known, known >= view_version_, known >= commit_version_));
}

}  // namespace bw
