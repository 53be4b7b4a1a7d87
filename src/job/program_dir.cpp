#include "job/program_dir.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <fstream>
#include <mutex>
#include <ranges>
#include <set>

#include "job/earlier_jobs.hpp"
#include "job/stop_signals.hpp"
#include "job/words.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

std::string start_directory = [] {
  std::error_code ignored;
  return fs::current_path(ignored).string();
}();

// Whether `options.dir` is that of the whole program, and not one that its code gave to this job.
bool is_dir_from_command_line(const RunOptions& options) {
  const std::array<std::string, 2> apart = {"--dir", options.dir};
  return !std::ranges::search(options.command, apart).empty() ||
         std::ranges::count(options.command, "--dir=" + options.dir) > 0;
}

std::string named_dir_of(const RunOptions& options) {
  return options.dir.empty() || is_dir_from_command_line(options) ? "" : JobDir(options.dir).path();
}

fs::path dir_by_options(const RunOptions& options) {
  return (options.dir.empty() ? JobDir::make_new() : JobDir(options.dir)).path();
}

// A directory that the code names may be another's by now. The program's own may have been moved.
bool is_job_of(const JobDir& program, const JobDir& dir) try {
  const JobFile first = program.read();
  const JobFile file = dir.read_trusted();
  if (file.position.program_dir.empty() || file.cwd != first.cwd ||
      comparable(file.command) != comparable(first.command))
    return false;
  const fs::path owner = program_dir_of(dir, file);
  return (owner == program.path() || owner == dir.path()) && !dir.in_use_on_any_host();
} catch (const BadInput&) {
  return false;
}

// A job that has ended well, in a directory that we chose.
struct FinishedJob {
  fs::path dir;
  bool is_library_call = false;

  void clean_up() const {
    is_library_call ? JobDir(dir).remove_all() : JobDir(dir).remove_stores();
  }
};

class ProgramDir {
 public:
  // It is never destroyed, since it is needed while the program exits.
  static ProgramDir& of_this_process() {
    static auto* const dir = new ProgramDir;
    return *dir;
  }

  JobPlace begin(const RunOptions& options, const JobPosition& launched, bool lacks_name) {
    const std::lock_guard lock(mutex_);
    look_back(options);
    if (StopSignals::count() > 0) stop();
    if (getpid() != process_) earlier_.expect_other_jobs();  // A child keeps no finished job.
    JobPlace place{.position = earlier_.position_of(launched)};
    place.position.named_dir = named_dir_of(options);
    const std::string named_dir = place.position.named_dir;
    if (const EarlierJobs::Job* earlier = find(place.position, lacks_name)) {
      earlier_.take(*earlier, place.position);
      place.dir = earlier->dir;
      place.position = earlier->file.position;
      place.position.identity = launched.identity;
      place.position.name = launched.name;
      place.resumed = true;
      place.is_new = options.is_library_call && options.dir.empty();
    } else {
      choose_dir(options, place);
      earlier_.pass(place.position);
    }
    place.position.is_named_by_dir = is_named_by(named_dir, place);
    taken_.insert(place.dir);
    if (place.resumed) decide_from_start(place);
    if (place.resumed || launched.name != Hash()) mark_others_from_start(place);
    if (!dir_) adopt(place);
    if (dir_ && place.dir != dir_->path()) {
      place.position.program_dir =
          fs::path(place.dir).parent_path() == dir_->path() ? ".." : dir_->path();
      if (!place.position.named_dir.empty()) dir_->note_named_job(place.dir);
    }
    ++running_;
    return place;
  }

  void pass_over(const RunOptions& options) {
    const std::lock_guard lock(mutex_);
    look_back(options);
    // Later appends may have replaced the record that the jobs between them have read.
    earlier_.expect_other_jobs();
    if (dir_) note_going_on();
  }

  void end(const JobPlace& place, bool is_done, bool is_library_call) {
    const std::lock_guard lock(mutex_);
    --running_;
    const JobDir dir(place.dir);
    has_unfinished_job_ |= !is_done && dir.holds_job();
    if (is_done && !has_unfinished_job_ && dir_) lock_program(place);
    if (is_done && dir_) note_going_on();
    if (has_unfinished_job_) program_lock_ = {};  // the user may be told to resume at once
    if (!is_done || !place.is_new) return;
    const FinishedJob job{place.dir, is_library_call};
    if (getpid() != process_) return job.clean_up();  // a forked child may skip its exit
    if (finished_.empty()) on_exit(clean_up, this);
    finished_.push_back(job);
  }

