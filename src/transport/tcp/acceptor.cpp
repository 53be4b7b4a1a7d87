#include "transport/tcp/acceptor.hpp"

#include <sys/eventfd.h>
#include <sys/resource.h>

#include "base/fork_guard.hpp"
#include "core/system_error.hpp"
#include "protocol/timeouts.hpp"
#include "transport/tcp/handshake.hpp"

namespace bw {
namespace {

// Unauthenticated connections must never use up the descriptors that the job needs. They are
// limited in number and not in time, since a dialer that is inside a long callback is as silent as
// an attacker.
std::size_t max_handshakes() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return std::min<std::size_t>(files.rlim_cur / 4, 1024);
}

}  // namespace

Acceptor::Acceptor(asio::io_context& io, const Secret& secret, std::string name, Fd listening,
                   OnOpen on_open)
    : io_(io),
      secret_(secret),
      name_(std::move(name)),
      on_open_(std::move(on_open)),
      max_handshakes_(max_handshakes()),
      opened_event_(io, checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")) {
  keep_alive(listening.get(), Timeouts::keep_alive_of_receiver);  // Accepted sockets inherit this.
  const auto protocol = bound_endpoint(listening.get()).protocol();
  acceptor_.assign(protocol, listening.release());
  accept();
  await_opened();
  // A preloaded library may set itself up during the first poll. If that happened on the new thread
  // while this one forks a worker, the worker would inherit a lock that nobody releases.
  own_io_.poll();
  thread_ = std::thread([this] { own_io_.run(); });
}

Acceptor::~Acceptor() {
  own_io_.stop();
  thread_.join();
}

void Acceptor::accept() {
  acceptor_.async_accept([this](const asio::error_code& error, Socket socket) {
    if (!error) {
      make_room();
      await_bytes(handshakes_.insert(
          handshakes_.end(), std::make_shared<Handshake>(Handshake{
                                 std::move(socket), TlsSession::for_listener(secret_, name_)})));
      return accept();
    }
    // The process is out of descriptors or memory, which may pass.
    retry_timer_.expires_after(Timeouts::accept_retry);
    retry_timer_.async_wait([this](const asio::error_code&) { accept(); });
  });
}

// A connection that is dropped during its handshake has lost no frame, and a real dialer tries
// again.
void Acceptor::make_room() {
  if (handshakes_.size() < max_handshakes_) return;
  const auto unproven =
      std::ranges::find(handshakes_, TlsSession::Stage::unproven,
                        [](const auto& handshake) { return handshake->tls.stage(); });
  const ForkGuard guard;
  handshakes_.erase(unproven != handshakes_.end() ? unproven : handshakes_.begin());
}

void Acceptor::await_bytes(Place place) {
  (*place)->socket.async_wait(Socket::wait_read,
                              [this, place, weak = std::weak_ptr(*place)](const asio::error_code&) {
                                if (!weak.expired()) on_bytes(place);
                              });
}

void Acceptor::on_bytes(Place place) {
  const ForkGuard guard;
  auto& [socket, tls] = **place;
  if (!continue_handshake(socket, tls) || tls.stage() == TlsSession::Stage::failed) {
    handshakes_.erase(place);
    return;
  }
  if (tls.stage() != TlsSession::Stage::open) return await_bytes(place);
  {
    const std::lock_guard lock(mutex_);
    opened_.push_back({Fd(socket.release()), std::move(tls)});
  }
  eventfd_write(opened_event_.native_handle(), 1);
  handshakes_.erase(place);
}

void Acceptor::await_opened() {
  opened_event_.async_wait(asio::posix::stream_descriptor::wait_read,
                           [this](const asio::error_code& error) {
                             if (error == asio::error::operation_aborted) return;
                             eventfd_t count = 0;
                             eventfd_read(opened_event_.native_handle(), &count);
                             std::unique_lock lock(mutex_);
                             std::vector<Opened> opened = std::exchange(opened_, {});
                             lock.unlock();
                             for (auto& [socket, tls] : opened)
                               on_open_(adopt(io_, std::move(socket)), std::move(tls));
                             await_opened();
                           });
}

}  // namespace bw
