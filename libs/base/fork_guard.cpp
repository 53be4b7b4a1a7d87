#include "base/fork_guard.hpp"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <thread>

namespace bw {
namespace {

// This uses two counters, because a forked child could not unlock a read-write lock.
std::atomic<int> guards = 0;
std::atomic<int> forks = 0;

void wait_until_zero(const std::atomic<int>& count) {
  while (count > 0) std::this_thread::sleep_for(std::chrono::microseconds(50));
}

void before_fork() {
  ++forks;
  wait_until_zero(guards);
}

void after_fork_in_parent() { --forks; }
void after_fork_in_child() { forks = guards = 0; }

[[maybe_unused]] const int registered =
    pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);

}  // namespace

ForkGuard::ForkGuard() {
  for (++guards; forks > 0; ++guards) {
    --guards;
    wait_until_zero(forks);
  }
}

ForkGuard::~ForkGuard() { --guards; }

}  // namespace bw
