#pragma once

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
  using OnProbe = std::function<void(const Probe&)>;

  // If the port is taken, this does nothing, like a network that loses every datagram. `on_probe`
  // runs on the socket's thread, for each answer and for each probe that has been answered.
  ProbeSocket(const Secret& secret, NodeInstanceId self, const Endpoint& local, OnProbe on_probe);
  ~ProbeSocket();

  void send(const Endpoint& to, const Probe& probe);
  void set_idle(bool is_idle) { is_idle_ = is_idle; }

 private:
  void receive();

  ProbeCodec codec_;
  OnProbe on_probe_;
  Fd socket_;
  std::atomic<bool> is_idle_ = false;
  std::atomic<bool> is_closing_ = false;
  std::thread thread_;
};

}  // namespace bw
