#include "transport/channel.hpp"

#include <gtest/gtest.h>
#include <sys/ioctl.h>

#include "unit/transport_rig.hpp"

namespace bw {
namespace {

// A socket with a huge buffer stands in for a sender that keeps up with the reader.
TEST(Channel, ReadsALargeFrameATurnAtATime) {
  const auto [sender, receiver] = socket_pair(SOCK_STREAM);
  const int buffer_bytes = 16 * Channel::turn_bytes;
  if (setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(int)) != 0) {
    GTEST_SKIP() << "needs root";
  }
  const Bytes large = Bytes::copy_of(std::string(8 * Channel::turn_bytes, 'x'));
  const std::string stream = stream_of(large);
  ASSERT_EQ(send(sender.get(), stream.data(), stream.size(), 0), stream.size());

  asio::io_context io;
  std::optional<Bytes> received;
  const auto channel = std::make_shared<Channel>(io);
  channel->open(adopt(io, Fd(dup(receiver.get()))),
                {[&](const Bytes& body) { received = from_bytes<Bytes>(body); }, nullptr});
  for (int unread = static_cast<int>(stream.size()); !received;) {
    const int before = unread;
    io.run_one();
    ioctl(receiver.get(), FIONREAD, &unread);
    EXPECT_LE(before - unread, 2 * Channel::turn_bytes);
  }
  EXPECT_TRUE(received == large);
}

}  // namespace
}  // namespace bw
