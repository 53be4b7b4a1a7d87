// A node must send heartbeats while a frame of gigabytes passes between it and a worker.

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "runtime/system.hpp"
#include "transport/channel.hpp"

namespace bw {
namespace {

constexpr std::size_t frame_bytes = 256 << 20;
// A turn may end with one more call of the largest size, and the socket holds some more.
constexpr std::size_t max_bytes_in_a_turn = 6 * Channel::turn_bytes;

// The other end is a thread that does nothing else, and works from one small buffer. So it is the
// quicker, and the kernel never has a reason to end a call.
class LargeFrame : public testing::Test {
 protected:
  LargeFrame() {
    auto [ours, theirs] = socket_pair(SOCK_STREAM);
    widen_send_buffer(ours.get());
    widen_send_buffer(theirs.get());
    fcntl(theirs.get(), F_SETFL, 0);
    theirs_ = std::move(theirs);
    channel_->open(adopt(io_, std::move(ours)),
                   {[this](const Bytes&) { received_ = true; }, [](std::string_view) {}});
  }

  std::jthread move_bytes(auto call) {
    return std::jthread([this, call] {
      std::vector<char> buffer(1 << 20);
      for (ssize_t count = 1; count > 0 && moved_ < frame_bytes; moved_ += count) {
        count = call(theirs_.get(), buffer.data(), std::min(buffer.size(), frame_bytes - moved_));
      }
    });
  }

  asio::io_context io_;
  std::shared_ptr<Channel> channel_ = std::make_shared<Channel>(io_);
  Fd theirs_;
  std::atomic<std::size_t> moved_ = 0;
  bool received_ = false;
};

TEST_F(LargeFrame, IsReadInShortTurns) {
  const FrameLength length = frame_bytes;
  ASSERT_EQ(write(theirs_.get(), &length, sizeof length), sizeof length);
  const std::jthread writer = move_bytes(write);
  std::size_t longest = 0;
  while (!received_) {
    const std::size_t before = moved_;
    io_.run_one();
    longest = std::max(longest, moved_ - before);
  }
  EXPECT_LE(longest, max_bytes_in_a_turn);
}

TEST_F(LargeFrame, IsWrittenInShortTurns) {
  const Bytes body(frame_bytes);
  const std::jthread reader = move_bytes(read);
  channel_->send(make_frame(body), Flush::batched);
  EXPECT_GE(channel_->queued_bytes() + max_bytes_in_a_turn, frame_bytes);
  while (channel_->queued_bytes() > max_bytes_in_a_turn) {
    const std::size_t before = channel_->queued_bytes();
    io_.run_one();
    EXPECT_LE(before - channel_->queued_bytes(), max_bytes_in_a_turn);
  }
  while (channel_->queued_bytes() > 0) io_.run_one();
}

}  // namespace
}  // namespace bw
