#include "launcher/resumption.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "job/sequence_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "launcher/gate.hpp"
#include "launcher/joining.hpp"
#include "protocol/timeouts.hpp"
#include "protocol/window_schedules.hpp"
#include "status/status.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/store/run_mark.hpp"
#include "storage/store/save_marks.hpp"

namespace bw {
namespace {

// After a loss of power, a machine may well be up before the ledger is. A ledger that does not
// answer says nothing about the job, so that must never be taken for an empty ledger or a stopped
// coordinator.
void wait_for_an_answer(const PreparedJob& job, LedgerClient& ledger) {
  if (ledger.refresh()) return;
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  say("the ledger does not answer; waiting for it");
  for (bool answered = false; !answered;) {
    std::this_thread::sleep_for(Timeouts::ledger_retry + draw_ledger_backoff(*job.file.node));
    answered = ledger.refresh();
    if (StopSignals::count() == 0) continue;
    throw JobFailed("stopped by a signal while waiting for the ledger; continue with: " +
                    job.resume_command(job.from_start));
  }
}

// Whether a coordinator is at work. A node has waited for the ledger's first answer already.
bool is_job_running(const PreparedJob& job, LedgerClient& ledger) {
  ledger.refresh();
  if (!ledger.latest().record || ledger.latest().ended()) return false;
  const Bytes first_status = to_bytes(ledger.latest().coordinator_status);
  const Duration timeout = std::max(job.setup.settings.timeouts.failure, Timeouts::default_failure);
  if (is_status_changing(ledger, Clock::now() + timeout).value_or(false)) return true;
  if (job.file.node) wait_for_an_answer(job, ledger);  // those reads may all have timed out
  return to_bytes(ledger.latest().coordinator_status) != first_status;
}

// A ledger on a file system that is not mounted yet looks like that of a new job. Nodes would begin
// one, and delete their replicas of the commit as garbage.
void check_not_gone_back(const PreparedJob& job, const std::optional<Record>& seen,
                         const std::optional<Record>& record) {
  if (!seen || seen->fingerprint != job.file.fingerprint) return;
  if (!seen->commit && !seen->is_done()) return;
  if (record && (record->run != seen->run || can_follow(*record, *seen))) return;
  // The same command on an empty ledger may ask for a new run, but a resume does not.
  if (!record && seen->is_done() && !(job.resumed && job.file.node)) return;
  throw JobFailed(fmt::format(
      "the ledger has gone back: it lacks what version {} had saved; put the right one in its "
      "place, or drop that with: {}",
      seen->version, job.resume_command(/*drops_commit=*/true)));
}

// A run that is started again keeps its identity, but ends in a later epoch.
std::string name_of_delivery(const Record& record) {
  return fmt::format("{:016x} {}\n", record.run.value, record.view->epoch.value);
}

// Until then, the stores of a job that is done have the only copies of its result.
bool was_delivered(const PreparedJob& job, const Record& record) {
  return read_file(job.dir.last_delivery()) == name_of_delivery(record);
}

// Lets this host's stores serve the ledger's run, unless they may hold all that is left of another.
// Only their marks are sure to have outlasted a loss of power, so the copy of the record can say
// that the other run is over, but not that it had saved nothing.
void hand_over_stores(const PreparedJob& job, const std::optional<Record>& record) {
  const std::optional<Record> seen = read_record_copy(job.dir.last_record());
  for (const fs::path& store : stores_of(job)) {
    if (job.from_start) storage::drop_save_marks(store);
    if (record && storage::is_marked_beyond(store, *record)) {
      throw JobFailed(
          "the ledger has gone back: it lacks a commit that this machine knows of; put the right "
          "one in its place, or drop what was saved with: " +
          job.resume_command(/*drops_commit=*/true));
    }
    const std::optional<RunId> run = storage::run_of_store(store);
    if (!run || (record && record->run == run)) continue;
    const bool is_over = seen && seen->run == run && seen->outcome &&
                         (seen->is_done() ? was_delivered(job, *seen) : !seen->commit);
    if (!is_over && !job.from_start) {
      throw JobFailed(fmt::format(
          "the ledger has gone back: it {}, and this machine has replicas of an earlier one; put "
          "the right ledger in its place, or drop them with: {}",
          record ? "holds another run of the job" : "holds no run",
          job.resume_command(/*drops_commit=*/true)));
    }
    std::error_code ignored;  // the node then refuses to start
    fs::remove(through_held(storage::run_mark(store, *run)), ignored);
  }
}

// Launchers remove the staged pieces of a run that is over, so no block may keep what it has made.
void clear_outcome(Record& record, bool drops_commit) {
  record.outcome.reset();
  record.health = {};
  if (drops_commit || !record.commit) record.start_over = StartOver::as_new_job;
}

void clear_failure(const PreparedJob& job, LedgerClient& ledger) {
  ledger.amend([&](Record& record) {
    if (record.fingerprint != job.file.fingerprint || !record.outcome || record.is_done()) {
      return false;
    }
    clear_outcome(record, /*drops_commit=*/false);
    return true;
  });
}

// Whether no --from-start has come since this machine last ran. If it died before it had copied a
// record, none has while it is still a member.
bool has_seen_latest_start(const PreparedJob& job, const std::optional<Record>& seen,
                           const Record& record) {
  if (seen) return seen->run == record.run && seen->fresh_starts == record.fresh_starts;
  return record.fresh_starts == 0 ||
         std::ranges::any_of(record.view->members, [&](const Member& member) {
           return member.alive &&
                  std::ranges::count(job.file.node_instances, member.node.instance.value) > 0;
         });
}

// Every machine of a cluster may be given --from-start, some of them late. So this returns false if
// the job is running, or if others have started it again since this machine left it.
bool start_over(const PreparedJob& job, LedgerClient& ledger, const std::optional<Record>& seen) {
  const bool is_running = is_job_running(job, ledger);
  bool is_in_new_launch = true;
  std::optional<std::uint32_t> asked;  // a try that got no answer may have taken effect
  ledger.amend([&](Record& record) {
    if (record.fingerprint != job.file.fingerprint) return false;
    if (asked == record.fresh_starts) return false;
    // Another machine has been given the option together with this one. But between two that have
    // come since this process started, the settings may have been edited.
    const std::int64_t missed =
        std::int64_t{record.fresh_starts} - job.setup.settings.ticket.fresh_starts;
    if (missed == 1) return false;
    if (missed > 1 || is_running || (job.file.node && !has_seen_latest_start(job, seen, record))) {
      is_in_new_launch = false;
      return false;
    }
    asked = record.fresh_starts + 1;
    begin_new_launch(record, *asked);
    return true;
  });
  const std::optional<Record>& record = ledger.latest().record;
  if (is_in_new_launch) join_new_launch(record ? record->fresh_starts : 0);
  return is_in_new_launch;
}

// For the first job of a program on separate machines. No machine works on a start before it has
// begun, so a record that was read while it had not is still of the earlier one. Returns false if
// another machine has begun it.
bool begin_start(const PreparedJob& job, LedgerClient& ledger) {
  if (SequenceDir(job.file.node->jobs_dir).start() >= job.file.start) return false;
  const SequenceDir sequence(job.file.node->jobs_dir, job.file.start);
  ledger.amend([&](Record& record) {
    if (record.fingerprint != job.file.fingerprint) {
      throw BadInput(
          "the ledger holds a job with another program, plan, arguments, secret or input; restore "
          "them, or start a new job in another directory");
    }
    const auto start = static_cast<std::uint32_t>(job.file.start);
    if (sequence.has_begun() || (record.fresh_starts == start && !record.launch)) return false;
    begin_new_launch(record, start);
    return true;
  });
  sequence.begin_start();
  join_new_launch(job.file.start);
  return true;
}

// The gate. A job that other machines are running takes this one as a holder of replicas. A job
// that has saved nothing begins again in this launch.
void refuse_work_of_another_launch(const PreparedJob& job, LedgerClient& ledger) {
  const std::optional<Record>& record = ledger.latest().record;
  const auto is_anothers = [&] {
    if (!record || record->fingerprint != job.file.fingerprint || job.may_work_on(*record))
      return false;
    if (record->outcome && !record->is_done() && !job.resumed) return false;  // it only says why
    return record->is_done() || (record->commit && !record->start_over);
  };
  if (!is_anothers() || (job.file.node && is_job_running(job, ledger)) || !is_anothers()) return;
  // A machine that has missed a --from-start may now ask for another.
  if (job.from_start) write_record_copy(job.dir.last_record(), *record);
  job.refuse_saved_work();
}

void ready_for_another_launch(PreparedJob& job) {
  job.runs_again = job.was_here_before = true;
  job.from_start = false;
  job.setup.instance = NodeInstanceId(random_number());
  if (job.file.node) {
    job.file.node_instances.push_back(job.setup.instance.value);
    job.dir.mark_instance(job.setup.instance);
  }
  job.setup.joining.peer.reset();
  job.setup.joining.record.reset();
}

}  // namespace

void prepare_to_run_again(PreparedJob& job, RunId run, Epoch epoch, bool keeps_commit) {
  LedgerClient ledger(job.setup.ledger);
  if (job.file.node) wait_for_an_answer(job, ledger);
  ledger.amend([&](Record& record) {
    if (record.run != run || record.view->epoch != epoch || !record.is_done()) return false;
    clear_outcome(record, /*drops_commit=*/!keeps_commit);
    return true;
  });
  ready_for_another_launch(job);
}

void turn_to_second_plan(PreparedJob& job, bool is_touched) {
  LedgerClient ledger(job.setup.ledger);
  if (job.file.node) wait_for_an_answer(job, ledger);
  ledger.amend([&](Record& record) {
    if (record.fingerprint != job.file.fingerprint) return false;
    // The fingerprint has the first version of the files, and a link may lead to that one again.
    const bool is_in_doubt = is_touched || (record.touched_input && !is_said_to_be_unchanged());
    const bool has_other_input = is_in_doubt && record.touched_input != job.setup.input;
    if (record.has_second_plan && !has_other_input) return false;
    if (has_other_input) record.touched_input = job.setup.input;
    clear_outcome(record, /*drops_commit=*/true);
    record.has_second_plan = true;
    // The second plan may have other blocks.
    record.schedules = window_schedules(job.setup.plan, job.setup.settings.schedule);
    record.commit = nullptr;
    View view = *record.view;
    view.placement = {};
    view.members_before_wait.reset();
    record.view = std::make_shared<const View>(std::move(view));
    return true;
  });
  ready_for_another_launch(job);
}

// A name in the record is not enough, since a new machine may have the name of an old one.
bool took_part_in(const PreparedJob& job, const Record& record) {
  if (!job.file.node) return true;
  const std::optional<MachineId> self = record.view->find(job.file.node->name);
  const std::optional<Record> seen = read_record_copy(job.dir.last_record());
  return (self && std::ranges::count(job.file.node_instances,
                                     record.view->member(*self).node.instance.value) > 0) ||
         (seen && seen->run == record.run && !seen->outcome) ||
         storage::run_of_store(stores_of(job).front()) == record.run;
}

void note_part_taken(const PreparedJob& job, const Record& record) {
  if (!job.file.node || !record.is_done() || !took_part_in(job, record)) return;
  const storage::File mark(storage::run_mark(stores_of(job).front(), record.run),
                           O_WRONLY | O_CREAT);
}

void note_delivery(const PreparedJob& job, const Record& record) {
  try {
    replace_file(job.dir.last_delivery(), name_of_delivery(record), Durable::no);
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch): the stores then keep their run
  }
}

