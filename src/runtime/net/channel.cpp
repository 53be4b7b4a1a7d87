#include "runtime/net/channel.hpp"

#include <asio/post.hpp>
#include <climits>

namespace bw {
namespace {

constexpr std::uint64_t most_batched_bytes = 64 << 10;

std::uint64_t most_body_bytes() {
  static const std::uint64_t bytes = memory_bytes();
  return bytes;
}

}  // namespace

Channel::Channel(asio::io_context& io, JobId job) : socket_(io), parser_(job, most_body_bytes()) {}

void Channel::open(Socket socket, Handlers handlers) {
  socket_ = std::move(socket);
  handlers_ = std::move(handlers);
  read();
  write();
}

void Channel::close() {
  asio::error_code ignored;
  socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  socket_.close(ignored);
  writable_ = false;
  queue_.clear();
  queued_bytes_ = 0;
}

void Channel::end(std::string_view why) {
  if (!socket_.is_open()) return;
  close();
  handlers_.on_end(why);
}

void Channel::read() {
  auto done = [self = shared_from_this()](const asio::error_code& error, std::size_t count) {
    self->on_read(error, count);
  };
  if (!handlers_.on_body) {  // reading is how a sender hears of the end at once
    socket_.async_read_some(asio::buffer(&unexpected_, 1), std::move(done));
    return;
  }
  const auto [body, staging] = parser_.space();
  socket_.async_read_some(std::array{asio::buffer(body.data(), body.size()),
                                     asio::buffer(staging.data(), staging.size())},
                          std::move(done));
}

void Channel::on_read(const asio::error_code& error, std::size_t count) {
  if (error) return end(error.message());
  if (!handlers_.on_body) return end("the receiver spoke");
  try {
    parser_.received(count, [this](const Bytes& body) {
      if (socket_.is_open()) handlers_.on_body(body);
    });
  } catch (const Malformed& damage) {
    return end(damage.what());
  }
  if (socket_.is_open()) read();
}

void Channel::send(Frame frame, Haste haste) {
  for (Bytes& piece : frame) {
    queued_bytes_ += piece.size();
    queue_.push_back(std::move(piece));
  }
  if (!writable_) return;
  if (haste == Haste::at_once || queued_bytes_ >= most_batched_bytes) return write();
  if (std::exchange(batching_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->batching_ = false;
    if (self->writable_) self->write();
  });
}

// Straight to sendmsg: Asio gathers only 64 pieces at a time, and would complete through its queue.
void Channel::write() {
  writable_ = true;
  while (!queue_.empty()) {
    std::array<iovec, IOV_MAX> pieces;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const std::size_t count = std::min(queue_.size(), pieces.size());
    for (std::size_t i = 0; i < count; ++i) pieces[i] = {queue_[i].data(), queue_[i].size()};
    const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = count};
    const ssize_t written = sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (written >= 0) {
      drop_written(written);
      continue;
    }
    writable_ = false;
    if (errno == EAGAIN || errno == EINTR || errno == ENOBUFS || errno == ENOMEM) {
      socket_.async_wait(Socket::wait_write, [self = shared_from_this()](const asio::error_code&) {
        if (self->socket_.is_open()) self->write();
      });
    } else {
      asio::post(socket_.get_executor(),
                 [self = shared_from_this(), error = errno] { self->end(std::strerror(error)); });
    }
    return;
  }
}

void Channel::drop_written(std::size_t count) {
  queued_bytes_ -= count;
  while (count > 0 && count >= queue_.front().size()) {
    count -= queue_.front().size();
    queue_.pop_front();
  }
  if (count > 0) queue_.front() = queue_.front().slice(count, queue_.front().size() - count);
}

}  // namespace bw
