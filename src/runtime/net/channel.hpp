#pragma once

#include <deque>
#include <list>
#include <memory>

#include "runtime/net/frame.hpp"
#include "runtime/net/sockets.hpp"

namespace bw {

// A batched frame waits for the io_context's next turn, so that many share one system call.
enum class Haste : std::uint8_t { at_once, batched };

// Frames over one stream. Frames that are sent before it is opened wait for that.
// Handlers run only from the io_context, and never after close().
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  struct Handlers {
    FrameParser::OnBody on_body;  // may throw Malformed, which ends the stream; null to only send
    std::function<void(std::string_view why)> on_end;
  };

  Channel(asio::io_context& io, JobId job);

  void open(Socket socket, Handlers handlers);
  void close();  // drops whatever is queued, here and in the kernel

  void send(Frame frame, Haste haste = Haste::at_once);
  std::uint64_t queued_bytes() const { return queued_bytes_; }
  Socket& socket() { return socket_; }

 private:
  void read();
  void on_read(const asio::error_code& error, std::size_t count);
  void seal_later();
  void enqueue(Frame frame, Haste haste);
  void write();
  void write_when_ready();
  void drop_written(std::size_t count);
  void end(std::string_view why);

  Socket socket_;
  Handlers handlers_;
  FrameParser parser_;
  std::list<Frame> held_;  // a large one that is being sealed, and those sent after it
  std::deque<Bytes> queue_;
  std::uint64_t queued_bytes_ = 0;
  bool writable_ = false;
  bool batching_ = false;
  std::byte unexpected_{};
};

}  // namespace bw
