#include "protocol/worker/router.hpp"

#include "worker_rig.hpp"

namespace bw {
namespace {

class Routing : public WorkerRig {
 protected:
  Routing() { load_all(); }

  void post(std::vector<Envelope> envelopes) { router.post(envelopes); }
  void receive(int epoch, Envelope envelope) {
    EnvelopeBatch batch;
    batch.add(std::move(envelope));
    router.on_message({Epoch(epoch), {MachineId(1), 0}, batch});
  }
  std::size_t delivered_to(int id) const { return block(id).mailbox.current().size(); }

  Router router{env, blocks, scheduler, execution};
};

TEST_F(Routing, LocalEnvelopesAreDeliveredAtOnceAndOthersShareOneBatch) {
  post({envelope_of(1, 0, 1), envelope_of(1, 0, 4), envelope_of(1, 0, 5)});
  EXPECT_EQ(delivered_to(1), 1U);
  EXPECT_TRUE(host.to_peers.empty());
  router.send_batches();
  ASSERT_EQ(host.to_peers.size(), 1U);
  EXPECT_EQ(std::get<EnvelopeBatch>(host.to_peers[0].body).open().size(), 2U);
}

TEST_F(Routing, ABlockIsWokenByItsLastEnvelope) {
  block(0).phase = LocalBlock::Phase::sent;
  block(0).expected = 2;
  receive(1, envelope_of(1, 4, 0));
  receive(1, envelope_of(2, 4, 0));
  EXPECT_TRUE(scheduler.idle());
  receive(1, envelope_of(1, 5, 0));
  EXPECT_EQ(scheduler.next(), &block(0));
}

TEST_F(Routing, AnEarlyMessageWaitsForItsEpochAndAStaleOneIsDropped) {
  receive(2, envelope_of(1, 4, 0));
  EXPECT_EQ(delivered_to(0), 0U);
  set_view(Epoch(2), MachineId(2));
  router.deliver_early_messages();
  receive(1, envelope_of(1, 5, 0));
  EXPECT_EQ(delivered_to(0), 1U);
}

TEST_F(Routing, AReplayResendsTheLogAndDeliversNothingTwice) {
  post({envelope_of(1, 0, 4)});
  router.send_batches();
  receive(1, envelope_of(1, 4, 0));
  router.on_broken(IncarnationId(2));
  EXPECT_EQ(router.unreachable().size(), 1U);

  router.disconnect_evicted(*view_with(Epoch(2), MachineId(2)));
  set_view(Epoch(2), MachineId(2));
  router.begin_replay(Epoch(1));
  EXPECT_EQ(host.hung_up, std::vector{IncarnationId(2)});
  EXPECT_TRUE(router.unreachable().empty());
  ASSERT_EQ(host.to_peers.size(), 2U);
  EXPECT_EQ(host.to_peers[1].epoch, Epoch(2));
  EXPECT_FALSE(execution->is_verified());

  receive(2, envelope_of(1, 4, 0));
  EXPECT_TRUE(execution->is_verified());
  EXPECT_EQ(delivered_to(0), 1U);
}

}  // namespace
}  // namespace bw
