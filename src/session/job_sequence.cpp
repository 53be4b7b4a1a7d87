#include "session/job_sequence.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/detail/refusals.hpp>

#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "launcher/existing_outputs.hpp"
#include "launcher/gate.hpp"
#include "objects/client.hpp"
#include "protocol/publishing/onlooker.hpp"
#include "runtime/fingerprint.hpp"
#include "session/finished_outputs.hpp"
#include "session/stand_ins.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

using session::Sequel;

int exit_status = 0;  // of this process, once it is exiting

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
    : process_(getpid()), node_(std::move(handover), [this] { cease_to_lead(); }) {
  set_present(this);
}

JobSequence::~JobSequence() {
  if (getpid() != process_) {  // a child that the program forked has no such threads to wait for
    if (leadership_) leadership_->forget_thread();
    std::construct_at(&going_on_);
    catching_up_.forget_thread();
    return;
  }
  set_present(nullptr);
  end(exit_status);
}

void JobSequence::end(int status) {
  if (!is_leader()) return;
  std::fflush(nullptr);  // Whoever sees the ending may read what the program has printed.
  try {
    if (leadership_->end(status == 0 ? Sequel::ended : Sequel::failed)) note_ending_seen();
  } catch (const std::exception& error) {
    say(error.what());
  }
}

void JobSequence::come_to(Hash identity, const detail::Plan& plan) {
  plan_to_check_ = nullptr;
  if (job_ == 0) refuse_a_second_program();
  if (job_ == 0 && node_.first.ticket) use_ticket(node_.first);  // although this job may be closed
  if (job_ == 0 && dir_.has_continued(1)) check_run_of(1);       // the program may skip that job
  const int serial = static_cast<int>(plan.serial);
  note_place_of_stand_in(node_, job_, identity, serial + jobs_not_made_, plan);
  const int last = job_;
  find_job(identity, serial + jobs_not_made_, plan.stands_in);
  leave_if_overtaken(reused_.by_skipped_job(last, job_));
  if (!plan.orders.empty()) {
    agree_on_orders(plan, node_.options(), fmt::format("{} {}", dir_.start(), job_),
                    node_.resume_command());
  }
  note_call(node_, job_, plan);
  come_to_job(job_ <= node_.first.finished_jobs);
  if (!plan.is_closed()) plan_to_check_ = &plan;
}

std::optional<Bytes> JobSequence::take_turn(Hash identity, const Outputs& outputs,
                                            const detail::RunTurn& run, const detail::Plan& plan,
                                            const RunOptions& options,
                                            const std::function<void()>& run_alone) {
  if (std::exchange(has_failed_, true)) {
    throw BadInput("on separate machines, no job can follow one that has failed");
  }
  node_.stop_if_asked();
  going_on_ = {};  // no thread may run when the launcher forks
  catching_up_.arrive();
  come_to(identity, plan);

  if (run_alone && reads_longer_record(identity, plan)) {
    // The first look at a file settles how this process stamps its input, so it is made as a node.
    detail::check_unchanged(plan.rereadable.value_or(Rereadable()));
    run_outside_session(run_alone);
    return std::nullopt;
  }
  const Hash own = identity;
  if (plan.stands_in) identity = identity_in_place_of(own, plan);
  if (!plan.stands_in || identity != own) leave_if_overtaken(reused_.by_present_job(job_, plan));
  reused_.come_to(job_, plan);
  if (plan.stands_in) records_found_.insert(place_of(plan.provenance.inputs.at(0)));
  if (plan.stands_in && dir_.has_ended(job_) && is_asked_again()) {
    has_failed_ = false;
    return std::nullopt;  // The program repeats its end, which needs no result.
  }
  const bool must_run = !is_settled();
  if (must_run) {
    if (jobs_not_made_ != 0) refuse_if_read_after_a_skip(plan, options);
    reused_.take_part_in(job_, plan);
  } else if (!dir_.has_ended(job_)) {
    for (const std::shared_ptr<Output>& output : outputs) refuse_if_read(*output, options);
  }
  std::optional<Bytes> saved;
  try {
    must_run ? run_with_others(identity, outputs, run) : pass_finished_job(identity, outputs, run);
    if (!is_leader()) saved = follow(identity, outputs, must_run);
  } catch (const OutputSuperseded&) {
    leave_if_overtaken(reused_.by_later_job(job_));
    throw;
  }
  if (must_run && is_leader()) dir_.note_inodes(job_, inodes_of(outputs));
  const std::vector<int> numbers = remember_outputs(outputs, dir_.inodes(job_));
  for (std::size_t i = 0; i < numbers.size(); ++i) published_[numbers[i]] = {job_, outputs, i};
  going_on_ = FinishedOutputs::show_that_they_are_written(dir_, written_again_);
  catching_up_.leave_job(dir_, /*is_follower=*/!is_leader() && !has_ended());
  has_failed_ = false;
  return saved;
}

