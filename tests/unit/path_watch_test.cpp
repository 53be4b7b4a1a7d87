#include "transport/tcp/path_watch.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

// A packet has just been sent at each poll. Returns how many polls it takes to call that a
// partition.
std::optional<int> polls_until_unreachable(Duration poll_interval, bool is_each_acknowledged) {
  CongestionGauge gauge;
  PathWatch watch(tcp_endpoint("127.0.0.1", 1), gauge);
  for (int poll = 1; poll <= 100; ++poll) {
    tcp_info info{};
    info.tcpi_state = TCP_ESTABLISHED;
    info.tcpi_unacked = 1;
    // The kernel counts in ticks of its own, which may hide a short round trip.
    info.tcpi_last_ack_recv = poll_interval * (is_each_acknowledged ? 1 : poll) / 1ms;
    if (watch.classify(-1, info, 1h + poll_interval * poll, 3s) == PathWatch::Path::unreachable)
      return poll;
  }
  return std::nullopt;
}

TEST(PathWatch, ASenderThatLooksJustAfterEachSendSeesNoPartitionUnlessThereIsOne) {
  for (const Duration poll_interval : {250ms, 270ms, 2000ms}) {
    EXPECT_EQ(polls_until_unreachable(poll_interval, true), std::nullopt);
    EXPECT_EQ(polls_until_unreachable(poll_interval, false), 12);
  }
}

TEST(PathWatch, APacketAfterALongSilenceIsGivenLonger) {
  const auto polls_after = [](Duration idle) {
    CongestionGauge gauge;
    PathWatch watch(tcp_endpoint("127.0.0.1", 1), gauge, /*cold_timeout=*/9s);
    for (int poll = 1;; ++poll) {
      tcp_info info{};
      info.tcpi_state = TCP_ESTABLISHED;
      info.tcpi_unacked = 1;
      info.tcpi_last_ack_recv = (idle + 250ms * poll) / 1ms;
      if (watch.classify(-1, info, 1h + 250ms * poll, 3s) == PathWatch::Path::unreachable)
        return poll;
    }
  };
  EXPECT_EQ(polls_after(10s), 12);
  EXPECT_EQ(polls_after(30s), 36);
}

TEST(PathWatch, AStreamThatLosesPacketsIsGivenLongerWhileNewConnectionsGetThrough) {
  const auto polls_if_listener_goes_at = [](int last_poll) {
    CongestionGauge gauge;
    Fd listener = listen_on("127.0.0.1", {});
    PathWatch watch(bound_endpoint(listener.get()), gauge);
    for (int poll = 1;; ++poll) {
      if (poll == last_poll) listener = Fd();
      tcp_info info{};
      info.tcpi_state = TCP_ESTABLISHED;
      info.tcpi_unacked = 1;
      info.tcpi_last_ack_recv = 250 * poll;
      if (watch.classify(-1, info, 1h + 250ms * poll, 3s) == PathWatch::Path::unreachable)
        return poll;
    }
  };
  EXPECT_EQ(polls_if_listener_goes_at(100), 30);
  EXPECT_EQ(polls_if_listener_goes_at(5), 12);
}

TEST(PathWatch, ASlowHandshakeIsNoCongestion) {
  CongestionGauge gauge;
  PathWatch watch(tcp_endpoint("127.0.0.1", 1), gauge);
  for (int poll = 1; poll <= 13; ++poll) {
    tcp_info info{};
    info.tcpi_state = poll < 13 ? TCP_SYN_SENT : TCP_ESTABLISHED;
    info.tcpi_unacked = 1;
    info.tcpi_rtt = poll < 13 ? 0 : 3'000'000;
    watch.classify(-1, info, 1h + 250ms * poll, 1min);
  }
  EXPECT_LE(gauge.worst().rtt(), Timeouts::tolerable_rtt);
}

}  // namespace
}  // namespace bw
