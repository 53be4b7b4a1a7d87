#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/tcp.h>

#include <asio/post.hpp>

#include "runtime/net/dialer.hpp"
#include "runtime/net/listener.hpp"

namespace bw {
namespace {

Secret new_secret() {
  const fs::path file = fs::temp_directory_path() / ("secret-" + std::to_string(random_number()));
  Secret::create(file);
  const Secret secret = Secret::load(file, "test");
  fs::remove(file);
  return secret;
}

// 0 where the kernel has no such bound.
int longest_timeout_ms(int socket) {
  constexpr int option = 44;  // TCP_RTO_MAX_MS
  int milliseconds = 0;
  socklen_t size = sizeof milliseconds;
  getsockopt(socket, IPPROTO_TCP, option, &milliseconds, &size);
  return milliseconds;
}

int socket_connected_to(const Endpoint& wanted) {
  for (const auto& open : fs::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(open.path().filename());
    Endpoint peer;
    socklen_t size = peer.capacity();
    if (getpeername(socket, peer.data(), &size) != 0) continue;
    peer.resize(size);
    if (peer == wanted) return socket;
  }
  return -1;
}

// The two ends have an io_context each, so that either can be kept busy.
class Connection : public testing::Test {
 protected:
  void listen() {
    listener_.emplace(their_io_, secret_, "worker", std::move(listening_),
                      [this](const Bytes& body) { received_.push_back(from_bytes<Bytes>(body)); });
  }

  void dial(const Secret& secret, const std::string& name) {
    dialer_ = Dialer::dial(our_io_, secret, gauge_, {endpoint_, name, 1, 500ms, 500ms},
                           [this](std::string_view why) { broken_ = why; });
    dialer_->send(make_frame(secret.job(), Bytes::copy_of("first")));
  }

  void run_until_received(std::size_t count) {
    const auto deadline = Clock::now() + 60s;
    while (received_.size() < count && !broken_ && Clock::now() < deadline) {
      for (asio::io_context* io : {&our_io_, &their_io_}) {
        io->restart();
        io->run_for(1ms);
      }
    }
  }

  Secret secret_ = new_secret();
  Secret other_secret_ = new_secret();
  CrowdingGauge gauge_{};
  asio::io_context our_io_, their_io_;
  Fd listening_ = listen_on("127.0.0.1", {});
  Endpoint endpoint_ = bound_endpoint(listening_.get());
  std::optional<Listener> listener_;
  std::shared_ptr<Dialer> dialer_;
  std::vector<Bytes> received_;
  std::optional<std::string> broken_;
};

TEST_F(Connection, WaitsForABusyPeerBeforeTheGreetingAndWithAFullWindow) {
  dial(secret_, "worker");
  our_io_.run_for(1500ms);
  listen();
  run_until_received(1);
  const Bytes large = Bytes::copy_of(std::string(40 << 20, 'x'));
  dialer_->send(make_frame(secret_.job(), large));
  our_io_.run_for(4s);
  EXPECT_GT(dialer_->queued_bytes(), 0);
  run_until_received(2);
  EXPECT_EQ(broken_, std::nullopt);
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), large}));
}

TEST_F(Connection, BacksOffForTwoSecondsAtMost) {
  if (longest_timeout_ms(listening_.get()) == 0) GTEST_SKIP() << "needs Linux 6.15";
  dial(secret_, "worker");
  int bounded = 0;
  for (const auto& open : fs::directory_iterator("/proc/self/fd")) {
    bounded += longest_timeout_ms(std::stoi(open.path().filename())) == 2000 ? 1 : 0;
  }
  EXPECT_EQ(bounded, 1);
}