// For a job that only stands in (Plan::stands_in), where an earlier run may have had the real one.
// Its result may be gone, or may never have been saved, but nothing is taken from that.
Hash JobSequence::identity_in_place_of(Hash own, const detail::Plan& plan) {
  if (!dir_.has_result(job_) && dir_.has_begun() && job_ <= node_.jobs_begun_before) {
    const bool was_real = dir_.has_call(job_, plan.call);
    const std::optional<Record> record =
        was_real || node_.first.resumed ? node_.read_ledger(job_).record : std::nullopt;
    if (record && record->is_done() && was_real) await_holders(*record);
    if (record && record->is_done() && !dir_.has_result(job_)) {
      node_.save_draft(job_, Epoch(), {own, node_.machines, record->run, record->launch, {}});
      dir_.confirm_draft(job_, Epoch());
    }
  }
  return dir_.has_result(job_) ? node_.result_of(job_).identity : own;
}

// Until the finished job's own result is saved, or no holder is left to save it.
void JobSequence::await_holders(const Record& record) const {
  const StopSignals signals;
  const std::unique_ptr<Registers> registers = storage::open_registers(
      dir_.ledger_of(job_, node_.options().ledger), node_.options().share_with);
  Onlooker onlooker(record.run, record.view->epoch, *registers);
  for (; !dir_.has_result(job_); std::this_thread::sleep_for(Timeouts::role_poll(node_.machines))) {
    const Onlooker::Status status = onlooker.look(lease_clock());
    if (status == Onlooker::Status::published) dir_.confirm_draft(job_, record.view->epoch);
    if (status != Onlooker::Status::waiting) return;
    node_.stop_if_asked();
  }
}

void JobSequence::leave_if_behind() const {
  if (!reused_.is_catching_up()) leave_if_overtaken(reused_.by_later_job(job_));
}

// If the program has ended after the present job, this machine follows that like any other.
void JobSequence::leave_if_overtaken(const std::optional<Overtaking>& by) const {
  if (!by || dir_.has_ended(job_)) return;
  if (const int latest = dir_.latest_job(); dir_.sequel(latest) == Sequel::ended) {
    say("this machine stalled, and the program has ended on another");
    dir_.note_ending_seen(latest, node_.options().name);
    std::exit(0);
  }
  throw JobFailed(fmt::format(
      "the other machines have run job {}, which replaces {}, while this one may still have been "
      "reading that; it leaves the program to them. If they have stopped, continue with: {}",
      by->job, by->place.substr(0, by->place.size() - 1), node_.resume_command()));
}

// Later jobs have followed, so the chain has no place for this one to run in.
bool JobSequence::reads_longer_record(Hash identity, const detail::Plan& plan) const {
  if (plan.stands_in || job_ > node_.first.finished_jobs || !dir_.has_continued(job_) ||
      !dir_.has_result(job_) || node_.result_of(job_).identity == identity)
    return false;
  return std::ranges::any_of(plan.provenance.inputs, [&](const std::string& input) {
    return std::ranges::any_of(records_found_, [place = place_of(input)](const std::string& left) {
      return place.starts_with(left);
    });
  });
}

