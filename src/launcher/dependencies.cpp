#include "launcher/dependencies.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <set>
#include <utility>

#include "base/require.hpp"
#include "launcher/delivery.hpp"
#include "launcher/objections.hpp"
#include "launcher/sequence_dir.hpp"
#include "launcher/stop_signals.hpp"
#include "runtime/dependency_file.hpp"
#include "runtime/fingerprint.hpp"
#include "runtime/step_samples.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

using detail::Dependency;

constexpr std::string_view library_prefix = "the library ";

// These are in the form that python/blockwork/_dependencies.py reads.
constexpr std::string_view own_prefix = R"(["own )";
constexpr std::string_view first_epoch_name = R"(["own first epoch", ""])";
constexpr std::string_view end_name = R"(["own end", ""])";

std::vector<Dependency> dependencies_at_start(const detail::Plan& plan) {
  std::vector<Dependency> all;
  if (plan.dependencies) all = plan.dependencies->at_start;
  for (const auto& [path, contents] : loaded_libraries()) {
    all.push_back({std::string(library_prefix) + path, contents});
  }
  return all;
}

bool is_library(const Dependency& one) { return one.name.starts_with(library_prefix); }

// Gives "libm" for "/lib/libm.so.6".
std::string_view short_name_of(const Dependency& library) {
  const std::string_view file = std::string_view(library.name).substr(library.name.rfind('/') + 1);
  return file.substr(0, file.find(".so"));
}

// The same file; or else a new one of its name, as after a change to LD_LIBRARY_PATH.
const Dependency* successor_of(const Dependency& library, const std::vector<Dependency>& earlier,
                               const std::vector<Dependency>& present) {
  const Dependency* found = nullptr;
  for (const Dependency& now : present) {
    if (now.name == library.name) return &now;
    const bool is_candidate = is_library(now) && short_name_of(now) == short_name_of(library) &&
                              std::ranges::count(earlier, now.name, &Dependency::name) == 0;
    if (is_candidate && (found == nullptr || now.value == library.value)) found = &now;
  }
  return found;
}

// A library that is no longer loaded was only for work that this launch has skipped.
std::string find_change(const detail::Plan& plan, std::vector<Dependency> earlier,
                        const std::vector<Dependency>& present) {
  for (const Dependency& then : earlier) {
    if (!is_library(then)) continue;
    const Dependency* now = successor_of(then, earlier, present);
    if (now != nullptr && now->value != then.value) return then.name;
  }
  std::erase_if(earlier, is_library);
  return plan.dependencies ? plan.dependencies->find_change(earlier)
                           : find_changed_step(plan, earlier);
}

std::vector<Dependency> each_true(const detail::Plan& plan, std::span<const Dependency> earlier,
                                  const std::vector<Dependency>& present) {
  std::vector<Dependency> tried = present;
  tried.insert(tried.end(), earlier.begin(), earlier.end());
  if (find_change(plan, tried, present).empty()) return {earlier.begin(), earlier.end()};
  if (earlier.size() <= 1) return {};
  std::vector<Dependency> kept = each_true(plan, earlier.first(earlier.size() / 2), present);
  std::ranges::move(each_true(plan, earlier.subspan(earlier.size() / 2), present),
                    std::back_inserter(kept));
  return kept;
}

// The user's word covers what has changed so far, and not a later change to anything else.
std::vector<Dependency> still_true(const detail::Plan& plan, std::span<const Dependency> earlier,
                                   std::vector<Dependency> present) {
  // A file's note can be true by itself, and false beside that of an earlier directory.
  std::vector<Dependency> directories;
  std::ranges::copy_if(earlier, std::back_inserter(directories), [](const Dependency& one) {
    return one.name.find(R"(["working directory", )") != std::string::npos;
  });
  std::ranges::move(each_true(plan, directories, present), std::back_inserter(present));
  return each_true(plan, earlier, present);
}

