#include "launcher/leader_guard.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "core/linux.hpp"
#include "protocol/role_lease.hpp"

// All that the handler calls is safe in one, and allocates nothing. The timer is made by system
// calls, since older C libraries have it in a library of its own.

namespace bw {
namespace {

std::atomic<const LeaderGuard*> present_guard = nullptr;

int guard_signal() { return SIGRTMAX - 2; }

[[noreturn]] void end(int status, std::string_view line) {
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
  _exit(status);
}

}  // namespace

LeaderGuard::LeaderGuard(const fs::path& folder, const fs::path& successor)
    : folder_(open(through_held(folder).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)),
      leases_(successor.parent_path()),
      successor_(successor),
      process_(getpid()) {
  struct sigaction action {};
  action.sa_handler = on_signal;  // it stays, since a signal may still be on its way at the end
  action.sa_flags = SA_RESTART;
  sigfillset(&action.sa_mask);
  for (const int stop : {SIGINT, SIGTERM, SIGHUP, SIGTSTP}) sigdelset(&action.sa_mask, stop);
  sigaction(guard_signal(), &action, nullptr);
  present_guard = this;

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = guard_signal();
  event._sigev_un._tid = thread_id();
  if (syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer_) != 0) timer_ = -1;
  arm(Timeouts::role_stall_timeout / 2);
}

LeaderGuard::~LeaderGuard() {
  present_guard = nullptr;
  if (timer_ >= 0 && getpid() == process_) syscall(SYS_timer_delete, timer_);
}

// It goes on firing, since a successor may come later while the lease is not renewed.
void LeaderGuard::arm(std::chrono::nanoseconds delay) const {
  const auto spec = [](std::chrono::nanoseconds time) {
    return timespec{time / 1s, (time % 1s).count()};
  };
  const itimerspec times{.it_interval = spec(Timeouts::role_timeout), .it_value = spec(delay)};
  if (timer_ >= 0) syscall(SYS_timer_settime, timer_, 0, &times, nullptr);
}

// To set the timer would take back a signal that it has raised, so a leader that has been replaced
// has it fire again.
bool LeaderGuard::put_off() const {
  const bool is_replaced = has_successor();
  arm(is_replaced && !has_waited_ ? std::chrono::nanoseconds(1) : Timeouts::role_stall_timeout / 2);
  return !is_replaced;
}

bool LeaderGuard::has_successor() const {
  return last_sign_of_life() != 0 && has(successor_.c_str());
}

// Opening a folder makes an NFS client forget the names that were absent in it.
bool LeaderGuard::has(const char* name) const {
  const Fd opened(openat(folder_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return faccessat(folder_.get(), name, F_OK, 0) == 0;
}

// Each renewal of a lease replaces a file in that folder, which this opens too.
std::int64_t LeaderGuard::last_sign_of_life() const {
  const Fd leases(openat(folder_.get(), leases_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat status {};
  if (fstat(leases.get(), &status) != 0) return 0;
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

void LeaderGuard::on_signal(int /*signal*/) {
  const int saved_errno = errno;
  const LeaderGuard* const guard = present_guard;
  if (guard != nullptr && !guard->has_waited_ && guard->has_successor()) {
    guard->wait_for_successors();
  }
  errno = saved_errno;
}

// A successor's own successor comes after one timeout, so this waits for two.
void LeaderGuard::wait_for_successors() const {
  constexpr int polls_in_silence = 2 * Timeouts::role_stall_timeout / LeaseRenewal::interval;
  std::int64_t sign = 0;
  for (int polls = 0; polls < polls_in_silence && !has("continued"); ++polls) {
    if (has("ended"))
      end(has("failed") ? 1 : 0,
          "blockwork: this machine stalled, and the program has ended on another\n");
    if (const std::int64_t now = last_sign_of_life(); std::exchange(sign, now) != now) polls = 0;
    if (poll(nullptr, 0, LeaseRenewal::interval / 1ms) < 0 && errno == EINTR) {
      end(1, "blockwork: stopped by a signal, while another machine runs the program\n");
    }
  }
  has_waited_ = true;
}

}  // namespace bw
