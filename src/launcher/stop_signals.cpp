#include "launcher/stop_signals.hpp"

#include <atomic>
#include <csignal>
#include <mutex>

namespace bw {
namespace {

std::atomic<int> stop_count = 0;

void count_signal(int signal) {
  if (signal == SIGINT || stop_count == 0) ++stop_count;
}

// A handler that stays for as long as it has users.
struct Handler {
  int signal = 0;
  void (*handle)(int) = nullptr;
  int users = 0;
  struct sigaction before {};

  void use() {
    if (users++ > 0) return;
    struct sigaction action {};
    action.sa_handler = handle;
    action.sa_flags = SA_RESTART;
    // If both are pending, SIGTERM must not overtake SIGINT, or the two would count as impatience.
    sigaddset(&action.sa_mask, SIGTERM);
    sigaction(signal, &action, &before);
  }

  void release() {
    if (--users == 0) sigaction(signal, &before, nullptr);
  }
};

std::mutex handlers_mutex;
Handler on_interrupt{SIGINT, count_signal};
Handler on_terminate{SIGTERM, count_signal};
// Unlike SIG_IGN, a handler is not passed on to the programs that other threads start.
Handler on_broken_pipe{SIGPIPE, [](int) {}};

}  // namespace

StopSignals::StopSignals(Sigint sigint) : sigint_(sigint) {
  const std::lock_guard lock(handlers_mutex);
  on_broken_pipe.use();
  on_terminate.use();
  if (sigint_ == Sigint::count) on_interrupt.use();
}

StopSignals::~StopSignals() {
  const std::lock_guard lock(handlers_mutex);
  if (sigint_ == Sigint::count) on_interrupt.release();
  on_terminate.release();
  if (stop_count == 0) on_broken_pipe.release();
}

int StopSignals::count() { return stop_count; }

void StopSignals::note_request() { count_signal(SIGTERM); }

void StopSignals::forget() {
  const std::lock_guard lock(handlers_mutex);
  if (on_terminate.users == 0) stop_count = 0;
}

}  // namespace bw
