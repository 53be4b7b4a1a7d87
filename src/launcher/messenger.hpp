#pragma once

// Lets a launcher exchange messages with the nodes of its job, on a port and a thread of its own.

#include <thread>

#include "runtime/machine/setup.hpp"
#include "transport/tcp/tcp_transport.hpp"

namespace bw {

class Messenger {
 public:
  // These run on the messenger's thread.
  struct Handlers {
    std::function<void(NodeMessage)> on_message;
    std::function<void(const Address&)> on_broken = [](const Address&) {};
    // `is_arriving` says that a part of a large message has come since the last tick.
    std::function<void(bool is_arriving)> on_tick = [](bool) {};
  };

  Messenger(const JobSetup& job, const Network& network);  // throws BadInput if no port is free
  Messenger(const Messenger&) = delete;
  ~Messenger();

  void start(Handlers handlers);
  void stop();  // No handler runs once it has returned.
  const Address& address() const { return address_; }
  void send(const Address& node, NodeMessage message);  // Any thread may call it.

 private:
  Messenger(const JobSetup& job, const Network& network, Fd listening);
  void schedule_tick();

  const Address address_;
  Handlers handlers_;
  CongestionGauge gauge_;
  asio::io_context io_{1};
  asio::steady_timer ticker_{io_};
  TcpTransport transport_;
  std::map<Address, std::unique_ptr<Connection>> connections_;
  std::jthread thread_;
};

}  // namespace bw
