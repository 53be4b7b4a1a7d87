#include "io/forked.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <cerrno>
#include <csignal>
#include <thread>

#include "base/deadline.hpp"
#include "base/deadlock.hpp"
#include "base/interrupt.hpp"
#include "base/shared_memory.hpp"
#include "io/confine.hpp"
#include "io/input_file.hpp"

namespace bw::io {
namespace {

// Calls `read` or `write` until all the bytes have passed.
bool transfer(auto call, int descriptor, void* data, std::size_t bytes) {
  for (std::size_t done = 0; done < bytes;) {
    const ssize_t count = call(descriptor, static_cast<char*>(data) + done, bytes - done);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

[[noreturn]] void serve(const std::function<void(const Forked::Send&)>& work, int to_parent,
                        Forked::Rights rights, int input, const void* signs_of_progress,
                        std::size_t results_to_skip) {
  // The parent reports a crash in one line, so the child adds nothing, as Python's handlers would.
  for (const int fatal : {SIGSEGV, SIGBUS, SIGFPE, SIGABRT}) signal(fatal, SIG_DFL);
  if (const int null = open("/dev/null", O_WRONLY); null >= 0 && to_parent != STDERR_FILENO) {
    dup2(null, STDERR_FILENO);
  }
  try {
    if (input >= 0) close_all_but(input, to_parent);
    if (rights == Forked::Rights::reading) confine_to_reading(to_parent, signs_of_progress);
    work([&](const Bytes& result) {
      if (results_to_skip > 0) {
        --results_to_skip;
        return;
      }
      std::size_t size = result.size();
      if (!transfer(write, to_parent, &size, sizeof size) ||
          !transfer(write, to_parent, result.data(), size)) {
        _exit(1);
      }
    });
    _exit(0);
  } catch (...) {
    _exit(1);
  }
}

[[noreturn]] void cannot_start(int error) {
  throw JobFailed(
      fmt::format("cannot start a process to read the input: {}; raise ulimit -u and -n",
                  std::strerror(error)));
}

}  // namespace

Forked::Forked(std::function<void(const Send&)> work, Rights rights, int input)
    : work_(std::move(work)),
      rights_(rights),
      input_(input),
      signs_of_progress_(std::static_pointer_cast<Count>(try_map_shared(sizeof(Count)))) {
  start();
}

Forked::~Forked() { end(); }

void Forked::start() {
  std::array<int, 2> ends{};
  if (!signs_of_progress_ || pipe2(ends.data(), O_CLOEXEC) != 0) cannot_start(errno);
  fcntl(ends[1], F_SETPIPE_SZ, 1 << 20);  // if allowed, so that the child seldom waits
  const pid_t parent = getpid();
  child_ = fork();
  if (child_ == 0) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
    leave_deadline_to_parent(*signs_of_progress_);
    serve(work_, ends[1], rights_, input_, signs_of_progress_.get(), results_received_);
  }
  const int error = errno;
  close(ends[1]);
  from_child_ = Fd(ends[0]);
  if (child_ < 0) cannot_start(error);
}

void Forked::end() const {
  if (child_ < 0) return;
  // The pid is still the child's as long as it can be waited for. A child that waits for storage
  // may not die before that answers, and is then left behind. One that waits for a processor is
  // sure to die, so that time does not count.
  using std::chrono::microseconds;
  constexpr microseconds usual_pause(200);  // Most children are dead by then.
  constexpr microseconds max_pause(20'000);
  microseconds blocked_for{};
  for (microseconds pause(20);
       blocked_for < std::chrono::milliseconds(1300) && waitpid(child_, nullptr, WNOHANG) == 0;
       pause = std::min(pause + pause / 16, max_pause)) {
    kill(child_, SIGKILL);
    std::this_thread::sleep_for(pause);
    if (pause > usual_pause && !is_runnable(child_)) blocked_for += pause;
  }
}

void Forked::start_again() {
  ++restarts_;
  end();
  child_ = -1;
  start();
}

// For a child that has closed its pipe, which it does only by ending. No file causes these signals.
bool Forked::was_killed() const {
  siginfo_t ending{};
  const auto has_ended = [&](std::chrono::milliseconds time) {
    const auto until = std::chrono::steady_clock::now() + time;
    while (waitid(P_PID, child_, &ending, WEXITED | WNOWAIT | WNOHANG) == 0 && ending.si_pid == 0) {
      if (std::chrono::steady_clock::now() >= until) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  };
  return wait_for_input(has_ended) && ending.si_code == CLD_KILLED &&
         (ending.si_status == SIGKILL || ending.si_status == SIGTERM || ending.si_status == SIGHUP);
}

bool Forked::wait_for_result(std::chrono::milliseconds time) {
  const auto until = std::chrono::steady_clock::now() + time;
  do {
    pollfd pipe{from_child_.get(), POLLIN, 0};
    const auto left =
        std::chrono::ceil<std::chrono::milliseconds>(until - std::chrono::steady_clock::now());
    if (poll(&pipe, 1, static_cast<int>(std::clamp(left, {}, deadlock_check_interval).count())) > 0)
      return true;
    // A confined child is in a dialogue with its parent, which cannot be repeated.
    if (input_ >= 0 && is_deadlocked(child_)) throw Lost("has deadlocked");
    if (rights_ == Rights::all && restarts_ < max_deadlocked_forks && is_deadlocked(child_))
      start_again();
  } while (std::chrono::steady_clock::now() < until);
  return false;
}

Bytes Forked::receive_header_of(const std::string& path) {
  constexpr std::size_t max_result_bytes = std::size_t{2} << 30;
  const auto is_readable = [&](std::chrono::milliseconds time) {
    const bool has_result = wait_for_result(time);
    if (is_interrupted()) throw JobFailed(path + ": reading its header was interrupted");
    return has_result;
  };
  for (std::uint64_t signs = *signs_of_progress_; !wait_for_input(is_readable);) {
    if (signs == *signs_of_progress_) {
      refuse(
          path,
          fmt::format(
              "reading its header made {}; copy it again if it is damaged, or see to its storage",
              describe_timeout()));
    }
    signs = *signs_of_progress_;
  }
  std::size_t size = 0;
  if (transfer(read, from_child_.get(), &size, sizeof size) && size <= max_result_bytes) {
    Bytes bytes(size);
    if (transfer(read, from_child_.get(), bytes.data(), size)) {
      ++results_received_;
      return bytes;
    }
  }
  if (size <= max_result_bytes && was_killed()) {
    if (rights_ != Rights::all || restarts_ >= max_deadlocked_forks) throw Lost("was killed");
    start_again();
    return receive_header_of(path);
  }
  throw Crashed(path + ": is so damaged that reading its header crashed; copy it again");
}

}  // namespace bw::io
