#include "runtime/memory.hpp"

#include "runtime/machine/memory_gauge.hpp"
#include "storage_rig.hpp"

namespace bw::storage_rig {
namespace {

constexpr std::uint64_t mb = 1 << 20;

class Memory : public testing::Test {
 protected:
  void SetUp() override { set("proc/meminfo", "MemTotal: 1 kB\nMemAvailable: 999999999999 kB"); }

  void set(const fs::path& file, const std::string& text) const {
    fs::create_directories((root / file).parent_path());
    overwrite(root / file, text + "\n");
  }

  Scratch scratch;
  fs::path root = scratch / "root";
};

TEST_F(Memory, IsTheHostsWithoutALimit) {
  set("proc/self/cgroup", "0::/user");
  set("sys/fs/cgroup/user/memory.max", "max");
  EXPECT_EQ(memory_bytes(root), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_TRUE(half_of_memory_is_free(root));
  set("proc/meminfo", "MemTotal: 1 kB\nMemAvailable: 1000 kB");
  EXPECT_FALSE(half_of_memory_is_free(root));
}

// As under Slurm, which limits a job and puts its steps in groups below that.
TEST_F(Memory, IsLimitedByAGroupAboveOurs) {
  set("proc/self/cgroup", "0::/slurm/job/step");
  set("sys/fs/cgroup/slurm/job/step/memory.max", "max");
  set("sys/fs/cgroup/slurm/job/memory.max", std::to_string(100 * mb));
  EXPECT_EQ(memory_bytes(root), 100 * mb);
  for (const std::uint64_t used : {40 * mb, 60 * mb}) {
    set("sys/fs/cgroup/slurm/job/memory.stat", "file 90000000\nanon " + std::to_string(used));
    EXPECT_EQ(half_of_memory_is_free(root), used < 50 * mb);
  }
}

TEST_F(Memory, ALogOutgrowsItsShareOnlyWhileHalfOfMemoryIsFree) {
  set("proc/self/cgroup", "0::/job");
  set("sys/fs/cgroup/job/memory.max", std::to_string(640 * mb));
  const MachineMemory machine(640 * mb, 2);
  WorkerGauge gauge(machine, 0, 0, /*workers_on_host=*/2, root);  // so its share is 40 MB
  set("sys/fs/cgroup/job/memory.stat", "anon 0");
  EXPECT_TRUE(gauge.has_room_for_log(41 * mb));
  EXPECT_TRUE(gauge.has_room_for_log(400 * mb));
  set("sys/fs/cgroup/job/memory.stat", "anon " + std::to_string(400 * mb));
  EXPECT_FALSE(gauge.has_room_for_log(420 * mb));
  EXPECT_TRUE(gauge.has_room_for_log(0));
  EXPECT_TRUE(gauge.has_room_for_log(40 * mb));
  EXPECT_FALSE(gauge.has_room_for_log(41 * mb));
}

TEST_F(Memory, KillsAreCountedInOurOwnGroupIfItSaysAndOtherwiseOnTheHost) {
  set("proc/self/cgroup", "0::/job");
  set("proc/vmstat", "pgfault 5\noom_kill 70");
  EXPECT_EQ(count_oom_kills(root), 70);
  set("sys/fs/cgroup/job/memory.events", "oom 4\noom_kill 2\noom_group_kill 0");
  EXPECT_EQ(count_oom_kills(root), 2);
  set("proc/self/cgroup", "4:memory:/job");
  set("sys/fs/cgroup/memory/job/memory.oom_control", "oom_kill_disable 0\nunder_oom 0\noom_kill 3");
  EXPECT_EQ(count_oom_kills(root), 3);
}

TEST_F(Memory, IsLimitedInAContainerWithTheOlderKindOfGroup) {
  set("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/a1\n0::/");
  set("sys/fs/cgroup/memory/memory.limit_in_bytes", std::to_string(100 * mb));
  set("sys/fs/cgroup/memory/memory.stat", "rss 0\ntotal_rss " + std::to_string(60 * mb));
  EXPECT_EQ(memory_bytes(root), 100 * mb);
  EXPECT_FALSE(half_of_memory_is_free(root));
}

}  // namespace
}  // namespace bw::storage_rig
