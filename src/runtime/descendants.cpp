#include "runtime/descendants.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <set>
#include <sstream>
#include <thread>

#include "core/linux.hpp"
#include "protocol/timeouts.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

// A worker leaves its id in a limit that Linux does not enforce, which passes through every fork
// and exec. A process group would do as much, but would hide the worker from Ctrl-Z.
constexpr rlim_t first_mark = rlim_t{1} << 40;
constexpr rlim_t marks = rlim_t{1} << 31;

pid_t this_worker = 0;
thread_local pid_t forking_thread = 0;

std::optional<pid_t> worker_of(pid_t process) {
  rlimit limit{};
  if (prlimit(process, RLIMIT_LOCKS, nullptr, &limit) != 0 || limit.rlim_cur - first_mark >= marks)
    return std::nullopt;
  return static_cast<pid_t>(limit.rlim_cur - first_mark);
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
void on_sigterm(int /*signal*/) {
  const int saved_errno = errno;
  std::signal(SIGCHLD, on_child_ended);
  siginfo_t ended{};
  waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT);
  if (ended.si_pid != 0 || faults_of_reaped_children() != faults_at_look_before) raise(SIGKILL);
  errno = saved_errno;
}

void restore_default(int signal, void (*handler)(int)) {
  struct sigaction present {};
  if (sigaction(signal, nullptr, &present) == 0 && present.sa_handler == handler)
    std::signal(signal, SIG_DFL);
}

void after_fork_in_child() {
  restore_default(SIGTERM, on_sigterm);
  restore_default(SIGCHLD, on_child_ended);
  // This covers a launcher that is killed too. It follows the thread that forks, so only the main
  // thread will do.
  if (forking_thread == this_worker) prctl(PR_SET_PDEATHSIG, SIGKILL);
}

// Returns whether there were any, since they may have forked meanwhile. A worker in a container may
// have the same id as one of ours.
bool kill_descendants_of(const std::set<pid_t>& workers) {
  std::error_code ignored;
  const fs::path own_ids = fs::read_symlink("/proc/self/ns/pid", ignored);
  bool has_killed = false;
  for (const auto& entry : fs::directory_iterator("/proc", ignored)) {
    const auto process =
        static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (process <= 0 || process == getpid() || !workers.contains(worker_of(process).value_or(-1)))
      continue;
    if (fs::read_symlink(entry.path() / "ns/pid", ignored) != own_ids) continue;
    has_killed |= thread_state(process, process) != 'Z' && kill(process, SIGKILL) == 0;
  }
  return has_killed;
}

}  // namespace

pid_t start_sweeper(std::span<const std::atomic<pid_t>> pids) {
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
    const std::set<pid_t> workers(pids.begin(), pids.end());
    const Clock::time_point deadline = Clock::now() + Timeouts::role_stall_timeout;
    while (kill_descendants_of(workers) && Clock::now() < deadline)
      std::this_thread::sleep_for(Timeouts::lock_poll);
    _exit(0);
  });
}

void take_charge_of_descendants() {
  this_worker = getpid();
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  limit.rlim_cur = first_mark + this_worker;
  setrlimit(RLIMIT_LOCKS, &limit);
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
