// What Job::run calls: it starts either the job itself or the trials of `--check`.

#include <fmt/format.h>

#include "check/check.hpp"
#include "launcher/failed_start.hpp"
#include "launcher/job_sequence.hpp"
#include "launcher/launch.hpp"
#include "launcher/printing.hpp"
#include "launcher/stop_signals.hpp"
#include "runtime/fingerprint.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

// What a machine that was not given a job's result needs, to go on with the program.
struct SharedResult {
  Result result;
  std::vector<Bytes> output_summaries;
};

// A resumed program passes through its finished jobs again. If a later job has since used the path
// of one's output, the program would read the wrong file, or write the earlier one over it. So each
// job after the first notes what it has published, in the directory of the first.
class LaterOutputs {
 public:
  LaterOutputs(const detail::Plan& plan, const RunOptions& options)
      : plan_(plan), dir_(options.dir) {
    if (const JobSequence* sequence = JobSequence::of_this_process()) {
      dir_ = sequence->dir();
      job_ = sequence->next_job();
    } else if (const std::string name = dir_.filename();
               name.starts_with("job-") && JobDir(dir_.parent_path()).holds_job()) {
      dir_ = dir_.parent_path();
      job_ = std::atoi(name.substr(name.find('-') + 1).c_str());
    }
  }

  void refuse_if_any() const {
    if (dir_.empty()) return;
    for (const auto& output : plan_.outputs) {
      const std::string note = read_file(note_of(*output)).value_or("");
      if (note.empty()) continue;
      const auto [job, summary] = from_bytes<std::pair<int, Bytes>>(Bytes::copy_of(note));
      if (job <= job_) continue;
      if (std::error_code gone; Handover::from_environment().from_start) {
        fs::remove(through_held(note_of(*output)), gone);
      } else if (output->is_published(summary)) {
        throw JobFailed(fmt::format(
            "{} is no longer what this call wrote, since job {} of the program has used the path "
            "again; give each job its own, or compute them all again: blockwork resume "
            "--from-start {}",
            output->path(), job, dir_.string()));
      }
    }
  }

  void note_published() const try {
    if (job_ <= 1) return;
    for (const auto& output : plan_.outputs) {
      replace_file(note_of(*output), to_bytes(job_, output->summary()).text(), Durable::yes);
    }
  } catch (const JobFailed& error) {  // a full directory must not cost the result
    say(error.what());
  }

 private:
  fs::path note_of(const Output& output) const {
    return dir_ / fmt::format("output-{:x}", hash_of(Bytes::copy_of(output.path())).low);
  }

  const detail::Plan& plan_;
  fs::path dir_;
  int job_ = 1;
};

void check_outputs(const detail::Plan& plan, const RunOptions& options) {
  const Provenance provenance = detail::provenance_of(plan, options);
  for (const std::shared_ptr<Output>& output : plan.outputs) output->check_for(provenance);
}

Result run_in_turn(const detail::Plan& plan, const RunOptions& options, const Finish& finish) {
  std::optional<Result> result;
  // It is shared before the ledger records the delivery, so that no death can come between the two.
  const auto run = [&](const detail::ShareResult& share) {
    check_outputs(plan, options);
    result = run_job(plan, options, [&](Result& ours) {
      if (finish) finish(ours);
      SharedResult shared{ours, {}};
      for (const auto& one : plan.outputs) shared.output_summaries.push_back(one->summary());
      share(to_bytes(shared));
    });
  };
  const Bytes identity = to_bytes(fingerprint_of_job(plan, options, stamp_of_input(plan)));
  const std::optional<Bytes> saved = detail::take_turn(identity.text(), run);
  if (result) return std::move(*result);

  auto shared = from_bytes<SharedResult>(saved.value());
  for (std::size_t i = 0; i < plan.outputs.size(); ++i) {
    plan.outputs[i]->set_summary(shared.output_summaries.at(i));
  }
  write_output(shared.result, nullptr, options);
  return std::move(shared.result);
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

bool detail::takes_turns() { return JobSequence::of_this_process() != nullptr; }

std::optional<Bytes> detail::take_turn(std::string_view identity, const RunTurn& run) {
  JobSequence* const sequence = JobSequence::of_this_process();
  if (sequence == nullptr) throw std::logic_error("this program's jobs do not take turns");
  std::optional<Bytes> saved = sequence->take_turn(hash_of(Bytes::copy_of(identity)), run);
  if (sequence->has_ended()) std::exit(0);
  return saved;
}

Result detail::launch(const Plan& plan, const RunOptions& options, const Finish& finish) {
  occupy_standard_files();
  options.warn_of_misspellings();
  if (options.command.empty()) StopSignals::forget();  // a notebook's next cell is a new request
  std::optional<Result> result;
  try {
    if (options.check) {
      result = check_job(plan, options);
      write_output(*result, finish, options);
    } else {
      const LaterOutputs later(plan, options);
      later.refuse_if_any();
      const Finish noting = [&](Result& ours) {
        later.note_published();
        if (finish) finish(ours);
      };
      if (!takes_turns()) check_outputs(plan, options);
      result = takes_turns() ? run_in_turn(plan, options, noting) : run_job(plan, options, noting);
    }
  } catch (const std::exception& error) {
    if (options.json) print_failure(error.what());
    throw;
  }
  if (!result) std::exit(0);  // what follows run() is for the one machine that has the result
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
