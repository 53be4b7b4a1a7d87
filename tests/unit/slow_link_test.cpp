// A blob that takes long to cross a link is neither asked for nor sent a second time.

#include "coordinator/coordinator_rig.hpp"
#include "protocol/node/transfer.hpp"
#include "runtime/machine/node_connection.hpp"

namespace bw {
namespace {

struct HostWithSender : RecordingNodeHost {
  std::optional<Duration> time_since_part_from(const Address& node) override {
    return node.host == sender ? std::optional<Duration>(100ms) : std::nullopt;
  }
  std::string sender = "m1";
};

TEST(SlowLink, ARequestIsRepeatedOnlyOnceItsSourceHasStoppedSending) {
  HostWithSender host;
  const TestCluster cluster;
  NodeContext context{cluster.context.plan, {}, TestCluster::node(0), host};
  Transfer transfer(context, nullptr);
  transfer.want(Hash{1, 1}, 3 << 20);
  transfer.set_sources({TestCluster::node(1).address});
  for (; context.now < 1min; context.now += 1s) transfer.tick();
  EXPECT_EQ(host.sent["m1"].size(), 1);

  host.sender = "m2";
  for (; context.now < 62s; context.now += 1s) transfer.tick();
  EXPECT_EQ(host.sent["m1"].size(), 2);
}

TEST(SlowLink, ASourceThatTricklesDoesNotKeepAnotherFromBeingAsked) {
  HostWithSender host;
  const TestCluster cluster;
  NodeContext context{cluster.context.plan, {}, TestCluster::node(0), host};
  Transfer transfer(context, nullptr);
  transfer.want(Hash{1, 1}, 3 << 20);
  transfer.set_sources({TestCluster::node(1).address, TestCluster::node(2).address});
  for (; context.now < 3s; context.now += 1s) transfer.tick();
  EXPECT_EQ(host.sent["m1"].size(), 1);
  EXPECT_EQ(host.sent["m2"].size(), 1);
}

TEST(SlowLink, ABlobIsQueuedAgainOnlyOnceItHasLeftTheQueue) {
  struct Queue : Connection {
    void send(Frame frame, Flush /*when*/) override { bytes += frame.bytes(); }
    std::uint64_t queued_bytes() const override { return bytes; }
    std::uint64_t bytes = 0;
  };
  auto owned = std::make_unique<Queue>();
  Queue& queue = *owned;
  NodeConnection connection(std::move(owned));
  const auto give = [&](std::uint64_t name) {
    const NodeMessage message = BlobGiven{Hash{name, name}, to_bytes(std::string(1000, 'x'))};
    const std::uint64_t before = queue.bytes;
    connection.send(message, make_frame(message));
    return queue.bytes - before;
  };
  const std::uint64_t first = give(1);
  EXPECT_GT(give(2), 0);
  queue.bytes -= first - 1;
  EXPECT_EQ(give(1), 0);
  queue.bytes -= 1;
  EXPECT_EQ(give(1), first);
  EXPECT_EQ(give(2), 0);
}

}  // namespace
}  // namespace bw
