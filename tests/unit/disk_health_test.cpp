#include "protocol/node/disk_health.hpp"

#include "coordinator/coordinator_rig.hpp"

namespace bw {
namespace {

struct ProbedDisk : RecordingNodeHost, Store {
  std::uint64_t random() override { return 1; }
  void put(Blob, std::function<void(bool)> done) override { done(takes_writes); }
  void sync(std::function<void(bool)> done) override { done(takes_syncs); }
  void get(Hash, std::function<void(std::optional<Blob>)> done) override {
    done(reads ? std::optional(Blob()) : std::nullopt);
  }
  void lacking(std::vector<Hash>, std::function<void(std::vector<Hash>)>) override { std::abort(); }
  void set_mark(const SaveMark&) override { std::abort(); }
  void sync_mark(std::function<void()>) override { std::abort(); }
  void keep_only(std::vector<Hash>) override { std::abort(); }

  bool takes_writes = true;
  bool takes_syncs = true;
  bool reads = true;
};

TEST(DiskHealth, TrustsAFailedDiskAgainOnlyOnceAProbeHasBeenWrittenSyncedAndRead) {
  for (const auto& [writes, syncs, reads] : {std::tuple{true, true, true},
                                             {false, true, true},
                                             {true, false, true},
                                             {true, true, false}}) {
    const TestCluster cluster;
    ProbedDisk disk;
    NodeContext context{cluster.context.plan, {}, {}, disk};
    int probes = 0;
    DiskHealth health(context, disk, [&] { ++probes; });
    const auto tick_after = [&](Duration wait) {
      context.host_time += wait;
      health.tick();
    };

    health.on_write_failed();
    health.on_write_failed();
    EXPECT_THAT(disk.events, testing::ElementsAre(Event::store_failing));
    tick_after(Timeouts::disk_retry / 2);
    EXPECT_FALSE(health.is_writable());

    disk.takes_writes = writes;
    disk.takes_syncs = syncs;
    disk.reads = reads;
    tick_after(Timeouts::disk_retry / 2);
    EXPECT_EQ(health.is_writable(), writes && syncs && reads);
    EXPECT_EQ(health.failed_syncs(), syncs ? 0 : 1);
    tick_after(Timeouts::disk_retry);
    EXPECT_EQ(probes, writes && syncs && reads ? 1 : 2);
  }
}

}  // namespace
}  // namespace bw
