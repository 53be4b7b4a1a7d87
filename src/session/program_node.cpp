#include "session/program_node.hpp"

#include <fmt/format.h>

#include "job/lease_keeper.hpp"
#include "job/program_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "launcher/gate.hpp"
#include "status/status.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

class HandoverInForce {
 public:
  HandoverInForce(const Handover& handover, Handover afterwards)
      : afterwards_(std::move(afterwards)) {
    handover.put_in_environment();
  }
  HandoverInForce(const HandoverInForce&) = delete;
  ~HandoverInForce() { afterwards_.put_in_environment(); }

 private:
  Handover afterwards_;
};

}  // namespace

ProgramNode::ProgramNode(Handover handover, std::function<void()> on_stop)
    : first(std::move(handover)),
      dir(first.node->jobs_dir),
      machines(first.node->machines),
      on_stop_(std::move(on_stop)) {
  // A synced directory keeps its names through a loss of power. But no machine of a pool returns
  // from that with its store, and no job of a pool is resumed. Files and outputs are still synced.
  if (first.pool) storage::leave_directories_unsynced(dir.path());
  choose_start();
}

LedgerReading ProgramNode::read_ledger(int job) const {
  LedgerClient ledger(dir.ledger_of(job, first.node->ledger));
  wait_for_ledger([&] { return ledger.refresh(); }, [this] { stop_if_asked(); });
  return ledger.latest();
}

void ProgramNode::as_node_of(int job, const std::function<void()>& run) {
  Handover handover = handover_for(job);
  first.from_start = false;  // it acts once, although the job may be launched twice
  const HandoverInForce in_force(handover, first);
  run();
}

void ProgramNode::as_one_host(const std::function<void()>& run) {
  const HandoverInForce in_force({}, Handover::from_environment());
  run();
}

// Whether another machine is at work on the latest job, or on what follows it. A ledger that does
// not answer says nothing about that.
bool ProgramNode::is_running() const {
  const int job = dir.latest_job();
  LedgerClient ledger(dir.ledger_of(job, first.node->ledger));
  wait_for_ledger([&] { return ledger.refresh(); }, [this] { stop_if_asked(); });
  if (!ledger.latest().record) return false;
  if (ledger.latest().ended()) return has_live_leader(job) || dir.has_continued(job);
  return is_status_changing(ledger, Clock::now() + Timeouts::default_failure).value_or(true);
}

bool ProgramNode::has_live_leader(int job) const {
  if (dir.has_ended(job) || dir.leader(job).empty()) return false;
  const std::unique_ptr<Registers> registers = storage::directory_registers(dir.session());
  session::JobLog log(*registers, job, first.node->name, 0);
  for (const Time until = lease_clock() + 2 * Timeouts::role_timeout; lease_clock() < until;
       std::this_thread::sleep_for(Timeouts::role_poll(machines))) {
    log.refresh(lease_clock());
    if (log.sequel() == session::Sequel::continued) return true;
    if (log.lease().has_lapsed(lease_clock(), Timeouts::role_timeout)) return false;
  }
  return true;
}

// The first job's record has the number of the latest start. If no block has been placed since,
// then another machine is beginning that start just now.
int ProgramNode::next_start_by_ledger() const {
  const std::optional<Record> record = read_ledger(1).record;
  return record ? static_cast<int>(record->fresh_starts) + (record->launch ? 1 : 0) : 0;
}