// The user's word covers one change. No callback may look that thing up again, so it is noted here.
std::vector<Dependency> renewed(const detail::Plan& plan, const std::vector<Dependency>& changed,
                                std::vector<Dependency> kept) {
  std::erase_if(kept, is_library);
  return plan.dependencies->renew(changed, kept);
}

std::vector<Dependency> vouched_for(const detail::Plan& plan, std::vector<Dependency> earlier,
                                    const std::vector<Dependency>& present) {
  std::vector<Dependency> notes = still_true(plan, earlier, present);
  const std::set<Dependency> kept(notes.begin(), notes.end());
  std::erase_if(earlier,
                [&](const Dependency& one) { return is_library(one) || kept.contains(one); });
  std::ranges::move(renewed(plan, earlier, notes), std::back_inserter(notes));
  return notes;
}

// What is there at the start, such as a library, each machine notes and compares for itself.
std::vector<Dependency> noted_by_workers(std::vector<Dependency> noted,
                                         const std::vector<Dependency>& present) {
  std::set<std::string> names;
  for (const Dependency& one : present) names.insert(one.name);
  std::erase_if(noted, [&](const Dependency& one) { return names.contains(one.name); });
  return noted;
}

std::vector<Dependency> notes_for_others(std::vector<Dependency> noted,
                                         const std::vector<Dependency>& present) {
  std::erase_if(noted, [](const Dependency& one) { return one.name.starts_with(own_prefix); });
  return noted_by_workers(std::move(noted), present);
}

std::vector<Dependency> notes_to_share(const PreparedJob& job,
                                       std::chrono::system_clock::time_point launched_at) {
  std::vector<Dependency> notes = DependencyFile(job.dir.dependencies()).read();
  std::erase_if(notes, is_library);
  notes = notes_for_others(std::move(notes), job.setup.plan.dependencies->at_start);
  const std::chrono::nanoseconds since = launched_at.time_since_epoch();
  for (Dependency& note : notes) {
    note = {fmt::format(R"(["shared", {}])", note.name),
            fmt::format("[{}, {}]", since.count(), note.value)};
  }
  return notes;
}

// A callback may be about to make such a file, and its machine may die before it can say so.
bool is_about_presence(const Dependency& shared) {
  return std::ranges::any_of(std::array{"absent file", "folder", "pattern"}, [&](const char* kind) {
    return shared.name.starts_with(fmt::format(R"(["shared", ["{}")", kind));
  });
}

// The first in which this host took part. A start from the start drops it with the other notes.
std::optional<Epoch> first_epoch_in(const std::vector<Dependency>& noted) {
  const auto found = std::ranges::find(noted, first_epoch_name, &Dependency::name);
  if (found == noted.end()) return std::nullopt;
  return Epoch(static_cast<decltype(Epoch::value)>(std::stoull(found->value)));
}

std::string find_change_in_notes(const detail::Plan& plan, std::vector<Dependency> notes,
                                 const std::vector<Dependency>& present) {
  notes.insert(notes.end(), present.begin(), present.end());
  return find_change(plan, std::move(notes), present);
}

Change change_that_others_may_miss(const detail::Plan& plan, const std::string& changed,
                                   const std::vector<Dependency>& earlier,
                                   const std::vector<Dependency>& present) {
  if (!plan.dependencies) {
    return changed.starts_with(library_prefix)
               ? Change()
               : Change{changed, notes_on_changed_step(earlier, changed)};
  }
  const std::vector<Dependency> notes = notes_for_others(earlier, present);
  return {find_change_in_notes(plan, notes, present), notes};
}

[[noreturn]] void refuse(const EarlierLaunch& launch, const std::string& reason,
                         std::string_view condition) {
  throw BadInput(
      fmt::format("{}. The saved work is kept. {}: {} --unchanged. To compute it all again: {}",
                  reason, condition, launch.resume_command, launch.from_start_command));
}

[[noreturn]] void refuse_change(const EarlierLaunch& launch, const std::string& changed) {
  refuse(launch, changed + std::string(words_for_a_change),
         "Restore it; or if it does not bear on the answer");
}

