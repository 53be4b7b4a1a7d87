#include "session/pool_machine.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/signalfd.h>

#include <csignal>

#include "job/lease_keeper.hpp"
#include "launcher/resources.hpp"
#include "runtime/memory.hpp"
#include "session/program_runner.hpp"

namespace bw::session {
namespace {

Fd catch_signals() {
  sigset_t caught;
  sigemptyset(&caught);
  for (const int number : {SIGTERM, SIGUSR1, SIGINT, SIGCHLD}) sigaddset(&caught, number);
  sigprocmask(SIG_BLOCK, &caught, nullptr);
  return Fd(checked(signalfd(-1, &caught, SFD_NONBLOCK | SFD_CLOEXEC), "catch signals"));
}

// Sleeps until there may be something to do. The kernel tells only of what this host has written
// to the directory, so what other hosts write is found by polling.
class Waiter {
 public:
  explicit Waiter(const PoolDir& pool) {
    inotify_add_watch(changes_.get(), through_held(pool.session()).c_str(), IN_DELETE);
  }

  void wait(int program) {
    std::array<pollfd, 4> files{{{is_asked_to_leave_ ? -1 : STDIN_FILENO, POLLIN, 0},
                                 {signals_.get(), POLLIN, 0},
                                 {changes_.get(), POLLIN, 0},
                                 {program, POLLIN, 0}}};
    poll(files.data(), files.size(), Timeouts::pool_poll / 1ms);
    std::array<char, 4096> ignored{};
    if (files[0].revents != 0 && read(STDIN_FILENO, ignored.data(), ignored.size()) <= 0)
      is_asked_to_leave_ = true;
    if (files[2].revents != 0) std::ignore = read(changes_.get(), ignored.data(), ignored.size());
    for (signalfd_siginfo signal{}; read(signals_.get(), &signal, sizeof signal) > 0;)
      is_asked_to_leave_ = is_asked_to_leave_ || signal.ssi_signo != SIGCHLD;
  }

  bool is_asked_to_leave() const { return is_asked_to_leave_; }

 private:
  Fd signals_ = catch_signals();
  Fd changes_{inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};  // a register's draft is deleted last
  bool is_asked_to_leave_ = false;
};

}  // namespace

void serve_as_machine(const PoolDir& pool, const MachineOptions& options) {
  Waiter waiter(pool);
  const Resources own = own_resources(
      {.machines = options.machines_on_host, .processes = options.processes}, std::nullopt);
  // OpenBLAS would start a thread for each core of the host in every job, and let them all spin.
  if (options.machines_on_host > 1) {
    const int cores = std::max(1, usable_cores() / options.machines_on_host);
    setenv("OPENBLAS_NUM_THREADS", std::to_string(cores).c_str(), /*replace=*/0);
  }
  MachineOptions chosen = options;
  chosen.processes = own.workers;
  ProgramRunner runner(pool, chosen);
  const std::unique_ptr<Registers> jobs = pool.job_registers();
  const std::unique_ptr<Registers> seats = pool.seat_registers();
  Agent agent(*jobs, *seats, {random_number(), own.workers, own.memory_bytes, host_name()}, runner);
  runner.serve(agent);
  WatchedClock clock;
  bool is_ready = false;
  storage::File held_seat;
  for (Time stayed_at{}; agent.step(clock.now());) {
    if (agent.seat() && !std::exchange(is_ready, true)) {
      held_seat = pool.hold_seat(*agent.seat());
      fmt::print("{}\n", name_of_seat(*agent.seat()));
      flush_standard_output();
    }
    runner.remove_idle_store();
    if (storage::is_name_taken(pool.secret()) == false)
      throw JobFailed(pool.path().string() + " has been deleted, so this machine ends");
    waiter.wait(runner.file_to_watch());
    if (waiter.is_asked_to_leave()) agent.leave();
    if (!waiter.is_asked_to_leave() || runner.is_running()) stayed_at = clock.now();
    if (clock.now() - stayed_at > Timeouts::role_stall_timeout)
      throw JobFailed("cannot record in " + pool.path().string() + " that this machine has left");
  }
}

}  // namespace bw::session
