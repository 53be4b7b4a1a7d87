#include "launcher/second_plan.hpp"

#include <fmt/format.h>

#include "launcher/resumption.hpp"
#include "runtime/fingerprint.hpp"

namespace bw {
namespace {

thread_local std::function<void()> run_second_plan;
thread_local Launch launch;

PreparedJob with_plan(PreparedJob& job, const detail::Plan& plan) {
  const JobSetup& old = job.setup;
  JobSetup setup{
      plan,        old.settings,         old.secret,           old.ledger,      old.input,
      old.workers, old.workers_per_core, old.read_cache_bytes, old.memory_bytes};
  setup.joining = old.joining;
  setup.settings.has_second_plan = true;
  return {.dir = std::move(job.dir),
          .file = job.file,
          .setup = std::move(setup),
          .etcd = std::move(job.etcd),
          .input_note = job.input_note,
          .resumed = job.resumed,
          .may_be_followed = job.may_be_followed};
}

// Whoever launched the first plan may pass the result on to other machines.
void finish_first_plan(const detail::Plan& first, const Finish& finish, const detail::Plan& second,
                       Result result) {
  for (std::size_t i = 0; i < first.outputs.size(); ++i)
    first.outputs[i]->set_summary(second.outputs.at(i)->summary());
  const detail::Running running(first);  // to which values belong that are made meanwhile
  result.values = from_bytes<MergedValues>(to_bytes(result.values));
  if (finish) finish(result);
}

}  // namespace

detail::SecondPlan::SecondPlan(std::function<void()> run) { run_second_plan = std::move(run); }
detail::SecondPlan::~SecondPlan() {
  run_second_plan = nullptr;
  bw::launch = nullptr;
}

const Launch& launch_of_second_plan() { return launch; }

std::optional<Result> run_either_plan(PreparedJob& job, const RunOptions& options,
                                      const Finish& finish, const RunPrepared& run) {
  try {
    return run(job, options, finish);
  } catch (const BadInput& error) {
    const std::string_view reason = error.what();
    if (!run_second_plan || reason.find(detail::words_of_a_wrong_presumption) == reason.npos) throw;
    say(fmt::format("{}; reading the header of every file", reason));
  }
  std::optional<Result> result;
  launch = [&](const detail::Plan& plan, const RunOptions& own_options, const Finish& own_finish) {
    // The fingerprint vouches only for the files as the first plan saw them.
    if (stamp_of_input(plan) != job.setup.input)
      throw BadInput("an input file has changed since the job began; start a new job");
    const auto finish_both = [&](Result& ours) {
      finish_first_plan(job.setup.plan, finish, plan, ours);
      if (own_finish) own_finish(ours);
    };
    PreparedJob second = with_plan(job, plan);
    const std::shared_ptr<void> give_back(nullptr, [&](void*) { job.dir = std::move(second.dir); });
    turn_to_second_plan(second);
    return result = run(second, own_options, finish_both);
  };
  std::exchange(run_second_plan, nullptr)();
  launch = nullptr;
  return result;
}

}  // namespace bw
