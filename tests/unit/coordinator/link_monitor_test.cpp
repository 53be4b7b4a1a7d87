#include "protocol/coordinator/link_monitor.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;

// Four machines, of which 0 coordinates. Each report is a machine and one that it cannot reach.
struct Situation {
  std::vector<std::pair<int, int>> reports;
  int silent = -1;
  int without_blocks = -1;
  std::set<int> returned{};               // at time 0
  std::vector<MachineId> sources_of_2{};  // the holders of a shard that machine 2 is restoring
};

LinkMonitor::Findings review(LinkMonitor& monitor, const Situation& situation, Time now) {
  std::array<std::set<IncarnationId>, 4> unreachable;
  for (const auto& [from, to] : situation.reports) unreachable.at(from).emplace(to);
  std::vector<LinkMonitor::Sample> members;
  for (int i = 0; i < 4; ++i) {
    members.push_back({MachineId(i), IncarnationId(i), &unreachable.at(i),
                       i == situation.silent ? 0s : now, i != situation.without_blocks, i == 0,
                       situation.returned.contains(i) ? std::optional(Time()) : std::nullopt});
  }
  members[2].sources = {situation.sources_of_2};
  return monitor.review(members, now);
}

std::vector<int> evicted(LinkMonitor& monitor, const Situation& situation, Time now) {
  std::vector<int> machines;
  for (const MachineId machine : review(monitor, situation, now).partitioned)
    machines.push_back(machine.value);
  return machines;
}

TEST(LinkMonitor, AMachineThatReachesNoHolderGoesBeforeOneWithAWorseHistory) {
  for (const bool has_another_holder : {false, true}) {
    LinkMonitor monitor(400ms, 9s);
    evicted(monitor, {{{1, 0}}}, 1s);
    evicted(monitor, {{{1, 0}}}, 2s);
    Situation situation{.reports = {{2, 1}}, .without_blocks = 1, .sources_of_2 = {MachineId(1)}};
    if (has_another_holder) situation.sources_of_2.emplace_back(3);
    evicted(monitor, situation, 3s);
    EXPECT_EQ(evicted(monitor, situation, 4s), std::vector{has_another_holder ? 1 : 2});
  }
}

TEST(LinkMonitor, EvictsAsFewAsWillDoOnceBothEndsAreKnownToLive) {
  const struct {
    const char* name;
    std::vector<std::pair<int, int>> reports;
    std::vector<int> evicted;
    int silent = -1;
    int without_blocks = -1;
  } cases[] = {
      {"one end has died", {{1, 2}}, {}, 2},
      {"an incarnation that is no member", {{1, 7}}, {}},
      {"its own workers", {{1, 1}}, {}},
      {"the coordinator stays", {{0, 3}}, {3}},
      {"unless the other only has replicas", {{0, 3}}, {0}, -1, 3},
      {"one that several cannot reach", {{1, 3}, {2, 3}}, {3}},
      {"two pairs", {{0, 1}, {2, 3}}, {1, 2}},
  };
  for (const auto& one : cases) {
    LinkMonitor monitor(400ms, 9s);
    const Situation situation{one.reports, one.silent, one.without_blocks};
    EXPECT_TRUE(evicted(monitor, situation, 1s).empty()) << one.name;
    EXPECT_TRUE(evicted(monitor, situation, 1400ms).empty()) << one.name;
    EXPECT_EQ(evicted(monitor, situation, 1401ms), one.evicted) << one.name;
  }
}

TEST(LinkMonitor, AMachineThatMeetsNewPeersDoesNotHaveEachEvicted) {
  LinkMonitor monitor(400ms, 9s);
  evicted(monitor, {{{1, 3}}}, 1s);
  EXPECT_EQ(evicted(monitor, {{{1, 3}}}, 2s), std::vector{1});
  evicted(monitor, {{{2, 3}}}, 3s);
  EXPECT_EQ(evicted(monitor, {{{2, 3}}}, 4s), std::vector{3});
}

TEST(LinkMonitor, BlamesNobodyForTheLinksThatAHealedPartitionHasBroken) {
  const auto findings_for = [](const Situation& situation, Time reported_at) {
    LinkMonitor monitor(400ms, 9s);
    review(monitor, situation, reported_at);
    return review(monitor, situation, reported_at + 1s);
  };
  const Situation one_was_away{.reports = {{1, 3}, {3, 1}}, .returned = {3}};
  EXPECT_EQ(findings_for(one_was_away, 1s).returned, std::vector{MachineId(3)});
  EXPECT_TRUE(findings_for(one_was_away, 1s).partitioned.empty());
  EXPECT_EQ(findings_for(one_was_away, 10s).partitioned.size(), 1) << "that link broke afterwards";

  const LinkMonitor::Findings half =
      findings_for({.reports = {{0, 2}, {1, 3}}, .returned = {2, 3}}, 1s);
  EXPECT_TRUE(half.must_roll_back && half.returned.empty() && half.partitioned.empty());
}

}  // namespace
}  // namespace bw
