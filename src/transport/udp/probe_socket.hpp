#pragma once

#include <mutex>
#include <thread>

#include "transport/sockets.hpp"
#include "transport/udp/probe_codec.hpp"

namespace bw {

// Sends and answers a node's probes, over UDP. TCP will not do, because it repeats a lost packet
// only after 200 ms, and holds back all that follow.
//
// A thread of its own answers, so that a node which is busy is not taken for dead. That thread
// stops whenever the process does.
class ProbeSocket {
 public:
  struct Arrival {
    Probe probe;
    std::chrono::steady_clock::time_point at;
  };

  // If the port is taken, this does nothing, like a network that loses every datagram.
  ProbeSocket(const Secret& secret, NodeInstanceId self, const Endpoint& local);
  ~ProbeSocket();

  void send(const Endpoint& to, const Probe& probe);
  void set_idle(bool is_idle) { is_idle_ = is_idle; }
  // The answers that have come since the last call, and the probes that have been answered.
  std::vector<Arrival> take_arrivals();

 private:
  static constexpr std::size_t max_arrivals = 1 << 16;  // Any more count as lost.

  void receive();

  ProbeCodec codec_;
  Fd socket_;
  std::atomic<bool> is_idle_ = false;
  std::atomic<bool> is_closing_ = false;
  std::mutex mutex_;
  std::vector<Arrival> arrivals_;
  std::thread thread_;
};

}  // namespace bw
