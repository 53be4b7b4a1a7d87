#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <mutex>
#include <thread>

#include "transport/sockets.hpp"
#include "transport/tls.hpp"

namespace bw {

// Accepts connections, and passes on those that complete a handshake.
//
// It has a thread of its own, because a worker's main thread may be inside a callback for minutes.
// If nothing were accepted for that long, anyone could fill the kernel's queue. The kernel would
// then drop the job's own connections, and the machine would seem to be partitioned.
class Acceptor {
 public:
  // It runs on the thread of `io`, in the order in which the handshakes ended.
  using OnOpen = std::function<void(Socket, TlsSession)>;

  // `name` is what dialers know this process by. `io` must not run once this object is gone.
  Acceptor(asio::io_context& io, const Secret& secret, std::string name, Fd listening,
           OnOpen on_open);
  ~Acceptor();

 private:
  struct Handshake {
    Socket socket;
    TlsSession tls;
  };
  using Place = std::list<std::shared_ptr<Handshake>>::iterator;
  struct Opened {
    Fd socket;
    TlsSession tls;
  };

  // These run on the acceptor's thread.
  void accept();
  void make_room();
  void await_bytes(Place place);
  void on_bytes(Place place);

  // This runs on the thread of `io`.
  void await_opened();

  asio::io_context& io_;
  const Secret& secret_;
  const std::string name_;
  OnOpen on_open_;
  const std::size_t max_handshakes_;

  asio::io_context own_io_{1};
  asio::basic_socket_acceptor<asio::generic::stream_protocol> acceptor_{own_io_};
  asio::steady_timer retry_timer_{own_io_};
  std::list<std::shared_ptr<Handshake>> handshakes_;  // the oldest first

  // Another thread cannot post to a worker's io_context, which takes no locks. So it queues the
  // connections here, and signals an eventfd.
  std::mutex mutex_;
  std::vector<Opened> opened_;
  asio::posix::stream_descriptor opened_event_;

  std::thread thread_;
};

}  // namespace bw
