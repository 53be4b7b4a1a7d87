#include "job/stop_signals.hpp"

#include <poll.h>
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

std::atomic<bool> has_launch = false;  // whether a LastWords lives; the handler may outlive it

bool has_last_words() { return has_launch || StopSignals::count() > 0; }

std::chrono::nanoseconds grace_left() {
  if (is_interrupted) return {};
  return first_signal_at.load() + grace_of_notice.load() - SteadyClock::now();
}

void say_last_words(int signal);
void start_countdown_if_fatal(int signal);

bool would_kill(const struct sigaction& action) {
  return action.sa_handler == SIG_DFL || action.sa_handler == say_last_words;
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
  start_countdown_if_fatal(signal);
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
    const bool is_the_programs = signal == SIGUSR1 && !would_kill(before);
    if (!is_the_programs) sigaction(signal, &action, nullptr);
  }

  void release() {
    if (--users > 0) return;
    if (handle == count_signal && has_last_words() && would_kill(before)) {
      before.sa_handler = say_last_words;
      before.sa_flags = SA_RESTART;
    }
    sigaction(signal, &before, nullptr);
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
                        if (about->si_code != SI_USER) return;
                        count_in(count_from_others, SIGTERM);
                        start_countdown_if_fatal(SIGTERM);
                      }};

// A handler may read this while another thread writes it, so it never allocates.
struct FixedText {
  std::array<char, 8192> text{};
  std::size_t size = 0;

  void assign(const std::string& other) { size = other.copy(text.data(), text.size()); }

  // A pipe that nobody empties must not keep the process alive.
  void write_to(int file) const {
    constexpr int patience_ms = 100;
    pollfd room{.fd = file, .events = POLLOUT, .revents = 0};
    if (size > 0 && poll(&room, 1, patience_ms) > 0) std::ignore = write(file, text.data(), size);
  }
};

struct FixedFarewell {
  FixedText message;
  FixedText standard_output;
  int exit_status = 0;
};

std::array<FixedFarewell, 2> farewells;  // one is in force while the other is written
std::atomic<std::size_t> farewell_in_force = 0;
LaunchProcesses last_launch;
std::atomic<pid_t> speaker = 0;  // a forked child is not

// However short the grace, a process gets this long to end in the ordinary way.
constexpr std::chrono::nanoseconds min_time_to_exit = std::chrono::seconds(1);
std::atomic<std::chrono::nanoseconds> time_to_exit;
std::optional<timer_t> countdown;  // to end_process()
std::atomic<bool> is_counting_down = false;
std::atomic<bool> had_fatal_signal = false;
std::atomic<bool> ends_if_ignored = false;
std::atomic<bool> is_ending = false;  // Some thread is in end_process().

void set_farewell(const Farewell& farewell) {
  FixedFarewell& next = farewells.at(1 - farewell_in_force);
  next.message.assign("blockwork: " + farewell.message + "\n");
  next.standard_output.assign(farewell.json.empty() ? "" : farewell.json + "\n");
  next.exit_status = farewell.exit_status;
  farewell_in_force = 1 - farewell_in_force;
}

[[noreturn]] void end_process(int /*signal*/) {
  is_ending = true;
  const FixedFarewell& farewell = farewells[farewell_in_force];
  farewell.message.write_to(STDERR_FILENO);
  if (has_launch) {
    farewell.standard_output.write_to(STDOUT_FILENO);
    end_launch_from_handler(last_launch);
  }
  _exit(farewell.exit_status);
}

void start_countdown() {
  had_fatal_signal = true;
  if (getpid() != speaker || !countdown || is_counting_down.exchange(true)) return;
  const std::chrono::nanoseconds left =
      first_signal_at.load() + time_to_exit.load() - SteadyClock::now();
  const std::int64_t left_ns = std::max(left, min_time_to_exit).count();
  const itimerspec when{.it_interval = {},
                        .it_value = {left_ns / 1'000'000'000, left_ns % 1'000'000'000}};
  timer_settime(*countdown, 0, &when, nullptr);
}

void stop_countdown() {
  const itimerspec never{};
  if (getpid() == speaker && countdown) timer_settime(*countdown, 0, &never, nullptr);
  is_counting_down = false;
}

