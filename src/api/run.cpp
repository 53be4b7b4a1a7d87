// What Job::run calls: it starts either the job itself or the trials of `--check`.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <blockwork/detail/appending.hpp>
#include <blockwork/detail/earlier_outputs.hpp>
#include <blockwork/detail/pool.hpp>
#include <blockwork/detail/publisher_role.hpp>
#include <filesystem>
#include <map>

#include "check/check.hpp"
#include "job/failed_start.hpp"
#include "job/job_names.hpp"
#include "job/printed_text.hpp"
#include "job/program_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/launch.hpp"
#include "launcher/leaving.hpp"
#include "launcher/printing.hpp"
#include "launcher/second_plan.hpp"
#include "runtime/system.hpp"
#include "session/job_sequence.hpp"

namespace bw {
namespace {

// What a machine that was not given a job's result needs, to go on with the program.
struct SharedResult {
  Result result;
  std::vector<Bytes> output_summaries;
  std::string printed{};  // by `finish`, under Slurm
};

// Links, and steps such as "..", can make one file of two paths.
void refuse_shared_files(const Outputs& outputs) {
  std::map<std::filesystem::path, std::string> paths;
  for (const std::shared_ptr<Output>& output : outputs) {
    if (output->path().find("://") != std::string::npos) continue;
    std::error_code unknown;
    const std::filesystem::path file = std::filesystem::absolute(behind_links(output->path()));
    const std::filesystem::path folder = canonical(file.parent_path(), unknown);
    const auto [other, is_new] = paths.emplace(folder / file.filename(), output->path());
    if (unknown || is_new) continue;
    throw BadInput(fmt::format("{} and {} are one file: give each output its own path",
                               other->second, output->path()));
  }
}

// An output is replaced whole, so it cannot hold the job's own files.
void refuse_dir_in_output(const Outputs& outputs, const std::string& dir) {
  if (dir.empty()) return;
  std::error_code unknown;
  const std::string job = weakly_canonical(std::filesystem::absolute(dir), unknown) / "";
  for (const std::shared_ptr<Output>& output : outputs) {
    if (output->path().find("://") != std::string::npos) continue;
    const std::string place =
        weakly_canonical(std::filesystem::absolute(output->path()), unknown) / "";
    if (unknown || !job.starts_with(place)) continue;
    throw BadInput(fmt::format("the job's directory {} lies in its output {}: give another --dir",
                               dir, output->path()));
  }
}

// A job that is being resumed may have nothing left to write, so then the objections are returned.
Protected check_outputs(const detail::Plan& plan, const RunOptions& options) {
  refuse_shared_files(plan.outputs);
  refuse_dir_in_output(plan.outputs, options.dir);
  const Provenance provenance = detail::provenance_of(plan, options);
  Protected found;
  for (std::size_t i = 0; i < plan.outputs.size(); ++i) {
    try {
      plan.outputs[i]->check_for(provenance);
    } catch (const BadInput& objection) {
      if (options.check || !Handover::from_environment().resumed) throw;
      found.emplace(i, objection);
    }
  }
  return found;
}

// The program's `finish` may take any time, and what it adds to the outputs is the job's work.
void run_finish(const detail::Plan& plan, const RunOptions& options, const Finish& finish,
                Result& result) {
  const detail::PublisherRole role = detail::publisher_role().value_or(detail::PublisherRole());
  const Outputs lent = options.finish_may_change_outputs ? plan.outputs : Outputs();
  const auto take_back = [&] {
    for (const std::shared_ptr<Output>& output : lent) output->take_back(role.confirm);
  };
  try {
    for (const std::shared_ptr<Output>& output : lent) output->lend();
    role.run_unhurried([&] { finish(result); });
  } catch (const std::exception&) {
    take_back();
    throw;
  }
  take_back();
}

// A pool's client is shown all that the last leader has printed. If that has taken over, it has
// said that the result is elsewhere, or has printed one that was not published.
class PrintedOnPool {
 public:
  PrintedOnPool() {
    if (!Handover::from_environment().pool) return;
    std::fflush(stdout);
    bytes_before_ = lseek(STDOUT_FILENO, 0, SEEK_END);
  }

  bool take_back() const {
    if (bytes_before_ < 0) return false;
    std::fflush(stdout);
    checked(ftruncate(STDOUT_FILENO, bytes_before_), "write a log");
    return true;
  }

