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

// A body is checksummed a segment at a time, each seeded with the last one's checksum. So neither
// end is held up by a frame of gigabytes, which would cost a node its heartbeats.
inline constexpr std::size_t segment_bytes = 8 << 20;

// A frame's bytes, in pieces: large Bytes inside the message are referred to, not copied.
class Frame {
 public:
  // `written` has room for the header, followed by a Writer's output. Seals the first segment.
  Frame(JobId job, const Bytes& written, Writer::Splices splices);

  // It may be sent only once it is sealed.
  bool sealed() const { return sealed_bytes_ == header_.body_bytes; }
  void seal_segment();

  std::uint64_t bytes() const { return sizeof header_ + header_.body_bytes; }
  std::vector<Bytes> take_pieces() && { return std::move(pieces_); }

 private:
  std::vector<Bytes> pieces_;
  FrameHeader header_;
  std::uint64_t sealed_bytes_ = 0;
  std::size_t next_piece_ = 0;  // where the next segment begins
  std::size_t next_offset_ = sizeof header_;
};

Frame make_frame(JobId job, const auto& message) {
  Writer::Splices splices;
  Writer measure(nullptr, &splices);
  measure(message);
  const Bytes written(sizeof(FrameHeader) + measure.size());
  Writer(written.data() + sizeof(FrameHeader), &splices)(message);
  return {job, written, std::move(splices)};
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
  void check_segments();
  void end_body(const OnBody& on_body);

  JobId job_;
  std::uint64_t most_body_bytes_;
  Bytes staging_;
  std::size_t staged_ = 0;
  bool in_body_ = false;
  Bytes body_;
  std::size_t filled_ = 0;
  std::size_t checked_ = 0;
  std::uint64_t checksum_ = 0;  // of that much
  std::uint64_t promised_checksum_ = 0;
};

}  // namespace bw
