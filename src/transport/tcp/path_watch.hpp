#pragma once

#include <netinet/tcp.h>

#include <deque>

#include "transport/crowding_gauge.hpp"
#include "transport/sockets.hpp"

namespace bw {

using namespace std::chrono_literals;

// Tells a cut from a busy peer and from a crowded link, by what the kernel knows of one connection.
// A peer that is busy or stopped still acknowledges, if only to say that it has no room. A crowded
// link acknowledges late, or starves this connection while it lets in new ones and the bulk of
// others.
//
// It counts looks rather than time, so that a pause of our own proves nothing about the peer.
class PathWatch {
 public:
  static constexpr Duration look_interval = 250ms;

  enum class Path : std::uint8_t { idle, busy, cut };

  PathWatch(Endpoint peer, CrowdingGauge& gauge) : peer_(std::move(peer)), gauge_(gauge) {}

  // `patience` is for packets that go unanswered on a network that is not crowded.
  Path look(Socket& socket, Duration patience);

  // The same, given what the kernel says of `socket` at this moment.
  Path judge(int socket, const tcp_info& info, Time now, Duration patience);

  // The peer has been heard.
  void forgive();

 private:
  // A new connection, made only to see whether the peer's kernel answers.
  struct Knock {
    Fd socket;
    Duration made_after;  // this long without an answer
  };

  void knock(Duration patience);
  void hear_knocks();

  Endpoint peer_;
  CrowdingGauge& gauge_;
  Duration in_flight_{};     // for how long there have been packets on their way
  Duration unanswered_{};    // and none acknowledged
  Duration starved_{};       // how much of that the peer is known to have been reachable
  Time unanswered_since_{};  // the first of those looks
  std::deque<Knock> knocks_;
};

}  // namespace bw
