#include "base/interrupt.hpp"

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace bw {
namespace {

struct sigaction before {};
std::atomic<pid_t> watcher = 0;
std::atomic<bool> has_seen = false;

void note_and_pass_on(int signal) {
  has_seen = true;
  before.sa_handler(signal);
}

struct sigaction present_action() {
  struct sigaction action {};
  sigaction(SIGINT, nullptr, &action);
  return action;
}

}  // namespace

InterruptWatch::InterruptWatch() {
  struct sigaction action = present_action();
  if ((action.sa_flags & SA_SIGINFO) != 0) return;  // a job is counting them, in order to save
  const auto handler = action.sa_handler;
  if (handler == SIG_DFL || handler == SIG_IGN || handler == note_and_pass_on) return;
  is_outermost_ = true;
  before = action;
  has_seen = false;
  watcher = getpid();
  action.sa_handler = note_and_pass_on;
  sigaction(SIGINT, &action, nullptr);
}

InterruptWatch::~InterruptWatch() {
  if (!is_outermost_) return;
  if (present_action().sa_handler == note_and_pass_on) sigaction(SIGINT, &before, nullptr);
  watcher = 0;
}

bool is_interrupted() { return has_seen && watcher == getpid(); }

}  // namespace bw
