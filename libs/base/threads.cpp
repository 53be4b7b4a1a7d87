#include "base/threads.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <fstream>
#include <future>
#include <vector>

namespace bw {
namespace {

struct Tasks {
  std::size_t count;
  const std::function<void(std::size_t)>& work;
  std::atomic<std::size_t> next = 0;

  void take_turns() try {
    for (std::size_t task = next++; task < count; task = next++) work(task);
  } catch (...) {
    next = count;  // The rest may each take as long to fail.
    throw;
  }

  std::future<void> add_thread() {
    return std::async(std::launch::async | std::launch::deferred, [this] { take_turns(); });
  }
};

}  // namespace

int usable_cores() {
  cpu_set_t allowed;
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const int cores = known ? CPU_COUNT(&allowed) : static_cast<int>(sysconf(_SC_NPROCESSORS_ONLN));
  double quota_us = 0;
  double period_us = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota_us >> period_us) {
    return std::clamp(static_cast<int>(std::lround(quota_us / period_us)), 1, cores);
  }
  return cores;
}

void in_parallel(std::size_t count, std::size_t max_threads,
                 const std::function<void(std::size_t)>& work) {
  Tasks tasks{count, work};
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min(count, max_threads)) others.push_back(tasks.add_thread());
  tasks.take_turns();
  for (std::future<void>& other : others) other.get();
}

void on_threads_as_needed(std::size_t count, std::size_t max_threads,
                          const std::function<void(std::size_t)>& work) {
  constexpr std::chrono::microseconds interval(500);  // several times what a thread costs
  Tasks tasks{count, work};
  if (count == 1) return tasks.take_turns();
  std::vector<std::future<void>> threads;
  while (tasks.next < count && threads.size() < std::min(count, max_threads)) {
    threads.push_back(tasks.add_thread());
    threads.front().wait_for(interval);
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace bw
