#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/steady_timer.hpp>

#include "transport/secret.hpp"
#include "transport/sockets.hpp"
#include "transport/transport.hpp"

namespace bw {

// Between the workers of one machine: Unix sockets, each named for its worker. Nothing is
// encrypted, since no other account can read such a socket, and each end asks the kernel whose the
// other is. It lives for as long as its io_context runs.
class UnixTransport final : public Transport {
 public:
  // Where the worker of that name listens. Without the secret, nobody can take the address first.
  static Endpoint address_of(const Secret& secret, const std::string& name);

  UnixTransport(asio::io_context& io, const Secret& secret, Fd listening,
                FrameParser::OnBody on_body);

  // Only the destination's name counts. A worker makes one connection to each of the others: if
  // that breaks, the machine's workers are all started afresh.
  std::unique_ptr<Connection> connect(const Destination& to, OnBroken on_broken) override;

 private:
  void accept();

  asio::io_context& io_;
  const Secret& secret_;
  FrameParser::OnBody on_body_;
  asio::basic_socket_acceptor<asio::generic::stream_protocol> acceptor_;
  asio::steady_timer retry_timer_;
};

}  // namespace bw
