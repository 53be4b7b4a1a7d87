#pragma once

#include <cstddef>
#include <functional>

namespace bw {

// The cores that this process may use, given its affinity and the quota of its cgroup.
int usable_cores();

// Calls `work` with each number below `count`, on the caller's thread and on others, `max_threads`
// in all. It makes do with fewer if the system refuses a thread, and rethrows what `work` throws.
void in_parallel(std::size_t count, std::size_t max_threads,
                 const std::function<void(std::size_t)>& work);

// As in_parallel, for work that may wait for a server, or may be answered from memory at once. It
// adds threads one by one for as long as the work lasts. The caller does none of several tasks.
void on_threads_as_needed(std::size_t count, std::size_t max_threads,
                          const std::function<void(std::size_t)>& work);

}  // namespace bw
