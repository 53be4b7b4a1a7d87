#include "launcher/second_plan.hpp"

#include <fmt/format.h>

#include <blockwork/detail/file_stamps.hpp>
#include <map>

#include "launcher/resumption.hpp"
#include "objects/url.hpp"
#include "runtime/fingerprint.hpp"

namespace bw {
namespace {

thread_local std::function<void()> run_second_plan;
thread_local Launch launch;

PreparedJob with_plan(PreparedJob& job, const detail::Plan& plan) {
  const JobSetup& old = job.setup;
  const std::vector<FileStamp> stamps = stamps_of_input(plan);
  JobSetup setup{plan,
                 old.settings,
                 old.secret,
                 old.ledger,
                 hash_of(to_bytes(stamps)),
                 old.workers,
                 old.workers_per_core,
                 old.read_cache_bytes,
                 old.memory_bytes};
  setup.joining = old.joining;
  setup.stamps = stamps;
  setup.settings.has_second_plan = true;
  return {.dir = std::move(job.dir),
          .file = job.file,
          .setup = std::move(setup),
          .etcd = std::move(job.etcd),
          .input_note = job.input_note,
          .resumed = job.resumed};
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

bool says(const BadInput& error, std::string_view words) {
  return std::string_view(error.what()).find(words) != std::string_view::npos;
}

// Nothing shows afterwards whether a file with a new time of change has only had a chmod, so all is
// computed again. Separate machines might not agree on the version from which.
bool may_have_touched_input(const PreparedJob& job, const BadInput& error) {
  const auto is_local = [](const auto& file) { return !objects::is_url(file.first); };
  const std::optional<Rereadable>& input = job.setup.plan.rereadable;
  return !job.file.node && says(error, detail::words_of_a_change) && input &&
         std::ranges::all_of(input->inspected, is_local);
}

// A file that proves to have no records is no input of the second plan. Throws if it has changed.
bool reads_only_fewer_files(const detail::Plan& second, const detail::Plan& first) {
  if (!first.rereadable || !second.rereadable || !second.rereadable->files.empty()) return false;
  detail::check_unchanged(*first.rereadable);
  const std::map<std::string, FileStamp> known(first.rereadable->inspected.begin(),
                                               first.rereadable->inspected.end());
  return std::ranges::all_of(second.rereadable->inspected, [&](const auto& file) {
    const auto found = known.find(file.first);
    return found != known.end() && found->second == file.second;
  });
}

std::optional<Result> run_with_plan(PreparedJob& job, const Finish& first_finish,
                                    const RunPrepared& run, const detail::Plan& plan,
                                    const RunOptions& options, const Finish& finish,
                                    bool is_touched) {
  PreparedJob second = with_plan(job, plan);
  const std::shared_ptr<void> give_back(nullptr, [&](void*) {
    job.dir = std::move(second.dir);
    job.etcd = std::move(second.etcd);
  });
  turn_to_second_plan(second, is_touched);
  return run(second, options, [&](Result& result) {
    finish_first_plan(job.setup.plan, first_finish, plan, result);
    if (finish) finish(result);
  });
}

// Has the program declare its second plan, and gives that to `use`.
std::optional<Result> with_second_plan(const Launch& use) {
  std::optional<Result> result;
  launch = [&](const detail::Plan& plan, const RunOptions& options, const Finish& finish) {
    return result = use(plan, options, finish);
  };
  run_second_plan();
  launch = nullptr;
  return result;
}

}  // namespace

detail::SecondPlan::SecondPlan(std::function<void()> run) { run_second_plan = std::move(run); }
detail::SecondPlan::~SecondPlan() {
  run_second_plan = nullptr;
  bw::launch = nullptr;
}

const Launch& launch_of_second_plan() { return launch; }

std::optional<Result> run_either_plan(PreparedJob& job, const RunOptions& options,
                                      const Finish& finish, const RunPrepared& run) try {
  return run(job, options, finish);
} catch (const BadInput& error) {
  const bool may_be_touched = may_have_touched_input(job, error);
  if (!run_second_plan || !(may_be_touched || says(error, detail::words_of_a_wrong_presumption)))
    throw;
  if (!may_be_touched) say(fmt::format("{}; reading the header of every file", error.what()));
  return with_second_plan([&](const detail::Plan& plan, const RunOptions& own_options,
                              const Finish& own_finish) {
    // The fingerprint vouches only for the files as the first plan saw them.
    const bool is_same = stamp_of_input(plan) == job.setup.input;
    if (may_be_touched) {
      if (is_same || !std::ranges::equal(stamps_of_input(job.setup.plan), stamps_of_input(plan),
                                         detail::may_be_only_touched))
        throw BadInput(error);
      say("an input file has been touched, as by chmod or a new link; computing everything again");
    } else if (!is_same && !reads_only_fewer_files(plan, job.setup.plan)) {
      throw BadInput("an input file has changed since the job began; start a new job");
    }
    return run_with_plan(job, finish, run, plan, own_options, own_finish, may_be_touched);
  });
}

}  // namespace bw
