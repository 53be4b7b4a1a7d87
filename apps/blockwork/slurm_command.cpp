// Runs `blockwork node` on every node of a Slurm allocation. Each is a step of its own, since srun
// can abort a step that spans nodes when one of them dies.

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "commands.hpp"
#include "job/program_dir.hpp"
#include "job/sequence_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "launcher/gate.hpp"
#include "launcher/printing.hpp"
#include "launcher/resumption.hpp"
#include "protocol/timeouts.hpp"
#include "runtime/words.hpp"
#include "slurm_dir.hpp"
#include "status/health_news.hpp"
#include "step_outputs.hpp"
#include "storage/permissions.hpp"

namespace command {
namespace {

using namespace std::chrono_literals;
namespace fs = bw::fs;

// By default, Slurm gives a node up after so long a silence.
constexpr auto max_stall = 5min;

struct Request {
  std::string dir;
  std::string store;   // empty to keep the stores in `dir`
  std::string ledger;  // s3://BUCKET/KEY, or empty to keep the ledger in `dir`
  std::string share_with;
  int processes = 0;
  bool json = false;
  Words program;
};

// One node of the allocation, and the srun that runs a machine on it.
struct Step {
  SlurmNode node;
  std::string machine;
  pid_t srun = 0;
  std::optional<int> exit_status;
  bool exited_early = false;  // before the outcome, so it cannot say why the job failed
};

// A machine's name must stay with its store. One on a node's own disk is named for the node. Those
// in the job's directory are numbered, so that the job can continue on other nodes.
std::vector<Step> steps_for(const Request& request) {
  std::vector<Step> steps;
  for (const SlurmNode& node : slurm_nodes()) {
    steps.push_back({node, request.store.empty() ? fmt::format("m{}", steps.size()) : node.name});
  }
  return steps;
}

// The program has failed, perhaps only because a machine that had stalled kept a file locked.
struct FailedInStall : std::exception {};

class Allocation {
 public:
  Allocation(const Request& request, const Words& command, bool follows_stall)
      : request_(request),
        steps_(steps_for(request)),
        dir_(request.dir),
        sequence_(dir_.path()),
        resumed_(follows_stall) {
    dir_.lock(request.share_with);
    if (!request.ledger.empty()) bw::check_ledger({.endpoints = {request.ledger}});
    const bool is_new = !dir_.holds_job();
    if (is_new) {
      check_unused(dir_);
      bw::Secret::create(dir_.secret());
      dir_.write(describe_job(command));
    }
    const bw::JobFile job = dir_.read_trusted();
    bw::storage::hold_trusted(dir_.ledger());
    check_request(job);
    first_ledger_ = job.ledger;
    if (!is_new && !follows_stall) take_over(job, command);
    sequence_.make_folder(1);
    const LastCall last = LastCall::in(dir_);
    repeats_success_ = last.has_succeeded && handover_.resume_dir.empty() &&
                       SlurmRun::current().is_requeue_of(last.run);
    // Slurm repeats --unchanged, but the user's word does not cover what has changed since.
    is_requeued_ = SlurmRun::current().is_requeue_of(last.run);
    is_unattended_ = is_requeued_ || follows_stall;
    if (is_unattended_) std::ranges::for_each(bw::words_for_one_launch, unsetenv);
    LastCall{SlurmRun::current(), repeats_success_}.write(dir_);
    sequence_.forget_leaders();
  }

