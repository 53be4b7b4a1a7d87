// Starts machines that wait for jobs: on this host, or one on each node of a Slurm allocation. A
// pool has no owner among such commands, and lasts for as long as any of its machines does.

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <blockwork/detail/pool.hpp>
#include <csignal>

#include "commands.hpp"
#include "job/program_dir.hpp"
#include "job/stop_signals.hpp"
#include "session/fork_server.hpp"
#include "session/pool_machine.hpp"
#include "slurm_nodes.hpp"
#include "status/status.hpp"
#include "storage/permissions.hpp"
#include "transport/sockets.hpp"

namespace command {
namespace {

using namespace std::chrono_literals;

bw::Seconds grace_of_latest_job(const bw::PoolDir& pool) try {
  const bw::JobDir program = bw::job_or_latest_of_pool(pool.path());
  return bw::look_up_status(bw::JobDir(bw::jobs_in(program).back())).grace;
} catch (const std::exception&) {  // No job has begun, or the pool's directory has gone.
  return bw::Timeouts::default_grace;
}

// Each machine has one socket as its standard input and output. It writes a line there when it is
// ready, and leaves when the socket is shut, which also reaches it through srun.
class Fleet {
 public:
  void start(const Words& command) {
    const auto& [ours, theirs] = sockets_.emplace_back(bw::socket_pair(SOCK_STREAM));
    const int socket = theirs.get();
    running_.push_back(bw::spawn({socket}, [&] {
      setpgid(0, 0);  // or Ctrl-C would reach it, and its job
      for (const int stream : {STDIN_FILENO, STDOUT_FILENO})
        bw::checked(dup2(socket, stream), "start a machine");
      become(command.front(), command);
    }));
    starting_.push_back({ours.get(), POLLIN, 0});
    sockets_.back().second = bw::Fd();
  }

  // The step of a dead node may never start, so the last ones are not awaited for long.
  void wait_until_ready() {
    std::optional<bw::Clock::time_point> deadline;
    while (!starting_.empty() && (!deadline || bw::Clock::now() < *deadline)) {
      if (bw::StopSignals::count() > 0) return;
      if (poll(starting_.data(), starting_.size(), 100) <= 0) continue;
      std::erase_if(starting_, [&](const pollfd& one) {
        if (char letter = 0; one.revents != 0 && read(one.fd, &letter, 1) == 1)
          deadline = bw::Clock::now() + bw::Timeouts().wait_for_members();
        return one.revents != 0;
      });
    }
    if (!deadline) throw bw::JobFailed("no machine of the pool could start");
    fmt::print("ready\n");
    bw::flush_standard_output();
  }

  void serve() {
    while (bw::StopSignals::count() == 0) {
      if (!is_any_running() && bw::StopSignals::count() == 0)
        throw bw::JobFailed("every machine that this command started has ended");
      poll(nullptr, 0, 100);
    }
  }

  // A machine may take the job's grace to hand its part over. SIGTERM makes srun end its step.
  void end(const bw::PoolDir& pool) {
    for (const auto& [ours, theirs] : sockets_) shutdown(ours.get(), SHUT_WR);
    wait_for(grace_of_latest_job(pool) + 2s);
    for (const pid_t process : running_) kill(process, SIGTERM);
    wait_for(1s);
  }

 private:
  bool is_any_running() {
    std::erase_if(running_, [](pid_t one) { return bw::session::reap(one).has_value(); });
    return !running_.empty();
  }

  void wait_for(bw::Seconds timeout) {
    const auto deadline = bw::Clock::now() + timeout;
    const int signals = bw::StopSignals::count();
    while (is_any_running() && bw::Clock::now() < deadline && bw::StopSignals::count() == signals)
      poll(nullptr, 0, 5);
  }

  std::vector<std::pair<bw::Fd, bw::Fd>> sockets_;
  std::vector<pollfd> starting_;
  std::vector<pid_t> running_;
};

Words machine_command(const bw::PoolDir& pool, const bw::session::MachineOptions& machine) {
  Words words{bw::fs::read_symlink("/proc/self/exe"), "pool", "--dir", pool.path()};
  words.insert(words.end(), {"--one-of", std::to_string(machine.machines_on_host)});
  words.insert(words.end(), {"--listen", machine.listen});
  if (machine.processes > 0)
    words.insert(words.end(), {"--processes", std::to_string(machine.processes)});
  if (!machine.store.empty()) words.insert(words.end(), {"--store", machine.store});
  return words;
}

void start_on_allocation(Fleet& fleet, const bw::PoolDir& pool,
                         const bw::session::MachineOptions& asked) {
  for (const SlurmNode& node : slurm_nodes()) {
    Words words = srun_on(node);
    const int processes = asked.processes > 0 ? asked.processes : node.cores;
    std::ranges::copy(machine_command(pool, {node.address, asked.store, processes}),
                      std::back_inserter(words));
    fleet.start(words);
  }
}

}  // namespace

int pool(const Words& words) {
  std::string dir;
  int machines = 0;
  bw::session::MachineOptions machine;
  CLI::App app("Starts machines that wait for jobs, until SIGTERM.", "blockwork pool");
  app.footer(
      "Then give a job --pool DIR, or call bw.connect(DIR). A second command adds machines.");
  app.add_option("--dir", dir, "that the machines and the clients share")->required();
  app.add_option("--machines", machines, "on this host (1; under Slurm, one on each node)")
      ->transform(whole_number(1, 4096));
  app.add_option("--processes", machine.processes, "workers on each machine (its cores)")
      ->transform(whole_number(1, 4096));
  app.add_option("--store", machine.store, "keep copies on each machine's own disk (in --dir)");
  app.add_option("--listen", machine.listen,
                 "this host's name, for a pool on several hosts without Slurm (127.0.0.1)");
  bool cancel = false;
  std::optional<int> job;
  CLI::Option* const cancels =
      app.add_flag("--cancel", cancel, "only cancel the job that is running");
  app.add_option("--job", job, "with --cancel: only if it has this number (any)")->needs(cancels);
  // This command gives it to itself, for each machine.
  const CLI::Option* is_machine = app.add_option("--one-of", machine.machines_on_host)->group("");
  parse(app, words);

  if (cancel) {
    bw::say(bw::detail::cancel_on_pool(dir, job) ? "the job is cancelled"
            : job                                ? "that job is not running"
                                                 : "no job is running");
    return 0;
  }
  if (!machine.store.empty()) machine.store = bw::fs::absolute(machine.store);
  machine.listen = bw::resolve_for_others(machine.listen);
  if (*is_machine) {
    const auto held =
        machine.store.empty() ? bw::HeldFolder() : bw::storage::claim_directory(machine.store);
    bw::session::serve_as_machine(bw::PoolDir(dir), machine);
    return 0;
  }
  const bw::PoolDir pool = bw::PoolDir::make(dir);
  const bw::StopSignals signals;
  Fleet fleet;
  if (machines == 0 && std::getenv("SLURM_JOB_ID") != nullptr) {
    start_on_allocation(fleet, pool, machine);
  } else {
    machine.machines_on_host = std::max(machines, 1);
    for (int i = 0; i < machine.machines_on_host; ++i) fleet.start(machine_command(pool, machine));
  }
  fleet.wait_until_ready();
  fleet.serve();
  fleet.end(pool);
  return 0;
}

}  // namespace command
