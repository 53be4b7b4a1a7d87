#include <random>

#include "coordinator_rig.hpp"
#include "layout/link_count.hpp"

namespace bw {
namespace {

// Grows the cluster to this many machines, none of which has blocks yet.
void grow(TestCluster& c, int machines, std::uint16_t workers, std::uint16_t cores) {
  c.view->members.clear();
  c.view->placement = {};
  for (int machine = 0; machine < machines; ++machine) {
    const IncarnationId incarnation(100 + machine);
    c.view->members.push_back(
        {c.node(machine), {incarnation, std::vector<std::uint16_t>(workers), {}, cores}});
    c.heartbeats[machine].node = c.node(machine);
    c.heartbeats[machine].incarnation = incarnation;
  }
  c.detector->on_view(*c.view, c.record.generation);
}

// The speeds that are not 1, if m2 replicates the output.
std::string speeds(int machines, std::uint16_t workers, std::uint16_t cores, Slowness slowness = {},
                   bool has_outputs = false) {
  TestCluster c;
  grow(c, machines, workers, cores);
  if (has_outputs) c.add_output();
  std::string text;
  for (const Capacity& one :
       capacities(c.snapshot(), *c.view, {}, {std::move(slowness), {MachineId(2)}})) {
    if (one.speed != 1) text += fmt::format("m{}={:.2f} ", one.machine.value, one.speed);
  }
  return text;
}

TEST(Capacity, IsAMachinesSpeedLessTheLoadOfItsRoles) {
  EXPECT_EQ(speeds(48, 16, 1), "");
  EXPECT_EQ(speeds(64, 16, 1), "m2=0.00 ");
  EXPECT_EQ(speeds(64, 16, 1, {}, /*has_outputs=*/true), "m0=0.00 m2=0.00 ");
  EXPECT_EQ(speeds(256, 16, 1), "m0=0.00 m1=0.00 m2=0.00 ") << "m1 is the standby";
  EXPECT_EQ(speeds(256, 32, 32, {}, /*has_outputs=*/true), "");
  EXPECT_EQ(speeds(256, 2, 4), "") << "the roles run on the spare cores";
  EXPECT_EQ(speeds(32, 16, 1, {{MachineId(2), 2}, {MachineId(5), 4}}), "m2=0.50 m5=0.25 ");
}

std::vector<Capacity> one_core_machines(int count, int reserved) {
  std::vector<Capacity> machines;
  for (int i = 0; i < count; ++i)
    machines.push_back({MachineId(i), 16, i < reserved ? 0.0 : 1.0, 16});
  return machines;
}

// For each number of blocks, how many of the machines have that many.
std::map<int, int> shares_of(std::int64_t blocks, std::uint32_t group,
                             const std::vector<Capacity>& machines) {
  Job<int> job(RunOptions{}, Grid{.blocks = blocks});
  job.placement_hints({.group = group});
  const Owners owners = owners_of(place_all(TestCluster::declare(job), machines, Epoch(1)));
  std::map<int, int> shares;
  for (const Capacity& one : machines)
    ++shares[std::ranges::count(owners, one.machine, &WorkerId::machine)];
  return shares;
}

TEST(Capacity, NothingIsGivenUpIfTheBusiestWorkerWouldTakeAsLong) {
  using Shares = std::map<int, int>;
  std::vector<Capacity> machines = one_core_machines(64, 1);
  for (Capacity& one : machines) one.workers = one.workers_per_core = 1;
  EXPECT_EQ(shares_of(64, 0, machines), (Shares{{1, 64}}));
  EXPECT_EQ(shares_of(256, 0, machines), (Shares{{0, 1}, {4, 59}, {5, 4}}));
  machines[0].speed = 0.8;
  EXPECT_EQ(shares_of(256, 0, machines), (Shares{{4, 64}}));
}

TEST(Capacity, GroupsStayWholeAndThoseThatAreLeftOverAreShedThinly) {
  using Shares = std::map<int, int>;
  EXPECT_EQ(shares_of(256 * 64, 64, one_core_machines(256, 0)), (Shares{{64, 256}}));
  EXPECT_EQ(shares_of(251 * 64, 64, one_core_machines(256, 5)), (Shares{{0, 5}, {64, 251}}));
  EXPECT_EQ(shares_of(256 * 64, 64, one_core_machines(256, 5)),
            (Shares{{0, 5}, {64, 91}, {66, 160}}));
  EXPECT_EQ(shares_of(1024 * 64, 64, one_core_machines(997, 0)), (Shares{{64, 133}, {66, 864}}));
  EXPECT_EQ(shares_of(8 * 64, 64, one_core_machines(16, 0)), (Shares{{32, 16}}));
  EXPECT_EQ(shares_of(15 * 64, 64, one_core_machines(16, 0)), (Shares{{0, 1}, {64, 15}}));

  std::vector<Capacity> machines = one_core_machines(4, 0);
  machines[0].speed = 0.75;
  machines[3].speed = 1.25;
  EXPECT_EQ(shares_of(16 * 64, 64, machines), (Shares{{192, 1}, {256, 2}, {320, 1}}));
}

TEST(Capacity, GroupsArePlacedOnMachinesOfAnyShape) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Capacity> machines;
    for (int i = 1 + random() % 9; i > 0; --i) {
      machines.push_back({MachineId(machines.size()), static_cast<std::uint16_t>(1 + random() % 5),
                          i == 1 ? 1 : static_cast<double>(random() % 5) / 3});
    }
    const std::uint32_t group = 1 + random() % 20;
    const std::uint32_t blocks = group * (1 + random() % 30);
    const Placement placement =
        place(blocks, {.stripe = static_cast<std::uint32_t>(random() % 3), .group = group},
              machines, Epoch(1));
    ASSERT_EQ(placement.block_count(), blocks);
    placement.packed();  // It asserts that there are no gaps.
    for (const Placement::Range& range : placement.ranges)
      ASSERT_GT(machines[range.worker.machine.value].speed, 0);
  }
}