void start_countdown_if_fatal(int signal) {
  for (const Handler* handler : {&on_interrupt, &on_terminate, &on_notice}) {
    const bool is_fatal =
        would_kill(handler->before) || (ends_if_ignored && handler->before.sa_handler == SIG_IGN);
    if (handler->signal == signal && is_fatal) had_fatal_signal = true;
  }
  if (had_fatal_signal && has_launch) start_countdown();
}

// The timer has a signal of its own, since a StopSignals would swallow any of the three.
void become_speaker() {
  if (speaker == getpid()) return;
  set_farewell({"stopped by a signal"});
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGRTMAX - 3;
  struct sigaction action {};
  action.sa_handler = end_process;
  sigfillset(&action.sa_mask);
  sigaction(event.sigev_signo, &action, nullptr);
  countdown.reset();
  if (timer_t timer{}; timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) countdown = timer;
  is_counting_down = has_launch = false;
  speaker = getpid();
}

void say_last_words(int signal) {
  // A job on another thread may have put this handler back after its launch had ended.
  if (getpid() != speaker || !has_last_words()) {
    std::signal(signal, SIG_DFL);
    raise(signal);
    return;
  }
  const bool has_time = !has_launch || grace_of_notice.load().count() > 0;
  if (signal == SIGINT || !has_time || !countdown) end_process(signal);
  count_in(count_from_others, signal);
  start_countdown();
}

void replace_handler(void (*old_one)(int), void (*new_one)(int)) {
  for (const int signal : {SIGINT, SIGTERM, SIGUSR1}) {
    struct sigaction present {};
    if (sigaction(signal, nullptr, &present) == 0 && present.sa_handler == old_one)
      std::signal(signal, new_one);
  }
}

void take_back_last_words() {
  stop_countdown();
  set_farewell({"stopped by a signal"});
  replace_handler(say_last_words, SIG_DFL);
}

}  // namespace

LastWords::LastWords(const Farewell& farewell, const LaunchProcesses& launch, Grace grace) {
  const std::lock_guard lock(handlers_mutex);
  become_speaker();
  is_first_ = !has_launch;
  if (!is_first_) return;
  set_farewell(farewell);
  last_launch = launch;
  grace_of_notice = grace.to_work;
  time_to_exit = grace.to_exit;
  ends_if_ignored = grace.holds_if_ignored;
  has_launch = true;
  replace_handler(SIG_DFL, say_last_words);
  if (had_fatal_signal) start_countdown();
}

LastWords::~LastWords() {
  const std::lock_guard lock(handlers_mutex);
  if (!is_first_) return;
  has_launch = false;
  while (is_ending) pause();  // or this thread would print a second outcome
  grace_of_notice = time_to_exit = std::chrono::nanoseconds();
  stop_countdown();
  if (StopSignals::count() == 0) take_back_last_words();
}

void LastWords::change_to(const Farewell& farewell) const {
  const std::lock_guard lock(handlers_mutex);
  if (is_first_) set_farewell(farewell);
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
  if (count() > 0) become_speaker();
  if (sigint_ == Sigint::count) on_interrupt.release();
  on_terminate.release();
  on_notice.release();
  if (count() == 0) on_broken_pipe.release();
}

CountedInterrupts::CountedInterrupts() {
  const std::lock_guard lock(handlers_mutex);
  on_interrupt.use();
}

CountedInterrupts::~CountedInterrupts() {
  const std::lock_guard lock(handlers_mutex);
  on_interrupt.release();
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

std::optional<SteadyClock::time_point> StopSignals::first_at() {
  return count() > 0 ? std::optional(first_signal_at.load()) : std::nullopt;
}

bool StopSignals::is_notice() { return count() > 0 && !is_interrupted; }

bool StopSignals::must_stop() { return count() > 0 && grace_left().count() <= 0; }

void StopSignals::count_interrupt() { count_in(count_from_others, SIGINT); }

void StopSignals::forget() {
  const std::lock_guard lock(handlers_mutex);
  if (on_terminate.users > 0) return;
  count_from_parent = count_from_others = 0;
  is_interrupted = had_fatal_signal = false;
  if (!has_launch) take_back_last_words();
}

}  // namespace bw