void JobSequence::run_outside_session(const std::function<void()>& run) {
  node_.machines = node_.result_of(job_).machines;
  set_present(nullptr);
  const std::shared_ptr<void> afterwards(nullptr, [this](void*) { set_present(this); });
  node_.as_one_host(run);
  has_failed_ = false;
}

void JobSequence::run_with_others(Hash identity, const Outputs& outputs,
                                  const detail::RunTurn& run) {
  if (!dir_.has_result(job_) && !may_go_on(dir_, job_, identified_)) {
    throw BadInput(fmt::format(
        "job {} is unfinished, and an output that it reads has been written again. If the old "
        "one was not changed while that job ran: {} --unchanged",
        job_, node_.resume_command()));
  }
  if (node_.machines > 1)
    catching_up_.wait_for_others(dir_, job_, [this] { node_.stop_if_asked(); });
  run_job(identity, run);
  if (!outputs.empty())
    dir_.note_saw_outputs(job_, node_.options().name, std::ranges::all_of(outputs, is_in_sight));
  if (is_told_ || !is_result_overdue()) return;
  // Had this process been able to read the result, it would have saved it.
  throw JobFailed(fmt::format(
      "job {} has finished, but none of its holders has given its result. If none has it any "
      "more, compute all jobs again with: {}",
      job_, node_.resume_command(/*from_start=*/true)));
}

void JobSequence::pass_finished_job(Hash identity, const Outputs& outputs,
                                    const detail::RunTurn& run) {
  if (!dir_.has_result(job_)) return;
  // A machine that is refused must write nothing, and take no role.
  const SavedResult earlier = read_result(identity);
  check_run_of(job_);
  if (dir_.has_ended(job_)) return;
  pass_gate();
  const bool has_written = FinishedOutputs(node_, job_, outputs, earlier.run).see_to([&] {
    node_.first.from_start = false;
    is_writing_again_ = true;
    node_.as_node_of(job_, [&] { run([](const Bytes& /*result*/) {}); });
    is_writing_again_ = false;
  });
  // After the latest job, it is a leader that shows this.
  if (has_written && dir_.has_continued(job_)) written_again_.push_back(job_);
}

std::optional<Bytes> JobSequence::follow(Hash identity, const Outputs& outputs, bool has_run) {
  unsaved_.reset();
  wait_for_leader(identity, has_run);
  if (has_ended()) {
    note_ending_seen();
    return std::nullopt;
  }
  SavedResult saved = read_result(identity);
  pass_gate();
  const FinishedOutputs finished(node_, job_, outputs, saved.run);
  // The leader may be several jobs ahead, and one of those may have used a path again.
  if (job_ < node_.jobs_begun_before || dir_.has_result(job_ + 1)) {
    finished.check_published();
  } else if (has_run) {
    finished.take_summaries_from_ledger();
  }
  node_.machines = saved.machines;
  return std::move(saved.result);
}

std::string JobSequence::seal_of(int number) const {
  if (!published_.contains(number)) return "";
  const auto& [job, outputs, index] = published_.at(number);
  return FinishedOutputs(node_, job, outputs, std::nullopt).seal_of(index);
}

void JobSequence::note_written(const std::string& path) const {
  if (!objects::is_url(path)) dir_.note_written(job_, fs::absolute(path));
}

Hash JobSequence::identify(const detail::Plan& plan, const RunOptions& options) {
  identified_ = fingerprints_of(dir_, job_, plan, options, stamps_of_input(plan),
                                std::bind_front(&JobSequence::seal_of, this));
  return identified_.first;
}

std::vector<LedgerPlace> JobSequence::ledgers_to_come() const {
  std::vector<LedgerPlace> places;
  for (int job = job_ + 1, latest = dir_.latest_job(); job <= latest; ++job)
    places.push_back(dir_.ledger_of(job, node_.options().ledger));
  return places;
}

Hash JobSequence::as_first(Hash fingerprint) const {
  return fingerprint == identified_.present ? identified_.first : fingerprint;
}

void JobSequence::enter(int job) {
  dir_.make_folder(job);
  if (std::exchange(job_, job) < 2 && job >= 2)
    remove_void_stores(JobDir(node_.options().dir), node_.options().ledger, dir_.start());
  node_.has_come_to_a_job = true;
  leadership_.emplace(node_, job_);
}

