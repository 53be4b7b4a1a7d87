#include "runtime/machine/workers.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cmath>
#include <csignal>

#include "protocol/timeouts.hpp"
#include "runtime/memory.hpp"
#include "runtime/words.hpp"

namespace bw {
namespace {

// The rings between a machine's workers may take up to this fraction of its memory.
constexpr std::uint64_t memory_per_ring_budget = 32;

// What the mappings that a job can do without may take together. Under `ulimit -v` the rest is
// needed for the heap and the threads.
std::uint64_t spare_address_space() {
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  return limit.rlim_cur / 4;
}

// The size of a worker's staging area, which is only address space. A state that does not fit goes
// through the socket.
std::size_t staging_bytes(const JobSetup& job) {
  const std::size_t share = job.memory_bytes / job.workers;
  // The area's first pages are never freed, so it is kept small where memory is tight.
  const std::size_t wanted = share / 16 < StagingArea::resident_bytes
                                 ? share / 16
                                 : std::clamp<std::size_t>(memory_bytes() / 4 / job.workers,
                                                           StagingArea::resident_bytes, 1 << 30);
  return std::min<std::size_t>(wanted, spare_address_space() / 4 / job.workers);
}

// It asks the kernel, and not /proc, which may be unreadable or belong to another namespace.
bool has_exited(pid_t child) {
  siginfo_t about{};
  return waitid(P_PID, child, &about, WEXITED | WNOHANG | WNOWAIT) == 0 && about.si_pid == child;
}

FromWorker open_frame(const Bytes& body, const StagingArea& staging) {
  auto frame = from_bytes<WorkerFrame>(body);
  auto* saved = std::get_if<Saved>(&frame.message);
  if (saved != nullptr && frame.staged) saved->blob.bytes = staging.take(*frame.staged);
  return std::move(frame.message);
}

}  // namespace

Workers::Workers(asio::io_context& io, const JobSetup& job, const MachineSetup& machine,
                 CongestionGauge& gauge, Handlers handlers)
    : io_(io), job_(job), machine_(machine), gauge_(gauge), handlers_(std::move(handlers)) {}

WorkerGroup Workers::start(IncarnationId incarnation) {
  kill_all();
  incarnation_ = incarnation;
  processors_ = {};
  oom_kills_ = count_oom_kills();
  machine_.memory->forget_workers();
  liveness_ = SharedArray<WorkerLiveness>(job_.workers);
  // The node lets go of these on return, so their pages are freed when these workers die.
  const InputMemory memory =
      InputMemory::make(std::min(job_.read_cache_bytes, spare_address_space() / 2), machine_.store);
  const RingMesh mesh(job_.workers, std::min(job_.memory_bytes / memory_per_ring_budget,
                                             spare_address_space() / 4));
  WorkerGroup worker_group{incarnation};
  worker_group.cores = std::max(1L, std::lround(job_.workers / job_.workers_per_core));
  processes_.resize(job_.workers);
  const std::vector<int> shares = shares_of_forkers(job_.workers, worker_group.cores);
  worker_group.cores = std::min<std::size_t>(worker_group.cores, job_.settings.max_busy_workers);
  // What the callbacks of earlier workers have started must be left for the launcher to adopt.
  if (!std::exchange(has_had_workers_, true) && !shares.empty())
    start_in_parallel(shares, memory, mesh);
  for (std::uint16_t slot = 0; slot < job_.workers; ++slot) {
    if (processes_[slot].pid == 0) start_some(slot, 1, nullptr, memory, mesh);
    worker_group.ports.push_back(processes_[slot].port);
    worker_group.pids.push_back(processes_[slot].pid);
  }
  return worker_group;
}

// It leaves out the workers of a forker that fails.
void Workers::start_in_parallel(std::span<const int> shares, const InputMemory& memory,
                                const RingMesh& mesh) {
  const Clock::time_point began_at = Clock::now();
  Forkers forkers(job_.workers, machine_.launch_tag);
  int adopted = 0;
  for (const int share : shares) {
    start_some(adopted, share, &forkers, memory, mesh);
    adopted += share;
  }
  for (int slot = adopted; slot < job_.workers; ++slot) start_some(slot, 1, nullptr, memory, mesh);
  forkers.adopt(machine_.pids.subspan(1), Clock::now() - began_at + Timeouts::role_timeout);
  for (int slot = 0; slot < adopted; ++slot) {
    processes_[slot].pid = machine_.pids[1 + slot];
    if (processes_[slot].pid == 0) processes_[slot].channel->close();
  }
}

// The sockets are made here, so that they take connections before the workers have even run.
void Workers::start_some(int first_slot, int count, Forkers* forkers, const InputMemory& memory,
                         const RingMesh& mesh) {
  const Network& network = machine_.network;
  std::vector<WorkerSockets> all_sockets;
  std::vector<Forkers::Child> children;
  for (int slot = first_slot; slot < first_slot + count; ++slot) {
    auto [ours, theirs] = socket_pair(SOCK_STREAM);
    widen_send_buffer(ours.get());
    widen_send_buffer(theirs.get());
    all_sockets.push_back({std::move(theirs),
                           listen_on(network.listen, {network.first_port, network.last_port}), mesh,
                           StagingArea(staging_bytes(job_))});
    const WorkerSockets& sockets = all_sockets.back();
    processes_[slot].port = bound_port(sockets.remote);
    listen_to(slot, std::move(ours), sockets.staging);
    std::vector<int> descriptors = mesh.descriptors();
    descriptors.insert(descriptors.end(),
                       {sockets.node.get(), sockets.remote.get(), memory.spill_file->get()});
    const auto work = [&, slot] {
      WorkerSockets& own = all_sockets[slot - first_slot];
      for (const WorkerSockets& other : all_sockets) {
        if (&other != &own) other.staging.unmap_in_child();
      }
      run_worker(job_, machine_, incarnation_, slot, std::move(own), liveness_[slot], gauge_,
                 memory);
    };
    children.push_back({static_cast<std::size_t>(slot), std::move(descriptors), work});
  }
  if (forkers != nullptr) {
    forkers->start(children);
  } else {
    for (const auto& [slot, descriptors, work] : children) {
      processes_[slot].pid = spawn(descriptors, work, &machine_.pids[1 + slot]);
      machine_.pids[1 + slot] = processes_[slot].pid;
    }
  }
  for (const WorkerSockets& sockets : all_sockets) sockets.staging.stop_inheriting();
}

void Workers::listen_to(std::uint16_t slot, Fd socket, const StagingArea& staging) {
  const auto channel = processes_[slot].channel = std::make_shared<Channel>(io_);
  channel->open(adopt(io_, std::move(socket)), {[this, slot, staging](const Bytes& body) {
                                                  handlers_.on_message(slot,
                                                                       open_frame(body, staging));
                                                },
                                                [this, slot](std::string_view) {
                                                  processes_[slot].hung_up = true;
                                                  // The worker may still be alive. If it has
                                                  // exited, this does not change its status.
                                                  kill(processes_[slot].pid, SIGKILL);
                                                  check_exit(slot);
                                                }});
}

void Workers::tell(std::uint16_t slot, const ToWorker& message) {
  if (slot >= processes_.size() || processes_[slot].hung_up) return;
  processes_[slot].channel->send(make_frame(message));
}

void Workers::kill_all() {
  for (const Process& process : std::exchange(processes_, {})) {
    process.channel->close();
    if (process.pid == 0) continue;
    kill(process.pid, SIGKILL);
    dying_.push_back(process.pid);
  }
  // With a fixed range of ports, the next incarnation may need the ones that these processes still
  // hold. Waiting for them holds up heartbeats. At worst another node takes over as coordinator,
  // since this incarnation is lost already.
  if (machine_.network.first_port == 0) return;
  for (const pid_t pid : std::exchange(dying_, {})) waitpid(pid, nullptr, 0);
}

void Workers::tick(Duration rest) {
  std::erase_if(dying_, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
  for (std::size_t slot = 0; slot < processes_.size(); ++slot) {
    if (processes_[slot].hung_up && check_exit(slot)) return;
  }
  sample_processors(rest);
}

void Workers::sample_processors(Duration rest) {
  const Clock::time_point now = Clock::now();
  ProcessorGauge::Sample sample{.elapsed = now - std::exchange(sampled_at_, now)};
  // A callback that began at the end of a rest must not seem to have been starved during it.
  sample.elapsed = std::max(sample.elapsed - rest, std::min(sample.elapsed, Timeouts::tick));
  // What the node and the launcher take, to coordinate or to write the output, is the job's too.
  Duration own = processor_time_of(getpid()).value_or(Duration());
  if (machine_.has_own_launcher) own += processor_time_of(getppid()).value_or(Duration());
  sample.used = std::max(own - std::exchange(own_processor_time_, own), Duration());
  std::vector<const Process*> in_callback;
  for (std::size_t slot = 0; slot < processes_.size(); ++slot) {
    Process& process = processes_[slot];
    const Duration total = processor_time_of(process.pid).value_or(process.processor_time);
    if (total > process.processor_time) process.ran_at = now;
    sample.used += total - std::exchange(process.processor_time, total);
    if (liveness_[slot].in_callback) in_callback.push_back(&process);
  }
  sample.cores_wanted =
      std::min(static_cast<double>(in_callback.size()), job_.workers / job_.workers_per_core);
  if (!in_callback.empty()) {
    const Process& process = *in_callback[samples_taken_++ % in_callback.size()];
    const char state = thread_state(process.pid, process.pid);
    const bool is_throttled = state == 'T' && now - process.ran_at < Timeouts::replay_cost(0) / 2;
    sample.is_asleep = state != 'R' && !is_throttled;
  }
  processors_.add(sample);
}

WorkerSample Workers::sample(std::uint16_t slot) const {
  const WorkerLiveness& worker = liveness_[slot];
  return {worker.callback_mark(), worker.beats, worker.loop_turns,
          worker.awaits_peer_in == worker.serial};
}

KernelSample Workers::ask_kernel(std::uint16_t slot) {
  using State = KernelSample::State;
  const auto state_of = [](char letter) {
    if (letter == 'T' || letter == 't') return State::stopped;
    return letter == 'R' ? State::runnable : State::waiting;
  };
  if (slot >= processes_.size()) return {};
  const pid_t pid = processes_[slot].pid;
  const pid_t thread = liveness_[slot].beating_thread;
  const char beating = thread_state(pid, thread != 0 ? thread : pid);
  // It has died, but a child that it forked keeps its socket open.
  if (has_exited(pid)) processes_[slot].hung_up = true;
  return {state_of(beating), state_of(thread_state(pid, pid)), thread_clock_ticks(pid, pid)};
}

bool Workers::check_exit(std::uint16_t slot) {
  int status = 0;
  if (waitpid(processes_[slot].pid, &status, WNOHANG) == 0) return false;
  processes_[slot].pid = 0;
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  if (signal == SIGKILL && count_oom_kills() > oom_kills_) {
    lose_for_lack_of_memory(slot);
    return true;
  }
  // Between callbacks, only SIGKILL comes from outside the job. The last callback says how far the
  // worker had come, so that deaths which recur there can be told from chance.
  const WorkerLiveness& worker = liveness_[slot];
  std::optional<Crash> crash;
  if (worker.in_callback || signal != SIGKILL) {
    crash = Crash{incarnation_, CallSite{worker.block, worker.round, worker.step}, signal,
                  /*out_of_memory=*/false, /*is_after_callback=*/!worker.in_callback};
  }
  lose(fmt::format("worker {} died: {}", slot, signal != 0 ? strsignal(signal) : "it exited"),
       crash);
  return true;
}

void Workers::lose_for_lack_of_memory(std::uint16_t slot) {
  const std::optional<CallbackMark> mark = liveness_[slot].callback_mark();
  machine_.memory->lower_limit();
  lose(fmt::format("worker {} was killed for lack of memory; the limit is now {}", slot,
                   format_size(machine_.memory->limit_bytes())),
       Crash{incarnation_, mark ? std::optional(mark->site) : std::nullopt, SIGKILL,
             /*out_of_memory=*/true});
}

void Workers::lose(const std::string& what, std::optional<Crash> crash) {
  kill_all();
  handlers_.on_lost(what, crash);
}

}  // namespace bw
