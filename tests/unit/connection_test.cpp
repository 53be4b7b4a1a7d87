#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/tcp.h>

#include <asio/post.hpp>

#include "transport/tcp/dialer.hpp"
#include "transport/tcp/tcp_transport.hpp"
#include "unit/transport_rig.hpp"

namespace bw {
namespace {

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
class Tcp : public testing::Test {
 protected:
  void listen() {
    listener_.emplace(their_io_, secret_, gauge_, "worker", std::move(listening_),
                      [this](const Bytes& body) { received_.push_back(from_bytes<Bytes>(body)); });
  }

  void dial(const Secret& secret, const std::string& name, Duration idle_before_padding = {}) {
    dialer_ = Dialer::dial(
        our_io_, secret, gauge_, {endpoint_, name, 500ms, 500ms, false, {}, idle_before_padding},
        [this] {
          return Caller{"us", 1, ++attempts_};
        },
        [this](std::string_view why) { broken_ = why; });
    dialer_->send(make_frame(Bytes::copy_of("first")));
  }

  // Later dials reach the listener through a stranger's port.
  Relay& put_relay_between() {
    relay_.emplace(endpoint_);
    endpoint_ = relay_->endpoint();
    return *relay_;
  }

  void run_until(const std::function<bool()>& condition) {
    const auto deadline = Clock::now() + 60s;
    while (!condition() && Clock::now() < deadline) {
      for (asio::io_context* io : {&our_io_, &their_io_}) {
        io->restart();
        io->run_for(1ms);
      }
      if (relay_) relay_->pass_on();
    }
  }

  void run_until_received(std::size_t count) {
    run_until([&] { return received_.size() >= count || broken_; });
  }

  Secret secret_ = new_secret();
  Secret other_secret_ = new_secret();
  CongestionGauge gauge_{};
  asio::io_context our_io_, their_io_;
  Fd listening_ = listen_on("127.0.0.1", {});
  Endpoint endpoint_ = bound_endpoint(listening_.get());
  std::optional<TcpTransport> listener_;
  std::uint64_t attempts_ = 0;
  std::shared_ptr<Dialer> dialer_;
  std::optional<Relay> relay_;
  std::vector<Bytes> received_;
  std::optional<std::string> broken_;
};

TEST_F(Tcp, WaitsForABusyPeerBeforeTheHandshakeAndWithAFullWindow) {
  dial(secret_, "worker");
  our_io_.run_for(1500ms);
  listen();
  run_until_received(1);
  const Bytes large = Bytes::copy_of(std::string(40 << 20, 'x'));
  dialer_->send(make_frame(large));
  our_io_.run_for(4s);
  EXPECT_GT(dialer_->queued_bytes(), 0);
  run_until_received(2);
  EXPECT_EQ(broken_, std::nullopt);
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), large}));
}

TEST_F(Tcp, BacksOffForTwoSecondsAtMost) {
  if (longest_timeout_ms(listening_.get()) == 0) GTEST_SKIP() << "needs Linux 6.15";
  dial(secret_, "worker");
  int bounded = 0;
  for (const auto& open : fs::directory_iterator("/proc/self/fd")) {
    bounded += longest_timeout_ms(std::stoi(open.path().filename())) == 2000 ? 1 : 0;
  }
  EXPECT_EQ(bounded, 1);
}

// Congestion lengthens the timeout of a stream enough for it to outlive a partition. It must not
// then lie idle for as long again.
TEST_F(Tcp, IsStillTryingOftenWhenALongPartitionHeals) {
  if (longest_timeout_ms(listening_.get()) == 0) GTEST_SKIP() << "needs Linux 6.15";
  gauge_.allow_for({.rtt_ms = 20'000});
  listen();
  dial(secret_, "worker");
  run_until_received(1);

  const int sender = socket_connected_to(endpoint_);
  const int receiver = socket_connected_to(bound_endpoint(sender));
  sock_filter drop = BPF_STMT(BPF_RET, 0);
  const sock_fprog drop_all{1, &drop};
  ASSERT_EQ(setsockopt(receiver, SOL_SOCKET, SO_ATTACH_FILTER, &drop_all, sizeof drop_all), 0);
  dialer_->send(make_frame(Bytes::copy_of("second")));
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

TEST_F(Tcp, ALargeFrameKeepsItsPlaceAndLetsOtherWorkRunMeanwhile) {
  listen();
  dial(secret_, "worker");
  run_until_received(1);
  const Bytes large = Bytes::copy_of(std::string(10 * Channel::turn_bytes, 'x'));
  dialer_->send(make_frame(large));
  dialer_->send(make_frame(Bytes::copy_of("last")));
  std::uint64_t unwritten_at_heartbeat = 0;
  asio::post(our_io_, [&] { unwritten_at_heartbeat = dialer_->queued_bytes(); });
  run_until_received(3);
  EXPECT_GT(unwritten_at_heartbeat, large.size() - 2 * Channel::turn_bytes);
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), large, Bytes::copy_of("last")}));
}