// A job that none before matches is new, or takes the place of another and is then refused.
void JobSequence::find_job(Hash identity, int serial, bool stands_in) {
  if (is_leader()) continue_to_next_job(identity, serial);
  while (!enter_if_known(identity, serial, stands_in)) {
    enter(job_ + 1);
    const bool has_result = dir_.has_result(job_);
    const std::optional<int> theirs =
        dir_.serial_of(job_, has_result ? node_.result_of(job_).identity : identity);
    if (theirs && *theirs < serial) {
      go_past_skipped_job(identity, serial);
      continue;
    }
    try {
      if (!has_result || stands_in) dir_.note_serial(job_, identity, serial);
    } catch (const JobFailed& error) {  // a program of one job can do without this directory
      say(error.what());
    }
    return;
  }
}

// One with a lower serial has been made again, and not launched. A launch that was refused may have
// noted its serial in the place of another job, as one that stands in does on purpose.
std::map<int, int> JobSequence::known_jobs_by_serial(Hash identity, int serial,
                                                     bool stands_in) const {
  std::map<int, int> jobs_by_serial;
  for (int job = job_ + 1; !jobs_by_serial.contains(serial); ++job) {
    const std::optional<int> theirs = dir_.serial_of(job, identity);
    if (theirs >= serial &&
        (stands_in || !dir_.has_result(job) || node_.result_of(job).identity == identity))
      jobs_by_serial.emplace(*theirs, job);
    if (!dir_.has_continued(job)) break;
  }
  return jobs_by_serial;
}

bool JobSequence::enter_if_known(Hash identity, int serial, bool stands_in) {
  std::map<int, int> jobs_by_serial = known_jobs_by_serial(identity, serial, stands_in);
  if (jobs_by_serial.empty()) return false;
  // Meanwhile the leader may have noted this job, and gone on to an equal one.
  if (stands_in) jobs_by_serial.merge(known_jobs_by_serial(identity, serial, stands_in));
  const auto [theirs, job] = *jobs_by_serial.begin();
  if (job > job_ + 1 && dir_.has_result(job - 1))
    node_.machines = node_.result_of(job - 1).machines;
  jobs_not_made_ += theirs - serial;
  enter(job);
  return true;
}

// The program has made the present job without launching it. If nobody has gone on from there, one
// machine must, as if it had been given the result.
void JobSequence::go_past_skipped_job(Hash identity, int serial) {
  if (!dir_.has_result(job_) && !dir_.has_continued(job_)) {
    throw BadInput(
        fmt::format("the program has skipped job {} in {}, which is not finished; remove what "
                    "makes it skip that job, and continue with: {}",
                    job_, dir_.path().string(), node_.resume_command()));
  }
  if (dir_.has_result(job_)) {
    const SavedResult skipped = node_.result_of(job_);
    node_.machines = skipped.machines;
    wait_for_leader(skipped.identity, /*has_run=*/false);
  }
  if (ending_ == Sequel::failed) exit_as_the_leader_did();
  if (has_ended()) {
    throw BadInput(
        fmt::format("the program in {} has ended after job {}, but now has another; start it in a "
                    "new directory",
                    dir_.path().string(), job_));
  }
  if (is_leader()) continue_to_next_job(identity, serial);
}

void JobSequence::exit_as_the_leader_did() const {
  if (ending_ != Sequel::failed) std::exit(0);
  say(fmt::format("the program has failed on {} after job {}; see why there, and continue with: {}",
                  dir_.leader(job_), job_, node_.resume_command()));
  std::exit(1);
}

