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
#include "protocol/publishing/publisher.hpp"
#include "protocol/timeouts.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

using Fate = SequenceDir::Fate;

// If the program itself is what kills its leaders, it must not be tried on every machine in turn.
constexpr std::size_t max_takeovers = 2;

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

std::optional<int> machines_alive(const LedgerPlace& place) {
  LedgerClient ledger(place);
  if (!ledger.refresh() || !ledger.latest().record) return std::nullopt;
  return static_cast<int>(ledger.latest().record->view->count_alive());
}

}  // namespace

JobSequence* JobSequence::of_this_process() {
  static const std::unique_ptr<JobSequence> sequence = [] {
    Handover handover = Handover::from_environment();
    return handover.takes_turns ? std::make_unique<JobSequence>(std::move(handover)) : nullptr;
  }();
  return sequence.get();
}

JobSequence::JobSequence(Handover handover)
    : first_(std::move(handover)),
      dir_(first_.node->jobs_dir),
      process_(getpid()),
      machines_(first_.node->machines) {
  catch_up_with_start();
}

// Whether a coordinator is at work on the latest job.
bool JobSequence::is_running() const {
  LedgerClient ledger(dir_.ledger_of(dir_.latest_job(), first_.node->ledger));
  return ledger.refresh() && ledger.latest().record && !ledger.latest().ended() &&
         is_status_changing(ledger, Clock::now() + Timeouts::default_failure).value_or(true);
}

// Every machine may be given --from-start, some of them late. So it begins a new start only on a
// machine that has taken part in the present one. Whatever a store has of an earlier start is void.
void JobSequence::catch_up_with_start() {
  const JobDir store(first_.node->dir);
  std::map<fs::path, int> starts;
  for (const fs::path& dir : jobs_in(store)) {
    try {
      starts[dir] = JobDir(dir).read().start;
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it holds no job
    }
  }
  const auto is_present = [&](const auto& job) { return job.second == dir_.start(); };
  if (first_.from_start && std::ranges::any_of(starts, is_present)) {
    if (is_running()) {
      say("--from-start is ignored here: other machines are running the program");
      dir_ = SequenceDir(dir_.path());  // they may just have begun the next start
    } else {
      dir_.start_again();
    }
  }
  first_.start = dir_.start();
  first_.from_start = false;
  for (const auto& [dir, start] : starts) {
    if (start >= dir_.start()) continue;
    if (dir == store.path()) {
      first_.from_start = true;
    } else {
      fs::remove_all(through_held(dir));
    }
  }
  jobs_begun_before_ = dir_.latest_job();
}

JobSequence::~JobSequence() {
  if (!is_leader_) return;
  if (getpid() != process_) {  // a child that the program forked has no such thread to wait for
    std::construct_at(&keeper_);
    return;
  }
  try {
    dir_.set(job_, Fate::ended);
  } catch (const std::exception& error) {
    say(error.what());
  }
}

std::optional<Bytes> JobSequence::take_turn(Hash identity, const Outputs& outputs,
                                            const detail::RunTurn& run) {
  if (std::exchange(has_failed_, true)) {
    throw BadInput("on separate machines, no job can follow one that has failed");
  }
  stop_if_asked();
  if (is_leader_) continue_to_next_job();
  dir_.make_folder(++job_);
  registers_ = dir_.registers_of(job_);
  lease_.emplace(*registers_, SequenceDir::leader_role(), first_.node->name, random_number());

  const bool must_run = !is_settled();
  if (must_run) run_job(identity, run);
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
    wait_for_leader(must_run);
    if (!has_ended_) saved = read_result(identity);
    if (!has_ended_) check_published(outputs);
  }
  has_failed_ = false;
  return saved;
}

void JobSequence::check_dependencies(const detail::Plan& plan) const {
  const JobDir store(first_.node->dir);
  const fs::path file = JobDir(job_ == 1 ? store.path() : store.later_job(job_)).dependencies();
  if (!storage::status_of(file)) return;  // this machine took no part in it
  bw::check_dependencies(plan, {file, resume_command(), resume_command(/*from_start=*/true), [&] {
                                  return is_running() ? EarlierWork::running : EarlierWork::saved;
                                }});
}

