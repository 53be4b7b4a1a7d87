#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <map>

#include "runtime/net/channel.hpp"
#include "runtime/net/secret.hpp"

namespace bw {

// The receiving end of one-way connections. Only those that prove themselves are read; strangers
// get a few dozen bytes of memory for a few seconds. Lives as long as its io_context runs.
class Listener {
 public:
  Listener(asio::io_context& io, const Secret& secret, std::string name, Fd listening,
           FrameParser::OnBody on_body);

 private:
  struct Caller {
    Socket socket;
    asio::steady_timer deadline;
    Nonce challenge = random_nonce();
    Hello hello{};
  };

  void accept();
  void challenge(Socket socket);
  void answer(Caller& caller);

  asio::io_context& io_;
  const Secret& secret_;
  std::string name_;
  FrameParser::OnBody on_body_;
  asio::basic_socket_acceptor<asio::generic::stream_protocol> acceptor_;
  asio::steady_timer retry_timer_;
  std::list<std::shared_ptr<Caller>>
      callers_;  // that have yet to prove themselves, the oldest first
  std::map<std::uint64_t, std::shared_ptr<Channel>> streams_;
};

}  // namespace bw
