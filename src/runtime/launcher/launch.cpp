#include <fmt/format.h>

#include "runtime/check/check.hpp"
#include "runtime/launcher/delivery.hpp"
#include "runtime/launcher/machines.hpp"
#include "runtime/launcher/prepare.hpp"
#include "runtime/launcher/printing.hpp"
#include "runtime/launcher/progress_display.hpp"
#include "runtime/machine/event_log.hpp"

namespace bw {
namespace {

using Finish = std::function<void(Result&)>;

constexpr Clock::duration between_profiles = 5s;

[[noreturn]] void fail(Verdict verdict, const std::string& reason) {
  if (verdict == Verdict::bad_input) throw BadInput(reason);
  throw JobFailed(reason);
}

// Runs one job's machines on this host: stand-ins for all of them, or the one real one.
class Launcher {
 public:
  Launcher(const detail::Plan& plan, const RunOptions& options)
      : options_(options),
        job_(prepare(plan, options)),
        log_(job_.dir.log("launcher"), "launcher") {}

  // Nothing if another machine writes the output.
  std::optional<Result> run(const Finish& finish) {
    if (job_.dir_is_new) say("the job's directory is " + job_.dir.path().string());
    log_.write(job_.resumed ? "resumed" : "launched", "");
    // A machine that is new to the job holds no result, and leaves the first look to its node.
    const bool ended_before = (job_.resumed || job_.was_here_before) && take_up_ledger();
    Machines machines(job_.dir, job_.file, job_.setup.plan);
    if (!ended_before)
      machines.start(job_.setup, job_.resumed ? std::vector<Fault>() : options_.faults);
    LedgerClient ledger(job_.setup.ledger);
    watch(machines, ledger, ended_before);
    if (job_.file.node) machines.write_profile();  // Slurm ends it once another has delivered
    if (!job_.file.node) machines.kill_all();      // a real node may still be telling others

    const Record record = *ledger.latest().record;
    log_.write("ended", record.ending->reason);
    if (record.ending->verdict != Verdict::done)
      fail(record.ending->verdict, record.ending->reason);
    std::optional<SignOfLife> sign_of_life;
    if (job_.file.node && result_holders(record).front() == job_.file.node->name) {
      sign_of_life.emplace(job_.setup.ledger);
    }
    std::optional<Result> result = collect(record, ledger, ended_before);
    if (!result) return std::nullopt;
    say_what_auto_chose(*result);
    if (finish) finish(*result);
    if (options_.json) print_outcome(*result);
    log_.write("delivered", "");
    if (job_.file.node) record_delivery(ledger, job_.file.node->name);
    return result;
  }

  // Once the machines have gone.
  void tidy() const {
    std::error_code ignored;
    for (int i = 0; job_.dir_is_new && i < job_.file.machines; ++i) {
      fs::remove_all(job_.dir.store(fmt::format("m{}", i)), ignored);
    }
  }

 private:
  // Reopens a job that failed, if this is a resume. True if there is nothing left to run.
  bool take_up_ledger() const {
    LedgerClient ledger(job_.setup.ledger);
    if (!job_.resumed) return ledger.refresh() && ledger.latest().ended();
    ledger.amend([&](Record& record) {
      const bool reopen =
          record.ending && (record.ending->verdict != Verdict::done || job_.from_start);
      const bool start_over = job_.from_start && record.commit && !record.start_over;
      if (record.fingerprint != job_.file.fingerprint || !(reopen || start_over)) return false;
      record.ending.reset();
      record.crashes.clear();
      record.delivered_by.clear();
      record.start_over = record.start_over || start_over;
      return true;
    });
    return ledger.latest().ended();
  }

  // Returns when the ledger holds an ending.
  void watch(Machines& machines, LedgerClient& ledger, bool ended_before) {
    const StopSignals signals;
    ProgressDisplay display(job_.setup.plan.decomposition, job_.dir);
    // A node says when the job ends. Hundreds of launchers must not keep one ledger busy.
    const auto pause = job_.file.node ? 500ms + 10ms * job_.file.machines : 100ms;
    Clock::time_point next_profile = Clock::now() + 500ms;
    while (true) {
      const bool any_running = machines.any_running();
      Notice notice = machines.wait(any_running ? pause : 0ms);
      if (notice.refusal) fail(notice.refusal->verdict, notice.refusal->reason);
      if (notice.record) ledger.learn(std::move(*notice.record));
      if (job_.etcd) job_.etcd->tend();
      const Status status = look(ledger);
      display.show(status);
      if (ledger.latest().ended()) return;
      if (Clock::now() >= next_profile) {
        machines.write_profile();
        next_profile = Clock::now() + between_profiles;
      }
      if (!any_running && !ended_before) {
        stop(job_.file.node ? "this machine's node has died" : "every machine has died");
      }
      if (StopSignals::count() > 0) wind_down(machines, status, display);
    }
  }

