#pragma once

// Blockwork builds and runs on RHEL 8, which has glibc 2.28 and Linux 4.18. This file has the calls
// that came later. tools/check_portability.py fails if any other file uses one directly.

#include <sys/types.h>

#include <cstddef>

namespace bw {

// Closes the descriptors from `first` to `last` inclusive. It is safe between fork and exec.
void close_descriptors(unsigned first, unsigned last = ~0U);

// The kernel's id for the calling thread, as it appears under /proc.
pid_t thread_id();

// From Linux 6.12 on, the calling thread then runs as soon as it wakes, even on a crowded core. It
// gets no larger share of the core, so this needs no privilege.
void ask_for_short_time_slices();

// The free bytes at the top of malloc's main heap.
std::size_t free_bytes_at_end_of_heap();

}  // namespace bw
