#pragma once

#include "protocol/host.hpp"
#include "runtime/machine/input_host.hpp"
#include "runtime/machine/setup.hpp"
#include "transport/congestion_gauge.hpp"
#include "transport/shm/ring_mesh.hpp"

namespace bw {

// What a node can still find out about a worker that has stopped or died. It lies in memory that
// the two share.
struct alignas(64) WorkerLiveness {
  std::atomic<std::uint64_t> beats;  // incremented by a thread that does nothing else
  std::atomic<pid_t> beating_thread;
  std::atomic<std::uint64_t> loop_turns;  // of the main thread, which wakes up even when idle
  std::atomic<bool> in_callback;
  std::atomic<std::uint32_t> awaits_peer_in;  // the serial of a callback that waits for chunks
  std::atomic<BlockId> block;
  std::atomic<Round> round;
  std::atomic<std::uint32_t> step;
  std::atomic<std::uint32_t> serial;

  std::optional<CallbackMark> callback_mark() const {
    return in_callback ? std::optional(CallbackMark{{block, round, step}, serial}) : std::nullopt;
  }
};

struct WorkerSockets {
  Fd node;                // one end of a socket pair, whose other end the node has
  Fd remote;              // listens for the workers of other machines
  const RingMesh& local;  // reaches the other workers of its machine
};

// The name that a worker must prove to have in a TLS handshake.
std::string worker_name(IncarnationId incarnation, std::uint16_t slot);

// The main function of a worker process. It returns when the node has gone.
void run_worker(const JobSetup& job, const MachineSetup& machine, IncarnationId incarnation,
                std::uint16_t slot, WorkerSockets sockets, WorkerLiveness& liveness,
                CongestionGauge& gauge, InputMemory memory);

}  // namespace bw
