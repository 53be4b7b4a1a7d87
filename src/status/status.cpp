#include "status/status.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <thread>

#include "storage/ledger/checked_value.hpp"

namespace bw {
namespace {

// The machines whose return would end the pause. If the output log is lost, all blocks count as
// missing, and these are the holders of that log.
std::vector<std::string> holders_of_missing(const CoordinatorStatus& coordinator_status,
                                            const Record& record) {
  if (!record.commit || coordinator_status.missing.empty()) return {};
  std::set<std::string> names;
  for (const Shard* part : missing_parts(coordinator_status, *record.commit)) {
    for (const MachineId holder : part->holders)
      names.insert(record.view->member(holder).node.name);
  }
  return {names.begin(), names.end()};
}

std::string describe_full_stores(const std::vector<MachineId>& machines, const View& view) {
  constexpr std::size_t max_named = 4;
  std::vector<std::string> places;
  for (const MachineId machine : machines | std::views::take(max_named)) {
    if (machine.value >= view.members.size()) continue;
    const NodeInfo& node = view.member(machine).node;
    places.push_back(fmt::format("{} on {}", node.store, node.name));
  }
  return fmt::format(
      "no store can hold the result: the disk is full, or a quota or `ulimit -f` is in the way. "
      "The "
      "job goes on once there is room in {}{}",
      fmt::join(places, ", "), machines.size() > max_named ? " and others" : "");
}

void add_status(Status& status, const CoordinatorStatus& coordinator_status, const Record& record) {
  status.round = std::max(status.round, coordinator_status.round);
  if (record.outcome) return;
  if (coordinator_status.state < JobState::done)
    status.state = coordinator_status.state;  // only the record ends a job
  status.progress = coordinator_status.progress;
  status.saving = coordinator_status.saving;
  status.lasting_trouble = coordinator_status.lasting_trouble;
  status.waiting_for =
      coordinator_status.cannot_write
          ? fmt::format("the ledger to take writes from {}; is it full, or read-only there?",
                        status.coordinator)
          : coordinator_status.waiting_for;
  status.unsaved = coordinator_status.checkpoints.unsaved;
  if (!coordinator_status.full_stores.empty()) {
    status.no_room = describe_full_stores(coordinator_status.full_stores, *record.view);
  } else if (!coordinator_status.no_room.empty()) {
    status.no_room = coordinator_status.no_room +
                     "; the job goes on when that disk has room, or a machine joins";
  } else if (coordinator_status.awaits_second_store) {
    status.no_room =
        "the input is not re-readable, so no round runs until two machines with working stores "
        "have "
        "saved it; start another node, or on one host stop the job and resume it. To run without a "
        "second copy, start a new job with --machines 1";
  } else if (coordinator_status.awaits_word) {
    status.no_room =
        "the machines that are left were started after the job had begun, and a new launch cannot "
        "tell whether it is the same job, or whether what your code reads has changed. Stop all, "
        "and resume them with --from-start. Or, if nothing has changed, stop one and resume it "
        "with --unchanged, and for a job without a name also with --same-jobs";
  }
  status.grace = coordinator_status.grace;
  status.awaits_word = coordinator_status.awaits_word;
  status.missing = coordinator_status.missing;
  status.redo_in = coordinator_status.redo_in;
  status.missing_holders = holders_of_missing(coordinator_status, record);
  for (const MachineId silent : coordinator_status.silent) {
    if (silent.value < status.machines.size()) status.machines[silent.value].alive = false;
  }
  for (const LongCallback& callback : coordinator_status.long_callbacks) {
    if (callback.machine.value < status.machines.size()) status.long_callbacks.push_back(callback);
  }
}

std::vector<Status::Quarantine> quarantines_of(const Record& record) {
  std::vector<Status::Quarantine> quarantines;
  for (const auto& [machine, history] : record.health.machines) {
    const bool has_started = history.last.kind != Incident::Kind::not_started;
    const bool is_the_only_one = has_started && record.view->members.size() == 1 &&
                                 history.last.kind != Incident::Kind::out_of_memory;
    if (!history.quarantined || is_the_only_one) continue;
    quarantines.push_back({machine, describe(history.last), history.failures,
                           has_started ? history.quarantine_seconds : 0});
  }
  return quarantines;
}

// A copy of a store, such as a backup, still names the live ledger. If it remembered what that has
// come to hold, it would refuse the backup of the ledger that was made along with it.
bool is_copy_of_store(const JobDir& dir, const JobFile& job, const Record& record) {
  if (job.node && (job.node->name.empty() || job.node->is_slurms)) return false;
  const fs::path original =
      job.node ? fs::path(job.node->dir) : fs::path(record.view->coordinator.store).parent_path();
  std::error_code absent;
  return !fs::equivalent(original, through_held(dir.path()).path(), absent);
}

void remember_shown(const JobDir& dir, const Record& record, bool is_running) {
  if (!dir.is_own()) return;
  // A ledger that has gone back must not wipe out the proof of that.
  const std::optional<Record> known = last_known(dir).record;
  if (known && known->run == record.run && !can_follow(record, *known)) return;
  // Where a job has stopped, another's ledger may have been put in the place of its own.
  if (!is_running && (!known || known->run != record.run || known->version == record.version))
    return;
  try {
    write_record_copy(dir.shown_record(), record);
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch): a full disk
  }
}

std::uint64_t unsaved_rounds(const Status& status) {
  if (!status.record || status.state >= JobState::done) return 0;
  const auto& commit = status.record->commit;
  return status.round.value - (commit && status.does_commit_count ? commit->round.value : 0);
}

bool is_ours(const fs::path& path) {
  struct stat found {};
  return stat(through_held(path).c_str(), &found) == 0 && found.st_uid == geteuid();
}

bool is_gone(pid_t pid) { return thread_state(pid, pid) == 'X' || thread_state(pid, pid) == 'Z'; }

}  // namespace

