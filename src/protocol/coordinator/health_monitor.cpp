#include "protocol/coordinator/health_monitor.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstring>

#include "protocol/coordinator/blame.hpp"
#include "protocol/launches.hpp"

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

// The exception's own message, without the block and the round that the worker has put before it.
std::string_view message_of(const Failure& failure) {
  const std::string_view reason = failure.reason;
  const std::size_t colon = reason.find(": ");
  return failure.kind == OutcomeKind::bad_input || colon == reason.npos ? reason
                                                                        : reason.substr(colon + 2);
}

// The crash that has ended the member's admitted workers, if one has.
std::optional<Incident> find_crash(const ClusterSnapshot& cluster, const Member& member) {
  const std::optional<Heartbeat>& heartbeat = cluster.detector.of(member).heartbeat;
  if (!member.alive || !heartbeat) return std::nullopt;
  const auto crash =
      std::ranges::find(heartbeat->crashes, member.worker_group.incarnation, &Crash::incarnation);
  if (crash == heartbeat->crashes.end()) return std::nullopt;
  if (crash->out_of_memory) {
    return Incident{Kind::out_of_memory, member.node.name, crash->site,
                    "the system killed a worker"};
  }
  std::string how = crash->signal != 0 ? strsignal(crash->signal) : "it exited";
  if (crash->is_after_callback) how += ", after its callback had returned";
  return Incident{crash->signal == SIGKILL ? Kind::lost : Kind::crashed, member.node.name,
                  crash->site, how};
}

// After a replay, an exception may come from a callback that is not deterministic. It then counts
// against nobody, and a rollback shows whether it happens again. That excuse does not hold if the
// exception is about the input, or if one in that round has been counted before.
std::optional<Incident> find_exception(const ClusterSnapshot& cluster, const Member& member) {
  const Heartbeat* heartbeat = cluster.current_heartbeat(member);
  if (heartbeat == nullptr || !heartbeat->progress.failure) return std::nullopt;
  const Failure& failure = *heartbeat->progress.failure;
  const bool is_about_input =
      failure.kind == OutcomeKind::bad_input || failure.site.round == Round();
  const bool is_repeated =
      std::ranges::any_of(cluster.record.health.incidents, [&](const Incident& one) {
        return one.kind == Kind::threw && one.site->round == failure.site.round;
      });
  if (cluster.record.replayed && !is_about_input && !is_repeated) return std::nullopt;
  return Incident{Kind::threw, member.node.name, failure.site, std::string(message_of(failure))};
}

// A machine whose disk is full may soon have room. But if it never has, a flawed job must still
// end, so it counts only until the one that fails has served a probation. That limit is not needed
// if every block has been past the failing round, which shows that the round has no flaw.
bool counts_full_disks(const ClusterSnapshot& cluster, const Incident& incident,
                       const Health& health) {
  constexpr std::uint32_t max_tries_while_others_are_full = 5;
  return health.of(incident.machine).failures < max_tries_while_others_are_full ||
         (incident.site && incident.site->round < cluster.standings.furthest_round());
}

// Every machine that is, or may yet prove to be, alive and able to run the blocks in place of one
// that has failed.
std::vector<std::string> candidates_for_blocks(const ClusterSnapshot& cluster,
                                               bool with_full_disks) {
  std::vector<std::string> all;
  std::vector<std::string> with_store;
  for (const auto& [name, peer] : cluster.detector.peers()) {
    const bool is_awaited = !peer.heartbeat && cluster.view.member(*peer.machine).alive;
    if (!cluster.detector.present(peer) && !is_awaited) continue;
    const bool is_new = peer.heartbeat && peer.heartbeat->worker_group;
    if (is_new ? !may_work_for(cluster.record.launch, peer.heartbeat->worker_group->ticket)
               : peer.machine && !cluster.may_work(*peer.machine))
      continue;
    all.push_back(name);
    if (!peer.heartbeat || !peer.heartbeat->store_failing) with_store.push_back(name);
  }
  return with_store.empty() || with_full_disks ? all : with_store;
}

}  // namespace