  Status look(LedgerClient& ledger) {
    const bool answers = ledger.latest().ended() || ledger.refresh();
    const std::optional<Record>& record = ledger.latest().record;
    if (record && record->fingerprint != job_.file.fingerprint) {
      throw BadInput(
          "the ledger holds a job with another program, plan, arguments, secret or input (the "
          "sizes and times of input files count); use another ledger or --job");
    }
    if (record && std::exchange(seen_version_, record->version) != record->version) {
      try {
        replace_file(job_.dir.last_record(), to_bytes(*record).text(), Durable::no);
      } catch (const JobFailed& error) {
        log_.write("record-not-copied", error.what());
      }
    }
    Status status = status_of(ledger.latest());
    status.ledger_answers = answers;
    return status;
  }

  // After a signal: one more commit if it can be had soon, and then out.
  void wind_down(Machines& machines, const Status& status, ProgressDisplay& display) {
    if (!stopping_) {
      stopping_ = {Clock::now() + grace_to_save - 2s, status.tally.commits};
      display.announce("saving before it stops; Ctrl-C to quit at once");
      machines.ask_to_save();
    }
    const bool saved = status.tally.commits > stopping_->commits;
    const bool hopeless =
        !status.saving || status.state == JobState::paused || status.state == JobState::starting;
    if (saved || hopeless || StopSignals::count() > 1 || Clock::now() > stopping_->deadline) {
      stop(saved ? "stopped by a signal, after saving" : "stopped by a signal");
    }
  }

  [[noreturn]] void stop(std::string_view why) {
    log_.write("stopped", why);
    throw JobFailed(
        fmt::format("{}; continue with: blockwork resume {}", why, job_.dir.path().string()));
  }

  std::optional<Result> collect(const Record& record, LedgerClient& ledger, bool ended_before) {
    const std::vector<std::string> holders = result_holders(record);
    const std::optional<NodeOptions>& node = job_.file.node;
    if (node && std::ranges::count(holders, node->name) == 0) return point_elsewhere(record);
    std::optional<Result> result =
        read_result(job_.setup.plan, record, job_.dir, node ? std::vector{node->name} : holders);
    if (!result) {
      throw JobFailed(fmt::format(
          "the job finished, but its result is no longer in a store here (it was on {}); to "
          "compute it again: blockwork resume --from-start {}",
          fmt::join(holders, " and "), job_.dir.path().string()));
    }
    if (node && !ended_before && !is_our_turn_to_deliver(ledger, node->name)) {
      return point_elsewhere(*ledger.latest().record);
    }
    if (holders.size() < 2) say("no second machine could keep it, so the result has only one copy");
    return result;
  }

  std::nullopt_t point_elsewhere(const Record& record) const {
    const std::vector<std::string> holders = result_holders(record);
    const std::string writer = record.delivered_by.empty() ? holders.front() : record.delivered_by;
    say(fmt::format("the output is written on {}; the same command on {} writes it again", writer,
                    fmt::join(holders, " or ")));
    if (options_.json) print_delivery_elsewhere(writer);
    return std::nullopt;
  }

  struct Stopping {
    Clock::time_point deadline;
    std::uint64_t commits = 0;
  };

  const RunOptions& options_;
  PreparedJob job_;
  EventLog log_;
  std::uint64_t seen_version_ = 0;
  std::optional<Stopping> stopping_;
};

Result check_and_deliver(const detail::Plan& plan, const RunOptions& options,
                         const Finish& finish) {
  Result result = check_job(plan, options);
  if (finish) finish(result);
  if (options.json) print_outcome(result);
  return result;
}

}  // namespace

Result detail::launch(const Plan& plan, const RunOptions& options, const Finish& finish) {
  note_inherited_files();
  options.warn_of_misspellings();
  std::optional<Result> result;
  try {
    if (options.check) return check_and_deliver(plan, options, finish);
    Launcher launcher(plan, options);
    result = launcher.run(finish);
    launcher.tidy();
  } catch (const std::exception& error) {
    if (options.json) print_failure(error.what());
    throw;
  }
  if (!result) std::exit(0);  // what follows run() is for the one machine that has the result
  return std::move(*result);
}

void detail::exit_on_error() {
  int status = 1;
  try {
    throw;
  } catch (const BadInput& error) {
    say(error.what());
    status = 2;
  } catch (const std::exception& error) {
    say(error.what());
  } catch (...) {
    say("an exception of an unknown type");
  }
  std::exit(status);
}

}  // namespace bw
