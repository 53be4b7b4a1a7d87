#pragma once

#include "runtime/machine/forkers.hpp"
#include "runtime/machine/processor_gauge.hpp"
#include "runtime/machine/worker_process.hpp"
#include "transport/channel.hpp"

namespace bw {

// Supervises a node's worker processes. It starts an incarnation, exchanges messages with its
// workers, and notices when one of them dies.
class Workers {
 public:
  struct Handlers {
    std::function<void(std::uint16_t slot, FromWorker&&)> on_message;
    // Runs at most once for an incarnation, after all of its workers have been killed.
    std::function<void(const std::string& what, std::optional<Crash>)> on_lost;
  };

  Workers(asio::io_context& io, const JobSetup& job, const MachineSetup& machine,
          CongestionGauge& gauge, Handlers handlers);

  WorkerGroup start(IncarnationId incarnation);  // ends any earlier incarnation
  void tell(std::uint16_t slot, const ToWorker& message);
  WorkerSample sample(std::uint16_t slot) const;
  KernelSample ask_kernel(std::uint16_t slot);
  ProcessorUse processor_use() const { return processors_.use(); }
  void tick(Duration rest);  // Call this at every tick of the node, which it had put off by `rest`.

 private:
  struct Process {
    pid_t pid = 0;  // 0 once reaped
    std::shared_ptr<Channel> channel;
    std::uint16_t port = 0;
    bool hung_up = false;
    Duration processor_time{};
    Clock::time_point ran_at{};  // when that was last seen to grow
  };

  void start_in_parallel(std::span<const int> shares, const InputMemory& memory,
                         const RingMesh& mesh);
  void start_some(int first_slot, int count, Forkers* forkers, const InputMemory& memory,
                  const RingMesh& mesh);
  void listen_to(std::uint16_t slot, Fd socket, const StagingArea& staging);
  void kill_all();
  void sample_processors(Duration rest);
  bool check_exit(std::uint16_t slot);
  void lose_for_lack_of_memory(std::uint16_t slot);
  void lose(const std::string& what, std::optional<Crash> crash);

  asio::io_context& io_;
  const JobSetup& job_;
  const MachineSetup& machine_;
  CongestionGauge& gauge_;
  Handlers handlers_;
  IncarnationId incarnation_;
  bool has_had_workers_ = false;
  std::uint64_t oom_kills_ = 0;  // the system's count when that incarnation began
  SharedArray<WorkerLiveness> liveness_{0};
  std::vector<Process> processes_;  // by slot
  std::vector<pid_t> dying_;
  ProcessorGauge processors_;
  Clock::time_point sampled_at_ = Clock::now();
  Duration own_processor_time_{};
  std::size_t samples_taken_ = 0;
};

}  // namespace bw