// A lag makes a stream patient enough to outlive a cut. It must not then lie idle for as long
// again.
TEST_F(Connection, IsStillTryingOftenWhenALongCutHeals) {
  if (longest_timeout_ms(listening_.get()) == 0) GTEST_SKIP() << "needs Linux 6.15";
  gauge_.allow_for({.lag_ms = 20'000});
  listen();
  dial(secret_, "worker");
  run_until_received(1);

  const int sender = socket_connected_to(endpoint_);
  const int receiver = socket_connected_to(bound_endpoint(sender));
  sock_filter drop = BPF_STMT(BPF_RET, 0);
  const sock_fprog drop_all{1, &drop};
  ASSERT_EQ(setsockopt(receiver, SOL_SOCKET, SO_ATTACH_FILTER, &drop_all, sizeof drop_all), 0);
  dialer_->send(make_frame(secret_.job(), Bytes::copy_of("second")));
  tcp_info info{};
  while (info.tcpi_backoff < 4) {  // doublings, which would make 200 ms into more than 3 s
    our_io_.run_for(50ms);
    socklen_t size = sizeof info;
    ASSERT_EQ(getsockopt(sender, IPPROTO_TCP, TCP_INFO, &info, &size), 0);
  }
  EXPECT_LE(std::chrono::microseconds(info.tcpi_rto), 2s);

  setsockopt(receiver, SOL_SOCKET, SO_DETACH_FILTER, &receiver, sizeof receiver);
  run_until_received(2);
  EXPECT_EQ(received_.size(), 2);
}

TEST_F(Connection, ALargeFrameKeepsItsPlaceAndLetsOtherWorkRunMeanwhile) {
  listen();
  dial(secret_, "worker");
  run_until_received(1);
  const Bytes large = Bytes::copy_of(std::string(5 * segment_bytes, 'x'));
  dialer_->send(make_frame(secret_.job(), large));
  dialer_->send(make_frame(secret_.job(), Bytes::copy_of("last")));
  std::uint64_t unwritten_at_heartbeat = 0;
  asio::post(our_io_, [&] { unwritten_at_heartbeat = dialer_->queued_bytes(); });
  run_until_received(3);
  EXPECT_GT(unwritten_at_heartbeat, large.size());
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), large, Bytes::copy_of("last")}));
}

TEST_F(Connection, AThrottledOneHandsTheKernelLittleAndLosesNothing) {
  listen();
  dial(secret_, "worker");
  dialer_->throttle(true);  // before it is open
  run_until_received(1);
  const Bytes large = Bytes::copy_of(std::string(900 << 10, 'x'));
  dialer_->send(make_frame(secret_.job(), large));
  our_io_.run_for(50ms);
  EXPECT_GT(dialer_->queued_bytes(), large.size() / 2);
  dialer_->throttle(false);
  run_until_received(2);
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), large}));
}

TEST_F(Connection, DialsAgainInSilenceIfItsGreetingIsDropped) {
  dial(secret_, "worker");
  while (!Fd(accept(listening_.get(), nullptr, nullptr))) our_io_.run_for(1ms);
  listen();
  run_until_received(1);
  EXPECT_EQ(broken_, std::nullopt);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(Connection, AnotherSecretGetsNothingThrough) {
  listen();
  dial(other_secret_, "worker");
  run_until_received(1);
  EXPECT_EQ(broken_, "someone else answered");
  EXPECT_TRUE(received_.empty());
}

TEST_F(Connection, AReusedPortGetsNothingMeantForItsFormerOwner) {
  listen();
  dial(secret_, "an earlier worker");
  run_until_received(1);
  EXPECT_EQ(broken_, "someone else answered");
  EXPECT_TRUE(received_.empty());
}

TEST_F(Connection, BreaksWhenNobodyListens) {
  listening_ = Fd();
  dial(secret_, "worker");
  run_until_received(1);
  EXPECT_TRUE(broken_);
}

TEST_F(Connection, BreaksWhenAFrameIsDamaged) {
  listen();
  dial(secret_, "worker");
  const Frame frame = make_frame(secret_.job(), Bytes::copy_of("second"));
  const Bytes last = Frame(frame).take_pieces().back();  // the same memory
  last.data()[last.size() - 1] ^= std::byte{1};
  dialer_->send(frame);
  run_until_received(2);
  EXPECT_TRUE(broken_);
  EXPECT_EQ(received_.size(), 1);
}

}  // namespace
}  // namespace bw
