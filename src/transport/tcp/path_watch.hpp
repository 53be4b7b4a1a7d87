#pragma once

#include <netinet/tcp.h>

#include <deque>

#include "transport/congestion_gauge.hpp"
#include "transport/sockets.hpp"

namespace bw {

using namespace std::chrono_literals;

// Tells a partition from a busy peer and from a congested link, by polling what the kernel knows
// about one connection. The kernel of a peer that is busy or stopped still acknowledges packets, if
// only to say that it has no room. On a congested link, acknowledgements come late. Or this
// connection stalls altogether, while probe connections to the same port succeed.
//
// It counts polls rather than time, so that a pause of this process is not blamed on the peer.
class PathWatch {
 public:
  static constexpr Duration poll_interval = 250ms;

  enum class Path : std::uint8_t { idle, busy, unreachable };

  // `cold_timeout` is the least that a packet is given on an open connection that has long been
  // idle.
  PathWatch(Endpoint peer, CongestionGauge& gauge, Duration cold_timeout = {})
      : peer_(std::move(peer)), gauge_(gauge), cold_timeout_(cold_timeout) {}

  // Call this at every `poll_interval`. `timeout` is how long packets may go unanswered on a
  // network that is not congested.
  Path poll(Socket& socket, Duration timeout);

  // The same, given what the kernel says of `socket` at this moment.
  Path classify(int socket, const tcp_info& info, Time now, Duration timeout);

  // For when the peer has answered, or a new attempt to connect begins.
  void restart_timeout();

 private:
  // A new connection, made only to see whether the peer's kernel answers.
  struct ProbeConnection {
    Fd socket;
    Duration made_after;  // how long the peer had been silent when this was opened
  };

  void probe(Duration timeout);
  void check_probes();

  Endpoint peer_;
  CongestionGauge& gauge_;
  Duration cold_timeout_;
  Duration in_flight_{};     // for how long there have been packets in flight
  Duration unanswered_{};    // for how long none of them has been acknowledged
  Duration stalled_{};       // for how much of that time probes show that the peer was reachable
  Time unanswered_since_{};  // the first poll that found no acknowledgement
  std::deque<ProbeConnection> probes_;
};

}  // namespace bw
