#include "protocol/segments/value_exchange.hpp"

#include "coordinator/coordinator_rig.hpp"

namespace bw {
namespace {

// m0 wants a seam of m1. Its requests arrive at once, and the answers stay queued until `receive`.
struct OneSeam : testing::Test {
  OneSeam() {
    asker.on_view(cluster.view);
    giver.on_view(cluster.view);
  }

  void pass(Duration time) {
    for (const Time end = cluster.context.now + time; cluster.context.now < end;
         cluster.context.now += 100ms) {
      asker.want({{name, MachineId(1)}});
      for (const NodeMessage& message : std::exchange(cluster.host.sent["m1"], {}))
        giver.on_wanted(std::get<ValuesWanted>(message));
    }
  }

  // Returns how many copies of the seam have come.
  std::size_t receive() {
    std::size_t copies = 0;
    for (const NodeMessage& message : std::exchange(cluster.host.sent["m0"], {})) {
      copies += std::get<ValuesGiven>(message).values.size();
      asker.on_given(std::get<ValuesGiven>(message));
    }
    return copies;
  }

  TestCluster cluster;
  const ValueName name{.end = 7};
  const SlideValue seam{to_bytes(1)};
  ValueExchange asker{cluster.context, [](const ValueName&) { return nullptr; }};
  ValueExchange giver{cluster.context, [this](const ValueName&) { return &seam; }};
};

TEST_F(OneSeam, IsNotSentAgainWhileItWaitsOnASlowLink) {
  pass(1min);
  EXPECT_EQ(receive(), 1U);
  pass(10s);
  EXPECT_EQ(receive(), 0U);
  EXPECT_NE(asker.fetched(name), nullptr);
}

TEST_F(OneSeam, IsSentAgainIfItWasLost) {
  pass(100ms);
  cluster.host.sent.clear();
  pass(Timeouts::min_transfer_timeout);
  receive();
  pass(100ms);
  receive();
  EXPECT_NE(asker.fetched(name), nullptr);
}

}  // namespace
}  // namespace bw