// Returns false if the earlier dependencies no longer describe the job's work.
bool compare(const detail::Plan& plan, const EarlierLaunch& launch,
             const std::vector<Dependency>& earlier, const std::vector<Dependency>& present) {
  const std::string changed = find_change(plan, earlier, present);
  const std::string uncompared = plan.dependencies ? plan.dependencies->uncompared : "";
  if (changed.empty() && uncompared.empty()) return true;
  if (!changed.empty() && launch.is_work_dropped && launch.is_work_dropped()) return false;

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
    refuse_change(launch, changed);
  }
  // The machines of a running job cannot compare it with each other either.
  if (work == EarlierWork::running) return true;
  refuse(launch, "a resume cannot tell whether this has changed: " + uncompared, "If it has not");
}

// The saved work may be of a later start than the notes, and nothing then says what it has read.
// Returns whether there is no such work.
bool check_backup(const EarlierLaunch& launch) {
  const EarlierWork work = launch.find_work();
  if (work != EarlierWork::saved) return work == EarlierWork::none;
  refuse(launch,
         launch.dependencies.parent_path().string() +
             " has a backup's files among newer ones, so a resume cannot tell what has changed; "
             "restore a backup only into an empty directory",
         "If all is as it was when the job last ran");
}

bool is_in_sequence(const PreparedJob& job) {
  return job.file.node && !job.file.node->jobs_dir.empty();
}

// Until the ledger has dropped the saved work, the notes must stay: the option may be ignored, or
// the launch may be stopped.
bool keeps_notes_for_now(const PreparedJob& job) {
  if (!job.from_start || !job.was_here_before) return false;
  return !is_in_sequence(job) || DependencyFile(job.dir.dependencies()).is_from_backup() ||
         SequenceDir(job.file.node->jobs_dir).start() < job.file.start;
}

void begin_dependencies(const PreparedJob& job) {
  DependencyFile file(job.dir.dependencies());
  file.begin();
  file.append(dependencies_at_start(job.setup.plan));
}

}  // namespace

bool is_said_to_be_unchanged() {
  const char* value = std::getenv(unchanged_variable);
  return value != nullptr && std::string_view(value) == "1";
}

void check_dependencies(const detail::Plan& plan, const EarlierLaunch& launch) {
  DependencyFile file(launch.dependencies);
  std::vector<Dependency> present = dependencies_at_start(plan);
  const std::optional<std::vector<Dependency>> noted = file.try_to_read();
  const std::vector<Dependency> earlier = noted.value_or(std::vector<Dependency>());
  const bool is_vouched_for = is_said_to_be_unchanged();
  if (!noted && !is_vouched_for && launch.find_work() != EarlierWork::none) {
    refuse(
        launch,
        launch.dependencies.string() + " cannot be read, so a resume cannot tell what has changed",
        "Try again; or if nothing has");
  }
  if (!is_vouched_for && file.is_marked_as_lacking() && launch.find_work() == EarlierWork::saved) {
    refuse(launch,
           "the disk had no room for " + launch.dependencies.string() +
               " when the job ended, so a resume cannot tell what has changed",
           "If nothing has");
  }
  if (is_vouched_for) {
    // Samples are dropped untried, so that there is a way past callbacks that upset the trial.
    if (plan.dependencies) {
      std::ranges::move(vouched_for(plan, earlier, present), std::back_inserter(present));
    }
    // The user's word covers this launch, and no callback may run again to make the lacking notes.
    const bool still_lacks = file.is_marked_as_lacking() && launch.find_work() != EarlierWork::none;
    file.begin();
    if (still_lacks) file.mark_as_lacking();
  } else if (file.is_from_backup() && check_backup(launch)) {
    file.begin();
  } else if (file.is_marked_as_lacking() && launch.find_work() == EarlierWork::none) {
    file.begin();
  } else if (compare(plan, launch, earlier, present)) {
    const std::set<Dependency> known(earlier.begin(), earlier.end());
    std::erase_if(present, [&](const Dependency& one) { return known.contains(one); });
  } else {
    file.begin();
  }
  file.append(present);
}

