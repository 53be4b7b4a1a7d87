#include "protocol/node/link_trackers.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

TEST(CongestionTracker, RemembersTheWorstRttForAsLongAsTheNodeHadRun) {
  struct Step {
    Time at;
    Congestion measured;
    Congestion expected;
  };
  CongestionTracker tracker;
  for (const auto& [at, measured, expected] : std::vector<Step>{{1s, {300}, {}},
                                                                {2s, {900, true}, {900, true}},
                                                                {3s, {500}, {900, true}},
                                                                {22s, {}, {900}},
                                                                {23s, {}, {}},
                                                                {100s, {500}, {500}},
                                                                {200s, {}, {500}},
                                                                {201s, {}, {}}}) {
    EXPECT_EQ(tracker.update(measured, at), expected) << at / 1s;
    EXPECT_EQ(tracker.has_just_begun(), at == 2s || at == 100s) << at / 1s;
  }
}

TEST(OutageTracker, ReportsOnlyBreaksThatGoOnWithoutALongGap) {
  const Address address{"m1"};
  View view;
  view.members.emplace_back().node.address = address;
  view.members[0].worker_group.incarnation = IncarnationId(7);
  const std::vector<std::pair<std::vector<Time>, bool>> rows{
      {{1s}, false}, {{1s, 2s}, false}, {{1s, 2s, 4s}, true}, {{1s, 30s}, false}};
  for (const auto& [breaks, is_partition] : rows) {
    OutageTracker tracker;
    for (const Time at : breaks) {
      tracker.expire(at, 15s);
      tracker.on_broken(address, at);
    }
    EXPECT_EQ(tracker.unreachable(view, 3s).contains(IncarnationId(7)), is_partition);
  }
}

TEST(OutageTracker, AGapEndsNoOutageIfTheOtherNodeHasStillHadNothing) {
  const Address address{"m1"};
  View view;
  view.members.emplace_back().node.address = address;
  for (const bool is_repeated : {false, true}) {
    OutageTracker tracker;
    tracker.on_broken(address, 1s);
    tracker.expire(20s, 15s);
    tracker.on_asked(address, is_repeated, 20s);
    EXPECT_TRUE(tracker.unreachable(view, 3s).empty());
    tracker.expire(28s, 15s);
    tracker.on_broken(address, 28s);
    EXPECT_EQ(tracker.unreachable(view, 3s).size(), is_repeated ? 1 : 0);
  }
}

}  // namespace
}  // namespace bw