std::optional<Record> HealthMonitor::fail_job(const ClusterSnapshot& cluster) {
  std::vector<std::pair<Incident, Failure>> found;
  for (const Member& member : cluster.view.members) {
    if (const std::optional<Incident> crash = find_crash(cluster, member)) {
      const bool may_pass = crash->kind == Kind::out_of_memory;
      found.emplace_back(*crash, Failure{may_pass ? OutcomeKind::outage : OutcomeKind::failed,
                                         describe_fatal_crash(*crash)});
    } else if (const std::optional<Incident> exception = find_exception(cluster, member)) {
      found.emplace_back(*exception, *cluster.current_heartbeat(member)->progress.failure);
    }
  }
  if (found.empty()) return std::nullopt;

  Health health = cluster.record.health;
  for (const auto& [incident, failure] : found) {
    health.add(incident);
    const std::vector<std::string> candidates =
        candidates_for_blocks(cluster, counts_full_disks(cluster, incident, health));
    if (!is_fault_of_job(incident, health, candidates, cluster.plan.slide.has_value())) continue;
    Record next = cluster.record;
    next.outcome = Outcome{failure.kind, failure.reason};
    next.health = {};  // The machines were not to blame.
    return next;
  }
  return std::nullopt;
}

// If a step fails wherever it runs, a recovery for each machine would only put off the verdict. So
// from the third machine that fails in one round, the recovery waits until no more do. That wait
// doubles from one recovery to the next.
bool HealthMonitor::awaits_more_failures(const ClusterSnapshot& cluster) {
  constexpr std::size_t min_machines = 3;
  std::map<Round, std::set<std::string>> failed;
  std::size_t pending = 0;
  for (const Member& member : cluster.view.members) {
    std::optional<Incident> incident = find_crash(cluster, member);
    if (!incident) incident = find_exception(cluster, member);
    if (!incident || incident->is_kill()) continue;
    failed[incident->site->round].insert(incident->machine);
    ++pending;
  }
  for (const Incident& one : cluster.record.health.incidents) {
    if (!one.is_kill() && one.kind != Kind::hung && failed.contains(one.site->round))
      failed.at(one.site->round).insert(one.machine);
  }
  const auto common = std::ranges::find_if(
      failed, [](const auto& entry) { return entry.second.size() >= min_machines; });
  if (common == failed.end()) return false;
  if (!wave_ || wave_->round != common->first) wave_ = {common->first, cluster.view.epoch};
  if (std::exchange(wave_->epoch, cluster.view.epoch) != cluster.view.epoch) {
    ++wave_->recoveries;
    wave_->pending = 0;
  }
  if (pending > wave_->pending) {
    wave_->pending = pending;
    wave_->grew_at = cluster.now;
  }
  const Duration wait =
      std::min(back_off(Timeouts::failures_gather, wave_->recoveries), Timeouts::min_hang);
  return pending < count_able_to_work(cluster.record, cluster.view) &&
         cluster.now - wave_->grew_at < wait;
}

// A machine that is released has no blocks, and gets some in the next move or recovery.
std::optional<Record> HealthMonitor::release_machines(const ClusterSnapshot& cluster) {
  const Health& before = cluster.record.health;
  if (before.machines.empty()) return std::nullopt;
  std::optional<Health> health = cluster.standings.expire(before, cluster.now);
  if (!health) health = acquit_of_hangs(long_calls(cluster), before);
  if (!health) return std::nullopt;
  note_quarantines(cluster, *health);
  Record next = cluster.record;
  next.health = std::move(*health);
  return next;
}

