#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <stop_token>

namespace bw {

// The cores that this process may use, given its affinity and the quota of its cgroup.
int usable_cores();
// How many of this host's `workers` share each of those. It is below 1 if cores are left over.
inline double workers_per_core(int workers) {
  return static_cast<double>(workers) / usable_cores();
}

// Calls `work` with each number below `count`, on the caller's thread and on others, `max_threads`
// in all. It makes do with fewer if the system refuses a thread, and rethrows what `work` throws.
void in_parallel(std::size_t count, std::size_t max_threads,
                 const std::function<void(std::size_t)>& work);

// Sleeps, but wakes at once if the thread is asked to stop. Returns whether it is to go on.
bool sleep_unless_stopped(const std::stop_token& stop, std::chrono::duration<double> time);

}  // namespace bw