TEST(Capacity, TheMachinesThatAreLeftWithoutAGroupAreThoseWithRoles) {
  TestCluster c;
  grow(c, 32, 16, 1);
  c.add_output();
  Job<int> job(RunOptions{}, Grid{.blocks = 30 * 64});
  job.placement_hints({.group = 64});
  const_cast<detail::Plan&>(c.context.plan).hints.group = 64;
  const std::vector<Capacity> machines =
      capacities(c.snapshot(), *c.view, {}, {.output_replicas = {MachineId(7)}});
  const Owners owners = owners_of(place_all(TestCluster::declare(job), machines, Epoch(1)));
  for (int machine = 0; machine < 32; ++machine) {
    EXPECT_EQ(std::ranges::count(owners, MachineId(machine), &WorkerId::machine),
              machine == 0 || machine == 7 ? 0 : 64);
  }
}

TEST(Capacity, ALostGroupGoesOnlyToSpareMachinesIfTheyHaveRoomForIt) {
  const auto machines_that_take_some = [](int spares) {
    std::vector<Capacity> machines = one_core_machines(40 + spares, 0);
    const Placement before = place(40 * 64, {.group = 64}, std::span(machines).first(40), Epoch(1));
    machines.erase(machines.begin());
    const Owners after =
        owners_of(reassign(before, {{BlockId(0), BlockId(64)}}, {.group = 64}, machines, Epoch(2)));
    std::set<MachineId> takers;
    for (const WorkerId worker : std::span(after).first(64)) takers.insert(worker.machine);
    return std::vector(takers.begin(), takers.end());
  };
  EXPECT_EQ(names_of(machines_that_take_some(2)), "m40 m41");
  EXPECT_EQ(machines_that_take_some(1).size(), 32) << "one would take too long to catch up";
}

TEST(Capacity, LostBlocksGoToTheFastMachinesAndNotToReservedOnes) {
  std::vector<Capacity> machines = one_core_machines(4, 1);
  const Placement before = place(3 * 320, {}, machines, Epoch(1));
  machines.pop_back();
  machines[2].speed = 1.5;
  const Owners after =
      owners_of(reassign(before, {{BlockId(640), BlockId(960)}}, {}, machines, Epoch(2)));
  EXPECT_EQ(std::ranges::count(after, MachineId(1), &WorkerId::machine), 320 + 128);
  EXPECT_EQ(std::ranges::count(after, MachineId(2), &WorkerId::machine), 320 + 192);
}

}  // namespace
}  // namespace bw
