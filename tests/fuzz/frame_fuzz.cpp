#include <xxhash.h>

#include "target.hpp"
#include "transport/frame.hpp"

namespace bw::fuzz {
namespace {

constexpr std::uint64_t max_body_bytes = 1 << 20;

// The bodies that arrive before the stream ends or is refused.
std::vector<Bytes> bodies_in(std::string_view stream, std::size_t read_bytes) {
  std::vector<Bytes> bodies;
  FrameParser parser(max_body_bytes);
  const auto keep = [&](const Bytes& body) { bodies.push_back(body); };
  try {
    while (!stream.empty()) {
      auto read = std::as_bytes(std::span(stream.substr(0, read_bytes)));
      stream.remove_prefix(read.size());
      const std::span<std::byte> body = parser.rest_of_body();
      const std::size_t in_place = std::min(read.size(), body.size());
      std::ranges::copy(read.first(in_place), body.begin());
      parser.filled(in_place, keep);
      parser.feed(read.subspan(in_place), keep);
    }
  } catch (const Malformed&) {
  }
  return bodies;
}

std::vector<Bytes> bodies_that_must_arrive(std::string_view stream) {
  std::vector<Bytes> bodies;
  for (FrameLength length = 0; stream.size() >= sizeof length; stream.remove_prefix(length)) {
    std::memcpy(&length, stream.data(), sizeof length);
    stream.remove_prefix(sizeof length);
    if (length == ~FrameLength{0}) {  // a word of padding
      length = 0;
      continue;
    }
    if (length > stream.size()) break;
    bodies.push_back(Bytes::copy_of(stream.substr(0, length)));
  }
  return bodies;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> streams;
  std::string stream;
  for (const std::size_t size : {0, 10, 300, 17'000, 1}) {
    const Bytes message = Bytes::copy_of(std::string(size, 'm'));
    for (const Bytes& buffer : make_frame(message).take_buffers()) stream += buffer.text();
    streams.push_back(Bytes::copy_of(stream));
  }
  return streams;
}

bool parse(const Bytes& input) {
  // How the stream is cut into reads must make no difference.
  const std::size_t read_bytes = 1 + XXH3_64bits(input.data(), input.size()) % 100;
  const auto expected = bodies_that_must_arrive(input.text());
  BW_REQUIRE(bodies_in(input.text(), input.size()) == expected);
  BW_REQUIRE(bodies_in(input.text(), read_bytes) == expected);
  return !expected.empty();
}

}  // namespace bw::fuzz