  // Returns nothing if the call is to begin again in another directory: this one has turned out to
  // be another call's, and `may_pass_over`; or Slurm has requeued a job that is not closed.
  std::optional<int> run(bool may_pass_over) {
    const bw::StopSignals signals;
    bw::say("the job's directory is " + dir_.path().string());
    if (resumed_) give_result_a_node(read_ledger());
    // A machine that started sooner would wait for the result's holder, and then give it up.
    if (resumed_ && is_done_elsewhere(read_ledger())) end_waiting_machines();
    ledger_.reset();  // with its threads, since each step is forked
    for (Step& step : steps_) start(step);
    outputs_.start_copying();
    std::optional<bw::Clock::time_point> deadline;  // once there has been a signal
    while (true) {
      std::this_thread::sleep_for(100ms);
      reap();
      const bw::LedgerReading ledger = read_ledger();  // after reap(), so that none is missed
      if (is_done_elsewhere(ledger)) end_waiting_machines();
      if (!ledger.ended()) {
        for (Step& step : steps_) step.exited_early = step.exit_status.has_value();
      }
      const bw::Status status = bw::status_of(ledger);
      if (const Step* last = step_that_ends_it(ledger);
          last != nullptr && !awaits_stalled_leader(*last)) {
        if (is_unattended_ && words_needed_by(*last)) {
          bw::say(
              fmt::format("{} a job that runs your own code, so it starts again in a new "
                          "directory. To go on from its saved work instead: {} {}",
                          is_requeued_ ? "Slurm has requeued" : "this is",
                          bw::command_on("resume", dir_.path()), *words_needed_by(*last)));
          return std::nullopt;
        }
        // An earlier call of the batch script may also have written this one's input again.
        const bool is_refused = last->exit_status == 2 && is_requeued_ &&
                                handover_.resume_dir.empty() &&
                                status.state != bw::JobState::failed;
        if (may_pass_over && is_refused) {
          bw::say(request_.dir +
                  " holds the job of another call, or of other input, so this one takes the next "
                  "directory");
          return std::nullopt;
        }
        if (has_lost_result(*last, ledger)) {
          bw::say(
              "the nodes' disks no longer give the result of this call, which had ended well, so "
              "it starts again in a new directory");
          return std::nullopt;
        }
        const bool has_answer = status.state == bw::JobState::done && last->exit_status == 0;
        const bool is_final = has_answer || status.state == bw::JobState::failed;
        if (is_final || bw::StopSignals::count() == 0) return relay(*last, status);
        stop(status);
      }
      if (const Step* refused = refused_holder(status)) return relay(*refused, status);
      show(status);
      if (bw::StopSignals::count() == 0) continue;
      if (!deadline)
        deadline = bw::Clock::now() + bw::Timeouts{.grace = status.grace}.grace_for_launcher();
      ask_to_save(status);
      if (bw::StopSignals::count() > 1 || bw::Clock::now() > *deadline || have_members_left(status))
        stop(status);
    }
  }

  // SIGTERM makes srun cancel its step.
  ~Allocation() {
    end_waiting_machines();
    wait_for_steps(bw::Timeouts::waiting_machines_exit);
    for (const Step& step : steps_) {
      if (step.srun != 0 && !step.exit_status) kill(step.srun, SIGTERM);
    }
    wait_for_steps(2s);  // a dead node never answers
  }

 private:
  void check_request(const bw::JobFile& job) const {
    if (!job.node || !job.node->name.empty())
      throw bw::BadInput(request_.dir + " holds a job that Slurm did not start");
    if (const std::string earlier = job.ledger.is_in_object_store() ? job.ledger.endpoints[0] : "";
        request_.ledger != earlier) {
      throw bw::BadInput(fmt::format("the ledger of the job in {} is in {}; use: {}", request_.dir,
                                     earlier.empty() ? "that directory" : earlier,
                                     bw::command_on("resume", dir_.path())));
    }
  }

  // From an earlier call. If its job never began, its command may have been a mistake.
  void take_over(bw::JobFile job, const Words& command) {
    const bool is_asked = !handover_.resume_dir.empty();
    resumed_ = is_asked || has_begun();
    if (resumed_ && !is_asked) check_may_continue(dir_);
    if (!resumed_ && job.command != command) {
      job = describe_job(command);
      job.ledger = first_ledger_;
    }
    job.machines = static_cast<int>(steps_.size());
    dir_.write(job);
    if (is_asked && handover_.from_start) start_again();
  }

  // With fewer nodes than before, none may have the number of a store that holds the result.
  void give_result_a_node(const bw::LedgerReading& ledger) {
    if (!request_.store.empty() || !ledger.ended() || !ledger.record->is_done()) return;
    const Words holders = result_holders(*ledger.record);
    if (std::ranges::find_first_of(steps_, holders, {}, &Step::machine) == steps_.end())
      steps_.back().machine = holders.front();
  }

  // A ledger that does not answer may well have a job.
  bool has_begun() const {
    bw::LedgerClient ledger(first_ledger_);
    return !ledger.refresh() || ledger.latest().record;
  }