void check_dependencies(const PreparedJob& job) {
  if (keeps_notes_for_now(job)) return;
  if (job.was_here_before && !job.from_start) {
    EarlierLaunch launch{job.dir.dependencies(), job.resume_command(),
                         job.resume_command(/*drops_commit=*/true),
                         [&] { return find_earlier_work(job); }};
    if (job.file.node) {
      launch.tell_others = [&](const Change& change) { report_change(job, change); };
      launch.is_work_dropped = [&] { return is_own_work_dropped(job); };
    }
    return check_dependencies(job.setup.plan, launch);
  }
  begin_dependencies(job);
}

void check_dependencies_after_from_start(PreparedJob& job, const std::optional<Record>& record) {
  if (!job.from_start || !job.was_here_before) return;
  // That others are at work proves nothing: they may never have read what this machine has.
  const bool is_saved = record && (record->is_done() || (record->commit && !record->start_over));
  if (!is_saved) return begin_dependencies(job);
  job.from_start = false;  // so it heeds the others' reports, and withdraws only its own
  if (!job.file.node || DependencyFile(job.dir.dependencies()).is_from_backup())
    return check_dependencies(job);
  if (is_in_sequence(job) || was_started_over_since_it_left(job, *record))
    return begin_dependencies(job);
  const std::string from_start = job.resume_command(/*drops_commit=*/true) +
                                 ", once a machine that took part last has been given that";
  check_dependencies(job.setup.plan, {job.dir.dependencies(), job.resume_command(), from_start,
                                      [&] { return find_earlier_work(job); },
                                      [&](const Change& change) { report_change(job, change); }});
}

void note_end_of_callbacks(const PreparedJob& job) {
  if (!job.setup.plan.dependencies) return;
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  const Dependency note{std::string(end_name), std::to_string(now.count())};
  DependencyFile(job.dir.dependencies()).append({&note, 1});
}

void share_dependencies(const PreparedJob& job, const Record& done,
                        std::chrono::system_clock::time_point launched_at) {
  const detail::Plan& plan = job.setup.plan;
  const std::optional<MachineId> self = done.view->find(job.file.node->name);
  if (!plan.dependencies || !self) return;
  BW_REQUIRE(done.is_done());
  const std::vector<Dependency> notes = notes_to_share(job, launched_at);
  if (notes.empty() && !job.was_here_before) return;
  const std::unique_ptr<Registers> registers =
      storage::open_registers(job.setup.ledger, job.file.node->share_with);
  SharedNotes shared(*registers, job.secret_of_notes, done);
  // --unchanged may have dropped all the notes that an earlier launch had shared.
  if (!notes.empty() || shared.has_interim(*self)) shared.share(*self, notes);
}

void InterimNotes::note_first_epoch(const Record& record) {
  if (!job_.file.node || !job_.setup.plan.dependencies || record.start_over) return;
  if (std::exchange(has_noted_epoch_, true)) return;
  const Dependency note{std::string(first_epoch_name), std::to_string(record.view->epoch.value)};
  DependencyFile(job_.dir.dependencies()).append({&note, 1});
}

void InterimNotes::share(const Record& record) {
  if (!has_noted_epoch_ || !record.commit || record.start_over) return;
  const std::optional<MachineId> self = record.view->find(job_.file.node->name);
  if (!self || std::exchange(commits_, record.counters.commits) == record.counters.commits) return;
  const std::uint64_t bytes = DependencyFile(job_.dir.dependencies()).bytes();
  if (bytes == shared_bytes_) return;
  std::vector<Dependency> notes = notes_to_share(job_, launched_at_);
  std::erase_if(notes, [&](const Dependency& one) {
    return shared_.contains(one) || is_about_presence(one);
  });
  if (!notes.empty()) {
    const std::unique_ptr<Registers> registers =
        storage::open_registers(job_.setup.ledger, job_.file.node->share_with);
    SharedNotes shared(*registers, job_.secret_of_notes, record);
    if (!shared.share_interim(*self, notes, known_parts_)) return;
  }
  shared_.insert(notes.begin(), notes.end());
  shared_bytes_ = bytes;
}

