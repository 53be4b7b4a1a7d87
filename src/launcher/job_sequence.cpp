#include "launcher/job_sequence.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "launcher/delivery.hpp"
#include "launcher/dependencies.hpp"
#include "launcher/lease_keeper.hpp"
#include "launcher/ledger_client.hpp"
#include "launcher/printing.hpp"
#include "launcher/program_dir.hpp"
#include "launcher/status.hpp"
#include "launcher/stop_signals.hpp"
#include "objects/client.hpp"
#include "protocol/publishing/publisher.hpp"
#include "protocol/timeouts.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

using Fate = SequenceDir::Fate;

// If the program itself is what kills its leaders, it must not be tried on every machine in turn.
constexpr std::size_t max_takeovers = 2;

int exit_status = 0;  // of this process, once it is exiting

// For as long as it lives, the launcher and the programs that it starts are told of another job.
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

std::optional<Record> record_in(const LedgerPlace& place) {
  LedgerClient ledger(place);
  return ledger.refresh() ? ledger.latest().record : std::nullopt;
}

// Opening the folder makes an NFS client forget that the name was absent.
bool is_in_sight(const std::shared_ptr<Output>& output) {
  if (objects::is_url(output->path())) return true;
  std::error_code ignored;
  const fs::directory_iterator opened((fs::path(".") / output->path()).parent_path(), ignored);
  return fs::exists(output->path(), ignored);
}

// The program shows no progress, and may take any time. A leader that has been replaced watches its
// successor as any machine does, and must claim the role again before it goes on: that successor
// may only have stalled too.
std::jthread keep_leading(const SequenceDir& dir, int job, const RoleLease& held,
                          LeaderGuard& guard) {
  const std::shared_ptr<Registers> registers = dir.registers_of(job);
  const RoleLease::Entry& own = held.entries().back();
  return at_each_renewal([dir, job, &guard, registers, renewal = held.renewal().while_alive(),
                          lease = RoleLease(*registers, SequenceDir::leader_role(), own.machine,
                                            own.process)]() mutable {
    if (guard.put_off()) return renewal.tick(*registers, lease_clock(), 0);
    if (dir.has(job, Fate::continued) || dir.has(job, Fate::ended)) return;
    lease.refresh(lease_clock());
    if (!lease.has_lapsed(lease_clock()) || lease.try_take(lease_clock()) != RoleLease::Answer::yes)
      return;
    renewal = lease.renewal().while_alive();
    guard.on_taken_back(lease.entries().size());
  });
}

}  // namespace

JobSequence* JobSequence::of_this_process() {
  static const std::unique_ptr<JobSequence> sequence = [] {
    Handover handover = Handover::from_environment();
    return handover.takes_turns ? std::make_unique<JobSequence>(std::move(handover)) : nullptr;
  }();
  // It is registered later than the destructor, and so is called before it.
  [[maybe_unused]] static const bool is_registered =
      sequence && on_exit([](int status, void*) { exit_status = status; }, nullptr) == 0;
  return sequence.get();
}

JobSequence::JobSequence(Handover handover)
    : first_(std::move(handover)),
      dir_(first_.node->jobs_dir),
      process_(getpid()),
      machines_(first_.node->machines) {
  choose_start();
}

// Whether another machine is at work on the latest job, or on what follows it. A ledger that does
// not answer says nothing about that.
bool JobSequence::is_running() {
  const int job = dir_.latest_job();
  LedgerClient ledger(dir_.ledger_of(job, first_.node->ledger));
  wait_for_ledger([&] { return ledger.refresh(); }, [this] { stop_if_asked(); });
  if (!ledger.latest().record) return false;
  if (ledger.latest().ended()) return has_live_leader(job) || dir_.has(job, Fate::continued);
  return is_status_changing(ledger, Clock::now() + Timeouts::default_failure).value_or(true);
}

bool JobSequence::has_live_leader(int job) const {
  if (dir_.has(job, Fate::ended) || dir_.leader(job).empty()) return false;
  const std::unique_ptr<Registers> registers = dir_.registers_of(job);
  RoleLease lease(*registers, {SequenceDir::leader_role().name}, first_.node->name, 0);
  for (const Time until = lease_clock() + 2 * Timeouts::role_timeout; lease_clock() < until;
       std::this_thread::sleep_for(Timeouts::role_poll(machines_))) {
    lease.refresh(lease_clock());
    if (lease.has_lapsed(lease_clock())) return false;
  }
  return true;
}

