#pragma once

// What a worker process offers to the library that reads input (Blockwork::io). All of it lies
// outside the protocol and bears only on speed: input can always be read again.

#include <atomic>
#include <blockwork/bytes.hpp>
#include <blockwork/grid.hpp>
#include <chrono>
#include <optional>
#include <span>

namespace bw::detail {

// What reading has cost so far. Any thread may add to it, and --json prints it.
struct InputCounters {
  using Counter = std::atomic<std::int64_t>;

  Counter opens;
  Counter reads;
  Counter bytes_read;
  Counter bytes_mapped;  // seen in the system's page cache, and not read
  Counter bytes_used;    // of the cells that were handed to callbacks, as they are stored
  Counter chunks_inflated;
  Counter bytes_inflated;
  Counter bytes_spilled;      // inflated, and kept on the local disk for want of memory
  Counter bytes_fetched;      // of cells that another machine had inflated
  Counter fetches_abandoned;  // whose chunks were then read on the machine that asked
};

// Those of this process. The workers that one launcher starts share theirs.
InputCounters& input_counters();

// An unnamed file on the local disk, which all workers of a machine have open.
struct SpillSpace {
  int descriptor = -1;
  std::uint64_t max_bytes = 0;  // 0 if there is no such file
};

// A worker of another machine.
struct Peer {
  std::uint16_t machine = 0;
  std::uint16_t slot = 0;
  friend auto operator<=>(const Peer&, const Peer&) = default;
};

// Threads other than the worker's own may call only the first six of these, and can_poll().
class WorkerContext {
 public:
  using Duration = std::chrono::nanoseconds;

  // Null outside a worker: in main, under --check, and in a process that a callback has forked.
  static WorkerContext* current();

  // Beyond the budget that the job gives to input, for keeping track of it.
  static constexpr std::size_t index_bytes = 101 << 20;

  // Starts as zeros, on a huge page, and lies at the same address in all workers of this machine.
  // They live and die together, and their successors get new memory, so a lock in it is never left
  // held. Its pages cost nothing until they are touched. Empty if the system has refused to map it.
  virtual std::span<std::byte> shared_memory() const = 0;
  virtual SpillSpace spill_space() const = 0;  // which starts empty along with that memory
  virtual int workers() const = 0;             // on this machine
  // Each worker's share of the host's cores that no worker occupies.
  virtual int spare_cores() const = 0;

  // The block whose callback the calling thread is running, if it is running one.
  virtual std::optional<BlockId> running_block() const = 0;
  virtual const Decomposition& decomposition() const = 0;
  // Whether the job checks that this file is unchanged before it writes its output.
  virtual bool checks_file(const std::string& path) const = 0;

  // The latest placement that this worker has heard of. Others may know an older or a newer one.
  // In a job that slides it is that of the running block's window.
  virtual std::uint32_t epoch() const = 0;
  virtual std::uint32_t placement_version() const { return epoch(); }  // changes with machine_of()
  virtual std::uint16_t machine() const = 0;
  virtual std::uint16_t machine_of(BlockId block) const = 0;
  virtual bool has_block(BlockId block) const = 0;  // on this very worker
  // This worker's, in the order in which it is likely to run them. Valid until the next poll().
  virtual std::span<const BlockId> own_blocks() const = 0;
  // The worker of that machine which this one should ask, so that connections are few.
  virtual Peer peer_on(std::uint16_t machine) const = 0;

  // In a job that slides, workers are in different windows. This is the one that this worker is in
  // or has just left, and it has none once it has been idle for a while.
  virtual bool slides() const { return false; }
  virtual std::optional<std::int64_t> recent_window() const { return std::nullopt; }

  // To the InputService of the peer, over the job's transport. It may be lost.
  virtual void send(Peer to, Bytes header, Bytes payload) = 0;
  // For a callback that is waiting for input: moves messages, and gives the service those that have
  // come. Returns after the first events or after `timeout`, and says whether the service was
  // called.
  virtual bool poll(Duration timeout) = 0;
  virtual bool can_poll() const = 0;  // the caller is a callback, in a job of several machines
  virtual Duration failure_timeout() const = 0;

 protected:
  ~WorkerContext() = default;
};

// What the worker calls, on its own thread. No call may throw, or wait for storage.
class InputService {
 public:
  // Each worker calls `get` when it needs the service.
  static void install(InputService& (*get)());

  virtual void on_message(Peer from, const Bytes& header, const Bytes& payload) = 0;
  // The machine has been evicted, or a connection to it has broken.
  virtual void on_lost(std::uint16_t machine) = 0;

  // Does a little work between callbacks; `is_idle` says that no block can run. Returns how soon it
  // wants to be called again, if nothing happens before.
  virtual std::optional<WorkerContext::Duration> step(bool is_idle) = 0;

 protected:
  ~InputService() = default;
};

}  // namespace bw::detail
