#pragma once

// The processes that callbacks start. They end with their worker, and SIGTERM ends them as usual.

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <vector>

namespace bw {

// Marks this process, and all that it starts from now on, with a random `tag`. They count as
// descendants of `owner`.
void mark_with_descendants(std::uint64_t tag, pid_t owner);

// While one exists, this process adopts the orphans among its descendants. Jobs may run on several
// threads, and end in any order.
class Subreaper {
 public:
  Subreaper();
  Subreaper(const Subreaper&) = delete;
  ~Subreaper();
};

// Where to look for a mark. On a busy host it takes milliseconds to look at all processes, and a
// subreaper need not, since nothing that it has started can cease to descend from it.
enum class Among : std::uint8_t { all, descendants };

// Those of this process. Some kernels do not list them, and it is then empty.
std::vector<pid_t> descendants();

// Sends SIGKILL to this subreaper's descendants with that mark, and does not wait for their deaths.
void kill_marked(std::uint64_t tag);

// Kills the processes with that mark, whoever's children they are by now, and waits until they are
// dead. It gives up on one that waits for storage which does not answer.
void end_marked(std::uint64_t tag, Among among = Among::all);

using SignalHandler = void (*)(int);
SignalHandler handler_of(int signal);

// Every worker calls this first. `tag` is a random number that the workers of one launch share.
void take_charge_of_descendants(std::uint64_t tag);

// A worker calls this now and then, between callbacks. A child that was reaped before the last two
// calls is not taken to have been ended by a SIGTERM that comes now.
void forget_reaped_children();

bool is_in_worker();  // or in a process that one has forked

// Kills and reaps what this process, a subreaper, has adopted from workers that are no longer live.
// Returns whether there was any, since it has then adopted the children of those.
bool end_strays(const std::function<bool(pid_t worker)>& is_live);

// A launcher that is killed cannot call that. So this forks a process which waits for the caller's
// death, and then kills all that descends from workers with that tag. Otherwise the caller must
// kill and reap it.
pid_t start_sweeper(std::uint64_t tag);

// The children of a launcher that have no mark.
struct LaunchProcesses {
  std::vector<pid_t> nodes;
  pid_t sweeper = 0;
};

// Kills and reaps those, and all that has a mark, as this process adopts it. It is safe in a signal
// handler. What does not die within `role_timeout` is left to the sweeper.
void end_launch_from_handler(const LaunchProcesses& launch);

}  // namespace bw