 private:
  off_t bytes_before_ = -1;
};

// Without a command, a job has a new directory, which is removed when it ends.
RunOptions for_this_machine_alone(RunOptions options) {
  options.processes = options.resources().workers;
  options.machines = 1;
  options.dir.clear();
  options.command.clear();
  return options;
}

Result run_in_turn(const detail::Plan& plan, const RunOptions& options, const Finish& finish) {
  std::optional<Result> result;
  bool has_finished_here = false;
  const PrintedOnPool printed_here;
  // It is shared before the ledger records the delivery, so that no death can come between the two.
  const auto run = [&](const detail::ShareResult& share) {
    const auto finish_and_share = [&](Result& ours) {
      has_finished_here = true;
      // Slurm's command and a pool relay what one machine has printed, so each must print it all.
      const Handover handover = Handover::from_environment();
      std::optional<PrintedText> printed;
      if (finish && (handover.node->is_slurms || handover.pool)) printed.emplace();
      if (finish) finish(ours);
      SharedResult shared{ours, {}, printed ? printed->take() : ""};
      for (const auto& one : plan.outputs) shared.output_summaries.push_back(one->summary());
      share(to_bytes(shared));
    };
    result = run_job(plan, options, finish_and_share, check_outputs(plan, options));
  };
  JobSequence& sequence = *JobSequence::of_this_process();
  const Hash identity = hash_of(to_bytes(sequence.identify(plan, options)));
  std::function<void()> run_alone;  // The machines must not all write one file.
  if (plan.outputs.empty() && !options.finish_may_change_outputs)
    run_alone = [&] { result = run_job(plan, for_this_machine_alone(options), finish, {}); };
  const std::optional<Bytes> saved =
      sequence.take_turn(identity, plan.outputs, run, plan, options, run_alone);
  if (sequence.has_ended()) sequence.exit_as_the_leader_did();
  if (result) return std::move(*result);
  if (plan.stands_in) return {};

  auto shared = from_bytes<SharedResult>(saved.value());
  for (std::size_t i = 0; i < plan.outputs.size(); ++i) {
    Output& output = *plan.outputs[i];  // it has the ledger's summary if it has been checked
    if (!output.is_published(output.summary())) output.set_summary(shared.output_summaries.at(i));
  }
  if (printed_here.take_back() || !has_finished_here)
    std::fwrite(shared.printed.data(), 1, shared.printed.size(), stdout);
  write_output(shared.result, nullptr, options);
  return std::move(shared.result);
}

// A compiled job cannot be sent, so the pool runs the whole program again, and this process ends as
// that does. A machine may join at any time and run it anew, which only a closed job allows.
void leave_to_pool_if_asked(const detail::Plan& plan, const RunOptions& options) {
  static std::atomic<bool> has_launched = false;
  const bool is_first = !has_launched.exchange(true);
  const bool is_client = detail::is_for_pool(options);
  const bool uses_pool = is_client || Handover::from_environment().pool;
  if (uses_pool && !plan.is_self_contained) {
    throw BadInput(
        "this job runs code that its fingerprint may not cover, and a pool's machines do not see "
        "what was set in this process. If it takes nothing from elsewhere, say so with "
        "job.self_contained(), or self_contained=True in a call of the library" +
        std::string(plan.lacks_name() ? ". A job in C++ also needs job.name(...)" : ""));
  }
  if (uses_pool && plan.lacks_name()) {
    throw BadInput(
        "a machine that joins a pool runs the program anew, and finds each job by its name: give "
        "this one job.name(...)");
  }
  if (!is_client) return;
  if (!is_first || options.command.empty()) {
    throw BadInput(
        "a pool runs a compiled program as a whole, so give --pool on its command line, and pass "
        "the options from RunOptions::parse to all of its jobs");
  }
  std::exit(detail::relay_to_pool(options));
}

}  // namespace

Provenance detail::provenance_of(const Plan& plan, const RunOptions& options) {
  Provenance all = plan.provenance;
  if (all.command.empty() && !options.command.empty()) {
    std::vector<const char*> words;
    for (const std::string& word : options.command) words.push_back(word.c_str());
    all.command = RunOptions::parse(static_cast<int>(words.size()), words.data()).arguments;
    all.command.insert(all.command.begin(), fs::path(words.front()).filename());
  }
  const Grid& grid = plan.decomposition.grid();
  all.settings.try_emplace("cells", fmt::format("{}", fmt::join(grid.cells, ",")));
  all.settings.try_emplace("blocks", fmt::format("{}", fmt::join(grid.blocks, ",")));
  const Rereadable input = plan.rereadable.value_or(Rereadable());
  all.inputs.insert(all.inputs.end(), input.files.begin(), input.files.end());
  for (const auto& [path, stamp] : input.inspected) all.inputs.push_back(path);
  return all;
}

void detail::note_written_by_job(const std::string& path) {
  if (JobSequence* const sequence = JobSequence::of_this_process()) sequence->note_written(path);
}

void detail::end_program(int exit_status) {
  if (JobInSession::present() != nullptr) JobSequence::of_this_process()->end(exit_status);
}

bool detail::takes_turns() { return JobSequence::of_this_process() != nullptr; }

Result detail::launch(const Plan& plan, const RunOptions& options, const Finish& own_finish) {
  const Finish finish = !own_finish ? Finish() : [&](Result& result) {
    run_finish(plan, options, own_finish, result);
  };
  occupy_standard_files();
  options.warn_of_misspellings();
  if (options.command.empty()) StopSignals::forget();  // a notebook's next cell is a new request
  leave_to_pool_if_asked(plan, options);
  // Separate machines run it, since only a job gives them a leader for the rest of the program.
  if (plan.stands_in && !takes_turns()) {
    pass_over_job(options);
    return {};
  }
  if (const Launch& second =
          launch_of_second_plan()) {  // The first plan's launch goes on from here.
    check_outputs(plan, options);
    return second(plan, options, finish).value_or(Result());
  }
  NameInUse name(plan.name, options);
  std::optional<Result> result;
  try {
    if (options.check) {
      check_outputs(plan, options);
      result = check_job(plan, options);
      write_output(*result, finish, options);
    } else {
      result = takes_turns() ? run_in_turn(plan, options, finish)
                             : run_job(plan, options, finish, check_outputs(plan, options));
    }
  } catch (const MachineLeft& left) {
    say(left.what());
    if (options.json) print_departure();
  } catch (const std::exception& error) {
    if (options.json) print_failure(error.what());
    throw;
  }
  name.keep();
  if (!result) std::exit(0);  // what follows run() is for the one machine that has the result
  note_read_by_program(provenance_of(plan, options).inputs);
  return std::move(*result);
}

void detail::exit_on_error() {
  int status = 1;
  std::string reason;
  try {
    throw;
  } catch (const BadInput& error) {
    reason = error.what();
    status = 2;
  } catch (const std::exception& error) {
    reason = error.what();
  } catch (...) {
    reason = "an exception of an unknown type";
  }
  say(reason);
  report_failed_start(reason);
  std::exit(status);
}

}  // namespace bw
