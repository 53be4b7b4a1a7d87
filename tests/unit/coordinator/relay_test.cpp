#include "protocol/relay.hpp"

#include "coordinator_rig.hpp"

namespace bw {
namespace {

// The tree of a TestCluster, as m0 sees it. Every other node knows the record.
struct Tree {
  explicit Tree(const Settings& settings = {.machines = TestCluster::machines}) : c(settings) {}

  void change(const std::function<void()>& how) {
    const Record before = c.record;
    c.record.view = c.view = std::make_shared<View>(*c.view);
    ++c.record.version;
    how();
    c.host.sent.clear();
    relay.on_record(before);
  }
  std::size_t records_to(const std::string& machine) {
    return std::ranges::count_if(std::exchange(c.host.sent[machine], {}),
                                 [](auto& one) { return std::holds_alternative<Update>(one); });
  }

  TestCluster c;
  Relay relay{c.context, c.record};
};

TEST(Relay, AnEvictedMachineIsSentTheRecordUnlessItIsSilent) {
  for (const bool is_silent : {false, true}) {
    Tree tree;
    tree.relay.on_child({"m1"}, tree.c.record.version, true);
    tree.c.pass(is_silent ? 5s : 1s);
    tree.relay.tick();
    tree.change([&] { tree.c.view->members[1].alive = false; });
    EXPECT_EQ(tree.records_to("m1"), is_silent ? 0 : 1);
    EXPECT_EQ(tree.records_to("m2"), 1);
  }
}

// With a width of two, m1 is a group and m3 is the relay of m2.
TEST(Relay, OnlyRelaysAreSentARecordButHoldersOfTheResultAreSentTheOutcomeToo) {
  Tree tree({.machines = 4, .relay_width = 2});
  tree.change([] {});
  EXPECT_EQ(tree.records_to("m2"), 0);
  EXPECT_EQ(tree.records_to("m3"), 1);
  tree.change([&] { tree.c.record.outcome = Outcome{.log = {.holders = machine_ids({2})}}; });
  for (const char* machine : {"m1", "m2", "m3"}) EXPECT_EQ(tree.records_to(machine), 1);
}

TEST(Relay, ARecordIsSentAgainOnlyOnceItHasHadTimeToArrive) {
  Tree tree;
  const std::uint64_t old = tree.c.record.version;
  tree.change([] {});
  EXPECT_EQ(tree.records_to("m1"), 1);
  for (const std::size_t expected : {0, 1, 0, 1}) {
    tree.c.pass(300ms);
    tree.relay.on_child({"m1"}, old, true);
    EXPECT_EQ(tree.records_to("m1"), expected);
  }
}

// Here m0 is a relay, and its children are the other three.
struct Folding : Tree {
  Folding() : Tree({.machines = 4, .relay_width = 2}) { pass_up(); }

  // Gives the coordinator the next batch, unless that is lost.
  Heartbeats pass_up(bool is_lost = false) {
    for (const int machine : {1, 2, 3}) {
      ++c.heartbeats[machine].serial;
      relay.on_heartbeat(c.heartbeats[machine]);
    }
    relay.send(c.heartbeats[0], false);
    Heartbeats all;
    for (NodeMessage& message : std::exchange(c.host.sent["m0"], {})) {
      if (!std::holds_alternative<Heartbeats>(message) || is_lost) continue;
      all = std::get<Heartbeats>(message);
      for (const Heartbeat& one : all.heartbeats) c.detector->on_heartbeat(one, all.relay);
      c.detector->on_folded(all);
    }
    return all;
  }
  const Heartbeat& known(int machine) {
    return *c.detector->of(c.view->members[machine]).heartbeat;
  }
  void reach(std::uint64_t round) {
    for (const int machine : {1, 2, 3})
      c.heartbeats[machine].progress.slowest = Round(round + machine);
  }
};

TEST(Relay, ProgressGoesUpAsThatOfTheSlowestAndMeasurementsInTheirTurn) {
  Folding tree;
  tree.reach(10);
  EXPECT_EQ(tree.pass_up().folded.size(), 3);
  EXPECT_EQ(tree.known(3).progress.slowest, Round(11));
  tree.c.context.now += 3 * Timeouts::tick;
  EXPECT_EQ(tree.pass_up().folded.size(), 0);
  EXPECT_EQ(tree.known(3).progress.slowest, Round(13));
}

// Otherwise the output's log could be closed for a round whose pieces it lacks.
TEST(Relay, ARoundIsNeverKnownWithoutThePiecesThatWereMadeInIt) {
  for (const bool is_lost : {false, true}) {
    Folding tree;
    tree.c.heartbeats[2].output.pieces_made = 7;
    tree.reach(10);
    tree.pass_up(is_lost);
    tree.reach(20);
    tree.pass_up();
    EXPECT_EQ(tree.known(2).output.pieces_made, is_lost ? 0 : 7);
    EXPECT_EQ(tree.known(2).progress.slowest, Round(is_lost ? 5 : 21));
  }
}

TEST(Relay, WhileARelayIsLateOnlyItIsProbed) {
  TestCluster c({.machines = 4, .relay_width = 2});
  c.has_observers = false;
  c.heartbeats.erase(2);
  c.heartbeats.erase(3);
  c.pass(3s);
  EXPECT_THAT(c.host.sent["m2"], testing::IsEmpty());
  EXPECT_THAT(c.host.sent["m3"], testing::Not(testing::IsEmpty()));
  c.suspect(3, Suspicion::Kind::silent);
  c.pass(1300ms);
  EXPECT_THAT(c.host.sent["m2"], testing::Not(testing::IsEmpty()));
}

TEST(Relay, InALargeJobTheLongestDelayThatAnyMachineHasSeenIsWaitedFor) {
  TestCluster c({.machines = 4, .relay_width = 2});
  c.has_observers = false;
  c.heartbeats[3].patience = 600ms;
  c.heartbeats.erase(2);
  const auto is_evicted_after = [&](Duration silence) {
    c.pass(300ms);
    bool is_silent = false;
    for (const int observer : {0, 1}) {
      is_silent = c.detector->on_suspicion(
          {c.node(observer).instance, "m2", c.node(2).instance, Suspicion::Kind::urgent, silence});
    }
    return is_silent;
  };
  EXPECT_FALSE(is_evicted_after(300ms));
  EXPECT_TRUE(is_evicted_after(600ms));
}

}  // namespace
}  // namespace bw