  std::vector<JobDir> jobs_to_come(const RunOptions& options) {
    const std::lock_guard lock(mutex_);
    look_back(options);
    std::vector<JobDir> dirs;
    if (const std::string named = named_dir_of(options); !named.empty() && can_resume(named))
      dirs.emplace_back(named);
    for (const EarlierJobs::Job* job : earlier_.still_to_come()) dirs.emplace_back(job->dir);
    return dirs;
  }

  std::optional<Resources> resources(const RunOptions& options, const std::string& request) {
    const std::lock_guard lock(mutex_);
    look_back(options);
    std::vector<JobFile> files;
    if (const std::string named = named_dir_of(options); !named.empty() && can_resume(named)) {
      files.push_back(JobDir(named).read());
    }
    for (const EarlierJobs::Job* job : earlier_.still_to_come()) files.push_back(job->file);
    for (const JobFile& file : files) {
      if (file.resources_by_request.contains(request)) return file.resources_by_request.at(request);
    }
    return std::nullopt;
  }

 private:
  // A child of the resumed program is not told of any directory, but goes on in one that it names.
  void look_back(const RunOptions& options) {
    if (has_looked_back_) return;
    fs::path given = handover_.resume_dir;
    if (given.empty() && is_dir_from_command_line(options) && can_resume(options.dir)) {
      given = JobDir(options.dir).path();
    }
    has_looked_back_ = given.empty();
    if (has_looked_back_) return;
    hold(program_dir_of(JobDir(given), JobDir(given).read_trusted()));
    std::vector<EarlierJobs::Job> jobs = {{dir_->path(), dir_->read_trusted()}};
    for (const int number : dir_->later_jobs()) {
      const JobDir dir(dir_->later_job(number));
      if (dir.holds_job()) jobs.push_back({dir.path(), dir.read_trusted()});
    }
    if (std::ranges::count(jobs, given, &EarlierJobs::Job::dir) == 0) {
      jobs.push_back({given, JobDir(given).read_trusted()});
    }
    earlier_ = EarlierJobs(std::move(jobs));
    has_looked_back_ = true;
  }

  bool can_resume(const fs::path& dir) const {
    return handover_.resumed && !taken_.contains(dir) && JobDir(dir).holds_job();
  }

  // A directory is a name only while no other job has had it, in this run or an earlier one.
  bool is_named_by(const std::string& named_dir, const JobPlace& place) const {
    if (named_dir.empty() || taken_.contains(named_dir)) return false;
    if (!place.resumed) return true;
    const JobPosition earlier = JobDir(place.dir).read().position;
    return earlier.is_named_by_dir && earlier.named_dir == named_dir;
  }

  // A directory that the code names may have been moved, or may have a new name in each run.
  const EarlierJobs::Job* find(const JobPosition& position, bool lacks_name) const {
    if (position.named_dir.empty()) return earlier_.find(position);
    if (const EarlierJobs::Job* given = earlier_.in(handover_.resume_dir)) {
      const JobPosition& earlier = given->file.position;
      const bool stands_here = !earlier.named_dir.empty() && earlier.serial == position.serial &&
                               earlier.ordinal == position.ordinal && earlier.name == position.name;
      // The program may have skipped a finished job, and named another directory for the next.
      const bool may_be_next = lacks_name && !are_jobs_said_to_be_the_same() &&
                               storage::status_of(JobDir(given->dir).last_delivery());
      if (earlier.named_dir == position.named_dir ||
          (stands_here && !may_be_next && !can_resume(position.named_dir)))
        return given;
    }
    return earlier_.in(position.named_dir);
  }

  void choose_dir(const RunOptions& options, JobPlace& place) {
    // The first job may have been refused, its directory may have been a temporary one, or the
    // program may have moved that aside to use its name again.
    const bool is_name_reused =
        dir_ && dir_->path() == place.position.named_dir && !held_.has_its_name();
    if (dir_ && running_ == 0 && (!dir_->holds_job() || is_name_reused)) {
      forget_going_on();
      dir_.reset();
      held_ = {};
      program_lock_ = {};
    }
    if (!place.position.named_dir.empty()) {
      place.dir = place.position.named_dir;
      place.resumed = can_resume(place.dir);
    } else if (dir_) {
      place.dir = make_later_dir(options.share_with);
      place.is_new = options.dir.empty();
    } else {
      place.dir = dir_by_options(options);
      place.is_new = options.dir.empty();
    }
  }

