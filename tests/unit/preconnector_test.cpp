#include "protocol/worker/preconnector.hpp"

#include "worker_rig.hpp"

namespace bw {
namespace {

struct DialingHost : RecordingHost {
  void send(const Member& machine, std::uint16_t /*slot*/, PeerMessage message) override {
    EXPECT_TRUE(std::get<EnvelopeBatch>(message.body).open().empty());
    dialed.push_back(machine.worker_group.incarnation.value);
  }
  std::vector<std::uint64_t> dialed;
};

// The machines that the worker of block 0 connects to, where machine i has block i, and each step
// of the plan links block 0 to one of `partners`.
std::vector<std::uint64_t> dialed(std::uint32_t machines, const std::vector<int>& partners) {
  Job<int> job(RunOptions{}, Grid{.blocks = machines});
  job.load([](const Block&) { return 0; }, Rereadable{});
  for (const int partner : partners) {
    const Links links(machines, [&](BlockId from) {
      return std::vector(from == BlockId(partner) ? 1 : 0, BlockId(0));
    });
    job.exchange<int>(
        links, [](int&, Outbox<int>&) {}, [](int&, Inbox<int>&) {});
  }
  const auto view = std::make_shared<View>();
  for (std::uint32_t i = 0; i < machines; ++i) {
    view->members.emplace_back().worker_group.incarnation = IncarnationId(i);
    view->placement.ranges.push_back({{BlockId(i), BlockId(i + 1)}, {MachineId(i), 0}, Epoch(1)});
  }
  DialingHost host;
  const Settings settings;
  const WorkerEnvironment env{
      detail::plan_of(job), settings, host, BlockOrder(detail::plan_of(job)), {}, view};
  BlockTable blocks(env.plan);
  blocks.on_epoch(view->placement, env.self, Epoch(), Round(1), LocalBlock::Phase::unloaded);

  Preconnector preconnector(env, blocks);
  preconnector.on_epoch();
  while (const std::optional<Time> next = preconnector.connect()) {
    const std::size_t count = host.dialed.size();
    preconnector.connect();
    EXPECT_EQ(host.dialed.size(), count) << "it did not wait";
    host.time = *next;
  }
  return host.dialed;
}

TEST(Preconnector, ConnectsToEachPartnerOnceInThePlansOrder) {
  EXPECT_EQ(dialed(16, {9, 0, 3, 9, 15}), (std::vector<std::uint64_t>{9, 3, 15}));
}

TEST(Preconnector, LeavesSmallJobsAlone) { EXPECT_TRUE(dialed(15, {9, 3}).empty()); }

}  // namespace
}  // namespace bw