void check_shared_dependencies(const detail::Plan& plan, const EarlierLaunch& launch,
                               const NodeOptions& node, SharedNotes shared,
                               const std::function<void()>& stop) {
  const std::vector<Dependency> noted = DependencyFile(launch.dependencies).read();
  std::optional<std::vector<Dependency>> notes;
  wait_for_ledger([&] { return (notes = shared.read(first_epoch_in(noted))).has_value(); }, stop);
  if (notes->empty()) return;
  const std::vector<Dependency> present = dependencies_at_start(plan);
  std::vector<Dependency> own = noted_by_workers(noted, present);
  own.insert(own.end(), present.begin(), present.end());
  // Slurm's nodes all see the job's directory, and so have no files of their own beside it.
  if (struct stat dir{}; node.is_slurms && stat(node.jobs_dir.c_str(), &dir) == 0)
    own.push_back({fmt::format(R"(["common device", "{}"])", dir.st_dev), "null"});
  if (launch.is_wiped) own.push_back({R"(["wiped store", ""])", "null"});
  const std::string changed = find_change_in_notes(plan, *notes, own);
  if (changed.empty()) return;
  if (is_said_to_be_unchanged()) {
    const std::vector<Dependency> true_ones = still_true(plan, *notes, own);
    const std::set<Dependency> kept(true_ones.begin(), true_ones.end());
    std::erase_if(*notes, [&](const Dependency& one) { return kept.contains(one); });
    own.insert(own.end(), true_ones.begin(), true_ones.end());
    std::vector<Dependency> for_all;
    std::vector<Dependency> for_host;
    for (Dependency& one : renewed(plan, *notes, std::move(own)))
      (one.name.starts_with(own_prefix) ? for_host : for_all).push_back(std::move(one));
    if (!for_host.empty()) DependencyFile(launch.dependencies).append(for_host);
    return wait_for_ledger([&] { return shared.waive(*notes, for_all); }, stop);
  }
  // A program that is running has taken the result already, and may itself have changed the file.
  if (launch.find_work() != EarlierWork::running) refuse_change(launch, changed);
}

void check_shared_dependencies(const PreparedJob& job, const Record& done) {
  if (!job.setup.plan.dependencies) return;
  const std::unique_ptr<Registers> registers =
      storage::open_registers(job.setup.ledger, job.file.node->share_with);
  EarlierLaunch launch{job.dir.dependencies(), job.resume_command(),
                       job.resume_command(/*drops_commit=*/true),
                       [] { return EarlierWork::saved; }};
  launch.is_wiped = done.view->find(job.file.node->name) && !took_part_in(job, done);
  check_shared_dependencies(
      job.setup.plan, launch, *job.file.node, {*registers, job.secret_of_notes, done},
      [&] { throw JobFailed("stopped by a signal; continue with: " + job.resume_command()); });
}

std::optional<bool> is_change_here_too(const PreparedJob& job, const Change& change) {
  const detail::Plan& plan = job.setup.plan;
  if (change.notes.empty()) return true;
  if (!plan.dependencies) {
    BW_REQUIRE(job.trials != nullptr);
    const std::optional<bool> is_same =
        job.trials->reproduces(change.notes, [] { return StopSignals::count() > 0; });
    return is_same ? std::optional(!*is_same) : std::nullopt;
  }
  std::vector<Dependency> notes = DependencyFile(job.dir.dependencies()).read();
  notes.insert(notes.end(), change.notes.begin(), change.notes.end());
  const std::vector<Dependency> present = dependencies_at_start(plan);
  return !find_change_in_notes(plan, noted_by_workers(std::move(notes), present), present).empty();
}

}  // namespace bw
