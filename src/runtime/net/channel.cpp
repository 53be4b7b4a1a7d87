#include "runtime/net/channel.hpp"

#include <asio/post.hpp>
#include <climits>

#include "runtime/memory.hpp"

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
  held_.clear();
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
  queued_bytes_ += frame.bytes();
  if (frame.sealed() && held_.empty()) return enqueue(std::move(frame), haste);
  if (held_.empty()) seal_later();
  held_.push_back(std::move(frame));
}

// A segment at a time, so that timers and other sockets get their turn in between.
void Channel::seal_later() {
  asio::post(socket_.get_executor(), [this, self = shared_from_this()] {
    if (!held_.empty() && !held_.front().sealed()) held_.front().seal_segment();
    for (; !held_.empty() && held_.front().sealed(); held_.pop_front()) {
      enqueue(std::move(held_.front()), Haste::at_once);
    }
    if (!held_.empty()) seal_later();
  });
}

void Channel::enqueue(Frame frame, Haste haste) {
  for (Bytes& piece : std::move(frame).take_pieces()) queue_.push_back(std::move(piece));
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
  for (const std::uint64_t before = queued_bytes_; !queue_.empty();) {
    // A receiver that keeps up would otherwise hold us here for the whole of a large frame.
    if (before - queued_bytes_ >= segment_bytes) return write_when_ready();
    std::array<iovec, IOV_MAX> pieces;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const std::size_t count = std::min(queue_.size(), pieces.size());
    for (std::size_t i = 0; i < count; ++i) pieces[i] = {queue_[i].data(), queue_[i].size()};
    const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = count};
    const ssize_t written = sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (written >= 0) {
      drop_written(written);
      continue;
    }
    if (errno == EAGAIN || errno == EINTR || errno == ENOBUFS || errno == ENOMEM) {
      return write_when_ready();
    }
    writable_ = false;
    asio::post(socket_.get_executor(),
               [self = shared_from_this(), error = errno] { self->end(std::strerror(error)); });
    return;
  }
}

void Channel::write_when_ready() {
  writable_ = false;
  socket_.async_wait(Socket::wait_write, [self = shared_from_this()](const asio::error_code&) {
    if (self->socket_.is_open()) self->write();
  });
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
