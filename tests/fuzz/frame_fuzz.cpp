#include <xxhash.h>

#include "runtime/net/frame.hpp"
#include "target.hpp"

namespace bw::fuzz {
namespace {

constexpr JobId job = 7;
constexpr std::uint64_t most_body_bytes = 1 << 20;

// The bodies that arrive before the stream ends or is refused.
std::vector<Bytes> bodies_in(std::string_view stream, std::size_t read_bytes) {
  std::vector<Bytes> bodies;
  FrameParser parser(job, most_body_bytes);
  try {
    while (!stream.empty()) {
      std::size_t count = 0;
      for (const auto space : parser.space()) {
        const auto piece = stream.substr(count, std::min(space.size(), read_bytes - count));
        std::ranges::copy(std::as_bytes(std::span(piece)), space.begin());
        count += piece.size();
      }
      BW_REQUIRE(count > 0);
      stream.remove_prefix(count);
      parser.received(count, [&](const Bytes& body) { bodies.push_back(body); });
    }
  } catch (const Malformed&) {
  }
  return bodies;
}

// Gives every frame good checksums, and returns the bodies that must then arrive.
std::vector<Bytes> forge(std::string& stream) {
  std::vector<Bytes> bodies;
  for (std::size_t at = 0; at + sizeof(FrameHeader) <= stream.size();) {
    FrameHeader header;
    std::memcpy(static_cast<void*>(&header), &stream[at], sizeof header);
    const auto body = std::string_view(stream).substr(at + sizeof header, header.body_bytes);
    header.body_checksum = XXH3_64bits(body.data(), body.size());
    header.checksum = XXH3_64bits(&header, offsetof(FrameHeader, checksum));
    std::memcpy(&stream[at], &header, sizeof header);
    if (header.job != job || body.size() != header.body_bytes) break;
    bodies.push_back(Bytes::copy_of(body));
    at += sizeof header + body.size();
  }
  return bodies;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> streams;
  std::string stream;
  for (const std::size_t size : {0, 10, 300, 17'000, 1}) {
    const Bytes message = Bytes::copy_of(std::string(size, 'm'));
    for (const Bytes& piece : make_frame(job, message).take_pieces()) stream += piece.text();
    streams.push_back(Bytes::copy_of(stream));
  }
  return streams;
}

bool parse(const Bytes& input) {
  // How the stream is cut into reads must make no difference.
  const std::size_t read_bytes = 1 + XXH3_64bits(input.data(), input.size()) % 100;
  const auto bodies = bodies_in(input.text(), input.size());
  BW_REQUIRE(bodies_in(input.text(), read_bytes) == bodies);
  std::string forged(input.text());
  const auto expected = forge(forged);
  BW_REQUIRE(bodies_in(forged, read_bytes) == expected);
  return !bodies.empty();
}

}  // namespace bw::fuzz
