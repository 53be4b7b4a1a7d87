#include "transport/local/unix_transport.hpp"

#include <fmt/format.h>

#include "protocol/timeouts.hpp"
#include "transport/channel.hpp"

namespace bw {
namespace {

bool peer_is_our_account(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

class UnixConnection final : public Connection {
 public:
  UnixConnection(asio::io_context& io, Endpoint peer, Transport::OnBroken on_broken)
      : io_(io),
        peer_(std::move(peer)),
        on_broken_(std::move(on_broken)),
        channel_(std::make_shared<Channel>(io)),
        timer_(io) {
    connect();
  }
  ~UnixConnection() override { channel_->close(); }

  void send(Frame frame, Flush when) override { channel_->send(std::move(frame), when); }
  std::uint64_t queued_bytes() const override { return channel_->queued_bytes(); }

 private:
  // A full queue means only that the peer is busy, or that a stranger has filled it.
  void connect() {
    Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    const bool connected = socket && ::connect(socket.get(), peer_.data(), peer_.size()) == 0;
    if (!connected && errno == EAGAIN) return after(pace::accept_retry, [this] { connect(); });
    if (!connected || !peer_is_our_account(socket.get())) {
      const std::string why = connected ? "someone else answered" : std::strerror(errno);
      return after({}, [on_broken = on_broken_, why] { on_broken(why); });
    }
    widen_send_buffer(socket.get());
    channel_->open(adopt(io_, std::move(socket)), {.on_end = on_broken_});
  }

  void after(Duration delay, std::function<void()> action) {
    timer_.expires_after(delay);
    timer_.async_wait([alive = std::weak_ptr(channel_), action](const asio::error_code&) {
      if (!alive.expired()) action();
    });
  }

  asio::io_context& io_;
  Endpoint peer_;
  Transport::OnBroken on_broken_;
  std::shared_ptr<Channel> channel_;
  asio::steady_timer timer_;
};

}  // namespace

Endpoint UnixTransport::address_of(const Secret& secret, const std::string& name) {
  const Secret::Key key = secret.key_for("the address of " + name);
  return local_endpoint(fmt::format("blockwork-{:02x}", fmt::join(key, "")));
}

UnixTransport::UnixTransport(asio::io_context& io, const Secret& secret, Fd listening,
                             FrameParser::OnBody on_body)
    : io_(io), secret_(secret), on_body_(std::move(on_body)), acceptor_(io), retry_timer_(io) {
  acceptor_.assign({AF_UNIX, 0}, listening.release());
  accept();
}

std::unique_ptr<Connection> UnixTransport::connect(const Destination& to, OnBroken on_broken) {
  return std::make_unique<UnixConnection>(io_, address_of(secret_, to.name), std::move(on_broken));
}

void UnixTransport::accept() {
  acceptor_.async_accept([this](const asio::error_code& error, Socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) {
      if (peer_is_our_account(socket.native_handle())) {
        std::make_shared<Channel>(io_)->open(std::move(socket),
                                             {on_body_, [](std::string_view) {}});
      }
      return accept();
    }
    retry_timer_.expires_after(pace::accept_retry);  // out of descriptors or memory, which may pass
    retry_timer_.async_wait([this](const asio::error_code& cancelled) {
      if (!cancelled) accept();
    });
  });
}

}  // namespace bw
