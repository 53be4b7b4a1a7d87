// A callback that crashes, throws or hangs is first taken for its machine's fault: the machine is
// quarantined, and the block is run elsewhere. The job fails only once that has not helped.

#include <fmt/format.h>

#include <csignal>
#include <cstring>

#include "protocol/coordinator.hpp"

namespace bw {
namespace {

using Kind = Incident::Kind;

std::string describe_fatal_crash(const Incident& crash) {
  if (crash.kind == Kind::out_of_memory) {
    return fmt::format(
        "out of memory: the system has killed workers three times or more, last on {}; use fewer "
        "--processes or smaller blocks, or give a --memory that the machines really have",
        crash.machine);
  }
  const std::string what = crash.site->step == CallSite::starting
                               ? "workers crashed as they started"
                               : fmt::format("block {} crashed in round {}",
                                             crash.site->block.value, crash.site->round.value);
  return fmt::format("{} ({}), where workers have now died three times or more, last on {}", what,
                     crash.detail, crash.machine);
}

// What the callback said, without the place that Worker::guard has put before it.
std::string_view message_of(const Failure& failure) {
  const std::string_view reason = failure.reason;
  const std::size_t colon = reason.find(": ");
  return failure.kind == OutcomeKind::bad_input || colon == reason.npos ? reason
                                                                        : reason.substr(colon + 2);
}

}  // namespace

std::optional<Record> Coordinator::end_in_failure() const {
  std::vector<std::pair<Incident, Failure>> found;
  for (const Member& member : view().members) {
    if (const std::optional<Incident> crash = find_crash(member)) {
      found.emplace_back(*crash, Failure{OutcomeKind::failed, describe_fatal_crash(*crash)});
    } else if (const std::optional<Incident> exception = find_exception(member)) {
      found.emplace_back(*exception, *current_heartbeat(member)->progress.failure);
    }
  }
  if (found.empty()) return std::nullopt;

  const std::vector<std::string> candidates = candidates_for_blocks();
  Health health = record().health;
  for (const auto& [incident, failure] : found) {
    health.add(incident);
    if (!is_fault_of_job(incident, health, candidates)) continue;
    Record next = record();
    next.outcome = Outcome{failure.kind, failure.reason};
    next.health = {};  // the machines were not to blame
    return next;
  }
  return std::nullopt;
}

// If the member's workers have ended because one of them died inside a callback.
std::optional<Incident> Coordinator::find_crash(const Member& member) const {
  const std::optional<Heartbeat>& heartbeat = failure_detector_.of(member).heartbeat;
  if (!member.alive || !heartbeat) return std::nullopt;
  const auto crash =
      std::ranges::find(heartbeat->crashes, member.worker_group.incarnation, &Crash::incarnation);
  if (crash == heartbeat->crashes.end()) return std::nullopt;
  if (crash->out_of_memory) {
    return Incident{Kind::out_of_memory, member.node.name, crash->site,
                    "the system killed a worker"};
  }
  return Incident{crash->signal == SIGKILL ? Kind::lost : Kind::crashed, member.node.name,
                  crash->site, crash->signal != 0 ? strsignal(crash->signal) : "it exited"};
}

// After a replay, an exception may stem from a callback that is not deterministic. Then it counts
// against nobody, and a rollback shows whether it comes again. That cannot be so if it is about the
// input, or if the same block has failed there before.
std::optional<Incident> Coordinator::find_exception(const Member& member) const {
  const Heartbeat* heartbeat = current_heartbeat(member);
  if (heartbeat == nullptr || !heartbeat->progress.failure) return std::nullopt;
  const Failure& failure = *heartbeat->progress.failure;
  const bool is_about_input =
      failure.kind == OutcomeKind::bad_input || failure.site.round == Round();
  const bool is_repeated = std::ranges::any_of(record().health.incidents, [&](const Incident& one) {
    return one.kind == Kind::threw && one.site->is_at(failure.site);
  });
  if (record().replayed && !is_about_input && !is_repeated) return std::nullopt;
  return Incident{Kind::threw, member.node.name, failure.site, std::string(message_of(failure))};
}

// Every machine that is, or may yet prove to be, alive and able to save blocks.
std::vector<std::string> Coordinator::candidates_for_blocks() const {
  std::vector<std::string> able;
  std::vector<std::string> without_store;
  for (const auto& [name, peer] : failure_detector_.peers()) {
    const bool is_awaited = !peer.heartbeat && view().member(*peer.machine).alive;
    if (!failure_detector_.present(peer) && !is_awaited) continue;
    (peer.heartbeat && peer.heartbeat->store_failing ? without_store : able).push_back(name);
  }
  return able.empty() ? without_store : able;
}

std::vector<LongCall> Coordinator::long_calls() const {
  const auto has_one = [](const auto& entry) {
    return entry.second.heartbeat && entry.second.heartbeat->callbacks.running;
  };
  if (std::ranges::none_of(failure_detector_.peers(), has_one)) return {};
  // Not from the reports: a worker that is in its first load has made none.
  std::vector<bool> has_blocks(view().members.size());
  for (const Placement::Range& run : view().placement.ranges)
    has_blocks[run.worker.machine.value] = true;

  std::vector<CallbackSample> samples;
  for (MachineId machine; machine.value < view().members.size(); machine = machine + 1) {
    const Member& member = view().member(machine);
    const PeerState& peer = failure_detector_.of(member);
    // The report need not be of this generation: a worker that hangs hears of no new one.
    if (!member.alive || !failure_detector_.present(peer) ||
        peer.heartbeat->incarnation != member.worker_group.incarnation)
      continue;
    samples.push_back(
        {machine, member.node.name, &peer.heartbeat->callbacks, has_blocks[machine.value]});
  }
  return find_long_calls(samples, record().health, quarantine_timer_, context_.now);
}

// Counts the lives that `change` has found to be over. If most are, as after a loss of power, the
// cause is common to all, and no machine is the worse for it.
void Coordinator::count_losses(Change& change) const {
  const bool is_common = 2 * change.view.count_alive() < view().count_alive();
  for (std::size_t i = 0; i < change.lost.size(); ++i) {
    if (!change.lost[i]) continue;
    const Member& member = view().members[i];
    if (std::optional<Incident> crash = find_crash(member)) {
      change.health.add(std::move(*crash));
    } else if (!is_common && change.health.of(member.node.name).last.kind != Kind::not_started) {
      change.health.add({Kind::lost, member.node.name});
    }
  }
}

// Those whose workers live, but have thrown or hang. They come straight back as newcomers.
void Coordinator::evict_failing_machines(Change& change) const {
  const auto evict = [&](MachineId machine, const Incident& incident) {
    change.health.add(incident);
    change.evict(machine, "failed: " + describe(change.health.of(incident.machine).last));
  };
  for (MachineId machine; machine.value < view().members.size(); machine = machine + 1) {
    const std::optional<Incident> exception = find_exception(view().member(machine));
    if (!exception || change.lost[machine.value]) continue;
    if (change.view.count_alive() > 1) {
      evict(machine, *exception);
    } else {  // someone has to hold the blocks until the others are back
      change.health.add(*exception);
      change.rollback = true;
      change.explain(exception->machine + " failed, and is the last member");
    }
  }
  for (const LongCall& call : long_calls()) {
    if (!call.is_hung || change.lost[call.machine.value] || change.view.count_alive() < 2) continue;
    evict(call.machine, {Kind::hung, std::string(call.name), call.callback.site,
                         fmt::format("no return after {:.0f} s", call.callback.seconds)});
  }
}

// Those whose blocks fit neither in memory nor on the disk, if another machine may have room.
// Otherwise they keep their blocks and wait, and the job is paused.
void Coordinator::evict_full_machines(Change& change) const {
  std::vector<CurrentHeartbeat> full;
  bool is_room_elsewhere = false;
  for (const CurrentHeartbeat& one : current_heartbeats()) {
    if (change.lost[one.machine.value]) continue;
    if (!one.heartbeat.progress.spill_error.empty()) {
      full.push_back(one);
    } else if (!one.heartbeat.store_failing &&
               !change.health.of(one.heartbeat.node.name).quarantined) {
      is_room_elsewhere = true;
    }
  }
  if (!is_room_elsewhere) return;
  for (const auto& [machine, heartbeat] : full) {
    change.health.add(
        {Kind::cannot_spill, heartbeat.node.name, {}, heartbeat.progress.spill_error});
    change.evict(machine, "has no room for its blocks");
  }
}

// A machine that is released has no blocks, and is given some by the next move or recovery.
std::optional<Record> Coordinator::release_machines() const {
  if (record().health.machines.empty()) return std::nullopt;
  std::optional<Health> health = quarantine_timer_.expire(record().health, context_.now);
  if (!health) health = acquit_of_hangs(long_calls(), record().health);
  if (!health) return std::nullopt;
  note_quarantines(*health);
  Record next = record();
  next.health = std::move(*health);
  return next;
}

// For the log, as `next` is proposed.
void Coordinator::note_quarantines(const Health& next) const {
  for (const auto& [name, history] : next.machines) {
    if (!history.quarantined || history.failures == record().health.of(name).failures) continue;
    context_.host.note(
        Event::quarantine,
        fmt::format("{} for {} s: {}", name, history.quarantine_seconds, describe(history.last)));
  }
  for (const auto& [name, history] : record().health.machines) {
    if (history.quarantined && !next.of(name).quarantined) context_.host.note(Event::release, name);
  }
}

}  // namespace bw
