#include "transport/channel.hpp"

#include <asio/post.hpp>
#include <climits>

namespace bw {
namespace {

constexpr std::uint64_t max_batched_bytes = 64 << 10;

// Bytes are encrypted and decrypted this many at a time, while they are in the processor's cache.
constexpr std::size_t chunk_bytes = 112 << 10;

// Shared by all of a thread's channels, so that an idle one holds no buffer.
std::span<std::byte> read_buffer() {
  thread_local std::vector<std::byte> buffer(chunk_bytes);
  return buffer;
}

bool should_try_again(int error) {
  return error == EAGAIN || error == EINTR || error == ENOBUFS || error == ENOMEM;
}

// This calls sendmsg directly, since Asio gathers only 64 buffers at a time, and would report the
// result through its queue.
ssize_t send_buffers(Socket& socket, std::span<iovec> buffers) {
  const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  return sendmsg(socket.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

void Channel::open(Socket socket, Handlers handlers, std::optional<TlsSession> tls) {
  socket_ = std::move(socket);
  handlers_ = std::move(handlers);
  tls_ = std::move(tls);
  // A channel that only sends reads too, since that is how it learns at once of a reset.
  read_when_ready();
  write();
}

void Channel::close() {
  asio::error_code ignored;
  socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  socket_.close(ignored);
  writable_ = false;
  queue_ = {};
  records_ = {};
}

void Channel::end(std::string_view why) {
  if (!socket_.is_open()) return;
  close();
  handlers_.on_end(why);
}

void Channel::read_when_ready() {
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](const asio::error_code&) {
    if (self->socket_.is_open()) self->read();
  });
}

void Channel::read() {
  try {
    for (std::size_t total = 0; total < turn_bytes && socket_.is_open();) {
      const ssize_t count = read_once();
      if (count == 0) return end("End of file");
      if (count < 0 && !should_try_again(errno)) return end(std::strerror(errno));
      if (std::cmp_less(count, chunk_bytes)) break;
      total += count;
    }
  } catch (const Malformed& damage) {
    return end(damage.what());
  }
  if (socket_.is_open()) read_when_ready();
}

// Returns what recvmsg returns. Without TLS, the rest of a large body is read directly into its
// final buffer. One recvmsg goes on for as long as the sender keeps up, so it is given room for at
// most one turn.
ssize_t Channel::read_once() {
  const std::span<std::byte> rest = tls_ ? std::span<std::byte>() : parser_.rest_of_body();
  const std::span<std::byte> body = rest.first(std::min(rest.size(), turn_bytes));
  const std::span<std::byte> buffer = read_buffer();
  std::array<iovec, 2> places = {{{body.data(), body.size()}, {buffer.data(), buffer.size()}}};
  msghdr message{.msg_iov = places.data(), .msg_iovlen = places.size()};
  const ssize_t count = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  if (count <= 0) return count;
  if (!handlers_.on_body) throw Malformed("the receiving end of a one-way connection sent data");

  bool is_part = true;
  const FrameParser::OnBody deliver = [&](const Bytes& whole) {
    is_part = false;
    if (socket_.is_open()) handlers_.on_body(whole);
  };
  if (tls_) {
    tls_->decrypt(buffer.first(count), parser_, deliver);
  } else {
    const std::size_t in_place = std::min<std::size_t>(count, body.size());
    parser_.filled(in_place, deliver);
    parser_.feed(buffer.first(count - in_place), deliver);
  }
  if (is_part && handlers_.on_part) handlers_.on_part(count);
  return count;
}

void Channel::send(Frame frame, Flush when) {
  queue_.push(std::move(frame));
  if (!writable_) return;
  if (when == Flush::now || queued_bytes() >= max_batched_bytes) return write();
  if (std::exchange(batching_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->batching_ = false;
    if (self->writable_) self->write();
  });
}

void Channel::write_when_ready() {
  writable_ = false;
  socket_.async_wait(Socket::wait_write, [self = shared_from_this()](const asio::error_code&) {
    if (self->socket_.is_open()) self->write();
  });
}

void Channel::write() {
  writable_ = true;
  for (std::size_t total = 0; queued_bytes() > 0;) {
    if (total >= turn_bytes) return write_when_ready();
    const ssize_t written = tls_ ? write_records() : write_buffers();
    if (written >= 0) {
      total += written;
      continue;
    }
    if (should_try_again(errno)) return write_when_ready();
    writable_ = false;
    asio::post(socket_.get_executor(),
               [self = shared_from_this(), error = errno] { self->end(std::strerror(error)); });
    return;
  }
}

ssize_t Channel::write_buffers() {
  std::array<iovec, IOV_MAX> buffers;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::size_t count = 0;
  std::size_t room = turn_bytes;  // One sendmsg goes on for as long as the receiver keeps up.
  for (const Bytes& buffer : queue_.buffers()) {
    if (count == buffers.size() || room == 0) break;
    buffers[count] = {buffer.data(), std::min(buffer.size(), room)};
    room -= buffers[count++].iov_len;
  }
  const ssize_t written = send_buffers(socket_, {buffers.data(), count});
  if (written > 0) queue_.drop(written);
  return written;
}

ssize_t Channel::write_records() {
  if (records_.empty()) records_ = tls_->encrypt(queue_, chunk_bytes);
  iovec whole{records_.data(), records_.size()};
  const ssize_t written = send_buffers(socket_, {&whole, 1});
  if (written <= 0) return written;
  const std::size_t left = records_.size() - written;
  records_ = left == 0 ? Bytes() : records_.slice(written, left);
  return written;
}

}  // namespace bw
