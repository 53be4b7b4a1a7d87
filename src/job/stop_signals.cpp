#include "job/stop_signals.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <ctime>
#include <mutex>
#include <optional>
#include <tuple>
#include <utility>

#include "runtime/descendants.hpp"

namespace bw {
namespace {

// A parent may pass on the Ctrl-C that the terminal sends to us too, and either may come first.
std::atomic<int> count_from_parent = 0;
std::atomic<int> count_from_others = 0;

using SteadyClock = std::chrono::steady_clock;
std::atomic<bool> is_interrupted = false;
std::atomic<SteadyClock::time_point> first_signal_at;
std::atomic<std::chrono::nanoseconds> grace_of_notice;

std::chrono::nanoseconds grace_left() {
  if (is_interrupted) return {};
  return first_signal_at.load() + grace_of_notice.load() - SteadyClock::now();
}

void count_in(std::atomic<int>& count, int signal) {
  if (StopSignals::count() == 0) first_signal_at = SteadyClock::now();
  if (signal == SIGINT) is_interrupted = true;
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

std::optional<timer_t> end_of_grace;  // sends SIGTERM again

bool put_off_until_end_of_grace() {
  count_in(count_from_others, SIGTERM);
  const std::int64_t left_ns = grace_left().count();
  const itimerspec when{.it_interval = {},
                        .it_value = {left_ns / 1'000'000'000, left_ns % 1'000'000'000}};
  return left_ns > 0 && timer_settime(*end_of_grace, 0, &when, nullptr) == 0;
}

void say_last_words(int signal) {
  if (getpid() != speaker) {
    std::signal(signal, SIG_DFL);
    raise(signal);
    return;
  }
  if (signal == SIGTERM && has_launch && end_of_grace && put_off_until_end_of_grace()) return;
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

LastWords::LastWords(const std::string& resume_command, const LaunchProcesses& launch,
                     std::chrono::nanoseconds grace) {
  const std::lock_guard lock(handlers_mutex);
  is_first_ = speaker != getpid() || !has_launch;
  if (!is_first_) return;
  const std::string line =
      "blockwork: stopped by a signal; continue with: " + resume_command + "\n";
  last_line_size = line.copy(last_line.data(), last_line.size());
  last_launch = launch;
  grace_of_notice = grace;
  sigevent again{};
  again.sigev_notify = SIGEV_SIGNAL;
  again.sigev_signo = SIGTERM;
  if (timer_t timer{}; grace.count() > 0 && timer_create(CLOCK_MONOTONIC, &again, &timer) == 0)
    end_of_grace = timer;
  has_launch = true;
  speaker = getpid();
  replace_handler(SIG_DFL, say_last_words);
}

LastWords::~LastWords() {
  const std::lock_guard lock(handlers_mutex);
  if (!is_first_) return;
  has_launch = false;
  grace_of_notice = std::chrono::nanoseconds();
  if (end_of_grace) timer_delete(*std::exchange(end_of_grace, std::nullopt));
  if (StopSignals::count() == 0) take_back_last_words();
}

void LastWords::keep_to_grace() const {
  if (is_first_ && end_of_grace && StopSignals::is_notice()) put_off_until_end_of_grace();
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

bool StopSignals::is_notice() { return count() > 0 && !is_interrupted; }

bool StopSignals::must_stop() { return count() > 0 && grace_left().count() <= 0; }

void StopSignals::forget() {
  const std::lock_guard lock(handlers_mutex);
  if (on_terminate.users > 0) return;
  count_from_parent = count_from_others = 0;
  is_interrupted = false;
  if (!has_launch) take_back_last_words();
}

}  // namespace bw