  // Forked children of the program may be doing the same.
  fs::path make_later_dir(const std::string& group) const {
    storage::claim_directory(dir_->path(), group);  // its own job may only just be starting
    const std::vector<int> taken = dir_->later_jobs();
    for (int number = taken.empty() ? 2 : taken.back() + 1;; ++number) {
      fs::path dir = dir_->later_job(number);
      if (mkdir(through_held(dir).c_str(), 0700) == 0) return dir;
      if (errno == EEXIST) continue;
      throw BadInput(fmt::format("cannot use {}: {}", dir.string(), std::strerror(errno)));
    }
  }

  void decide_from_start(JobPlace& place) const {
    const bool is_marked = JobDir(place.dir).is_marked_from_start();
    place.from_start = is_marked || handover_.from_start;
    place.may_differ = is_marked || (handover_.from_start && has_started_again_);
  }

  // The first job to start again has the others marked, so that they do so even after another stop.
  void mark_others_from_start(JobPlace& place) {
    if (!handover_.from_start || std::exchange(has_started_again_, true)) return;
    for (const EarlierJobs::Job* job : earlier_.still_to_be_found()) {
      place.others_from_start.push_back(job->dir);
    }
    if (getpid() != process_) return;  // other children may have started theirs again by now
    const JobDir program(dir_ ? dir_->path() : fs::path(place.dir));
    for (const fs::path& dir : program.named_jobs()) {
      if (!taken_.contains(dir) && is_job_of(program, JobDir(dir)))
        place.others_from_start.push_back(dir);
    }
  }

  // A directory that has another program's job is about to be refused.
  void adopt(const JobPlace& first) {
    const JobDir dir(first.dir);
    if (!first.resumed && dir.holds_job()) return;
    if (!first.resumed) dir.check_no_later_jobs();
    hold(dir.path());
  }

  // The lock must not pass to the program's children, which may outlive it. Where there are no
  // locks, the program goes on without.
  //
  // A directory that the code names may be a temporary one, and NFS cannot remove it while a file
  // in it is open. So that directory is locked itself, although only this host may see such a lock.
  void lock_program(const JobPlace& place) {
    if (program_lock_ || getpid() != process_ || !dir_->holds_job()) return;
    struct flock lock {};
    lock.l_type = F_RDLCK;
    if (dir_->path() != place.position.named_dir) {
      program_lock_ = storage::File(dir_->program_lock(), O_RDWR | O_CREAT);
      fcntl(program_lock_.fd(), F_SETLK, &lock);
      return;
    }
    // The kind above would be dropped whenever the directory is listed, but this one is inherited.
    [[maybe_unused]] static const int is_registered =
        pthread_atfork(nullptr, nullptr, [] { of_this_process().program_lock_ = {}; });
    program_lock_ = storage::File(dir_->path(), O_RDONLY | O_DIRECTORY);
    fcntl(program_lock_.fd(), F_OFD_SETLK, &lock);
  }

  // For status, to which a program that was killed between two jobs would look like one that is
  // done.
  void note_going_on() {
    if (getpid() != process_ || !dir_->holds_job()) return;
    const storage::File mark(dir_->program_goes_on(), O_WRONLY | O_CREAT);
    const auto at_exit = [](int status, void* self) {
      if (status == 0) static_cast<ProgramDir*>(self)->forget_going_on();
    };
    [[maybe_unused]] static const int is_registered = on_exit(at_exit, this);
  }

  void forget_going_on() const {
    if (dir_ && getpid() == process_) unlink(through_held(dir_->program_goes_on()).c_str());
  }

  void hold(const fs::path& dir) {
    held_ = storage::hold_trusted(dir);
    dir_.emplace(dir);
  }

  [[noreturn]] void stop() {
    has_unfinished_job_ = true;
    program_lock_ = {};
    throw JobFailed(dir_ ? "stopped by a signal; continue with: " +
                               command_on("resume", dir_->path())
                         : "stopped by a signal");
  }

  // A resume takes the results of finished jobs from their stores, so those stay until the program
  // has ended well. The first job goes last, since the others lie in its directory.
  static void clean_up(int status, void* self) {
    const ProgramDir& program = *static_cast<ProgramDir*>(self);
    if (program.has_unfinished_job_ || getpid() != program.process_) return;
    if (status != 0) {  // A quick call of the library has not named its directory.
      const FinishedJob& first = program.finished_.front();
      if (first.is_library_call && JobDir(first.dir).holds_job())
        say(fmt::format("{} is kept for `blockwork resume`", first.dir.string()));
      return;
    }
    for (const FinishedJob& job : std::views::reverse(program.finished_)) job.clean_up();
  }