// Every machine may be given --from-start, some of them late. So it asks for a new start only on a
// machine that has taken part in the present one; or Slurm's command says which start it wants.
// Nothing is changed here: the first job's launcher begins the start, once it has passed its
// checks.
void ProgramNode::choose_start() {
  const JobDir store(first.node->dir);
  std::map<fs::path, int> starts;
  // The shared directory may have been restored from a backup, and so have lost some starts. Their
  // numbers must not be used again. Only a later job's store proves that its start had begun.
  int last_begun = dir.start();
  for (const fs::path& own : jobs_in(store)) {
    try {
      const JobFile file = JobDir(own).read();
      starts[own] = file.start;
      if (file.first_node && file.first_node->ledger.key == first.node->ledger.key)
        last_begun = std::max(last_begun, file.start);
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it holds no job
    }
  }
  const auto is_present = [&](const auto& job) { return job.second >= dir.start(); };
  if (first.start > dir.start()) {
    dir.turn_to_next_start();
  } else if (first.from_start && std::ranges::any_of(starts, is_present)) {
    if (is_running()) {
      say("--from-start is ignored here: other machines are running the program");
      dir = SequenceDir(dir.path());  // they may just have begun the next start
    } else {
      dir = SequenceDir(dir.path(), std::max(last_begun + 1, next_start_by_ledger()));
    }
  } else if (first.from_start && !first.node->is_slurms && !starts.empty()) {
    say("--from-start is ignored here: the program has been started again since this machine's "
        "store was written, so it joins that start");
  }
  // A --from-start that has come since this process started is its own only if it was given it too.
  // Nor is a second one, since the settings may have been edited between the two.
  if (first.ticket && std::cmp_greater(dir.start(), first.ticket->fresh_starts)) {
    const bool is_next = std::cmp_equal(dir.start() - 1, first.ticket->fresh_starts);
    first.from_start && (is_next || !dir.has_begun()) ? join_new_launch(dir.start())
                                                      : leave_own_launch();
    first.finished_jobs = 0;
  }
  first.start = dir.start();
  const bool is_void = starts.contains(store.path()) && starts[store.path()] < dir.start();
  first.from_start = is_void || !dir.has_begun();
  jobs_begun_before = dir.latest_job();
  // A program that has failed may have more jobs to come. So all who are asked to go on wait for a
  // leader, as after a stop between two jobs.
  if (dir.sequel(jobs_begun_before) == session::Sequel::failed && !first.node->is_slurms &&
      (first.resumed || dir.has_seen_ending(jobs_begun_before, first.node->name))) {
    dir.reopen_if_failed(jobs_begun_before);
  }
}

Handover ProgramNode::handover_for(int job) const {
  Handover handover = first;
  handover.takes_turns = false;
  if (job == 1) return handover;

  handover.first_node = first.node;
  handover.from_start = false;
  NodeOptions& node = *handover.node;
  const JobDir shared(dir.of_job(job));
  node.dir = JobDir(node.dir).later_job(job);
  node.ledger = dir.ledger_of(job, node.ledger);
  node.machines = machines;
  for (const fs::path& own : {fs::path(node.dir), shared.ledger(dir.start()), shared.logs()}) {
    storage::claim_directory(own, node.share_with);
  }
  std::error_code ignored;  // as `blockwork node` does for the first job
  fs::create_directory_symlink(shared.logs(), through_held(JobDir(node.dir).logs()), ignored);
  handover.resumed = first.resumed && job <= jobs_begun_before;
  return handover;
}

void ProgramNode::stop_if_asked() const {
  dir.fail_if_dropped();
  if (StopSignals::count() == 0) return;
  on_stop_();
  const bool is_still_to_start = !dir.has_begun() || (!has_come_to_a_job && first.from_start);
  throw JobFailed("stopped by a signal; continue with: " + resume_command(is_still_to_start));
}

std::string ProgramNode::resume_command(bool from_start) const {
  JobFile file;
  file.node = first.node;
  const JobDir latest(jobs_in(JobDir(first.node->dir)).back());
  if (latest.holds_job() || first.node->is_slurms || first.pool)
    return bw::resume_command(latest, file, from_start);
  // This machine has launched no job yet, so `blockwork resume` would not know its command.
  return from_start ? "the same blockwork node, with a new --jobs-dir, --ledger and --store"
                    : "the same blockwork node";
}

void ProgramNode::save_draft(int job, Epoch epoch, const SavedResult& saved) const {
  const Bytes bytes = to_bytes(saved);
  replace_file(dir.draft_of(job, epoch), to_bytes(hash_of(bytes), bytes).text(), Durable::yes);
}

SavedResult ProgramNode::result_of(int job) const {
  const fs::path path = dir.result_of(job);
  std::pair<Hash, Bytes> checked;
  try {
    checked = from_bytes<decltype(checked)>(Bytes::copy_of(read_file(path).value_or("")));
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): the hash does not match either
  }
  if (hash_of(checked.second) != checked.first) {
    throw JobFailed(fmt::format("{} is damaged; to compute it again: {}", path.string(),
                                resume_command(/*from_start=*/true)));
  }
  return from_bytes<SavedResult>(checked.second);
}

}  // namespace bw
