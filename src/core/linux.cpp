#include "core/linux.hpp"

#include <malloc.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace bw {

void close_descriptors(unsigned first, unsigned last) {
  constexpr long close_range_call = 436;  // on every architecture, from Linux 5.9 on
  if (first > last || syscall(close_range_call, first, last, 0) == 0) return;
  last = std::min<std::uint64_t>(last, sysconf(_SC_OPEN_MAX));
  for (unsigned fd = first; fd <= last; ++fd) close(static_cast<int>(fd));
}

pid_t thread_id() { return static_cast<pid_t>(syscall(SYS_gettid)); }

void ask_for_short_time_slices() {
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t niceness;
    std::uint32_t priority;
    std::uint64_t slice_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.slice_ns = 100'000;  // the shortest that the kernel allows
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

std::size_t free_bytes_at_end_of_heap() {
#if __GLIBC_PREREQ(2, 33)
  return mallinfo2().keepcost;
#else
  return static_cast<unsigned>(mallinfo().keepcost);  // malloc trims long before this overflows
#endif
}

}  // namespace bw