// If most machines are lost at once, as in a power failure, the cause is common to all. Then only a
// crash counts against a machine.
void HealthMonitor::count_losses(const ClusterSnapshot& cluster, EpochChange& change) {
  const bool is_common = 2 * change.view.count_alive() < cluster.view.count_alive();
  for (std::size_t i = 0; i < change.evicted.size(); ++i) {
    if (!change.evicted[i]) continue;
    const Member& member = cluster.view.members[i];
    if (std::optional<Incident> crash = find_crash(cluster, member)) {
      change.health.add(std::move(*crash));
    } else if (!is_common && change.health.of(member.node.name).last.kind != Kind::not_started) {
      const std::optional<Heartbeat>& heartbeat = cluster.detector.of(member).heartbeat;
      const bool has_new_workers =
          heartbeat && heartbeat->incarnation != member.worker_group.incarnation;
      change.health.add({has_new_workers ? Kind::lost : Kind::silent, member.node.name});
    }
  }
}

void HealthMonitor::evict_failing_machines(const ClusterSnapshot& cluster, EpochChange& change) {
  const auto evict = [&](MachineId machine, const Incident& incident) {
    change.health.add(incident);
    change.evict(machine, "failed: " + describe(change.health.of(incident.machine).last));
  };
  for (MachineId machine; machine.value < cluster.view.members.size(); machine = machine + 1) {
    const std::optional<Incident> exception = find_exception(cluster, cluster.view.member(machine));
    if (!exception || change.evicted[machine.value]) continue;
    if (count_able_to_work(cluster.record, change.view) > 1) {
      evict(machine, *exception);
    } else {  // Some machine has to hold the blocks until the others are back.
      change.health.add(*exception);
      change.roll_back(exception->machine + " failed, and is the last member");
    }
  }
  for (const LongCall& call : long_calls(cluster)) {
    if (!call.is_hung || change.evicted[call.machine.value] ||
        count_able_to_work(cluster.record, change.view) < 2)
      continue;
    evict(call.machine,
          {Kind::hung, std::string(call.name), call.callback.site,
           fmt::format("no return after {:.0f} s", call.callback.seconds), call.callback.seconds});
  }
}

bool HealthMonitor::suspects_replay(const ClusterSnapshot& cluster) {
  return std::ranges::any_of(cluster.heartbeats, [&](const MemberHeartbeat& one) {
    return one.heartbeat.progress.failure &&
           !find_exception(cluster, cluster.view.member(one.machine));
  });
}

std::vector<LongCall> HealthMonitor::long_calls(const ClusterSnapshot& cluster) {
  const auto has_one = [](const auto& entry) {
    return entry.second.heartbeat && entry.second.heartbeat->callbacks.running;
  };
  if (std::ranges::none_of(cluster.detector.peers(), has_one)) return {};
  // The heartbeats cannot tell this, since a worker that is in its first load has reported nothing.
  const View& view = cluster.view;
  std::vector<bool> has_blocks(view.members.size());
  for (const Placement::Range& range : view.placement.ranges)
    has_blocks[range.worker.machine.value] = true;

  std::vector<CallbackSample> samples;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    const Member& member = view.member(machine);
    const PeerState& peer = cluster.detector.of(member);
    // The heartbeat need not be of this generation, since a worker that hangs hears of no new one.
    if (!member.alive || !cluster.detector.present(peer) ||
        peer.heartbeat->incarnation != member.worker_group.incarnation)
      continue;
    samples.push_back(
        {machine, member.node.name, &peer.heartbeat->callbacks,
         cluster.plan.slide ? peer.heartbeat->slide.is_computing : has_blocks[machine.value]});
  }
  return find_long_calls(samples, cluster.record.health, cluster.standings, cluster.now);
}

void note_quarantines(const ClusterSnapshot& cluster, const Health& after) {
  const Health& before = cluster.record.health;
  for (const auto& [name, history] : after.machines) {
    if (!history.quarantined || history.failures == before.of(name).failures) continue;
    cluster.note_if_recorded(
        Event::quarantine,
        fmt::format("{} for {} s: {}", name, history.quarantine_seconds, describe(history.last)));
  }
  for (const auto& [name, history] : before.machines) {
    if (history.quarantined && !after.of(name).quarantined)
      cluster.note_if_recorded(Event::release, name);
  }
}

}  // namespace bw
