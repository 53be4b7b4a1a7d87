#pragma once

// How the processes of a job reach each other. Each process has a transport, which is handed the
// function that takes the frames sent to it, and which makes one-way connections to other
// processes.
//
//   tcp/     between machines: TLS 1.3, under keys that come from the job's secret
//   udp/     between nodes, for probes alone: datagrams that are authenticated by the same secret
//   shm/     between the workers of one machine: ring buffers in shared memory
//
// Everything in this file belongs to one thread, that of the process's io_context. No call blocks,
// and none runs a handler before it returns.

#include <memory>
#include <string>

#include "transport/frame.hpp"

namespace bw {

// What a connection carries, which decides how soon it gives up on a peer that does not answer.
enum class Traffic : std::uint8_t {
  control,  // between nodes: heartbeats and records
  bulk,     // between nodes: replicas
  rounds,   // between workers
};

struct Destination {
  std::string name{};  // The peer must prove that it has this name, since ports get reused.
  std::string host{};  // a numeric address
  // A TCP port, or in shared memory the worker's slot.
  std::uint16_t port = 0;
  Traffic traffic = Traffic::rounds;
};

// Frames arrive in order, unaltered and at most once. A peer that is only busy or stopped is waited
// for. Destroying a connection drops whatever it has not yet delivered.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual void send(Frame frame, Flush when) = 0;
  virtual std::uint64_t queued_bytes() const = 0;

  // Whether to keep only a little in flight, because many connections share one slow link.
  virtual void throttle(bool /*on*/) {}
};

class Transport {
 public:
  // Says that frames may have been lost, and that the connection cannot be used any more. It runs
  // at most once, and may destroy the connection.
  using OnBroken = std::function<void(std::string_view why)>;

  virtual ~Transport() = default;

  // The connection can be sent on at once, and must not outlive the transport. It replaces an
  // earlier one to that destination: nothing from the old one arrives after a frame of the new.
  virtual std::unique_ptr<Connection> connect(const Destination& to, OnBroken on_broken) = 0;
};

}  // namespace bw