// Every machine may be given --from-start, some of them late. So it asks for a new start only on a
// machine that has taken part in the present one; or Slurm's command says which start it wants.
// Nothing is changed here: the first job's launcher begins the start, once it has passed its
// checks.
void JobSequence::choose_start() {
  const JobDir store(first_.node->dir);
  std::map<fs::path, int> starts;
  for (const fs::path& dir : jobs_in(store)) {
    try {
      starts[dir] = JobDir(dir).read().start;
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it holds no job
    }
  }
  const auto is_present = [&](const auto& job) { return job.second >= dir_.start(); };
  if (first_.start > dir_.start()) {
    dir_.turn_to_next_start();
  } else if (first_.from_start && std::ranges::any_of(starts, is_present)) {
    if (is_running()) {
      say("--from-start is ignored here: other machines are running the program");
      dir_ = SequenceDir(dir_.path());  // they may just have begun the next start
    } else {
      dir_.turn_to_next_start();
    }
  }
  first_.start = dir_.start();
  const bool is_void = starts.contains(store.path()) && starts[store.path()] < dir_.start();
  first_.from_start = is_void || !dir_.has_begun();
  jobs_begun_before_ = dir_.latest_job();
  // A program that has failed may have more jobs to come. So all who are asked to go on wait for a
  // leader, as after a stop between two jobs.
  if (dir_.has(jobs_begun_before_, Fate::failed) && !first_.node->is_slurms &&
      (first_.resumed || dir_.has_seen_ending(jobs_begun_before_, first_.node->name))) {
    dir_.clear(jobs_begun_before_, Fate::ended);
  }
}

JobSequence::~JobSequence() {
  if (!is_leader_) return;
  if (getpid() != process_) {  // a child that the program forked has no such thread to wait for
    std::construct_at(&keeper_);
    return;
  }
  cease_to_lead();  // or the guard could take this ending for a successor's
  try {
    exit_status == 0 ? dir_.clear(job_, Fate::failed) : dir_.set(job_, Fate::failed);
    dir_.set(job_, Fate::ended);
    note_ending_seen();
  } catch (const std::exception& error) {
    say(error.what());
  }
}

std::optional<Bytes> JobSequence::take_turn(Hash identity, const Outputs& outputs,
                                            const detail::RunTurn& run, const detail::Plan* plan) {
  if (std::exchange(has_failed_, true)) {
    throw BadInput("on separate machines, no job can follow one that has failed");
  }
  stop_if_asked();
  if (job_ == 0) refuse_a_second_program();
  if (is_leader_) continue_to_next_job();
  dir_.make_folder(++job_);
  if (job_ == 2) remove_void_stores(JobDir(first_.node->dir), first_.node->ledger, dir_.start());
  registers_ = dir_.registers_of(job_);
  lease_.emplace(*registers_, SequenceDir::leader_role(), first_.node->name, random_number());

  const bool must_run = !is_settled();
  if (must_run) {
    run_job(identity, run);
    if (!outputs.empty()) {
      dir_.note_saw_outputs(job_, first_.node->name, std::ranges::all_of(outputs, is_in_sight));
    }
  } else if (dir_.has_result(job_)) {
    // A machine that is refused must write nothing, and take no role.
    const SavedResult earlier = read_result(identity);
    if (!dir_.has(job_, Fate::ended)) {
      if (plan != nullptr) check_dependencies(*plan);
      see_to_outputs(outputs, earlier, run);
    }
  }
  std::optional<Bytes> saved;
  if (must_run && !is_told_ && is_result_overdue()) {
    try {
      run_job(identity, run);
    } catch (const std::exception&) {  // the first holder may have removed its scratch files
      if (is_result_overdue()) throw;
    }
  }
  if (!is_leader_) {
    unsaved_.reset();
    wait_for_leader(identity, must_run);
    if (has_ended_) {
      note_ending_seen();
    } else {
      SavedResult read = read_result(identity);
      // The leader may be several jobs ahead, and one of those may have used a path again.
      if (job_ < jobs_begun_before_ || dir_.has_result(job_ + 1)) check_published(outputs, read);
      machines_ = read.machines;
      saved = std::move(read.result);
    }
  }
  has_failed_ = false;
  return saved;
}

void JobSequence::exit_as_the_leader_did() const {
  if (!dir_.has(job_, Fate::failed)) std::exit(0);
  say(fmt::format("the program has failed on {} after job {}; see why there, and continue with: {}",
                  dir_.leader(job_), job_, resume_command()));
  std::exit(1);
}