  std::mutex mutex_;
  const pid_t process_ = getpid();
  const Handover handover_ = Handover::from_environment();
  bool has_looked_back_ = false;
  std::optional<JobDir> dir_;
  HeldFolder held_;
  storage::File program_lock_;
  EarlierJobs earlier_;
  std::set<fs::path> taken_;
  int running_ = 0;
  bool has_started_again_ = false;
  bool has_unfinished_job_ = false;
  std::vector<FinishedJob> finished_;
};

}  // namespace

// A script may set the variable later, which does not change its own seed.
std::string hash_seed_at_start() {
  const std::string prefix = std::string(hash_seed_variable) + "=";
  std::ifstream environment("/proc/self/environ");
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix) && entry != prefix && entry != prefix + "random")
      return entry.substr(prefix.size());
  }
  return "0";
}

Program program_of(const RunOptions& options) {
  std::error_code ignored;
  Program program{fs::read_symlink("/proc/self/exe", ignored), options.command, start_directory};
  program.hash_seed = hash_seed_at_start();
  return program;
}

void pass_over_job(const RunOptions& options) {
  if (!options.command.empty() && !Handover::from_environment().node)
    ProgramDir::of_this_process().pass_over(options);
}

void set_start_directory(const std::string& dir) { start_directory = dir; }

fs::path program_dir_of(const JobDir& dir, const JobFile& file) {
  if (file.position.program_dir.empty()) return dir.path();
  const JobDir first(dir.path() / file.position.program_dir);
  const bool is_there = first.holds_job() && first.read().command == file.command;
  return is_there ? first.path() : dir.path();
}

bool is_program_running(const JobDir& program_dir) {
  const auto is_locked = [](const fs::path& path) {
    const storage::File file(path, O_RDONLY);
    struct flock lock {};
    lock.l_type = F_WRLCK;
    return file && fcntl(file.fd(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  };
  return is_locked(program_dir.program_lock()) || is_locked(program_dir.path());
}

std::vector<fs::path> jobs_in(const JobDir& program_dir) {
  std::vector<fs::path> dirs = {program_dir.path()};
  for (const int number : program_dir.later_jobs()) {
    const JobDir dir(program_dir.later_job(number));
    if (dir.holds_job() && !dir.is_marked_from_start()) dirs.push_back(dir.path());
  }
  return dirs;
}

// A machine that joined at a later job has nothing in its first job's store, so it names the later.
std::string resume_command(const JobDir& dir, const JobFile& file, bool from_start) {
  if (Handover::from_environment().pool) return "the same call again";  // It keeps no stores.
  fs::path named = dir.path();
  if (file.node && file.node->is_slurms) named = file.node->jobs_dir;
  if (!file.node && file.position.program_dir == "..") named = named.parent_path();
  return command_on(from_start ? "resume --from-start" : "resume", named);
}

JobPlace Turn::begin(const RunOptions& options, const JobPosition& launched, bool lacks_name) {
  stands_alone_ = options.command.empty();
  is_library_call_ = options.is_library_call;
  place_ = stands_alone_ ? JobPlace{.dir = dir_by_options(options), .is_new = options.dir.empty()}
                         : ProgramDir::of_this_process().begin(options, launched, lacks_name);
  if (place_->is_new) held_ = HeldFolder::own(place_->dir);
  return *place_;
}

Turn::~Turn() {
  if (!place_) return;
  if (place_->is_new) JobDir(place_->dir).remove_if_empty();
  if (!stands_alone_) ProgramDir::of_this_process().end(*place_, is_done_, is_library_call_);
  if (stands_alone_ && is_done_ && place_->is_new)
    FinishedJob{place_->dir, is_library_call_}.clean_up();
}

std::vector<JobDir> earlier_jobs_to_come(const RunOptions& options) {
  if (options.command.empty()) return {};
  return ProgramDir::of_this_process().jobs_to_come(options);
}

std::optional<Resources> earlier_resources(const RunOptions& options, const std::string& request) {
  if (options.command.empty()) return std::nullopt;
  return ProgramDir::of_this_process().resources(options, request);
}

}  // namespace bw
