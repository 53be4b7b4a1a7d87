#include "worker_rig.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

class Metering : public WorkerRig {
 protected:
  // Block 0 takes 40 ms and the others 20 ms each, but block `slow` takes 100 ms more.
  void iterate(int slow = -1) {
    for (int id = 0; id < 4; ++id) {
      const Duration spent = (id == 0 ? 40ms : 20ms) + (id == slow ? 100ms : 0ms);
      load_meter.begin_iteration(block(id));
      LoadMeter::charge(block(id), spent);
      host.time += spent;
    }
  }
};

TEST_F(Metering, OneSlowIterationDoesNotCount) {
  for (int i = 0; i < 3; ++i) iterate(i == 1 ? 2 : -1);
  EXPECT_FALSE(load_meter.load());
  iterate();
  EXPECT_NEAR(load_meter.load().value().total_seconds, 0.1, 1e-4);
  EXPECT_NEAR(load_meter.load().value().heaviest_block_seconds, 0.04, 1e-4);
  load_meter.on_other_blocks();
  EXPECT_FALSE(load_meter.load());
}

TEST_F(Metering, ADelayThatStrikesAnotherBlockEachTimeIsSharedAmongThem) {
  for (int i = 0; i < 10; ++i) iterate(i % 4);
  EXPECT_NEAR(load_meter.load().value().total_seconds, 0.2, 1e-4);
  EXPECT_NEAR(load_meter.block_costs().at(0).seconds, 0.08, 1e-4);
}

}  // namespace
}  // namespace bw
