#pragma once

#include <netinet/tcp.h>

#include <deque>

#include "transport/congestion_gauge.hpp"
#include "transport/sockets.hpp"

namespace bw {

using namespace std::chrono_literals;

// Tells a cut from a busy peer and from a congested link, by what the kernel knows of one
// connection. A peer that is busy or stopped still acknowledges, if only to say that it has no
// room. A congested link acknowledges late, or starves this connection while it lets in new ones
// and the bulk of others.
//
// It counts looks rather than time, so that a pause of our own proves nothing about the peer.
class PathWatch {
 public:
  static constexpr Duration look_interval = 250ms;

  enum class Path : std::uint8_t { idle, busy, unreachable };

  PathWatch(Endpoint peer, CongestionGauge& gauge) : peer_(std::move(peer)), gauge_(gauge) {}

  // `timeout` is for packets that go unanswered on a network that is not congested.
  Path look(Socket& socket, Duration timeout);

  // The same, given what the kernel says of `socket` at this moment.
  Path judge(int socket, const tcp_info& info, Time now, Duration timeout);

  // The peer has been heard.
  void forgive();

 private:
  // A new connection, made only to see whether the peer's kernel answers.
  struct ProbeConnection {
    Fd socket;
    Duration made_after;  // this long without an answer
  };

  void probe(Duration timeout);
  void check_probes();

  Endpoint peer_;
  CongestionGauge& gauge_;
  Duration in_flight_{};     // for how long there have been packets on their way
  Duration unanswered_{};    // and none acknowledged
  Duration starved_{};       // how much of that the peer is known to have been reachable
  Time unanswered_since_{};  // the first of those looks
  std::deque<ProbeConnection> probes_;
};

}  // namespace bw
