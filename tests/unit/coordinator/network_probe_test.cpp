#include "coordinator_rig.hpp"

namespace bw {
namespace {

// Takes the pings that have been sent since the last call.
std::vector<Ping> take_pings(TestCluster& c) {
  std::vector<Ping> pings;
  for (const auto& [machine, messages] : std::exchange(c.host.sent, {})) {
    EXPECT_NE(machine, "m0") << "the coordinator pings itself";
    for (const NodeMessage& message : messages) pings.push_back(std::get<Ping>(message));
  }
  return pings;
}

TEST(NetworkProbe, SendsOneBatchAtATimeAndIgnoresPongsOfOthers) {
  TestCluster c;
  NetworkProbe probe(c.context);
  probe.advance(*c.view);
  const std::vector<Ping> first = take_pings(c);
  ASSERT_EQ(first.size(), 1);
  probe.advance(*c.view);
  EXPECT_TRUE(take_pings(c).empty());
  EXPECT_TRUE(probe.on_pong(NetworkProbe::answer(first[0])));

  probe.advance(*c.view);
  const std::vector<Ping> second = take_pings(c);
  ASSERT_EQ(second.size(), 3);
  EXPECT_FALSE(probe.on_pong(NetworkProbe::answer(first[0])));
  EXPECT_FALSE(probe.on_pong(NetworkProbe::answer(second[0])));
  EXPECT_FALSE(probe.on_pong(NetworkProbe::answer(second[1])));
  EXPECT_TRUE(probe.on_pong(NetworkProbe::answer(second[2])));
}

TEST(NetworkProbe, ComesToAnEstimateEvenIfNoPingIsAnswered) {
  TestCluster c;
  NetworkProbe probe(c.context);
  EXPECT_FALSE(probe.network_for(8, *c.view));
  for (int batch = 0; batch < 100; ++batch) {
    c.host.time += 2 * Timeouts::tolerable_rtt;
    probe.advance(*c.view);
  }
  EXPECT_TRUE(probe.network_for(8, *c.view));
}

}  // namespace
}  // namespace bw