// The directory may be left from an earlier run of the program, whose stores and ledger are gone.
// Only a resume asks to go on without a ledger.
void JobSequence::check_run_of(int job) {
  if (!dir_.has_result(job)) return;
  const std::optional<RunId> run = node_.result_of(job).run;
  LedgerClient ledger(dir_.ledger_of(job, node_.options().ledger));
  wait_for_ledger([&] { return ledger.refresh(); }, [this] { node_.stop_if_asked(); });
  const std::optional<Record>& record = ledger.latest().record;
  if (record ? record->run == run.value_or(record->run) : node_.first.resumed) return;
  if (node_.first.resumed) {
    throw JobFailed(fmt::format(
        "the ledger has gone back: it holds another run of job {}; put the right ledger in its "
        "place, or compute all jobs again with: {}",
        job, node_.resume_command(/*from_start=*/true)));
  }
  throw BadInput(fmt::format(
      "{} has the result of job {} from a run that the ledger does not hold; give a new run a new "
      "--jobs-dir, or put the right ledger in its place",
      dir_.path().string(), job));
}

// For a saved result that this machine is about to use.
void JobSequence::pass_gate() {
  if (plan_to_check_ == nullptr) return;
  const Doubts doubts = Doubts::about(*plan_to_check_);
  const Ticket ticket = own_ticket(*plan_to_check_, doubts);
  if (!ticket.is_trusted && node_.result_of(job_).launch != ticket.launch)
    refuse_saved_work(doubts, node_.resume_command(), node_.resume_command(/*from_start=*/true));
  plan_to_check_ = nullptr;
}

void JobSequence::run_job(Hash identity, const detail::RunTurn& run) {
  written_again_.clear();
  is_told_ = false;
  epoch_ = Epoch();
  launch_.reset();
  bool has_shared = false;
  const auto share = [&](Bytes result) {
    has_shared = true;
    const std::optional<Record> record = record_in(dir_.ledger_of(job_, node_.options().ledger));
    if (record) node_.machines = static_cast<int>(record->view->count_alive());
    unsaved_ =
        SavedResult{identity, node_.machines, record ? std::optional(record->run) : std::nullopt,
                    launch_, std::move(result)};
    try {
      node_.save_draft(job_, epoch_, *unsaved_);
      unsaved_.reset();
      note_finished(dir_, identified_);
    } catch (const JobFailed&) {  // it may never be needed
      dir_.note_unsaved(job_);
    }
  };
  node_.as_node_of(job_, [&] { run(share); });
  // A job that ran in a process of its own could not say so itself. It shares its result only once
  // that is published, whereas one that was shared in this process may be void.
  if (has_shared && epoch_ == Epoch()) on_published(/*is_here=*/true);
}

// Slurm's command clears the ending of an earlier call itself.
bool JobSequence::is_asked_again() const {
  return !node_.options().is_slurms && dir_.has_seen_ending(job_, node_.options().name);
}

void JobSequence::note_ending_seen() const { dir_.note_ending_seen(job_, node_.options().name); }

// A driver hands the same machine to each program that it starts. Under Slurm nothing else can have
// seen the ending, and the same job again would take it for its own.
void JobSequence::refuse_a_second_program() const {
  if (!node_.options().is_slurms || !dir_.has_seen_ending(dir_.latest_job(), node_.options().name))
    return;
  throw BadInput(
      "a program has already ended in this call of blockwork slurm, which can run only one; put "
      "`blockwork slurm --` before each program in the batch script, or run all jobs from one");
}

// Writing the outputs again would change the input of later jobs, unless there are none.
bool JobSequence::is_settled() const {
  return dir_.has_ended(job_) ? !is_asked_again() : dir_.has_result(job_);
}

// The draft is looked for first, since it may become the result meanwhile.
bool JobSequence::may_have_gone_on() const {
  return !is_writing_again_ && (dir_.has_draft(job_, epoch_) || is_settled());
}

bool JobSequence::knows_end(Epoch epoch) const {
  return dir_.has_draft(job_, epoch) || dir_.has_result(job_) || !dir_.leader(job_).empty() ||
         dir_.has_ended(job_) || dir_.was_unsaved(job_);
}

// The machine that has the files goes on with the program, unless it has stalled for so long that
// another has. It does so even if the directory is too full to record that.
void JobSequence::on_published(bool is_here) {
  if (is_writing_again_) return;
  is_told_ = true;
  if (is_here) leadership_->claim(/*is_asked_again=*/is_asked_again());
  dir_.confirm_draft(job_, epoch_);
}

