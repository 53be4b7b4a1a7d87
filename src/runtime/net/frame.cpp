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

Frame::Frame(JobId job, const Bytes& written, Writer::Splices splices)
    : header_{.job = job, .body_bytes = written.size() - sizeof header_} {
  pieces_.reserve(2 * splices.size() + 1);
  std::size_t taken = 0;
  const auto take_up_to = [&](std::size_t end) {
    if (end > taken) pieces_.push_back(written.slice(taken, end - taken));
    taken = end;
  };
  for (auto& [offset, bytes] : splices) {
    take_up_to(sizeof header_ + offset);
    header_.body_bytes += bytes.size();
    pieces_.push_back(std::move(bytes));
  }
  take_up_to(written.size());
  seal_segment();
}

void Frame::seal_segment() {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset_withSeed(&state, header_.body_checksum);
  const std::uint64_t end = std::min(sealed_bytes_ + segment_bytes, header_.body_bytes);
  while (sealed_bytes_ < end) {
    const Bytes& piece = pieces_[next_piece_];
    const std::size_t size = std::min(piece.size() - next_offset_, end - sealed_bytes_);
    XXH3_64bits_update(&state, piece.data() + next_offset_, size);
    sealed_bytes_ += size;
    next_offset_ += size;
    if (next_offset_ < piece.size()) continue;
    ++next_piece_;
    next_offset_ = 0;
  }
  header_.body_checksum = XXH3_64bits_digest(&state);
  header_.checksum = checksum_of(header_);
  std::memcpy(pieces_.front().data(), &header_, sizeof header_);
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
      check_segments();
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
  promised_checksum_ = header.body_checksum;
  in_body_ = true;
}

// All that are whole, but for the last.
void FrameParser::check_segments() {
  for (; filled_ - checked_ > segment_bytes; checked_ += segment_bytes) {
    checksum_ = XXH3_64bits_withSeed(body_.data() + checked_, segment_bytes, checksum_);
  }
}

void FrameParser::end_body(const OnBody& on_body) {
  const Bytes body = std::exchange(body_, Bytes());
  const std::uint64_t checksum =
      XXH3_64bits_withSeed(body.data() + checked_, body.size() - checked_, checksum_);
  filled_ = checked_ = checksum_ = 0;
  in_body_ = false;
  if (checksum != promised_checksum_) throw Malformed("a frame's body is damaged");
  on_body(body);
}

}  // namespace bw
