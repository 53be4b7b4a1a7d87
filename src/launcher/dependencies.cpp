#include "launcher/dependencies.hpp"

#include <fmt/format.h>

#include <set>

#include "launcher/objections.hpp"
#include "runtime/dependency_file.hpp"
#include "runtime/fingerprint.hpp"
#include "runtime/step_samples.hpp"

namespace bw {
namespace {

using detail::Dependency;

constexpr std::string_view library_prefix = "the library ";

std::vector<Dependency> dependencies_at_start(const detail::Plan& plan) {
  std::vector<Dependency> all;
  if (plan.dependencies) all = plan.dependencies->at_start;
  for (const auto& [path, contents] : loaded_libraries()) {
    all.push_back({std::string(library_prefix) + path, contents});
  }
  return all;
}

bool is_library(const Dependency& one) { return one.name.starts_with(library_prefix); }

// A library that is no longer loaded was only for work that this launch has skipped.
std::string find_change(const detail::Plan& plan, std::vector<Dependency> earlier,
                        const std::vector<Dependency>& present) {
  for (const Dependency& then : earlier) {
    if (!is_library(then)) continue;
    const auto now = std::ranges::find(present, then.name, &Dependency::name);
    if (now != present.end() && now->value != then.value) return then.name;
  }
  std::erase_if(earlier, is_library);
  return plan.dependencies ? plan.dependencies->find_change(earlier)
                           : find_changed_step(plan, earlier);
}

// The user's word covers what has changed so far, and not a later change to anything else.
std::vector<Dependency> still_true(const detail::Plan& plan, std::span<const Dependency> earlier,
                                   const std::vector<Dependency>& present) {
  std::vector<Dependency> tried = present;
  tried.insert(tried.end(), earlier.begin(), earlier.end());
  if (find_change(plan, tried, present).empty()) return {earlier.begin(), earlier.end()};
  if (earlier.size() <= 1) return {};
  std::vector<Dependency> kept = still_true(plan, earlier.first(earlier.size() / 2), present);
  std::ranges::move(still_true(plan, earlier.subspan(earlier.size() / 2), present),
                    std::back_inserter(kept));
  return kept;
}

// What is there at the start, such as a library, each machine notes and compares for itself.
std::vector<Dependency> noted_by_workers(std::vector<Dependency> noted,
                                         const std::vector<Dependency>& present) {
  std::set<std::string> names;
  for (const Dependency& one : present) names.insert(one.name);
  std::erase_if(noted, [&](const Dependency& one) { return names.contains(one.name); });
  return noted;
}

std::string find_change_in_notes(const detail::Plan& plan, std::vector<Dependency> notes,
                                 const std::vector<Dependency>& present) {
  notes.insert(notes.end(), present.begin(), present.end());
  return find_change(plan, std::move(notes), present);
}

// Samples are not passed on, since a launcher cannot try them once its job is running.
Change change_that_others_may_miss(const detail::Plan& plan, const std::string& changed,
                                   const std::vector<Dependency>& earlier,
                                   const std::vector<Dependency>& present) {
  if (!plan.dependencies) return {changed.starts_with(library_prefix) ? "" : changed};
  const std::vector<Dependency> notes = noted_by_workers(earlier, present);
  return {find_change_in_notes(plan, notes, present), notes};
}

[[noreturn]] void refuse(const EarlierLaunch& launch, const std::string& reason,
                         std::string_view condition) {
  throw BadInput(
      fmt::format("{}. The saved work is kept. {}: {} --unchanged. To compute it all again: {}",
                  reason, condition, launch.resume_command, launch.from_start_command));
}

// Returns false if the earlier dependencies no longer describe the job's work.
bool compare(const detail::Plan& plan, const EarlierLaunch& launch,
             const std::vector<Dependency>& earlier, const std::vector<Dependency>& present) {
  const std::string changed = find_change(plan, earlier, present);
  const std::string uncompared = plan.dependencies ? plan.dependencies->uncompared : "";
  if (changed.empty() && uncompared.empty()) return true;

  // The others may be about to take over this machine's blocks, so they are told at once.
  const Change unseen = launch.tell_others && !changed.empty()
                            ? change_that_others_may_miss(plan, changed, earlier, present)
                            : Change();
  const auto tell_others = [&] {
    if (!unseen.what.empty()) launch.tell_others(unseen);
  };
  tell_others();
  const EarlierWork work = launch.find_work();
  if (work == EarlierWork::none) {
    if (!unseen.what.empty()) launch.tell_others({});
    return false;
  }
  if (!changed.empty()) {
    tell_others();  // the ledger may not have answered before
    refuse(launch, changed + " has changed since the job began, and a resume would mix old and new",
           "Restore it; or if it does not bear on the answer");
  }
  // The machines of a running job cannot compare it with each other either.
  if (work == EarlierWork::running) return true;
  refuse(launch, "a resume cannot tell whether this has changed: " + uncompared, "If it has not");
}

bool may_ignore_from_start(const PreparedJob& job) {
  return job.from_start && job.was_here_before && job.file.node && job.file.node->jobs_dir.empty();
}

void begin_dependencies(const PreparedJob& job) {
  DependencyFile file(job.dir.dependencies());
  file.remove();
  file.append(dependencies_at_start(job.setup.plan));
}

}  // namespace

void check_dependencies(const detail::Plan& plan, const EarlierLaunch& launch) {
  DependencyFile file(launch.dependencies);
  std::vector<Dependency> present = dependencies_at_start(plan);
  const std::vector<Dependency> earlier = file.read();
  if (std::getenv(unchanged_variable) != nullptr) {
    // Samples are dropped untried, so that there is a way past callbacks that upset the trial.
    if (plan.dependencies) {
      std::ranges::move(still_true(plan, earlier, present), std::back_inserter(present));
    }
    file.remove();
  } else if (compare(plan, launch, earlier, present)) {
    const std::set<Dependency> known(earlier.begin(), earlier.end());
    std::erase_if(present, [&](const Dependency& one) { return known.contains(one); });
  } else {
    file.remove();
  }
  file.append(present);
}

void check_dependencies(const PreparedJob& job) {
  if (may_ignore_from_start(job)) return;
  if (job.was_here_before && !job.from_start) {
    EarlierLaunch launch{job.dir.dependencies(), job.resume_command(),
                         job.resume_command(/*drops_commit=*/true),
                         [&] { return find_earlier_work(job); }};
    if (job.file.node)
      launch.tell_others = [&](const Change& change) { report_change(job, change); };
    return check_dependencies(job.setup.plan, launch);
  }
  begin_dependencies(job);
}

void check_dependencies_after_from_start(const PreparedJob& job,
                                         const std::optional<Record>& record) {
  if (!may_ignore_from_start(job)) return;
  // Machines that are at work have either started again, or compared their own notes.
  if (!record || !record->commit || record->start_over || record->is_done() ||
      find_earlier_work(job) != EarlierWork::saved) {
    return begin_dependencies(job);
  }
  const std::string from_start = job.resume_command(/*drops_commit=*/true) +
                                 ", once a machine that took part last has been given that";
  check_dependencies(job.setup.plan, {job.dir.dependencies(), job.resume_command(), from_start,
                                      [] { return EarlierWork::saved; }});
}

bool is_change_here_too(const PreparedJob& job, const Change& change) {
  const detail::Plan& plan = job.setup.plan;
  if (change.notes.empty() || !plan.dependencies) return true;
  std::vector<Dependency> notes = DependencyFile(job.dir.dependencies()).read();
  notes.insert(notes.end(), change.notes.begin(), change.notes.end());
  const std::vector<Dependency> present = dependencies_at_start(plan);
  return !find_change_in_notes(plan, noted_by_workers(std::move(notes), present), present).empty();
}

}  // namespace bw