// The program has not ended, so a leader leaves its role to the machines that are not stopping.
void JobSequence::cease_to_lead() {
  if (leadership_) leadership_->cease();
}

void JobSequence::continue_to_next_job(Hash identity, int serial) {
  if (const std::optional<SavedResult> saved = std::exchange(unsaved_, std::nullopt)) {
    node_.save_draft(job_, epoch_, *saved);
    dir_.confirm_draft(job_, epoch_);
  }
  storage::claim_directory(dir_.of_job(job_ + 1), node_.options().share_with);
  // A leader that has stalled may find the program several jobs further on.
  if (!dir_.has_continued(job_)) dir_.note_serial(job_ + 1, identity, serial);
  leadership_->submit(to_bytes(identity));
}

// A job that runs in a process of its own is published before the program has saved its result. If
// the machine dies in between, nobody ever will, unless another holder has the job give it again.
// That does no harm if the first was only slow, since just one of them can become the leader.
bool JobSequence::is_result_overdue() {
  const StopSignals signals;
  const auto deadline = Clock::now() + Timeouts::role_stall_timeout;
  for (; !dir_.has_result(job_) && !dir_.has_ended(job_) && !dir_.has_continued(job_);
       std::this_thread::sleep_for(Timeouts::role_poll(node_.machines))) {
    node_.stop_if_asked();
    if (Clock::now() < deadline) continue;
    LedgerClient ledger(dir_.ledger_of(job_, node_.options().ledger));
    if (!ledger.refresh()) continue;
    if (!ledger.latest().ended()) return false;
    const Record& record = *ledger.latest().record;
    // Its launch has seen the job published, but the only holder may have died before saying so.
    dir_.confirm_draft(job_, record.view->epoch);
    return std::ranges::count(result_holders(record), node_.options().name) > 0;
  }
  return false;
}

// Only a holder can give the result again, and one may return at any time. So this machine goes on
// waiting, as it does for a result that is not published. False if the ledger names none.
bool JobSequence::name_holders() const {
  const std::optional<Record> record = record_in(dir_.ledger_of(job_, node_.options().ledger));
  if (!record || !record->is_done()) return false;
  say(fmt::format(
      "job {} has finished, and the program cannot go on until {} saves its result; if it has "
      "ended there, resume it there. If none of them can return, stop this, and compute all jobs "
      "again with: {}",
      job_, fmt::join(result_holders(*record), " or "), node_.resume_command(/*from_start=*/true)));
  return true;
}

// Until the program has gone on or has ended, or this machine has become the leader.
void JobSequence::wait_for_leader(Hash identity, bool has_run) {
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  bool has_named_holders = false;
  for (;; std::this_thread::sleep_for(Timeouts::role_poll(node_.machines))) {
    const bool has_result = dir_.has_result(job_);
    // A leader whose directory was full has the result, although it has not saved it yet.
    const bool may_take_over = leadership_->may_take_over(has_run || !has_result);
    const Sequel sequel = leadership_->sequel();
    if (is_ending(sequel)) ending_ = sequel;
    if (has_ended() && !has_run && !node_.options().is_slurms) {
      say(fmt::format("the program has ended on {}; the same command again repeats its end",
                      dir_.leader(job_)));
    }
    if (sequel != Sequel::open) return;
    node_.stop_if_asked();
    if (!may_take_over) continue;
    if (!has_result) {
      has_named_holders = has_named_holders || name_holders();
      continue;
    }
    read_result(identity);  // a leader that is refused would end the program for all
    pass_gate();
    if (leadership_->try_take_over()) return;
  }
}

SavedResult JobSequence::read_result(Hash identity) const {
  SavedResult saved = node_.result_of(job_);
  if (saved.identity != identity) {
    throw detail::OtherJob(fmt::format(
        "job {} in {} had another program, plan, arguments or input; restore them, or start again "
        "in another directory. A program that now skips a finished job can do so there too, and "
        "loses nothing",
        job_, dir_.path().string()));
  }
  return saved;
}

}  // namespace bw