void JobSequence::check_dependencies(const detail::Plan& plan) {
  const JobDir store(first_.node->dir);
  const fs::path file = JobDir(job_ == 1 ? store.path() : store.later_job(job_)).dependencies();
  if (!storage::status_of(file)) return;  // this machine took no part in it
  bw::check_dependencies(plan, {file, resume_command(), resume_command(/*from_start=*/true), [&] {
                                  return is_running() ? EarlierWork::running : EarlierWork::saved;
                                }});
}

void JobSequence::run_job(Hash identity, const detail::RunTurn& run) {
  Handover handover = handover_for(job_);
  first_.from_start = false;  // it acts once, although the job may be launched twice
  handover.may_be_followed = dir_.has(job_, Fate::continued);
  const HandoverInForce in_force(handover, first_);
  is_told_ = false;
  bool has_shared = false;
  run([&](Bytes result) {
    has_shared = true;
    const std::optional<Record> record = record_in(handover.node->ledger);
    if (record) machines_ = static_cast<int>(record->view->count_alive());
    unsaved_ = SavedResult{identity, machines_, record ? std::optional(record->run) : std::nullopt,
                           std::move(result)};
    try {
      save(*unsaved_);
      unsaved_.reset();
    } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch): it may never be needed
    }
  });
  // A job that ran in a process of its own could not say so itself.
  if (has_shared && !is_told_) on_published(/*is_here=*/true);
}

Handover JobSequence::handover_for(int job) const {
  Handover handover = first_;
  handover.takes_turns = false;
  if (job == 1) return handover;

  handover.first_node = first_.node;
  handover.from_start = false;
  NodeOptions& node = *handover.node;
  const JobDir shared(dir_.of_job(job));
  node.dir = JobDir(node.dir).later_job(job);
  node.ledger = dir_.ledger_of(job, node.ledger);
  node.machines = machines_;
  for (const fs::path& own : {fs::path(node.dir), shared.ledger(dir_.start()), shared.logs()}) {
    storage::claim_directory(own, node.share_with);
  }
  std::error_code ignored;  // as `blockwork node` does for the first job
  fs::create_directory_symlink(shared.logs(), through_held(JobDir(node.dir).logs()), ignored);
  handover.resumed = first_.resumed && job <= jobs_begun_before_;
  return handover;
}

// The program has not ended, so a leader leaves its role to the machines that are not stopping.
void JobSequence::stop_if_asked() {
  if (StopSignals::count() == 0) return;
  cease_to_lead();
  const bool is_still_to_start = !dir_.has_begun() || (job_ == 0 && first_.from_start);
  throw JobFailed("stopped by a signal; continue with: " + resume_command(is_still_to_start));
}

std::string JobSequence::resume_command(bool from_start) const {
  JobFile file;
  file.node = first_.node;
  return bw::resume_command(JobDir(jobs_in(JobDir(first_.node->dir)).back()), file, from_start);
}

// Slurm's command clears the ending of an earlier call itself.
bool JobSequence::is_asked_again() const {
  return !first_.node->is_slurms && dir_.has_seen_ending(job_, first_.node->name);
}

void JobSequence::note_ending_seen() const { dir_.note_ending_seen(job_, first_.node->name); }

// A driver hands the same machine to each program that it starts. Under Slurm nothing else can have
// seen the ending, and the same job again would take it for its own.
void JobSequence::refuse_a_second_program() const {
  if (!first_.node->is_slurms || !dir_.has_seen_ending(dir_.latest_job(), first_.node->name))
    return;
  throw BadInput(
      "a program has already ended in this call of blockwork slurm, which can run only one; put "
      "`blockwork slurm --` before each program in the batch script, or run all jobs from one");
}

// Writing the outputs again would change the input of later jobs, unless there are none.
bool JobSequence::is_settled() const {
  return dir_.has(job_, Fate::ended) ? !is_asked_again() : dir_.has_result(job_);
}

// The draft is looked for first, since it may become the result meanwhile.
bool JobSequence::may_have_gone_on() const {
  return !is_writing_again_ && (dir_.has_draft(job_) || is_settled());
}

// The machine that has the files goes on with the program, unless it has stalled for so long that
// another has. It does so even if the directory is too full to record that.
void JobSequence::on_published(bool is_here) {
  if (is_writing_again_) return;
  is_told_ = true;
  if (is_here) {
    if (is_asked_again()) dir_.forget_leaders(job_);
    is_leader_ = try_to_lead() != RoleLease::Answer::no;
  }
  dir_.confirm_draft(job_);
}

