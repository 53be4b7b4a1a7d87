#include "runtime/net/frame.hpp"

#include <gtest/gtest.h>

#include <random>

namespace bw {
namespace {

constexpr JobId job = 7;
using Message = std::vector<Bytes>;

std::string stream_of(const Message& message, JobId id = job) {
  std::string stream;
  Frame frame = make_frame(id, message);
  while (!frame.sealed()) frame.seal_segment();
  for (const Bytes& piece : std::move(frame).take_pieces()) stream += piece.text();
  return stream;
}

// In reads of at most `read_bytes`.
std::vector<Message> parse(std::string_view stream, std::size_t read_bytes,
                           std::uint64_t most_body_bytes = 1 << 20) {
  FrameParser parser(job, most_body_bytes);
  std::vector<Message> messages;
  while (!stream.empty()) {
    std::size_t count = 0;
    for (const auto room : parser.space()) {
      count += stream.copy(reinterpret_cast<char*>(room.data()),
                           std::min(room.size(), read_bytes - count), count);
    }
    stream.remove_prefix(count);
    parser.received(count,
                    [&](const Bytes& body) { messages.push_back(from_bytes<Message>(body)); });
  }
  return messages;
}

TEST(Frame, SurvivesAnyCuttingOfTheStream) {
  std::mt19937 random(1);
  std::vector<Message> messages(60);
  std::string stream;
  for (Message& message : messages) {
    message.resize(random() % 5);
    for (Bytes& bytes : message) {
      bytes = Bytes(random() % (1U << random() % 17));
      std::generate_n(bytes.data(), bytes.size(), [&] { return static_cast<std::byte>(random()); });
    }
    stream += stream_of(message);
  }
  for (const std::size_t read_bytes : {1, 31, 32, 33, 5000, 1 << 20}) {
    EXPECT_EQ(parse(stream, read_bytes), messages) << read_bytes;
  }
}

TEST(Frame, RefersToLargeBytesWithoutCopying) {
  const Bytes large = Bytes::copy_of(std::string(100000, 'x'));
  const std::vector<Bytes> pieces = make_frame(job, Message{large}).take_pieces();
  EXPECT_EQ(std::ranges::count(pieces, large.data(), &Bytes::data), 1);
}

TEST(Frame, AnyFlippedBitIsCaught) {
  const std::string stream = stream_of({Bytes::copy_of("an eddy")});
  for (std::size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THROW(parse(damaged, 1000), Malformed) << bit;
  }
}

TEST(Frame, ALargeBodyIsCheckedInSegmentsOfWhichEachCounts) {
  constexpr std::size_t framing_bytes = 8;  // a count, a length and padding
  for (const std::size_t body_bytes :
       {segment_bytes, segment_bytes + 1, 2 * segment_bytes, 2 * segment_bytes + 300}) {
    const Message message = {Bytes::copy_of(std::string(body_bytes - framing_bytes, 'x'))};
    EXPECT_EQ(make_frame(job, message).sealed(), body_bytes == segment_bytes);
    std::string stream = stream_of(message);
    ASSERT_EQ(stream.size(), sizeof(FrameHeader) + body_bytes);
    for (const std::size_t read_bytes : {70'000, 1 << 30}) {
      EXPECT_TRUE(parse(stream + stream, read_bytes, body_bytes) == std::vector(2, message));
    }
    for (const std::size_t at : {std::size_t{100}, stream.size() / 2, stream.size() - 1}) {
      stream[at] = 'y';
      EXPECT_THROW(parse(stream, 70'000, body_bytes), Malformed) << at;
      stream[at] = 'x';
    }
  }
}

TEST(Frame, RefusesAnotherJobAndAnOversizedBodyFromTheHeaderAlone) {
  const Message message = {Bytes::copy_of(std::string(200, 'x'))};
  EXPECT_THROW(parse(stream_of(message, job + 1).substr(0, sizeof(FrameHeader)), 64), Malformed);
  EXPECT_THROW(parse(stream_of(message).substr(0, sizeof(FrameHeader)), 64, 100), Malformed);
}

}  // namespace
}  // namespace bw
