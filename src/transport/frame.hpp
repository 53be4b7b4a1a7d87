#pragma once

// The format of a message in a stream of bytes: its length, and then its serialized form. There is
// no checksum, since TLS authenticates every byte between machines. Nothing here does any I/O.

#include <blockwork/serialize.hpp>
#include <deque>
#include <functional>
#include <span>
#include <vector>

namespace bw {

using FrameLength = std::uint64_t;

// A frame's bytes, as a list of buffers. Large Bytes inside the message are shared, and not copied.
class Frame {
 public:
  // `written` has room for the length, followed by a Writer's output.
  Frame(const Bytes& written, Writer::Splices splices);

  // At least this many bytes, which a FrameParser skips.
  static Frame padding(std::size_t bytes);

  std::uint64_t bytes() const { return bytes_; }
  std::vector<Bytes> take_buffers() && { return std::move(buffers_); }

 private:
  explicit Frame(Bytes whole) : buffers_{std::move(whole)}, bytes_(buffers_.front().size()) {}

  std::vector<Bytes> buffers_;
  std::uint64_t bytes_;
};

Frame make_frame(const auto& message) {
  Writer::Splices splices;
  Writer measure(nullptr, &splices);
  measure(message);
  const Bytes written(sizeof(FrameLength) + measure.size());
  Writer(written.data() + sizeof(FrameLength), &splices)(message);
  return {written, std::move(splices)};
}

// A batched frame waits for the io_context's next turn, so that many frames share one system call.
enum class Flush : std::uint8_t { now, batched };

// Frames that wait to be written, as one stream of bytes.
class FrameQueue {
 public:
  void push(Frame frame);

  bool empty() const { return bytes_ == 0; }
  std::uint64_t bytes() const { return bytes_; }
  const std::deque<Bytes>& buffers() const { return buffers_; }

  // Both remove bytes from the front of the queue, which must hold that many.
  void drop(std::size_t count);
  void move_to(std::span<std::byte> out);

 private:
  std::deque<Bytes> buffers_;  // none is empty
  std::uint64_t bytes_ = 0;
};

// Splits a stream into the bodies of its frames, each in a buffer of its own.
class FrameParser {
 public:
  using OnBody = std::function<void(const Bytes&)>;

  // A longer body is refused. By default the limit is the machine's memory.
  FrameParser();
  explicit FrameParser(std::uint64_t max_body_bytes) : max_body_bytes_(max_body_bytes) {}

  // Takes the next bytes of the stream. Throws Malformed, after which the stream is useless.
  void feed(std::span<const std::byte> bytes, const OnBody& on_body);

  // The part of the present body that has yet to arrive. To save a large body from being copied, a
  // caller may read the next bytes of the stream into it, and then pass their number to filled().
  std::span<std::byte> rest_of_body() { return {body_.data() + filled_, body_.size() - filled_}; }
  void filled(std::size_t count, const OnBody& on_body);

 private:
  std::uint64_t max_body_bytes_;
  std::array<std::byte, sizeof(FrameLength)> length_{};
  std::size_t length_filled_ = 0;  // the whole length field, once the body has begun
  Bytes body_;
  std::size_t filled_ = 0;
};

}  // namespace bw
