#include "runtime/net/frame.hpp"

#include <cstddef>

#include "core/xxh3.hpp"

namespace bw {
namespace {

constexpr std::size_t staging_bytes = 16 << 10;

std::uint64_t checksum_of(const FrameHeader& header) {
  return XXH3_64bits(&header, offsetof(FrameHeader, checksum));
}

}  // namespace

Frame seal_frame(JobId job, const Bytes& written, Writer::Splices splices) {
  Frame frame;
  frame.reserve(2 * splices.size() + 1);
  std::size_t taken = 0;
  const auto take_up_to = [&](std::size_t end) {
    if (end > taken) frame.push_back(written.slice(taken, end - taken));
    taken = end;
  };
  for (auto& [offset, bytes] : splices) {
    take_up_to(sizeof(FrameHeader) + offset);
    frame.push_back(std::move(bytes));
  }
  take_up_to(written.size());

  FrameHeader header{.job = job};
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  std::size_t skip = sizeof header;
  for (const Bytes& piece : frame) {
    XXH3_64bits_update(&state, piece.data() + skip, piece.size() - skip);
    header.body_bytes += piece.size() - std::exchange(skip, 0);
  }
  header.body_checksum = XXH3_64bits_digest(&state);
  header.checksum = checksum_of(header);
  std::memcpy(written.data(), &header, sizeof header);
  return frame;
}

FrameParser::FrameParser(JobId job, std::uint64_t most_body_bytes)
    : job_(job), most_body_bytes_(most_body_bytes) {}

std::array<std::span<std::byte>, 2> FrameParser::space() {
  if (staging_.empty()) staging_ = Bytes(staging_bytes);
  return {std::span(body_.data() + filled_, body_.size() - filled_),
          std::span(staging_.data() + staged_, staging_.size() - staged_)};
}

void FrameParser::received(std::size_t count, const OnBody& on_body) {
  const std::size_t in_place = std::min(count, body_.size() - filled_);
  filled_ += in_place;
  std::span<const std::byte> rest(staging_.data(), staged_ + count - in_place);
  while (true) {
    if (in_body_) {
      const std::size_t more = std::min(rest.size(), body_.size() - filled_);
      if (more > 0) std::memcpy(body_.data() + filled_, rest.data(), more);
      filled_ += more;
      rest = rest.subspan(more);
      if (filled_ < body_.size()) break;
      end_body(on_body);
    }
    if (rest.size() < sizeof(FrameHeader)) break;
    begin_body(rest.data());
    rest = rest.subspan(sizeof(FrameHeader));
  }
  staged_ = rest.size();
  if (staged_ > 0) std::memmove(staging_.data(), rest.data(), staged_);
}

void FrameParser::begin_body(const std::byte* header_bytes) {
  FrameHeader header;
  std::memcpy(static_cast<void*>(&header), header_bytes, sizeof header);
  if (header.checksum != checksum_of(header)) throw Malformed("a frame's header is damaged");
  if (header.job != job_) throw Malformed("a frame belongs to another job");
  if (header.body_bytes > most_body_bytes_) throw Malformed("a frame is larger than memory");
  body_ = Bytes(header.body_bytes);
  body_checksum_ = header.body_checksum;
  in_body_ = true;
}

void FrameParser::end_body(const OnBody& on_body) {
  const Bytes body = std::exchange(body_, Bytes());
  filled_ = 0;
  in_body_ = false;
  if (XXH3_64bits(body.data(), body.size()) != body_checksum_) {
    throw Malformed("a frame's body is damaged");
  }
  on_body(body);
}

}  // namespace bw
