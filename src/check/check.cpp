#include "check/check.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/detail/callbacks.hpp>

#include "check/algebra.hpp"
#include "job/job_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/launch.hpp"
#include "protocol/plan_checks.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace check {
namespace {

// One way to run the job. None changes the tree along which values are combined, so a sound job
// gives the same bits in all of them.
struct Trial {
  std::string description;
  RunOptions options;
  std::uint32_t stripe = 0;
  Tracing tracing;
};

// Stands in for an output in a trial, which must not write the file. It keeps a digest instead.
class OutputDigest final : public Output {
 public:
  explicit OutputDigest(std::string path) : path_(std::move(path)) {}

  const std::string& path() const override { return path_; }
  Bytes description() const override { return {}; }
  void prepare(const OutputContext& /*context*/) override {}
  void clean_up(bool /*is_over*/) noexcept override {}
  std::unique_ptr<OutputWriter> open(const std::string& /*attempt*/) override {
    return std::make_unique<Digester>(digest_);
  }
  Hash digest() const { return digest_; }

 private:
  struct Digester final : OutputWriter {
    explicit Digester(Hash& result) : result(result) {}
    void write(const Bytes& piece) override { so_far = hash_of(to_bytes(so_far, hash_of(piece))); }
    void publish() override { result = so_far; }

    Hash& result;
    Hash so_far;
  };

  std::string path_;
  Hash digest_;
};

struct Run {
  std::vector<std::shared_ptr<OutputDigest>> outputs;
  Trace::Contents trace;
  std::optional<Result> result;
  std::string failure;  // if there is no result
};

// The first call in `run` that did not do what it did in `reference`.
struct Difference {
  Call call;
  std::string_view what;
};

std::optional<Difference> first_difference(std::span<const Call> reference,
                                           std::span<const Call> run) {
  for (const Call& call : run) {
    const auto before = std::ranges::lower_bound(reference, call.key(), {}, &Call::key);
    if (before == reference.end() || before->key() != call.key() || before->step != call.step) {
      return {{call, "another way through the plan, so look at the conditions before it"}};
    }
    if (before->output != call.output) {
      const bool is_value = call.callback == Callback::value || call.callback == Callback::gather;
      return {{call, is_value ? "another value" : "other messages"}};
    }
    if (before->state != call.state) return {{call, "another state"}};
  }
  return std::nullopt;
}

class Checker {
 public:
  Checker(const detail::Plan& plan, const RunOptions& options)
      : plan_(plan),
        options_(options),
        dir_(options.dir.empty() ? JobDir::make_new().path() : fs::path(options.dir) / "check") {
    std::error_code ignored;
    if (!options.dir.empty()) above_ = storage::claim_directory(options.dir, options.share_with);
    const bool was_there = above_.is_own() && fs::exists(through_held(dir_), ignored);
    if (!was_there) held_ = storage::claim_directory(dir_);
    if (!was_there && !held_.is_own()) {
      throw BadInput(fmt::format("cannot use {}: {}", dir_.string(), std::strerror(errno)));
    }
    if (was_there || !fs::is_empty(through_held(dir_), ignored)) {
      throw BadInput(fmt::format("{} is in the way; use an empty --dir", dir_.string()));
    }
  }
  Checker(const Checker&) = delete;
  ~Checker() {
    std::error_code ignored;
    fs::remove_all(through_held(dir_), ignored);  // this can only empty it
    held_ = {};
    ::rmdir(through_held(dir_).c_str());
  }

  Result run() {
    reference_ = attempt({"in one process", layout(1, 1), 0, {.keeps_values = true}});
    if (!reference_.result) throw JobFailed(reference_.failure);
    const Tracing bounded{
        .max_calls = 2 * std::ranges::max(reference_.trace.calls, {}, &Call::serial).serial + 100};
    check_merges();

    const std::uint32_t blocks = plan_.decomposition.block_count();
    Trial spread{"on 3 machines, a block here and a block there", layout(3, 2), 1, bounded};
    if (std::has_single_bit(blocks)) spread.options.schedule.assign(std::countr_zero(blocks), 2);
    const Run spread_run = compare(spread);

    Trial saving{"with the state saved and restored before every callback", layout(2, 1), 0,
                 bounded};
    saving.tracing.restores_state = true;
    if (std::has_single_bit(blocks) && blocks > 1) saving.options.schedule = {blocks};
    compare(saving);

    const Round last = std::ranges::max(spread_run.trace.calls, {}, &Call::round).round;
    if (compare(with_a_death(spread, last)).result->recoveries == 0) {
      say("check: no machine was lost in time, so recovery was not tried");
    }
    if (!findings_.empty()) fail("nothing else was found");
    say("check passed: nothing was found on this input");
    if (plan_.outputs.empty()) return std::move(*reference_.result);
    say("check: running once more, to write the output");
    return launch(plan_, layout(1, 0));
  }

 private:
  RunOptions layout(int machines, int processes) const {
    return {.machines = machines, .processes = processes, .arguments = options_.arguments};
  }

  Trial with_a_death(Trial trial, Round last) const {
    const std::uint64_t round = (last.value + 1) / 2;
    const int victim = plan_.decomposition.block_count() < 3 ? 0 : 1;
    trial.description = fmt::format("with commits, and m{} killed in round {}", victim, round);
    trial.stripe = 0;
    trial.options.commit_every = std::max<std::uint64_t>(1, round / 3);
    trial.options.faults = {{Fault::Kind::kill, victim, round}};
    return trial;
  }

