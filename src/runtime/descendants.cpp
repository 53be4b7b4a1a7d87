#include "runtime/descendants.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <mutex>
#include <set>
#include <sstream>
#include <thread>

#include "core/linux.hpp"
#include "protocol/timeouts.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

// A worker leaves a mark in a limit that Linux does not enforce, which passes through every fork
// and exec. A process group would do as much, but would hide the worker from Ctrl-Z. The mark has
// the worker's id in its low bits. Ids are used again, so the launch's random tag lies above it.
constexpr rlim_t first_mark = rlim_t{1} << 62;
constexpr rlim_t process_ids = rlim_t{1} << 22;
constexpr rlim_t tags = rlim_t{1} << 39;

std::mutex subreapers_mutex;
int subreapers = 0;
int was_subreaper = 0;

pid_t this_worker = 0;
thread_local pid_t forking_thread = 0;

std::optional<rlim_t> mark_of(pid_t process) {
  rlimit limit{};
  if (prlimit(process, RLIMIT_LOCKS, nullptr, &limit) != 0) return std::nullopt;
  const rlim_t mark = limit.rlim_cur - first_mark;
  return mark < tags * process_ids ? std::optional(mark) : std::nullopt;
}

std::optional<pid_t> worker_of(pid_t process) {
  const std::optional<rlim_t> mark = mark_of(process);
  return mark ? std::optional(static_cast<pid_t>(*mark % process_ids)) : std::nullopt;
}

// This grows whenever a child is reaped, since each has had some page faults.
long faults_of_reaped_children() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_minflt;
}

std::atomic<long> faults_at_last_look = 0;
std::atomic<long> faults_at_look_before = 0;

void on_child_ended(int /*signal*/) { raise(SIGKILL); }

// A batch system sends SIGTERM to the whole job, and a worker lives on to save its blocks. But the
// signal ends its children, and what a callback then makes of their unfinished work must not be
// saved. A child may have had the signal first, and may even have been reaped.
void on_sigterm(int signal) {
  if (getpid() != this_worker) {  // a child that has not reached after_fork_in_child yet
    std::signal(signal, SIG_DFL);
    kill(getpid(), signal);
    return;
  }
  const int saved_errno = errno;
  std::signal(SIGCHLD, on_child_ended);
  siginfo_t ended{};
  waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT);
  if (ended.si_pid != 0 || faults_of_reaped_children() != faults_at_look_before) raise(SIGKILL);
  errno = saved_errno;
}

void restore_default(int signal, SignalHandler handler) {
  if (handler_of(signal) == handler) std::signal(signal, SIG_DFL);
}

void after_fork_in_child() {
  restore_default(SIGTERM, on_sigterm);
  restore_default(SIGUSR1, on_sigterm);
  restore_default(SIGCHLD, on_child_ended);
  // This covers a launcher that is killed too. It follows the thread that forks, so only the main
  // thread will do.
  if (forking_thread == this_worker) prctl(PR_SET_PDEATHSIG, SIGKILL);
}

std::vector<pid_t> ids_in(const fs::path& dir) {
  std::vector<pid_t> ids;
  for (const std::string& name : storage::names_in(dir).value_or(std::vector<std::string>())) {
    const auto id = static_cast<pid_t>(std::strtol(name.c_str(), nullptr, 10));
    if (id > 0) ids.push_back(id);
  }
  return ids;
}

// Some kernels do not list a thread's children.
std::vector<pid_t> processes(Among among) {
  if (among == Among::all || access("/proc/thread-self/children", R_OK) != 0)
    return ids_in("/proc");
  return descendants();
}

// Kills the launch's workers and all that descends from them. Returns those that were alive.
std::set<pid_t> kill_launch(std::uint64_t tag, Among among) {
  std::set<pid_t> alive;
  for (const pid_t process : processes(among)) {
    const std::optional<rlim_t> mark = mark_of(process);
    if (!mark || *mark / process_ids != tag % tags) continue;
    if (kill(process, SIGKILL) == 0 && thread_state(process, process) != 'Z') alive.insert(process);
  }
  return alive;
}

// Returns whether it was still a child of ours.
bool kill_or_reap(pid_t child) {
  const pid_t reaped = child > 0 ? waitpid(child, nullptr, WNOHANG) : -1;
  return reaped > 0 || (reaped == 0 && kill(child, SIGKILL) == 0);
}

