#pragma once

#include <memory>
#include <optional>

#include "transport/frame.hpp"
#include "transport/sockets.hpp"
#include "transport/tls.hpp"

namespace bw {

// Sends and receives frames over one stream socket. Frames that are sent before the channel is
// opened are queued until then. Handlers run only from the io_context, and never after close().
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  struct Handlers {
    // It may throw Malformed, which ends the stream. It is null for a channel that only sends.
    FrameParser::OnBody on_body;
    std::function<void(std::string_view why)> on_end;
    std::function<void(std::size_t)> on_part{};  // Bytes have come, but have completed no frame.
  };

  // The most that is read or written before timers and other sockets get their turn. Without this
  // limit, a frame of gigabytes would hold up a node's heartbeats.
  static constexpr std::size_t turn_bytes = 4 << 20;

  explicit Channel(asio::io_context& io) : socket_(io) {}

  // A socket to another machine needs a TLS session whose handshake is complete. It then carries
  // frames in one direction only.
  void open(Socket socket, Handlers handlers, std::optional<TlsSession> tls = std::nullopt);
  // Drops whatever is queued, both here and in the kernel.
  void close();

  void send(Frame frame, Flush when = Flush::now);
  std::uint64_t queued_bytes() const { return queue_.bytes() + records_.size(); }
  Socket& socket() { return socket_; }

 private:
  void read_when_ready();
  void read();
  ssize_t read_once();
  void write_when_ready();
  void write();
  ssize_t write_buffers();
  ssize_t write_records();
  void end(std::string_view why);

  Socket socket_;
  Handlers handlers_;
  std::optional<TlsSession> tls_;
  FrameParser parser_;
  FrameQueue queue_;
  Bytes records_;  // encrypted, but not yet written
  bool writable_ = false;
  bool batching_ = false;
};

}  // namespace bw