void JobSequence::run_job(Hash identity, const detail::RunTurn& run) {
  had_ended_ = dir_.has(job_, Fate::ended);
  Handover handover = handover_for(job_);
  handover.may_be_followed = dir_.has(job_, Fate::continued);
  const HandoverInForce in_force(handover, first_);
  is_told_ = false;
  bool has_shared = false;
  run([&](Bytes result) {
    has_shared = true;
    machines_ = machines_alive(handover.node->ledger).value_or(machines_);
    unsaved_ = SavedResult{identity, machines_, std::move(result)};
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
  is_leader_ = false;
  keeper_ = {};
  throw JobFailed("stopped by a signal; continue with: " + resume_command());
}

std::string JobSequence::resume_command(bool from_start) const {
  JobFile file;
  file.node = first_.node;
  return bw::resume_command(JobDir(jobs_in(JobDir(first_.node->dir)).back()), file, from_start);
}

// Writing the outputs again would change the input of later jobs, unless there are none.
bool JobSequence::is_settled() const {
  return dir_.has_result(job_) && !dir_.has(job_, Fate::ended);
}

// The draft is looked for first, since it may become the result meanwhile.
bool JobSequence::may_have_gone_on() const { return dir_.has_draft(job_) || is_settled(); }

// The machine that has the files goes on with the program, unless it has stalled for so long that
// another has. It does so even if the directory is too full to record that.
void JobSequence::on_published(bool is_here) {
  is_told_ = true;
  if (is_here) {
    if (had_ended_ && dir_.has(job_, Fate::ended)) dir_.forget_leaders(job_);
    is_leader_ = try_to_lead() != RoleLease::Answer::no;
  }
  dir_.confirm_draft(job_);
}

RoleLease::Answer JobSequence::try_to_lead() {
  const RoleLease::Answer answer = lease_->try_take(lease_clock());
  if (answer != RoleLease::Answer::yes) return answer;
  // The program shows no progress, and may take any time.
  keeper_ = keep_lease(
      lease_->renewal(), [dir = dir_, job = job_] { return dir.registers_of(job); },
      [count = std::uint64_t{0}]() mutable { return ++count; });
  return answer;
}

void JobSequence::continue_to_next_job() {
  if (const std::optional<SavedResult> saved = std::exchange(unsaved_, std::nullopt)) {
    save(*saved);
    dir_.confirm_draft(job_);
  }
  storage::claim_directory(dir_.of_job(job_ + 1), first_.node->share_with);
  dir_.set(job_, Fate::continued);
  is_leader_ = false;
  keeper_ = {};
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
void JobSequence::wait_for_leader(bool has_run) {
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  for (; !dir_.has(job_, Fate::continued);
       std::this_thread::sleep_for(Timeouts::role_poll(machines_))) {
    has_ended_ = dir_.has(job_, Fate::ended);
    if (has_ended_) return;
    stop_if_asked();
    if (!dir_.has_result(job_)) continue;
    lease_->refresh(lease_clock());
    const bool is_vacant = lease_->entries().empty() && !has_run;  // as after a resume
    if (!is_vacant && !lease_->has_lapsed(lease_clock())) continue;
    is_leader_ = try_to_lead() == RoleLease::Answer::yes;
    if (!is_leader_) continue;
    say(fmt::format("the program goes on here after job {}, since no other machine runs it", job_));
    if (lease_->takeovers() <= max_takeovers) return;
    throw JobFailed(fmt::format("the program was killed on {} machines in turn after job {}",
                                max_takeovers + 1, job_));
  }
}

// Before the program reads the outputs of a job that it has not run, if a later one may have used
// their paths. The summaries are the ledger's, since a holder that has been replaced may still save
// a result.
void JobSequence::check_published(const Outputs& outputs) const {
  if (outputs.empty() || (job_ >= jobs_begun_before_ && !dir_.has_result(job_ + 1))) return;
  const LedgerPlace place = dir_.ledger_of(job_, first_.node->ledger);
  const std::unique_ptr<Registers> ledger = storage::open_registers(place, first_.node->share_with);
  LedgerClient records(place);
  while (!records.refresh()) std::this_thread::sleep_for(Timeouts::ledger_retry);
  if (!records.latest().record) return;
  std::optional<std::vector<Bytes>> summaries;
  while (!(summaries = Publisher::published_summaries(*ledger, records.latest().record->run))) {
    std::this_thread::sleep_for(Timeouts::ledger_retry);
  }
  for (std::size_t i = 0; i < std::min(outputs.size(), summaries->size()); ++i) {
    refuse_if_superseded(*outputs[i], (*summaries)[i]);
  }
}

void JobSequence::save(const SavedResult& saved) const {
  const Bytes bytes = to_bytes(saved);
  replace_file(dir_.draft_of(job_), to_bytes(hash_of(bytes), bytes).text(), Durable::yes);
}

Bytes JobSequence::read_result(Hash identity) {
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
  machines_ = saved.machines;
  return std::move(saved.result);
}

}  // namespace bw