// The program's own children have our mark, or none. This allocates nothing.
bool kill_or_reap_marked_children() {
  std::array<char, 64> path{"/proc/self/task/"};
  char* const name = std::to_chars(std::ranges::find(path, '\0'), &path.back(), getpid()).ptr;
  std::ranges::copy(std::string_view("/children"), name);
  const Fd file(open(path.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 4096> text{};
  bool has_found_any = false;
  pid_t child = 0;
  for (ssize_t bytes = 0; (bytes = read(file.get(), text.data(), text.size())) > 0;) {
    for (const char next : std::string_view(text.data(), bytes)) {
      if (next == ' ' && mark_of(child) && mark_of(child) != mark_of(0))
        has_found_any |= kill_or_reap(child);
      child = next == ' ' ? 0 : 10 * child + (next - '0');
    }
  }
  return has_found_any;
}

}  // namespace

std::vector<pid_t> descendants() {
  std::vector<pid_t> found{getpid()};
  for (std::size_t i = 0; i < found.size(); ++i) {
    const std::string threads = fmt::format("/proc/{}/task", found[i]);
    for (const pid_t thread : ids_in(threads)) {
      std::istringstream children(
          read_file(fmt::format("{}/{}/children", threads, thread)).value_or(""));
      for (pid_t child = 0; children >> child;) found.push_back(child);
    }
  }
  return {found.begin() + 1, found.end()};
}

Subreaper::Subreaper() {
  const std::lock_guard lock(subreapers_mutex);
  if (subreapers++ == 0) prctl(PR_GET_CHILD_SUBREAPER, &was_subreaper);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

Subreaper::~Subreaper() {
  const std::lock_guard lock(subreapers_mutex);
  if (--subreapers == 0) prctl(PR_SET_CHILD_SUBREAPER, was_subreaper);
}

pid_t start_sweeper(std::uint64_t tag) {
  const pid_t launcher = getpid();
  return spawn({}, [&] {
    prctl(PR_SET_NAME, "bw-sweeper");  // so that it is not killed by the launcher's name
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_SETMASK, &all, nullptr);
    prctl(PR_SET_PDEATHSIG, SIGCONT);  // which also wakes it if the job has been stopped
    close_descriptors(0);              // nobody must wait for it to close a pipe or a file
    // The signal comes when the thread that forked ends, which may be before its process does.
    const timespec patience{.tv_sec = 1, .tv_nsec = 0};
    while (getppid() == launcher) sigtimedwait(&all, nullptr, &patience);
    end_marked(tag);
    _exit(0);
  });
}

void end_launch_from_handler(const LaunchProcesses& launch) {
  const Clock::time_point deadline = Clock::now() + Timeouts::role_timeout;
  for (; Clock::now() < deadline; std::this_thread::sleep_for(Timeouts::lock_poll)) {
    bool is_any_left = false;
    for (const pid_t node : launch.nodes) is_any_left |= kill_or_reap(node);
    is_any_left |= kill_or_reap_marked_children();
    if (!is_any_left && !kill_or_reap(launch.sweeper)) return;
  }
}

void mark_with_descendants(std::uint64_t tag, pid_t owner) {
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  limit.rlim_cur = first_mark + tag % tags * process_ids + owner;
  setrlimit(RLIMIT_LOCKS, &limit);
}

void kill_marked(std::uint64_t tag) {
  // Those that it kills may have forked meanwhile.
  for (std::set<pid_t> killed;;) {
    const std::size_t before = killed.size();
    killed.merge(kill_launch(tag, Among::descendants));
    if (killed.size() == before) return;
  }
}

void end_marked(std::uint64_t tag, Among among) {
  // Those that it kills may have forked meanwhile.
  const Clock::time_point deadline = Clock::now() + Timeouts::role_stall_timeout;
  while (!kill_launch(tag, among).empty() && Clock::now() < deadline)
    std::this_thread::sleep_for(Timeouts::lock_poll);
}

SignalHandler handler_of(int signal) {
  struct sigaction present {};
  sigaction(signal, nullptr, &present);
  return present.sa_handler;
}

void take_charge_of_descendants(std::uint64_t tag) {
  this_worker = getpid();
  mark_with_descendants(tag, this_worker);
  // The node takes SIGUSR1 for SIGTERM, unless the program has its own use for it.
  if (handler_of(SIGUSR1) == handler_of(SIGTERM)) std::signal(SIGUSR1, on_sigterm);
  // Unlike an ignored signal, a handler does not pass to another program.
  std::signal(SIGTERM, on_sigterm);
  pthread_atfork([] { forking_thread = thread_id(); }, nullptr, after_fork_in_child);
}

void forget_reaped_children() {
  faults_at_look_before = faults_at_last_look.exchange(faults_of_reaped_children());
}

bool is_in_worker() { return this_worker != 0; }

bool end_strays(const std::function<bool(pid_t)>& is_live) {
  // The main thread is the one that adopts.
  std::istringstream children(
      read_file(fmt::format("/proc/self/task/{}/children", getpid())).value_or(""));
  bool has_ended_any = false;
  for (pid_t child = 0; children >> child;) {
    const std::optional<pid_t> worker = worker_of(child);
    if (!worker || worker == child || worker == worker_of(0) || is_live(*worker)) continue;
    if (waitpid(child, nullptr, WNOHANG) == 0 && kill(child, SIGKILL) != 0) continue;
    has_ended_any = true;
  }
  return has_ended_any;
}

}  // namespace bw
