#pragma once

// A fork copies every lock as it is, but not the thread that holds it. ForkGuard keeps our own
// threads out of the way. The program's threads know nothing of it, and they share libraries with
// us, such as OpenSSL. So the parent looks for a child that is deadlocked, and forks another.

#include <sys/types.h>

#include <chrono>

namespace bw {

// How often a parent looks at a child that it waits for, and how many children it may replace.
constexpr std::chrono::milliseconds deadlock_check_interval{50};
constexpr int max_deadlocked_forks = 200;

// Whether each of its threads waits for another, without a timeout. False if /proc does not tell.
bool is_deadlocked(pid_t child);

// Whether any of its threads has a processor, or waits only for one.
bool is_runnable(pid_t process);

// Whether this process has any thread but the caller, even one that is about to end.
bool has_other_threads();

}  // namespace bw
