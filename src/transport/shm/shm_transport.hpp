#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <chrono>

#include "transport/shm/ring_mesh.hpp"
#include "transport/transport.hpp"

namespace bw {

// Carries frames between the workers of one machine through shared memory. Between two workers that
// are awake, a frame costs no system call. Nothing is encrypted, since nothing leaves the workers.
//
// The io_context cannot see the rings. So frames move only in poll() and wait_until(), and whoever
// would sleep in the io_context calls wait_until() instead. See journal/shared-memory.md.
class ShmTransport final : public Transport {
 public:
  // The mesh must outlive the transport, and each slot has one transport in all the mesh's
  // incarnation.
  ShmTransport(asio::io_context& io, const RingMesh& mesh, std::uint16_t slot,
               FrameParser::OnBody on_body);

  // Only `to.port` counts, which is the peer's slot. There is at most one connection to each. It
  // never breaks: a node that loses one of its workers ends all the others.
  std::unique_ptr<Connection> connect(const Destination& to, OnBroken on_broken) override;

  // Delivers the frames that have arrived, and writes what had found no room. It does not block.
  // Returns whether any bytes moved.
  bool poll();

  // Sleeps until bytes have moved, the io_context has run a handler, or the deadline has passed.
  void wait_until(std::chrono::steady_clock::time_point deadline);

 private:
  class Sender;
  struct Receiver {
    RingReader ring;
    FrameParser parser{};
  };

  bool receive_from(std::uint16_t slot);
  void watch_wakeups();

  asio::io_context& io_;
  const RingMesh& mesh_;
  std::uint16_t slot_;
  FrameParser::OnBody on_body_;
  std::vector<Receiver> receivers_;  // by the sender's slot
  std::vector<Sender*> backlogged_;  // those that wait for room in their rings
  std::vector<bool> is_connected_;   // by the receiver's slot
  asio::posix::stream_descriptor wakeups_;
};

}  // namespace bw