RoleLease::Answer JobSequence::try_to_lead() {
  const RoleLease::Answer answer = lease_->try_take(lease_clock());
  if (answer != RoleLease::Answer::yes) return answer;
  keeper_ = {};
  guard_.reset();
  guard_ = dir_.guard_leader(job_, *lease_);
  keeper_ = keep_leading(dir_, job_, *lease_, *guard_);
  return answer;
}

void JobSequence::cease_to_lead() {
  is_leader_ = false;
  keeper_ = {};
  guard_.reset();
}

void JobSequence::continue_to_next_job() {
  if (const std::optional<SavedResult> saved = std::exchange(unsaved_, std::nullopt)) {
    save(*saved);
    dir_.confirm_draft(job_);
  }
  storage::claim_directory(dir_.of_job(job_ + 1), first_.node->share_with);
  dir_.set(job_, Fate::continued);
  cease_to_lead();
}

// A job that runs in a process of its own is published before the program has saved its result. If
// the machine dies in between, nobody ever will, unless another holder has the job give it again.
// That does no harm if the first was only slow, since just one of them can become the leader.
bool JobSequence::is_result_overdue() {
  const StopSignals signals;
  const auto deadline = Clock::now() + Timeouts::role_stall_timeout;
  for (; !dir_.has_result(job_) && !dir_.has(job_, Fate::ended) && !dir_.has(job_, Fate::continued);
       std::this_thread::sleep_for(Timeouts::role_poll(machines_))) {
    stop_if_asked();
    if (Clock::now() < deadline) continue;
    LedgerClient ledger(dir_.ledger_of(job_, first_.node->ledger));
    if (!ledger.refresh()) continue;
    return ledger.latest().ended() &&
           std::ranges::count(result_holders(*ledger.latest().record), first_.node->name) > 0;
  }
  return false;
}

// Until the program has gone on or has ended, or this machine has become the leader.
void JobSequence::wait_for_leader(Hash identity, bool has_run) {
  // Leaders that were gone before this launch may have been stopped by the user.
  std::optional<std::size_t> earlier_leaders;
  if (has_run) earlier_leaders = 0;
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  for (; !dir_.has(job_, Fate::continued);
       std::this_thread::sleep_for(Timeouts::role_poll(machines_))) {
    has_ended_ = dir_.has(job_, Fate::ended);
    if (has_ended_ && !has_run && !first_.node->is_slurms) {
      say(fmt::format("the program has ended on {}; the same command again repeats its end",
                      dir_.leader(job_)));
    }
    if (has_ended_) return;
    stop_if_asked();
    if (!dir_.has_result(job_)) continue;
    lease_->refresh(lease_clock());
    if (!earlier_leaders) earlier_leaders = lease_->entries().size();
    const bool is_vacant = lease_->entries().empty() && !has_run;  // as after a resume
    if (!is_vacant && !lease_->has_lapsed(lease_clock())) continue;
    read_result(identity);  // a leader that is refused would end the program for all
    is_leader_ = try_to_lead() == RoleLease::Answer::yes;
    if (!is_leader_) continue;
    say(fmt::format("the program goes on here after job {}, since no other machine runs it", job_));
    if (lease_->takeovers() <= *earlier_leaders + max_takeovers) return;
    throw JobFailed(fmt::format("the program was killed on {} machines in turn after job {}",
                                max_takeovers + 1, job_));
  }
}

// A saved result is not enough to go past a job: its outputs must still be what it wrote. One of
// the result's holders writes those that are gone, unless other machines are past the job already.
// But what a machine has never seen may lie on another's disk, so it cannot call that gone.
void JobSequence::see_to_outputs(const Outputs& outputs, const SavedResult& saved,
                                 const detail::RunTurn& run) {
  if (outputs.empty()) return;
  constexpr Duration wait_for_a_holder = 3 * Timeouts::role_stall_timeout;
  RoleLease lease(*registers_, {"writer", Timeouts::role_stall_timeout}, first_.node->name,
                  random_number());
  std::optional<std::size_t> known;
  std::optional<bool> is_holder;
  const std::optional<bool> saw = dir_.saw_outputs(job_, first_.node->name);
  for (Time busy_at = lease_clock();;) {
    while (lease.refresh(lease_clock()) == RoleLease::Answer::yes && lease.is_done()) {
    }
    if (!known) known = lease.entries().size();
    const Output* gone = nullptr;
    if (!lease.entries().empty() && !lease.is_done() && !lease.has_lapsed(lease_clock())) {
      busy_at = lease_clock();
    } else {
      try {
        gone = check_published(outputs, saved);
      } catch (const JobFailed&) {  // it may be a file that a holder has not recorded yet
        if (lease.refresh(lease_clock()) == RoleLease::Answer::no) throw;
        continue;
      }
      // This machine need not see the writer's disk.
      if (gone == nullptr || (lease.is_done() && lease.entries().size() > *known)) return;
      if (!is_holder && is_running()) return;
      if (!is_holder) is_holder = holds_result();
      if (*is_holder && lease.try_take(lease_clock()) == RoleLease::Answer::yes) {
        return write_again(lease, run);
      }
      if (!*is_holder && saw == false && dir_.has(job_, Fate::continued)) return;
    }
    const StopSignals signals;  // Python's own handler would not run until the wait was over
    std::this_thread::sleep_for(Timeouts::role_poll(machines_));
    stop_if_asked();
    if (gone == nullptr || lease_clock() - busy_at < wait_for_a_holder || is_holder == true)
      continue;
    if (is_running()) return;
    if (!saw && dir_.has(job_, Fate::continued)) {
      return say(fmt::format(
          "warning: {} is not on this machine; it is taken to be on another's disk", gone->path()));
    }
    throw JobFailed(fmt::format(
        "{} is gone, and no machine that holds the result of job {} has written it again; resume "
        "on those too, or compute all jobs again with: {}",
        gone->path(), job_, resume_command(/*from_start=*/true)));
  }
}

