#include "launcher/resumption.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/detail/refusals.hpp>
#include <thread>

#include "job/sequence_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "launcher/gate.hpp"
#include "launcher/joining.hpp"
#include "launcher/objections.hpp"
#include "protocol/resuming.hpp"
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

// A run that is started again keeps its identity, but ends in a later epoch.
std::string name_of_delivery(const Record& record) {
  return fmt::format("{:016x} {}\n", record.run.value, record.view->epoch.value);
}

// Lets this host's stores serve the ledger's run.
void hand_over_stores(const PreparedJob& job, const std::optional<Record>& record) {
  for (const fs::path& store : stores_of(job)) {
    if (job.from_start) storage::drop_save_marks(store);
    const std::optional<RunId> run = storage::run_of_store(store);
    if (!run || (record && record->run == run)) continue;
    std::error_code ignored;  // the node then refuses to start
    fs::remove(through_held(storage::run_mark(store, *run)), ignored);
  }
}

// Launchers remove the staged pieces of a run that is over, so no block may keep what it has made.
void clear_outcome(Record& record, bool drops_commit) {
  record.outcome.reset();
  record.health = {};
  if (drops_commit || !record.has_saved_work()) record.start_over = StartOver::as_new_job;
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
      throw detail::OtherJob(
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

LaunchFacts facts_of(const PreparedJob& job, const std::optional<Record>& shown,
                     const std::optional<Record>& record) {
  LaunchFacts facts{.fingerprint = job.file.fingerprint,
                    .ticket = job.setup.settings.ticket,
                    .is_resume = job.resumed,
                    .from_start = job.from_start,
                    .runs_again = job.runs_again,
                    .is_node = job.file.node.has_value(),
                    .is_on_pool = Handover::from_environment().pool.has_value(),
                    .record = record,
                    .copy = read_record_copy(job.dir.last_record()),
                    .shown = shown};
  facts.was_copy_delivered =
      facts.copy && read_file(job.dir.last_delivery()) == name_of_delivery(*facts.copy);
  for (const fs::path& store : stores_of(job))
    facts.stores.push_back(
        {storage::run_of_store(store), record && storage::is_marked_beyond(store, *record)});
  return facts;
}

// Separate machines have compared theirs already; see agree_on_orders().
Doubts with_other_orders(Doubts doubts, const PreparedJob& job, const LaunchFacts& facts) {
  if (!job.file.node && facts.record && has_work_in_other_order(*facts.record, facts.ticket))
    doubts.orders = orders_of(job.setup.plan);
  return doubts;
}

void throw_if_refusal(Course course, const PreparedJob& job, const LaunchFacts& facts) {
  const auto gone_back = [&](const std::string& how) {
    return JobFailed(fmt::format("the ledger has gone back: it {} with: {}", how,
                                 job.resume_command(/*drops_commit=*/true)));
  };
  switch (course) {
    case Course::other_job:
      if (job.file.node) object_to_input(job);
      refuse_ledger_of_other_job();
    case Course::needs_word:
      // A machine that has missed a --from-start may now ask for another.
      if (job.from_start) write_record_copy(job.dir.last_record(), *facts.record);
      job.refuse_saved_work(with_other_orders(job.doubts(), job, facts));
    case Course::ledger_lacks_seen_save:
      throw gone_back(fmt::format(
          "lacks what version {} had saved; put the right one in its place, or drop that",
          facts.shown->version));
    case Course::ledger_lacks_marked_save:
      throw gone_back(
          "lacks a commit that this machine knows of; put the right one in its place, or drop what "
          "was saved");
    case Course::stores_hold_another_run:
      throw gone_back(
          fmt::format("{}, and this machine has replicas of an earlier one; put the right ledger "
                      "in its place, or drop them",
                      facts.record ? "holds another run of the job" : "holds no run"));
    default:
      return;
  }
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

void prepare_to_read_ledger(PreparedJob& job) {
  ready_for_another_launch(job);
  job.runs_again = false;  // It has yet to pass the gate.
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
    record.set_aside = {};
    // The second plan may have other blocks.
    record.schedules = window_schedules(job.setup.plan, job.setup.settings.schedule);
    record.commit = record.lasting = nullptr;
    View view = *record.view;
    view.placement = {};
    view.has_only_holders = false;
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
                            !ticket.is_of_first_launch();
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
  if (!job.from_start && !job.file.node)
    ledger.amend([](Record& /*record*/) { return false; });  // only reads it
  LaunchFacts facts = facts_of(job, known, ledger.latest().record);
  if (job.file.node && decide_course(facts) == Course::needs_word) {
    const bool is_running = is_job_running(job, ledger);
    facts = facts_of(job, known, ledger.latest().record);
    facts.is_run_by_others = is_running;
  }
  const Course course = decide_course(facts);
  throw_if_refusal(course, job, facts);
  if (const Doubts doubts = with_other_orders({}, job, facts);
      doubts.without_those_answered().any())
    job.refuse_saved_work(doubts);
  if (!job.from_start) hand_over_stores(job, facts.record);
  if (course == Course::retry) clear_failure(job, ledger);
  return ledger.latest();
}

}  // namespace bw