  // The nodes begin the start, since only they can tell that it is still the same job. Slurm
  // repeats the command when it requeues it, and what has been committed since must stay.
  void start_again() {
    if (SlurmRun::current().is_requeue_of(SlurmRun::parse(sequence_.note_of_request()))) return;
    sequence_.turn_to_next_start();
    sequence_.note_request(SlurmRun::current().text());
    awaits_start_ = true;
  }

  // Until the start has begun, the ledger tells of the earlier one.
  bw::LedgerReading read_ledger() {
    if (awaits_start_ && !sequence_.has_begun()) return {};
    if (std::exchange(awaits_start_, false)) {
      for (const bw::fs::path& path :
           bw::jobs_in(dir_)) {  // or status would show the earlier start
        fs::remove(bw::through_held(bw::JobDir(path).shown_record()));
        if (path != dir_.path()) fs::remove(bw::through_held(path / "job.json"));
      }
    }
    bw::LedgerClient& ledger = ledger_of_latest_job();
    ledger.refresh();
    return ledger.latest();
  }

  // The step of a dead node does not exit until Slurm notices, which may take it minutes.
  bool have_members_left(const bw::Status& status) const {
    if (!status.record || status.record->outcome) return false;
    return std::ranges::all_of(steps_, [&](const Step& step) {
      const auto machine =
          std::ranges::find(status.machines, step.machine, &bw::Status::Machine::name);
      return step.exit_status || (machine != status.machines.end() && !machine->alive);
    });
  }

  void end_waiting_machines() const {
    try {
      sequence_.end(std::max(job_, 1));
    } catch (const bw::JobFailed&) {  // NOLINT(bugprone-empty-catch): Slurm ends them instead
    }
  }

  void wait_for_steps(bw::Clock::duration timeout) {
    const auto deadline = bw::Clock::now() + timeout;
    while (reap() > 0 && bw::Clock::now() < deadline) std::this_thread::sleep_for(10ms);
  }

  // A later job gets its own job.json, for status and the report.
  bw::LedgerClient& ledger_of_latest_job() {
    for (const int latest = sequence_.latest_job(); job_ < latest;) {
      ledger_.reset();
      bw::JobDir dir(sequence_.of_job(++job_));
      if (job_ > 1) {
        bw::JobFile file = dir_.read();
        file.ledger = sequence_.ledger_of(job_, first_ledger_);
        file.start = sequence_.start();
        file.position.program_dir = "..";
        dir.lock(request_.share_with);
        dir.write(file);
        bw::say(fmt::format("job {} of the program is in {}", job_, dir.path().string()));
      }
      later_dir_ = std::move(dir);
      health_news_ = {};
    }
    if (!ledger_) ledger_.emplace(sequence_.ledger_of(job_, first_ledger_));
    return *ledger_;
  }

  // Whether the job is done but no machine here has its result, or can compute that again from the
  // commit, so that none can go on.
  bool is_done_elsewhere(const bw::LedgerReading& ledger) const {
    if (!ledger.ended() || ledger.record->outcome->kind != bw::OutcomeKind::done) return false;
    if (sequence_.has_result(job_)) return false;  // in the shared directory
    const bw::Record& record = *ledger.record;
    const Words holders = result_holders(record);
    const auto is_holder = [&](const Step& step) {
      return std::ranges::count(holders, step.machine) > 0;
    };
    const auto is_member = [&](const Step& step) {
      return record.view->find(step.machine).has_value();
    };
    if (std::ranges::any_of(steps_, is_holder)) return false;
    return (std::ranges::none_of(steps_, is_member) && !record.lasting) ||
           !bw::may_go_back_to_commit(record, sequence_.ledger_of(job_, first_ledger_),
                                      request_.share_with);
  }

  // Makes a job.json for the shared directory, so that status, report and resume work on it.
  bw::JobFile describe_job(const Words& command) const {
    bw::LedgerPlace ledger{.dir = dir_.ledger()};
    if (!request_.ledger.empty()) {
      ledger = {.endpoints = {request_.ledger},
                .key = fmt::format("blockwork/{:016x}", bw::random_number())};
    }
    bw::JobFile job{{self_, command, fs::current_path(), bw::hash_seed_at_start()}};
    job.machines = static_cast<int>(steps_.size());
    job.ledger = ledger;
    job.node.emplace();
    return job;
  }

  fs::path output(const Step& step, std::string_view stream) const {
    return dir_.logs() / fmt::format("{}.{}", step.machine, stream);
  }