LedgerReading read_earlier_launches(const PreparedJob& job) {
  // A machine that is new to the job holds no result, so it starts its node without reading the
  // ledger first. But one that was started after the job had begun must pass the gate.
  const Ticket& ticket = job.setup.settings.ticket;
  const bool may_be_later = job.file.node && !ticket.is_trusted && !job.file.node->is_slurms &&
                            ticket.launch != first_launch;
  if (!job.resumed && !job.was_here_before && !may_be_later) return {};
  // Nor does one whose peer has seen the job go on from where this machine left it.
  if (const Joining& joining = job.setup.joining;
      joining.peer && joining.record && !job.from_start) {
    const std::optional<Record> seen = read_record_copy(job.dir.last_record());
    if (!seen ||
        (!seen->outcome && seen->run == joining.record->run && can_follow(*joining.record, *seen)))
      return {};
  }
  // Before the ledger is read, since status may copy a newer record at any time.
  const std::optional<Record> known = last_known(job.dir).record;
  LedgerClient ledger(job.setup.ledger);  // gone, with its threads, before the nodes are forked
  if (job.file.node) wait_for_an_answer(job, ledger);
  if (job.from_start) {
    std::error_code ignored;
    fs::remove(through_held(job.dir.shown_record()),
               ignored);  // it may be of a ledger that has been lost
    const bool is_in_sequence = job.file.node && !job.file.node->jobs_dir.empty();
    const bool has_acted =
        is_in_sequence ? begin_start(job, ledger) : start_over(job, ledger, known);
    hand_over_stores(job, ledger.latest().record);
    if (is_in_sequence) remove_void_stores(job.dir, job.file.ledger, job.file.start);
    if (!job.file.node) job.dir.unmark_from_start();
    if (has_acted) return ledger.latest();
    if (!is_in_sequence) {
      say("--from-start is ignored here: other machines have gone on with the job since this one "
          "stopped");
    }
  }
  if (!job.from_start) {
    if (!job.file.node) ledger.amend([](Record& /*record*/) { return false; });  // only reads it
    check_not_gone_back(job, known, ledger.latest().record);
  }
  if (!job.runs_again) refuse_work_of_another_launch(job, ledger);
  if (!job.from_start) hand_over_stores(job, ledger.latest().record);
  if (job.resumed && !job.runs_again) clear_failure(job, ledger);
  return ledger.latest();
}

}  // namespace bw
