#include "session/leader_guard.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <set>

#include "core/linux.hpp"
#include "job/pool_dir.hpp"
#include "protocol/role_lease.hpp"

// All that the handler calls is safe in one, and allocates nothing. The timer is made by system
// calls, since older C libraries have it in a library of its own.

namespace bw {
namespace {

using session::Sequel;

std::atomic<const LeaderGuard*> present_guard = nullptr;
std::atomic<int> handlers_running = 0;

constexpr std::string_view leaves_with_a_lock =
    "blockwork: this machine stalled with a file locked, so it leaves\n";

int guard_signal() { return SIGRTMAX - 2; }

[[noreturn]] void end(int status, std::string_view line) {
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
  _exit(status);
}

}  // namespace

LeaderGuard::LeaderGuard(const SequenceDir& dir, int job, std::size_t claim,
                         std::unique_ptr<Relaunch> relaunch, int status_if_locking,
                         const std::optional<PoolPlace>& pool)
    : folder_(open(through_held(dir.session()).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)),
      steps_(session::JobLog::prefix_of_steps(job)),
      claim_(claim),
      next_start_(dir.mark_of_next_start().parent_path().filename()),
      process_(getpid()),
      own_lock_("WRITE " + std::to_string(process_) + " "),
      relaunch_(std::move(relaunch)),
      status_if_locking_(status_if_locking) {
  if (pool) {
    pools_folder_ = Fd(
        open(through_held(PoolDir(pool->dir).session()).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    pools_verdict_ = session::JobLog::name_of_verdict(pool->job);
    delay_ = Timeouts::role_timeout / 2;  // The next job awaits a silent machine for twice as long.
  }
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
  for (const pid_t thread : std::set<pid_t>{thread_id(), process_}) {
    event._sigev_un._tid = thread;
    int timer = 0;
    if (syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer) == 0) timers_.push_back(timer);
  }
  arm(delay_);
}

LeaderGuard::~LeaderGuard() {
  present_guard = nullptr;
  if (getpid() != process_) return;
  for (const int timer : timers_) syscall(SYS_timer_delete, timer);
  while (handlers_running > 0) poll(nullptr, 0, 1);  // the other thread's may still use this
}

// It goes on firing, since a successor may come later while the lease is not renewed.
void LeaderGuard::arm(std::chrono::nanoseconds delay) const {
  const auto spec = [](std::chrono::nanoseconds time) {
    return timespec{time / 1s, (time % 1s).count()};
  };
  const itimerspec times{.it_interval = spec(Timeouts::role_timeout), .it_value = spec(delay)};
  for (const int timer : timers_) syscall(SYS_timer_settime, timer, 0, &times, nullptr);
}

// To set the timer would take back a signal that it has raised, so a leader that has been replaced
// has it fire again.
bool LeaderGuard::put_off() const {
  const bool is_replaced = has_successor();
  const bool must_fire = (is_replaced && !has_waited_) || is_dropped();
  arm(must_fire ? std::chrono::nanoseconds(1) : delay_);
  return !is_replaced;
}

// Opening a folder makes an NFS client forget the names that were absent in it.
std::optional<Sequel> LeaderGuard::sequel_after(std::size_t step) const {
  std::array<char, 128> name{};
  std::to_chars(name.data() + steps_.copy(name.data(), 64), &name.back(), step);
  const Fd opened(openat(folder_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Fd file(openat(folder_.get(), name.data(), O_RDONLY | O_CLOEXEC));
  Sequel sequel{};
  if (!file || lseek(file.get(), -1, SEEK_END) < 0 || read(file.get(), &sequel, 1) != 1)
    return std::nullopt;
  return sequel;
}

Sequel LeaderGuard::sequel() const {
  Sequel last = Sequel::open;
  for (std::size_t step = claim_; const auto next = sequel_after(++step);) last = *next;
  return last;
}

bool LeaderGuard::has_successor() const { return sequel_after(claim_ + 1) == Sequel::open; }

bool LeaderGuard::has_pool_gone_on() const {
  if (!pools_folder_) return false;
  const Fd opened(openat(pools_folder_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return faccessat(opened.get(), pools_verdict_.c_str(), F_OK, 0) == 0;
}

bool LeaderGuard::is_dropped() const {
  if (has_pool_gone_on()) return true;
  const Fd starts(openat(folder_.get(), "../..", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Fd next(openat(starts.get(), next_start_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return faccessat(next.get(), "begun", F_OK, 0) == 0;
}

void LeaderGuard::end_if_dropped() const {
  if (!is_dropped()) return;
  if (has_pool_gone_on()) end(1, "blockwork: the pool has gone on without this job\n");
  for (const std::string_view text :
       {std::string_view("blockwork: "), SequenceDir::start_is_dropped})
    std::ignore = write(STDERR_FILENO, text.data(), text.size());
  end(1, "\n");
}

// Each renewal of a lease replaces a file in that folder, which this opens too.
std::int64_t LeaderGuard::last_sign_of_life() const {
  const Fd leases(openat(folder_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat status {};
  if (fstat(leases.get(), &status) != 0) return 0;
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

void LeaderGuard::on_signal(int /*signal*/) {
  const int saved_errno = errno;
  ++handlers_running;
  const LeaderGuard* const guard = present_guard;
  if (guard != nullptr) guard->end_if_dropped();
  if (guard != nullptr && !guard->has_waited_ && guard->has_successor()) {
    guard->wait_for_successors();
  }
  --handlers_running;
  errno = saved_errno;
}

// Shared locks do not count: HDF5 takes one on each file that it reads.
bool LeaderGuard::holds_a_lock() const {
  const Fd locks(open("/proc/locks", O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> text{};
  std::size_t matched = 0;
  for (ssize_t count = 0; (count = read(locks.get(), text.data(), text.size())) > 0;) {
    for (const char next : std::string_view(text.data(), count)) {
      if (next != own_lock_[matched]) matched = 0;
      if (next == own_lock_[matched] && ++matched == own_lock_.size()) return true;
    }
  }
  return false;
}

void LeaderGuard::follow_ending(bool has_failed) const {
  static std::atomic<bool> is_taken = false;  // by one of the two threads that are guarded
  while (is_taken.exchange(true)) pause();
  const bool may_be_to_blame = has_failed && holds_a_lock();
  if (may_be_to_blame && relaunch_) {
    constexpr std::string_view line =
        "blockwork: this machine stalled with a file locked, and the program has failed on "
        "another; resuming it here\n";
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
    std::signal(guard_signal(), SIG_IGN);  // which drops one that is pending
    relaunch_->now();
  }
  if (may_be_to_blame) end(status_if_locking_, leaves_with_a_lock);
  end(has_failed ? 1 : 0,
      "blockwork: this machine stalled, and the program has ended on another\n");
}

// If a successor falls silent, some machine takes the role after one timeout. This gives up after
// two, since the thread that would do so here may need a mutex that the interrupted code holds.
void LeaderGuard::wait_for_successors() const {
  constexpr int polls_in_silence = 2 * Timeouts::role_stall_timeout / LeaseRenewal::interval;
  constexpr int signs_of_a_live_one = 8;  // a claim of our own changes the folder a few times
  int signs = 0;
  std::int64_t sign = last_sign_of_life();
  for (int polls = 0; polls < polls_in_silence; ++polls) {
    const Sequel found = sequel();
    if (present_guard != this || found == Sequel::continued) return;
    end_if_dropped();
    if (is_ending(found)) follow_ending(found == Sequel::failed);
    if (const std::int64_t now = last_sign_of_life(); std::exchange(sign, now) != now) {
      if (!has_successor()) return;  // this machine has taken the role back
      if (++signs == signs_of_a_live_one && holds_a_lock())
        end(status_if_locking_, leaves_with_a_lock);
      polls = 0;
    }
    if (poll(nullptr, 0, LeaseRenewal::interval / 1ms) < 0 && errno == EINTR) {
      end(1, "blockwork: stopped by a signal, while another machine runs the program\n");
    }
  }
  has_waited_ = true;
}

}  // namespace bw