// The saved result stays as it is, since later jobs may have been given it.
void JobSequence::write_again(RoleLease& lease, const detail::RunTurn& run) {
  {
    const std::jthread keeper = keep_lease(
        lease.renewal().while_alive(), [this] { return dir_.registers_of(job_); },
        [] { return std::uint64_t{0}; });
    Handover handover = handover_for(job_);
    handover.from_start = false;
    handover.may_be_followed = true;
    const HandoverInForce in_force(handover, first_);
    is_writing_again_ = true;
    run([](const Bytes& /*result*/) {});
    is_writing_again_ = false;
  }
  lease.try_finish(lease_clock(), {});
}

bool JobSequence::holds_result() {
  LedgerClient ledger(dir_.ledger_of(job_, first_.node->ledger));
  wait_for_ledger([&] { return ledger.refresh(); }, [this] { stop_if_asked(); });
  return ledger.latest().ended() &&
         std::ranges::count(result_holders(*ledger.latest().record), first_.node->name) > 0;
}

// Refuses an output that has been replaced, and returns one that is gone, if any. The summaries are
// the ledger's, since a holder that has been replaced may still save a result.
const Output* JobSequence::check_published(const Outputs& outputs, const SavedResult& saved) {
  const std::optional<std::vector<Bytes>> found = published_summaries(
      dir_.ledger_of(job_, first_.node->ledger), first_.node->share_with, outputs,
      [this] { stop_if_asked(); }, saved.run);
  // A result is saved for good only once the ledger says that its job is published.
  if (!found || (found->empty() && !outputs.empty())) {
    throw JobFailed(fmt::format(
        "the ledger has gone back: it lacks the end of job {}, so {} cannot be checked; "
        "put the right ledger in its place, or compute all jobs again with: {}",
        job_, outputs.front()->path(), resume_command(/*from_start=*/true)));
  }
  const std::vector<Bytes>& summaries = *found;
  const Output* gone = nullptr;
  for (std::size_t i = 0; i < std::min(outputs.size(), summaries.size()); ++i) {
    refuse_if_superseded(*outputs[i], summaries[i]);
    if (outputs[i]->is_published(summaries[i])) {
      outputs[i]->set_summary(summaries[i]);
    } else {
      gone = outputs[i].get();
    }
  }
  return gone;
}

void JobSequence::save(const SavedResult& saved) const {
  const Bytes bytes = to_bytes(saved);
  replace_file(dir_.draft_of(job_), to_bytes(hash_of(bytes), bytes).text(), Durable::yes);
}

JobSequence::SavedResult JobSequence::read_result(Hash identity) const {
  const fs::path path = dir_.result_of(job_);
  std::pair<Hash, Bytes> checked;
  try {
    checked = from_bytes<decltype(checked)>(Bytes::copy_of(read_file(path).value_or("")));
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): the hash does not match either
  }
  if (hash_of(checked.second) != checked.first) {
    throw JobFailed(fmt::format("{} is damaged; to compute it again: {}", path.string(),
                                resume_command(/*from_start=*/true)));
  }
  auto saved = from_bytes<SavedResult>(checked.second);
  if (saved.identity != identity) {
    throw BadInput(fmt::format(
        "job {} in {} had another program, plan, arguments or input; restore them, or start again "
        "in another directory",
        job_, dir_.path().string()));
  }
  return saved;
}

}  // namespace bw
