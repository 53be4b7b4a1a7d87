#include "runtime/net/listener.hpp"

#include <sys/resource.h>

#include <asio/read.hpp>

namespace bw {
namespace {

constexpr Clock::duration greeting_deadline = 10s;

// Strangers must never use up the descriptors that the job needs.
std::size_t most_callers() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return std::min<std::size_t>(files.rlim_cur / 4, 1024);
}

void hang_up(Socket& socket) {
  asio::error_code ignored;
  socket.close(ignored);
}

// A fresh socket always has room for a few bytes.
bool send_all(Socket& socket, asio::const_buffer bytes) {
  asio::error_code error;
  return socket.send(bytes, 0, error) == bytes.size();
}

}  // namespace

Listener::Listener(asio::io_context& io, const Secret& secret, std::string name, Fd listening,
                   FrameParser::OnBody on_body)
    : io_(io),
      secret_(secret),
      name_(std::move(name)),
      on_body_(std::move(on_body)),
      acceptor_(io),
      retry_timer_(io) {
  const auto protocol = bound_endpoint(listening.get()).protocol();
  acceptor_.assign(protocol, listening.release());
  accept();
}

void Listener::accept() {
  acceptor_.async_accept([this](const asio::error_code& error, Socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) {
      challenge(std::move(socket));
      return accept();
    }
    retry_timer_.expires_after(50ms);  // out of descriptors or memory, which may pass
    retry_timer_.async_wait([this](const asio::error_code& cancelled) {
      if (!cancelled) accept();
    });
  });
}

void Listener::challenge(Socket socket) {
  if (callers_.size() >= most_callers()) {
    const auto oldest = std::ranges::find_if(callers_, [](auto& c) { return c->socket.is_open(); });
    if (oldest != callers_.end()) hang_up((*oldest)->socket);
  }
  const auto caller = std::make_shared<Caller>(
      Caller{std::move(socket), asio::steady_timer(io_, greeting_deadline)});
  if (!send_all(caller->socket, asio::buffer(caller->challenge))) return;
  const auto place = callers_.insert(callers_.end(), caller);
  caller->deadline.async_wait([caller](const asio::error_code&) { hang_up(caller->socket); });
  asio::async_read(caller->socket, asio::buffer(&caller->hello, sizeof caller->hello),
                   [this, caller, place](const asio::error_code& error, std::size_t) {
                     if (!error) answer(*caller);
                     caller->deadline.cancel();
                     callers_.erase(place);
                   });
}

// A wrong hello gets a blank proof, so that a dialer with a stale address knows not to try again.
void Listener::answer(Caller& caller) {
  const auto proof_of = [&](Role role) {
    return secret_.prove(role, name_, caller.challenge, caller.hello);
  };
  const bool proven = same_proof(caller.hello.proof, proof_of(Role::dialer));
  const Proof proof = proven ? proof_of(Role::listener) : Proof{};
  if (!send_all(caller.socket, asio::buffer(proof)) || !proven) return;

  const std::uint64_t stream = caller.hello.stream;
  std::shared_ptr<Channel>& channel = streams_[stream];
  if (channel) channel->close();  // or its last frames could come after newer ones
  channel = std::make_shared<Channel>(io_, secret_.job());
  keep_alive(caller.socket, 60s);  // clears away those from dead machines
  channel->open(std::move(caller.socket),
                {on_body_, [this, stream](std::string_view) { streams_.erase(stream); }});
}

}  // namespace bw