  // These share the inspection of the input, which has 16 parts, and each greets a few dozen
  // others.
  std::string peers() const {
    Words hosts;
    for (const Step& step : steps_) hosts.push_back(step.node.address);
    hosts.resize(std::min(hosts.size(), std::max<std::size_t>(16, hosts.size() / 32)));
    return fmt::format("{}", fmt::join(hosts, ","));
  }

  Words command_for(const Step& step) const {
    const fs::path stores =
        request_.store.empty() ? dir_.path() / "stores" : fs::path(request_.store);
    const int processes = request_.processes > 0 ? request_.processes : step.node.cores;
    Words words = srun_on(step.node);
    words.emplace_back("--input=none");
    words.insert(words.end(),
                 {self_, "node", "--name", step.machine, "--listen", step.node.address,
                  "--machines", std::to_string(steps_.size()), "--processes",
                  std::to_string(processes), "--store", stores / step.machine, "--logs",
                  dir_.logs(), "--secret", dir_.secret(), "--private-parent"});
    if (request_.ledger.empty()) {
      words.insert(words.end(), {"--ledger", dir_.ledger()});
    } else {
      words.insert(words.end(),
                   {"--ledger", request_.ledger, "--job", fs::path(first_ledger_.key).filename()});
    }
    words.insert(words.end(), {"--jobs-dir", dir_.path(), "--by-slurm", "--peers", peers(),
                               "--launch", std::to_string(launch_.value)});
    if (resumed_)
      words.insert(words.end(), {"--resumed", "--start", std::to_string(sequence_.start())});
    if (!request_.share_with.empty())
      words.insert(words.end(), {"--share-with", request_.share_with});
    words.emplace_back("--");
    words.insert(words.end(), request_.program.begin(), request_.program.end());
    if (request_.json) words.emplace_back("--json");
    return words;
  }

  void start(Step& step) {
    const bw::Fd printed = outputs_.add(output(step, "out"));
    step.srun = bw::spawn({printed.get()}, [&] {
      setpgid(0, 0);  // or Ctrl-C would reach srun, which kills its step
      const bw::storage::File errors(output(step, "err"), O_WRONLY | O_CREAT | O_TRUNC,
                                     bw::Readers::as_directory);
      bw::checked(dup2(printed.get(), STDOUT_FILENO), "write a log");
      bw::checked(dup2(errors.fd(), STDERR_FILENO), "write a log");
      const Words command = command_for(step);
      become(command.front(), command);
    });
  }

  // Returns how many are still running.
  int reap() {
    int running = 0;
    for (Step& step : steps_) {
      int status = 0;
      if (step.srun == 0 || step.exit_status) continue;
      if (waitpid(step.srun, &status, WNOHANG) == 0) {
        ++running;
        continue;
      }
      step.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : 1;
      last_to_exit_ = &step;
    }
    return running;
  }

  // After a job is done. None if the one that ran the program on was killed, so that any other may
  // take over.
  Words machines_that_end_program(const bw::Record& record) const {
    const std::string leader = sequence_.leader(job_);
    const auto step = std::ranges::find(steps_, leader, &Step::machine);
    if (step == steps_.end()) return result_holders(record);
    const bool was_killed = step->exit_status.value_or(0) != 0 && !sequence_.has_ended(job_);
    return was_killed && sequence_.has_result(job_) ? Words() : Words{step->machine};
  }

  // The order of the exits is not enough: a machine that died first may be the last to be reaped.
  const Step* witness_of_failure(const bw::Record& record) const {
    const auto witness = std::ranges::find_if(steps_, [&](const Step& step) {
      const std::optional<bw::MachineId> machine = record.view->find(step.machine);
      const bool was_evicted = machine && !record.view->member(*machine).alive;
      return step.exit_status && !step.exited_early && !was_evicted;
    });
    return witness == steps_.end() ? nullptr : &*witness;
  }