  Result launch(const detail::Plan& plan, RunOptions options) {
    options.dir = dir_ / "job";
    options.command.clear();  // a trial is none of the program's jobs, and is never resumed
    fs::remove_all(through_held(options.dir));
    const Hush hush;
    return run_job(plan, options, nullptr).value();  // local machines always deliver here
  }

  Run attempt(const Trial& trial) {
    say("check: running " + trial.description);
    const Trace trace(dir_ / "trace", trial.tracing);
    detail::Plan plan = trace.wrap(plan_);
    plan.threads = 1;  // or else sums would be rounded differently from one trial to the next
    if (trial.stripe > 0) plan.hints = {.stripe = trial.stripe};
    if (trial.stripe > 0 && plan.slide) plan.slide->hints.windows_at_once = 1;
    if (plan.slide) plan.slide->hints.machines_per_window = 1;  // All are on this host.
    Run run;
    for (std::shared_ptr<Output>& output : plan.outputs) {
      output = run.outputs.emplace_back(std::make_shared<OutputDigest>(output->path()));
    }
    try {
      run.result = launch(plan, trial.options);
    } catch (const JobFailed& error) {
      if (StopSignals::count() > 0) throw JobFailed("the check was stopped by a signal");
      run.failure = error.what();
    }
    run.trace = trace.read();
    return run;
  }

  // Runs a function in a worker, as a job of one block. Callbacks may crash, and Python's can run
  // only in a worker.
  template <class T>
  T in_a_worker(const std::function<T()>& compute) {
    detail::Plan plan(Grid{.blocks = 1});
    plan.around_forks = plan_.around_forks;
    plan.on_worker_start = plan_.on_worker_start;
    plan.rereadable = Rereadable();
    plan.load = [](const Block&) { return nullptr; };
    plan.save = [](const void*, Writer&) {};
    plan.restore = [](Reader&) { return nullptr; };
    plan.steps = {detail::Merge{0, [&](void*, const Block&) { return to_bytes(compute()); },
                                [](std::span<const Bytes> values) { return values[0]; }}};
    plan.merge_count = 1;
    return from_bytes<T>(launch(plan, layout(1, 1)).values.bytes(0));
  }

  void check_merges() {
    if (reference_.trace.merges.empty()) return;
    say("check: combining the values of each merge in other groups");
    for (const Remark& remark : in_a_worker<std::vector<Remark>>(
             [&] { return examine_merges(plan_, reference_.trace.merges); })) {
      if (remark.kind == Remark::Kind::unreliable) fail(remark.text);
      remark.kind == Remark::Kind::grouping ? findings_.push_back(remark.text)
                                            : say("check: " + remark.text);
    }
  }

  // Runs a trial and compares it with the first run. It stops at the first flaw, since later trials
  // would show it again and blame the wrong cause.
  Run compare(const Trial& trial) {
    Run run = attempt(trial);
    if (const auto difference = first_difference(reference_.trace.calls, run.trace.calls)) {
      const auto& [call, what] = *difference;
      const std::string callback = name_of_callback(plan_, call);
      const std::string where = (plan_.slide ? fmt::format(" of window {}", call.window) : "") +
                                when(plan_, call.step, call.iteration);
      const std::string story =
          fmt::format("for block {}{} it gave {}", call.block.value, where, what);
      if (trial.tracing.restores_state && call.callback != Callback::load) {
        fail(
            fmt::format("the state does not survive saving: after it was saved and restored, {} "
                        "for block {}{} gave {}. Is every field saved?",
                        callback, call.block.value, where, what));
      }
      fail(
          fmt::format("{} is not deterministic: {} when run {}. Does it use a clock, unseeded "
                      "random numbers, unset memory, or a variable that blocks share?",
                      callback, story, trial.description));
    }
    if (!run.result)
      fail(fmt::format("the job fails when run {}: {}", trial.description, run.failure));
    compare_results(trial, *run.result);
    for (std::size_t i = 0; i < run.outputs.size(); ++i) {
      if (run.outputs[i]->digest() == reference_.outputs[i]->digest()) continue;
      fail(fmt::format("what is written to {} is not deterministic: it differed when run {}",
                       run.outputs[i]->path(), trial.description));
    }
    return run;
  }

  // The last result of a merge is compared here, since no later callback would show a difference in
  // it.
  void compare_results(const Trial& trial, const Result& result) {
    const MergedValues& before = reference_.result->values;
    for (std::uint32_t step = 0; step <= plan_.steps.size(); ++step) {
      const std::optional<detail::Merge> merge = merge_at(plan_, step);
      if (!merge) continue;
      const Bytes ours = result.values.bytes(merge->index);
      const Bytes theirs = before.bytes(merge->index);
      const auto is_equal = [&] {
        return to_bytes(merge->split_floats(ours)) == to_bytes(merge->split_floats(theirs));
      };
      if (ours == theirs || (!merge->array && in_a_worker<bool>(is_equal))) continue;
      fail(fmt::format("{} is not deterministic: the same values gave another result when run {}",
                       name_of_step(plan_, step, "a merge"), trial.description));
    }
  }

  [[noreturn]] void fail(const std::string& finding) {
    findings_.push_back(finding);
    throw JobFailed(fmt::format("check failed: {}", fmt::join(findings_, "; ")));
  }

  const detail::Plan& plan_;
  const RunOptions& options_;
  fs::path dir_;
  HeldFolder above_, held_;
  Run reference_;
  std::vector<std::string> findings_;
};

}  // namespace
}  // namespace check

Result check_job(const detail::Plan& plan, const RunOptions& options) {
  if (Handover::from_environment().node) {
    throw BadInput("--check makes local machines of its own; run it on one host");
  }
  check_plan(plan, {});
  return check::Checker(plan, options).run();
}

}  // namespace bw