// Returns the newer of the launcher's copy of the record and the last one that status itself read.
// The launcher's may be behind, and a commit that status has shown once must not seem to be taken
// back.
LedgerReading last_known(const JobDir& dir) {
  LedgerReading known;
  for (const fs::path& copy : {dir.last_record(), dir.shown_record()}) {
    std::optional<Record> record = read_record_copy(copy);
    if (record && (!known.record ||
                   (record->run == known.record->run && record->version > known.record->version))) {
      known.record = std::move(record);
    }
  }
  return known;
}

void write_record_copy(const fs::path& copy, const Record& record) {
  replace_file(copy, storage::wrap_checked(0, to_bytes(record)).text(), Durable::no,
               Readers::as_directory);
}

std::optional<Record> read_record_copy(const fs::path& copy) {
  try {
    const Bytes checked = Bytes::copy_of(read_anyones_file(copy).value_or(""));
    return decode_record(storage::unwrap_checked(0, checked).value_or(Bytes()));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

std::optional<bool> is_status_changing(LedgerClient& ledger, Clock::time_point deadline) {
  const auto mark = [&] { return to_bytes(ledger.latest().coordinator_status); };
  const Bytes first = mark();
  const Clock::time_point began_at = Clock::now();
  bool has_stalled = false;
  while (mark() == first && Clock::now() < deadline) {
    std::this_thread::sleep_for(50ms);
    const Clock::time_point asked_at = Clock::now();
    if (!ledger.refresh(deadline - asked_at)) continue;
    // Where a read is slow, so is each write of the status.
    has_stalled = has_stalled || asked_at - began_at >
                                     4 * Timeouts::status_interval + 2 * (Clock::now() - asked_at);
  }
  if (mark() != first) return true;
  return has_stalled ? std::optional(false) : std::nullopt;
}

Status status_of(const LedgerReading& reading) {
  Status status;
  if (!reading.record) return status;
  const Record& record = *reading.record;
  status.coordinator = record.view->coordinator.name;
  status.counters = record.counters;
  status.lineage = record.lineage.number;
  status.record = record;
  status.quarantines = quarantines_of(record);
  for (const Member& member : record.view->members) {
    std::vector<std::int32_t> pids = {member.node.pid};
    pids.insert(pids.end(), member.worker_group.pids.begin(), member.worker_group.pids.end());
    status.machines.push_back(
        {member.node.name, member.alive, pids, member.node.store, member.has_left});
  }
  if (record.commit && record.commit->replicated) status.committed_round = record.commit->round;
  if (record.commit) status.round = record.commit->round;
  if (record.lasting) status.lasting_round = record.lasting->round;
  if (record.view->started()) {  // until a coordinator status says more
    status.state = record.counters.recoveries > 0 ? JobState::recovering : JobState::running;
  }
  if (record.outcome) {
    status.state = record.outcome->kind == OutcomeKind::done ? JobState::done : JobState::failed;
    status.progress = status.state == JobState::done ? 1 : 0;
    status.reason = record.outcome->reason;
    status.round =
        std::max(status.round, record.outcome->round);  // the last coordinator status lags
  }
  if (reading.coordinator_status) add_status(status, *reading.coordinator_status, record);
  return status;
}

Status as_shown(Status status, const JobFile& job) {
  if (job.first_node && job.first_node->machines > 1 && status.machines.size() == 1) {
    status.saving = status.does_commit_count = false;
    status.counters.commits = 0;
  }
  return status;
}

Status look_up_status(const JobDir& dir) {
  const Clock::time_point deadline = Clock::now() + Timeouts::status_command;
  dir.hold_to_view();
  const JobFile job = dir.read();
  dir.check_version(job);
  // Reading a ledger makes a file in it, so another's job.json must not lead to a folder of ours.
  const HeldFolder held_ledger = HeldFolder::anyones(job.ledger.dir);
  if (is_ours(job.ledger.dir) && !is_ours(dir.path())) {
    throw BadInput(
        fmt::format("the job in {} is another account's, but names your {} as its ledger",
                    dir.path().string(), job.ledger.dir.string()));
  }
  bool running = dir.in_use();
  // A group that the job is shared with cannot have the key to etcd, which would let it write.
  const bool is_locked_out =
      access(through_held(job.ledger.private_key).c_str(), R_OK) != 0 && errno == EACCES;
  if (is_locked_out) say("only the job's owner can ask its etcd; this is the launcher's last copy");
  std::optional<LedgerClient> ledger;
  if (!is_locked_out) ledger.emplace(job.ledger);
  const bool answers =
      ledger && (running || !job.own_etcd) && ledger->refresh(deadline - Clock::now());
  bool is_too_slow = false;
  if ((job.node || job.host != host_name()) && !running && answers && !ledger->latest().ended()) {
    const std::optional<bool> is_changing = is_status_changing(*ledger, deadline);
    is_too_slow = !is_changing.has_value();
    running = is_changing.value_or(true);
  }

  if (answers && ledger->latest().record && !is_copy_of_store(dir, job, *ledger->latest().record))
    remember_shown(dir, *ledger->latest().record, running);
  Status status = as_shown(status_of(answers ? ledger->latest() : last_known(dir)), job);
  status.running = running;
  status.ledger_answers = answers && !is_too_slow;
  if (status.state >= JobState::done) return status;
  if (!running || (!answers && !is_locked_out)) status.state = JobState::paused;
  if (!running) status.long_callbacks.clear();
  if (!running) status.waiting_for.clear();
  if (!running) status.redo_in.reset();
  const bool pids_are_here = !job.node && running && job.host == host_name();
  for (Status::Machine& machine : status.machines) {
    if (!running || (pids_are_here && is_gone(machine.pids.front()))) machine.alive = false;
  }
  return status;
}

std::string_view name_of(JobState state) {
  constexpr std::array names = {"starting", "running", "recovering", "paused", "done", "failed"};
  return names.at(static_cast<std::size_t>(state));
}

std::string describe(const BlockRanges& blocks) {
  std::vector<std::string> shards;
  for (const BlockRange& range : blocks) {
    shards.push_back(range.size() == 1
                         ? std::to_string(range.first.value)
                         : fmt::format("{}-{}", range.first.value, range.end.value - 1));
  }
  return fmt::format("{}", fmt::join(shards, ", "));
}

std::string describe(const Status::Quarantine& quarantine) {
  const std::string length =
      quarantine.seconds > 0 ? fmt::format(" for {} s", quarantine.seconds) : "";
  return fmt::format("{} is quarantined{}: {}", quarantine.machine, length, quarantine.reason);
}

std::string describe(const LongCallback& callback, const Status& status) {
  return fmt::format("block {} has been in {} of round {} on {} for {:.0f} s{}",
                     callback.block.value,
                     callback.step > 0 ? fmt::format("step {}", callback.step) : "the load",
                     callback.round.value, status.machines[callback.machine.value].name,
                     callback.seconds, callback.is_outlier ? ", far longer than its peers" : "");
}

std::string as_json(const Status& status) {
  using Json = nlohmann::ordered_json;
  Json missing = Json::array();
  for (const BlockRange& range : status.missing) {
    missing.push_back({range.first.value, range.end.value - 1});
  }
  Json machines = Json::array();
  for (const auto& [name, alive, pids, store, has_left] : status.machines) {
    machines.push_back({{"name", name}, {"alive", alive}, {"pids", pids}, {"store", store}});
    if (has_left) machines.back()["left"] = true;
  }
  Json quarantined = Json::array();
  for (const auto& [name, reason, failures, seconds] : status.quarantines) {
    quarantined.push_back(
        {{"name", name}, {"reason", reason}, {"failures", failures}, {"seconds", seconds}});
  }
  Json long_callbacks = Json::array();
  for (const LongCallback& callback : status.long_callbacks) {
    long_callbacks.push_back({{"machine", status.machines[callback.machine.value].name},
                              {"block", callback.block.value},
                              {"step", callback.step},
                              {"round", callback.round.value},
                              {"seconds", std::lround(callback.seconds)},
                              {"far_longer_than_peers", callback.is_outlier}});
  }
  Json all = {
      {"state", name_of(status.state)},
      {"round", status.round.value},
      {"committed_round", status.committed_round ? Json(status.committed_round->value) : Json()},
      {"coordinator", status.coordinator.empty() ? Json() : Json(status.coordinator)},
      {"missing_blocks", missing},
      {"missing_held_by", status.missing_holders},
      {"machines", machines},
      {"quarantined", quarantined},
      {"long_callbacks", long_callbacks},
      {"running", status.running},
      {"ledger_answers", status.ledger_answers},
      {"saving", status.saving},
      {"unsaved_rounds", unsaved_rounds(status)},
      {"unsaved_seconds", std::round(status.unsaved.count() * 10) / 10},
      {"progress", status.progress},
      {"commits", status.counters.commits},
      {"lineage", status.lineage},
      {"recoveries", status.counters.recoveries},
      {"blocks_moved", status.counters.blocks_moved}};
  if (status.lasting_round) all["lasting_round"] = status.lasting_round->value;
  if (!status.lasting_trouble.empty()) all["lasting_trouble"] = status.lasting_trouble;
  if (status.redo_in) all["redo_in_seconds"] = std::round(status.redo_in->count() * 10) / 10;
  if (!status.waiting_for.empty()) all["waiting_for"] = status.waiting_for;
  if (status.is_program_unfinished) all["program_unfinished"] = true;
  if (!status.no_room.empty()) all["reason"] = status.no_room;
  if (status.state == JobState::failed) all["reason"] = status.reason;
  return all.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string as_text(const Status& status) {
  std::string text;
  const auto line = [&](std::string_view label, const auto& value) {
    text += fmt::format("{:<12} {}\n", label, value);
  };
  line("state", name_of(status.state));
  if (status.state == JobState::failed) line("reason", status.reason);
  if (!status.no_room.empty()) line("reason", status.no_room);
  if (status.state < JobState::done && !status.running) {
    line("note", "nothing is running; continue with blockwork resume");
  } else if (status.state < JobState::done && !status.ledger_answers) {
    line("note", "the ledger does not answer; this is the last that was known");
  } else if (status.is_program_unfinished) {
    line("note",
         "this job is done, but its program is not; unless that is still running, continue with "
         "blockwork resume");
  } else if (!status.saving) {
    line("note", "nothing more is being saved");
  }
  line("round", status.round.value);
  line("committed",
       status.committed_round ? std::to_string(status.committed_round->value) : "none");
  if (status.lasting_round) line("lasting", status.lasting_round->value);
  if (!status.lasting_trouble.empty()) line("lasting", "lags: " + status.lasting_trouble);
  if (const std::uint64_t rounds = unsaved_rounds(status); rounds > 0) {
    line("unsaved", fmt::format("{} round{}, {:.0f} s of work", rounds, rounds == 1 ? "" : "s",
                                status.unsaved.count()));
  }
  line("recoveries", status.counters.recoveries);
  line("coordinator", status.coordinator);
  if (!status.missing.empty()) {
    line("missing", fmt::format("blocks {}, held by {}", describe(status.missing),
                                fmt::join(status.missing_holders, ", ")));
  }
  if (status.redo_in)
    line("redo", fmt::format("in {:.0f} s, unless a copy returns", status.redo_in->count()));
  for (const Status::Quarantine& one : status.quarantines) line("quarantine", describe(one));
  if (!status.waiting_for.empty()) line("waiting", "for " + status.waiting_for);
  for (const LongCallback& one : status.long_callbacks) line("waiting", describe(one, status));
  const std::string_view survivor = status.running ? "alive" : "ended";
  for (const Status::Machine& machine : status.machines) {
    line(machine.name, fmt::format("{:<5}  node {}, {} workers, {}",
                                   machine.alive      ? survivor
                                   : machine.has_left ? "left"
                                                      : "dead",
                                   machine.pids.front(), machine.pids.size() - 1, machine.store));
  }
  return text;
}

}  // namespace bw
