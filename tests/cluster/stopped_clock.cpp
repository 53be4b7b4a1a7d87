// Preloaded into a launcher, this stops its time once it waits for its node's events. Its next poll
// of the ledger then never comes, however fast or slow the host is. Its children are left alone.

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <ctime>
#include <optional>

namespace {

const pid_t launcher = getpid();
thread_local std::optional<timespec> stopped_at;

bool carries_datagrams(int fd) {
  int type = 0;
  socklen_t size = sizeof type;
  return getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_DGRAM;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (clock != CLOCK_MONOTONIC || !stopped_at)
    return static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  *now = *stopped_at;
  return 0;
}

extern "C" int poll(pollfd* fds, nfds_t count, int timeout_ms) {
  const bool awaits_event =
      timeout_ms > 0 && count == 1 && getpid() == launcher && carries_datagrams(fds->fd);
  if (awaits_event && !stopped_at) {
    timespec now{};
    clock_gettime(CLOCK_MONOTONIC, &now);
    stopped_at = now;
    std::fputs("the clock has stopped\n", stderr);
  }
  const timespec timeout{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
  return ppoll(fds, count, awaits_event || timeout_ms < 0 ? nullptr : &timeout, nullptr);
}