  // The step whose output is the job's, or null while that is still awaited. Only steps that have
  // something to say are awaited, since that of a dead node may never exit.
  const Step* step_that_ends_it(const bw::LedgerReading& ledger) const {
    Words awaited;
    if (ledger.ended()) {
      const bw::Record& record = *ledger.record;
      if (record.outcome->kind == bw::OutcomeKind::done) {
        awaited = machines_that_end_program(record);
      } else if (const Step* witness = witness_of_failure(record)) {
        return witness;
      }
    }
    const Step* last = last_to_exit_;
    const Step* refused = nullptr;
    for (const Step& step : steps_) {
      if (!awaited.empty() && std::ranges::count(awaited, step.machine) == 0) continue;
      if (!step.exit_status) return nullptr;
      if (!awaited.empty()) last = &step;
      if (words_needed_by(step)) refused = &step;
    }
    // A refusal names the remedy, which a step that has merely failed does not.
    return refused != nullptr && last->exit_status != 0 ? refused : last;
  }

  // A leader that has stalled keeps its locks, as HDF5 has one on a file that it writes. Only that
  // leader can tell whether it had any, so the failure of its successor is not final until it
  // wakes. Throws FailedInStall if it had.
  bool awaits_stalled_leader(const Step& last) {
    if (last.exit_status == 0 || bw::StopSignals::count() > 0 || !sequence_.has_ended(job_))
      return false;
    const Words leaders = sequence_.all_leaders(job_);
    const Step* stalled = nullptr;
    for (const Step& step : steps_) {
      if (&step == &last || std::ranges::count(leaders, step.machine) == 0) continue;
      if (step.exit_status == bw::SequenceDir::status_of_stall_with_lock) throw FailedInStall();
      if (!step.exit_status) stalled = &step;
    }
    if (stalled == nullptr) return false;
    if (!failed_at_) {
      failed_at_ = bw::Clock::now();
      bw::say(fmt::format(
          "the program has failed on {}; waiting for {}, which fell silent while it ran the same "
          "code, and may have a file locked",
          last.node.name, stalled->node.name));
    }
    return bw::Clock::now() < *failed_at_ + max_stall;
  }

  // A step is never started again. So a job stays paused for good once all holders of its missing
  // blocks have left, and if one was refused, only that one can say what to do.
  const Step* refused_holder(const bw::Status& status) const {
    if (status.state != bw::JobState::paused) return nullptr;
    const Step* refused = nullptr;
    for (const Step& step : steps_) {
      if (std::ranges::count(status.missing_holders, step.machine) == 0) continue;
      if (!step.exit_status) return nullptr;
      if (step.exit_status == 2) refused = &step;
    }
    return refused;
  }

  bool has_lost_result(const Step& last, const bw::LedgerReading& ledger) const {
    return repeats_success_ && !request_.store.empty() && bw::StopSignals::count() == 0 &&
           (last.exit_status == 1 || is_done_elsewhere(ledger));
  }

  // Nothing unless the gate has refused that step, in this launch.
  std::optional<std::string> words_needed_by(const Step& step) const {
    if (step.exit_status != 2) return std::nullopt;
    const std::string launch = fmt::format("{} ", launch_.value);
    const std::string mark =
        bw::read_file(bw::mark_of_refused_work(dir_, step.machine)).value_or("");
    return mark.starts_with(launch) ? std::optional(mark.substr(launch.size())) : std::nullopt;
  }

  int relay(const Step& step, const bw::Status& status) {
    const std::string errors = bw::read_file(output(step, "err")).value_or("");
    std::fwrite(errors.data(), 1, errors.size(), stderr);
    const bool is_done = *step.exit_status == 0 && status.state == bw::JobState::done;
    if (is_done && std::ranges::count(result_holders(*status.record), step.machine) == 0 &&
        sequence_.leader(job_) != step.machine) {
      fail(fmt::format("the job is done, but its result is on {}: resume it there",
                       fmt::join(result_holders(*status.record), " and ")));
    }
    try {
      outputs_.relay(&step - steps_.data());
    } catch (const bw::JobFailed& error) {
      throw bw::JobFailed(fmt::format("{}; make room, and then: {}", error.what(),
                                      bw::command_on("resume", dir_.path())));
    }
    if (is_done) {
      show_refusals();
      fs::remove(bw::through_held(
          sequence_.result_of(job_)));  // so that a resume writes the last output again
      note_success();
      return 0;
    }
    if (step.exit_status == 0 && !status.record)
      bw::say("the program has ended without running a job");
    bw::say(fmt::format("that was {}; what each machine printed is in {}", step.node.name,
                        dir_.logs().string()));
    return *step.exit_status == 2 ? 2 : 1;
  }

