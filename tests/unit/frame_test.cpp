#include "transport/frame.hpp"

#include <gtest/gtest.h>

#include <random>

#include "unit/transport_rig.hpp"

namespace bw {
namespace {

using Message = std::vector<Bytes>;

// In reads of at most `read_bytes`, of which every other one goes straight into the body.
std::vector<Message> parse(std::string_view stream, std::size_t read_bytes,
                           std::uint64_t max_body_bytes = 1 << 20) {
  FrameParser parser(max_body_bytes);
  std::vector<Message> messages;
  const auto keep = [&](const Bytes& body) { messages.push_back(from_bytes<Message>(body)); };
  while (!stream.empty()) {
    const std::string_view read = stream.substr(0, read_bytes);
    parser.feed(bytes_of(read), keep);
    stream.remove_prefix(read.size());
    const std::span<std::byte> room = parser.rest_of_body();
    if (room.empty()) continue;
    const std::size_t count =
        stream.copy(reinterpret_cast<char*>(room.data()), std::min(room.size(), read_bytes));
    parser.filled(count, keep);
    stream.remove_prefix(count);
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
  for (const std::size_t read_bytes : {1, 7, 8, 9, 31, 32, 33, 5000, 1 << 20}) {
    EXPECT_EQ(parse(stream, read_bytes), messages) << read_bytes;
  }
}

TEST(Frame, RefersToLargeBytesWithoutCopying) {
  const Bytes large = Bytes::copy_of(std::string(100000, 'x'));
  const std::vector<Bytes> buffers = make_frame(Message{large}).take_buffers();
  EXPECT_EQ(std::ranges::count(buffers, large.data(), &Bytes::data), 1);
}

TEST(Frame, RefusesAnOversizedBodyFromItsLengthAlone) {
  const Message message = {Bytes::copy_of(std::string(200, 'x'))};
  EXPECT_THROW(parse(stream_of(message).substr(0, sizeof(FrameLength)), 64, 100), Malformed);
}

}  // namespace
}  // namespace bw