TEST_F(Tcp, AThrottledOneHandsTheKernelLittleAndLosesNothing) {
  listen();
  dial(secret_, "worker");
  dialer_->throttle(true);  // before it is open
  run_until_received(1);
  const Bytes large = Bytes::copy_of(std::string(900 << 10, 'x'));
  dialer_->send(make_frame(large));
  our_io_.run_for(50ms);
  EXPECT_GT(dialer_->queued_bytes(), large.size() / 2);
  dialer_->throttle(false);
  run_until_received(2);
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), large}));
}

TEST_F(Tcp, DialsAgainInSilenceIfItsHandshakeIsDropped) {
  dial(secret_, "worker");
  while (!Fd(accept(listening_.get(), nullptr, nullptr))) our_io_.run_for(1ms);
  listen();
  run_until_received(1);
  EXPECT_EQ(broken_, std::nullopt);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(Tcp, AnotherSecretGetsNothingThrough) {
  listen();
  dial(other_secret_, "worker");
  run_until_received(1);
  EXPECT_EQ(broken_, "someone else answered");
  EXPECT_TRUE(received_.empty());
}

TEST_F(Tcp, AReusedPortGetsNothingMeantForItsFormerOwner) {
  listen();
  dial(secret_, "an earlier worker");
  run_until_received(1);
  EXPECT_EQ(broken_, "someone else answered");
  EXPECT_TRUE(received_.empty());
}

TEST_F(Tcp, BreaksWhenNobodyListens) {
  listening_ = Fd();
  dial(secret_, "worker");
  run_until_received(1);
  EXPECT_TRUE(broken_);
}

TEST_F(Tcp, BreaksWhenAFrameIsDamaged) {
  Relay& relay = put_relay_between();
  listen();
  dial(secret_, "worker");
  run_until_received(1);
  relay.tamper = [](std::string& bytes) { bytes.back() ^= 1; };
  dialer_->send(make_frame(Bytes::copy_of("second")));
  run_until_received(2);
  EXPECT_TRUE(broken_);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(Tcp, ARelayThatPassedOnTheHandshakeCanNeitherReadNorWriteFrames) {
  Relay& relay = put_relay_between();
  listen();
  dial(secret_, "worker");
  run_until_received(1);
  EXPECT_EQ(relay.seen.find("first"), std::string::npos);
  relay.tamper = [](std::string& bytes) { bytes = stream_of(Bytes::copy_of("forged")); };
  dialer_->send(make_frame(Bytes::copy_of("second")));
  run_until_received(2);
  EXPECT_TRUE(broken_);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(Tcp, ASilentStrangerOnTheListenersPortDoesNotHoldTheDialer) {
  dial(secret_, "worker");
  Fd held;
  run_until(
      [&] { return static_cast<bool>(held = Fd(accept(listening_.get(), nullptr, nullptr))); });
  listen();
  run_until_received(1);
  EXPECT_EQ(broken_, std::nullopt);
  EXPECT_EQ(received_.size(), 1);
}

// The listener's io_context does not run at first, as when a worker is inside a callback.
TEST_F(Tcp, StrangersCannotFillTheQueueOfABusyListener) {
  ASSERT_EQ(::listen(listening_.get(), 64), 0);
  listen();
  for (int i = 0; i < 200; ++i) {
    const Fd stranger(socket(AF_INET, SOCK_STREAM, 0));
    const timeval long_enough{.tv_sec = 30};
    setsockopt(stranger.get(), SOL_SOCKET, SO_SNDTIMEO, &long_enough, sizeof long_enough);
    ASSERT_EQ(connect(stranger.get(), endpoint_.data(), endpoint_.size()), 0) << i;
  }
  dial(secret_, "worker");
  while (dialer_->queued_bytes() > 0 && !broken_) our_io_.run_one();
  run_until_received(1);
  EXPECT_EQ(broken_, std::nullopt);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(Tcp, AnAbandonedAttemptThatArrivesLateDoesNotReplaceItsSuccessor) {
  listen();
  attempts_ = 5;
  dial(secret_, "worker");
  run_until_received(1);
  const std::shared_ptr<Dialer> successor = dialer_;
  attempts_ = 0;
  dial(secret_, "worker");
  run_until_received(2);
  EXPECT_TRUE(std::exchange(broken_, std::nullopt));
  successor->send(make_frame(Bytes::copy_of("second")));
  run_until_received(2);
  EXPECT_TRUE(received_ == (std::vector{Bytes::copy_of("first"), Bytes::copy_of("second")}));
}

TEST_F(Tcp, PaddingIsSkippedAndShowsAFrameThatIsStuckBehindADamagedLength) {
  Relay& relay = put_relay_between();
  listen();
  dial(secret_, "worker", /*idle_before_padding=*/10ms);
  run_until([&] { return relay.seen.size() > 17 << 10; });
  dialer_->send(make_frame(Bytes::copy_of("second")));
  run_until_received(2);
  EXPECT_EQ(received_.back().text(), "second");
  bool is_damaged = false;
  relay.tamper = [&](std::string& bytes) {
    if (!std::exchange(is_damaged, true)) bytes[3] ^= 0x10;
  };
  dialer_->send(make_frame(Bytes::copy_of("third")));
  run_until([&] { return broken_.has_value(); });
  EXPECT_TRUE(broken_);
}

}  // namespace
}  // namespace bw