  // A machine may have refused for a reason that no other can see, such as a file on its own disk.
  void show_refusals() {
    reap();
    for (const Step& step : steps_) {
      if (step.exit_status != 2) continue;
      bw::say(fmt::format("warning: {} has refused to take part:", step.node.name));
      std::fputs(bw::read_file(output(step, "err")).value_or("").c_str(), stderr);
      return;  // the others' reason is most likely the same
    }
  }

  void note_success() const {
    try {
      LastCall{SlurmRun::current(), /*has_succeeded=*/true}.write(dir_);
    } catch (const bw::JobFailed& error) {  // a full directory must not cost the answer
      bw::say(error.what());
    }
  }

  void show(const bw::Status& status) {
    if (health_news_.is_awaiting_retry(status, bw::Clock::now())) return;
    for (const std::string& news : health_news_.take(status)) bw::say(news);
    std::string line = fmt::format(
        "{}, {} of {} machines", name_of(status.state),
        std::ranges::count(status.machines, true, &bw::Status::Machine::alive), steps_.size());
    if (!status.missing.empty()) line += ", no live copy of blocks " + bw::describe(status.missing);
    if (line == shown_ && bw::Clock::now() < shown_at_ + 10s) return;
    bw::say(fmt::format("{}, round {}", line, status.round.value));
    shown_ = line;
    shown_at_ = bw::Clock::now();
  }

  // This fails once Slurm is ending the job, and then Slurm has signalled the steps itself.
  // One task of an array has the array's own id, which to scancel means all of them. Other jobs
  // keep their id, since they may only have inherited an array's variables.
  static void signal_steps(std::string_view name) {
    const std::string command = fmt::format(
        R"(id=$SLURM_JOB_ID; [ "$id" != "$SLURM_ARRAY_JOB_ID" ] || id="$id"_$SLURM_ARRAY_TASK_ID; )"
        R"(scancel --quiet --signal={} "$id" 2>/dev/null)",
        name);
    std::ignore = std::system(command.c_str());
  }

  // Whether some member of the job is still saving it, or has been let go and has yet to exit.
  bool is_any_member_stopping(const bw::Status& status) const {
    if (!status.record || status.record->outcome) return false;
    const bw::Record& record = *status.record;
    const bool is_at_work =
        status.state == bw::JobState::running || status.state == bw::JobState::recovering;
    return std::ranges::any_of(steps_, [&](const Step& step) {
      const std::optional<bw::MachineId> machine = record.view->find(step.machine);
      if (step.exit_status || !machine) return false;
      const bw::Member& member = record.view->member(*machine);
      return member.alive && (is_at_work || record.may_stop.contains(member.node.instance));
    });
  }

  // Only a launcher that watches its job heeds the quiet signal, so it is repeated for those that
  // come late. SIGTERM follows for the machines that are between jobs, but not while any member is
  // left, whose workers it would end if callbacks run programs.
  void ask_to_save(const bw::Status& status) {
    if (!asked_in_job_) {
      bw::say("saving before it stops");
      asked_in_job_ = job_;
    }
    if (has_sent_sigterm_) return;
    if (asked_in_job_ != job_ || !is_any_member_stopping(status)) {
      has_sent_sigterm_ = true;
      signal_steps("TERM");
    } else if (bw::Clock::now() >= next_quiet_signal_) {
      signal_steps(bw::QuietStopSignal::name);
      next_quiet_signal_ = bw::Clock::now() + 500ms;
    }
  }

  [[noreturn]] void stop(const bw::Status& status) const {
    const std::string why = fmt::format(
        "stopped by a signal, with {} committed; continue, in an allocation of {} nodes, with: {}",
        status.committed_round ? fmt::format("round {}", status.committed_round->value) : "nothing",
        request_.store.empty() || (status.record && status.record->is_commit_lasting())
            ? "any"
            : "the same",
        bw::command_on(sequence_.has_begun() ? "resume" : "resume --from-start", dir_.path()));
    fail(why);
  }

  [[noreturn]] void fail(const std::string& why) const {
    if (request_.json) bw::print_failure(why);
    throw bw::JobFailed(why);
  }

