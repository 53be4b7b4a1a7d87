#pragma once

// How a message crosses a stream: a header, then its serialized form. No I/O here.

#include <array>
#include <blockwork/serialize.hpp>
#include <functional>
#include <span>
#include <vector>

namespace bw {

using JobId = std::uint64_t;

struct FrameHeader {
  JobId job = 0;
  std::uint64_t body_bytes = 0;
  std::uint64_t body_checksum = 0;
  std::uint64_t checksum = 0;  // of the fields above, so that the length can be trusted
};

// A frame's bytes, in pieces: large Bytes inside the message are referred to, not copied.
using Frame = std::vector<Bytes>;

// `written` has room for the header, followed by a Writer's output.
Frame seal_frame(JobId job, const Bytes& written, Writer::Splices splices);

Frame make_frame(JobId job, const auto& message) {
  Writer::Splices splices;
  Writer measure(nullptr, &splices);
  measure(message);
  const Bytes written(sizeof(FrameHeader) + measure.size());
  Writer(written.data() + sizeof(FrameHeader), &splices)(message);
  return seal_frame(job, written, std::move(splices));
}

// Cuts a stream into the bodies of its frames, each in a buffer of its own.
class FrameParser {
 public:
  using OnBody = std::function<void(const Bytes&)>;

  FrameParser(JobId job, std::uint64_t most_body_bytes);

  // Where the next bytes of the stream go, in order. The rest of a large body lands in its place,
  // while many small frames come in one read.
  std::array<std::span<std::byte>, 2> space();

  // Takes `count` bytes that were put there. Throws Malformed, after which the stream is useless.
  void received(std::size_t count, const OnBody& on_body);

 private:
  void begin_body(const std::byte* header);
  void end_body(const OnBody& on_body);

  JobId job_;
  std::uint64_t most_body_bytes_;
  Bytes staging_;
  std::size_t staged_ = 0;
  bool in_body_ = false;
  Bytes body_;
  std::size_t filled_ = 0;
  std::uint64_t body_checksum_ = 0;
};

}  // namespace bw
