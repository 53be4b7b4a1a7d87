#pragma once

// The processes that callbacks start. They end with their worker, and SIGTERM ends them as usual.

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <span>

namespace bw {

// Every worker calls this first.
void take_charge_of_descendants();

// A worker calls this now and then, between callbacks. A child that was reaped before the last two
// calls is not taken to have been ended by a SIGTERM that comes now.
void forget_reaped_children();

bool is_in_worker();  // or in a process that one has forked

// Kills and reaps what this process, a subreaper, has adopted from workers that are no longer live.
// Returns whether there was any, since it has then adopted the children of those.
bool end_strays(const std::function<bool(pid_t worker)>& is_live);

// A launcher that is killed cannot call that. So this forks a process which waits for the caller's
// death, and then kills all that descends from the workers in `pids`, which is shared memory.
// Otherwise the caller must kill and reap it.
pid_t start_sweeper(std::span<const std::atomic<pid_t>> pids);

}  // namespace bw