  const std::string self_ = fs::read_symlink("/proc/self/exe");
  const bw::Handover handover_ = bw::Handover::from_environment();
  const Request& request_;
  std::optional<int> asked_in_job_;  // to save
  bw::Clock::time_point next_quiet_signal_;
  bool has_sent_sigterm_ = false;
  std::vector<Step> steps_;
  bw::JobDir dir_;
  bw::SequenceDir sequence_;
  bw::LedgerPlace first_ledger_;
  const bw::LaunchId launch_ = bw::ticket_of_a_new_launch().launch;  // of all steps
  bool resumed_ = false;
  bool is_requeued_ = false;
  bool is_unattended_ = false;  // nobody has asked for this launch
  std::optional<bw::Clock::time_point> failed_at_;
  bool awaits_start_ = false;
  bool repeats_success_ = false;  // of a call with the same words, before Slurm requeued the job
  StepOutputs outputs_;
  int job_ = 0;                          // the one whose ledger is watched, from 1
  std::optional<bw::JobDir> later_dir_;  // holds its lock
  std::optional<bw::LedgerClient> ledger_;
  const Step* last_to_exit_ = nullptr;
  bw::HealthNews health_news_;
  std::string shown_;
  bw::Clock::time_point shown_at_;
};

// See Allocation::run. A program may exit with a stalled leader's status of its own accord, so the
// repeats are bounded.
std::optional<int> run_steps(const Request& request, const Words& command, bool may_pass_over) {
  constexpr int max_stalls = 3;
  for (int stalls = 0; stalls <= max_stalls; ++stalls) {
    try {
      return Allocation(request, command, stalls > 0).run(may_pass_over);
    } catch (const FailedInStall&) {
      bw::say("the program has failed while a stalled machine had a file locked");
    }
  }
  const std::string why = "continue with: " + bw::command_on("resume", request.dir);
  if (request.json) bw::print_failure(why);
  throw bw::JobFailed(why);
}

// A resume must find the stores again.
void replace_store(Words& command, const std::string& store) {
  for (auto word = command.begin(); *word != "--"; ++word) {
    if (*word == "--store") *std::next(word) = store;
    if (word->starts_with("--store=")) *word = "--store=" + store;
  }
}

}  // namespace

int slurm(const Words& words) {
  Request request;
  CLI::App app("Runs a job on every node of this Slurm allocation.", "blockwork slurm");
  app.footer("Then: -- PROGRAM ARGS");
  app.add_option("--dir", request.dir,
                 "that all nodes share; an earlier allocation's unfinished job in it is continued "
                 "(blockwork-JOBID)");
  app.add_option("--store", request.store, "keep copies on each node's own disk (in --dir)");
  app.add_option("--ledger", request.ledger, "s3://BUCKET/KEY (in --dir)")
      ->check([](const std::string& url) {
        return bw::objects::is_s3(url) ? "" : "it must be s3://BUCKET/KEY";
      });
  app.add_option("--processes", request.processes, "workers on each node (its allocated cores)")
      ->transform(whole_number(1, 4096));
  // RunOptions says why this and --json are off by default.
  app.add_option("--share-with", request.share_with,
                 "a group that may read status and logs (none)");
  app.add_flag("--json", request.json, "the outcome as one JSON object");
  request.program = parse_up_to_program(app, words);
  request.json |= std::erase(request.program, "--json") > 0;

  const std::string resumed = bw::Handover::from_environment().resume_dir;
  if (!resumed.empty())
    request.dir = bw::program_dir_of(bw::JobDir(resumed), bw::JobDir(resumed).read());
  Words command = {fs::read_symlink("/proc/self/exe"), "slurm"};
  command.insert(command.end(), words.begin(), words.end());
  // A requeued script may skip the calls that it has finished, and they may have had these words.
  const bool is_default = request.dir.empty();
  const Request first = request;
  for (int number = 2;; ++number) {
    if (is_default) request.dir = default_dir(command);
    // A numbered name may be that of another call of the first allocation.
    if (number == 2 || is_free_for(bw::JobDir(request.dir), command)) {
      if (const std::optional<int> status = run_steps(request, command, is_default)) return *status;
    }
    unsetenv(bw::handover_variable);  // What follows is no resume.
    if (!is_default)
      request.dir = fmt::format("{}.{}", bw::JobDir(first.dir).path().string(), number);
    if (first.store.empty()) continue;
    request.store = fmt::format("{}.{}", bw::JobDir(first.store).path().string(), number);
    replace_store(command, request.store);
  }
}

}  // namespace command
