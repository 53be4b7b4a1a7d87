#include "job/stop_signals.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <mutex>
#include <tuple>

#include "runtime/descendants.hpp"

namespace bw {
namespace {

// A parent may pass on the Ctrl-C that the terminal sends to us too, and either may come first.
std::atomic<int> count_from_parent = 0;
std::atomic<int> count_from_others = 0;

void count_in(std::atomic<int>& count, int signal) {
  if (signal == SIGINT || count == 0) ++count;
}

// `timeout` sends each signal to its child, and again to the process group that it shares with it.
bool is_echo_from_parent() {
  static std::atomic<std::chrono::steady_clock::time_point> last;
  const auto now = std::chrono::steady_clock::now();
  return now - last.exchange(now) < std::chrono::seconds(1) && getpgid(getppid()) == getpgrp();
}

void count_signal(int signal, siginfo_t* about, void* /*context*/) {
  if (signal == SIGINT && about->si_pid == getppid() && is_echo_from_parent()) return;
  count_in(about->si_pid == getppid() ? count_from_parent : count_from_others, signal);
}

// A handler that stays for as long as it has users.
struct Handler {
  int signal = 0;
  void (*handle)(int, siginfo_t*, void*) = nullptr;
  int users = 0;
  struct sigaction before {};

  void use() {
    if (users++ > 0) return;
    struct sigaction action {};
    action.sa_sigaction = handle;
    action.sa_flags = SA_RESTART | SA_SIGINFO;
    // If both are pending, SIGTERM must not overtake SIGINT, or the two would count as impatience.
    sigaddset(&action.sa_mask, SIGTERM);
    sigaction(signal, nullptr, &before);
    const bool is_the_programs = signal == SIGUSR1 && before.sa_handler != SIG_DFL;
    if (!is_the_programs) sigaction(signal, &action, nullptr);
  }

  void release() {
    if (--users == 0) sigaction(signal, &before, nullptr);
  }
};

std::mutex handlers_mutex;
Handler on_interrupt{SIGINT, count_signal};
Handler on_terminate{SIGTERM, count_signal};
Handler on_notice{SIGUSR1, count_signal};  // as from Slurm's --signal=B:USR1
// Unlike SIG_IGN, a handler is not passed on to the programs that other threads start.
Handler on_broken_pipe{SIGPIPE, [](int, siginfo_t*, void*) {}};

// The kernel and Go's runtime send it too, but not by kill().
Handler on_quiet_stop{SIGURG, [](int, siginfo_t* about, void*) {
                        if (about->si_code == SI_USER) count_in(count_from_others, SIGTERM);
                      }};

std::array<char, 8192> last_line;
std::size_t last_line_size = 0;
LaunchProcesses last_launch;
std::atomic<pid_t> speaker = 0;        // a forked child is not, and neither is anybody afterwards
std::atomic<bool> has_launch = false;  // whether a LastWords lives; the handler may outlive it

void say_last_words(int signal) {
  if (getpid() != speaker) {
    std::signal(signal, SIG_DFL);
    raise(signal);
    return;
  }
  std::ignore = write(STDERR_FILENO, last_line.data(), last_line_size);
  if (has_launch) end_launch_from_handler(last_launch);
  _exit(1);
}

void replace_handler(void (*old_one)(int), void (*new_one)(int)) {
  for (const int signal : {SIGINT, SIGTERM}) {
    struct sigaction present {};
    if (sigaction(signal, nullptr, &present) == 0 && present.sa_handler == old_one)
      std::signal(signal, new_one);
  }
}

void take_back_last_words() {
  speaker = 0;
  replace_handler(say_last_words, SIG_DFL);
}

}  // namespace

LastWords::LastWords(const std::string& resume_command, const LaunchProcesses& launch) {
  const std::lock_guard lock(handlers_mutex);
  is_first_ = speaker != getpid() || !has_launch;
  if (!is_first_) return;
  const std::string line =
      "blockwork: stopped by a signal; continue with: " + resume_command + "\n";
  last_line_size = line.copy(last_line.data(), last_line.size());
  last_launch = launch;
  has_launch = true;
  speaker = getpid();
  replace_handler(SIG_DFL, say_last_words);
}

LastWords::~LastWords() {
  const std::lock_guard lock(handlers_mutex);
  if (!is_first_) return;
  has_launch = false;
  if (StopSignals::count() == 0) take_back_last_words();
}

StopSignals::StopSignals(Sigint sigint) : sigint_(sigint) {
  const std::lock_guard lock(handlers_mutex);
  on_broken_pipe.use();
  on_terminate.use();
  on_notice.use();
  if (sigint_ == Sigint::count) on_interrupt.use();
}

StopSignals::~StopSignals() {
  const std::lock_guard lock(handlers_mutex);
  if (sigint_ == Sigint::count) on_interrupt.release();
  on_terminate.release();
  on_notice.release();
  if (count() == 0) on_broken_pipe.release();
}

QuietStopSignal::QuietStopSignal() {
  const std::lock_guard lock(handlers_mutex);
  on_quiet_stop.use();
}

QuietStopSignal::~QuietStopSignal() {
  const std::lock_guard lock(handlers_mutex);
  on_quiet_stop.release();
}

int StopSignals::count() { return std::max<int>(count_from_parent, count_from_others); }

void StopSignals::note_request() { count_in(count_from_others, SIGTERM); }

void StopSignals::forget() {
  const std::lock_guard lock(handlers_mutex);
  if (on_terminate.users > 0) return;
  count_from_parent = count_from_others = 0;
  if (!has_launch) take_back_last_words();
}

}  // namespace bw
