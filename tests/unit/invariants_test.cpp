#include "protocol/invariants.hpp"

#include "coordinator/coordinator_rig.hpp"

namespace bw {
namespace {

// A record that commits round 4 and begins an epoch, which a row of the table then spoils.
struct Successor {
  Successor() {
    cluster.add_commit();
    cluster.view->members.push_back({TestCluster::node(4), {IncarnationId(104)}, false});
    before = cluster.record;
    before.schedules[0].schedule = {3, 4};
    view = *before.view;
    view.epoch = view.epoch + 1;
    commit = *before.commit;
    commit.generation = before.generation;
    commit.round = Round(4);
    next = before;
    next.generation = before.generation + 1;
  }

  void require_valid() {
    next.view = std::make_shared<View>(view);
    next.commit = std::make_shared<Commit>(commit);
    require_valid_successor(before, next, 12);
  }

  TestCluster cluster;
  Record before;
  Record next;
  View view;
  Commit commit;
};

TEST(InvariantsDeathTest, EachAssertionOnANewRecordCanFail) {
  Successor().require_valid();
  const std::vector<std::pair<const char*, void (*)(Successor&)>> rows{
      {"before.outcome", [](Successor& s) { s.before.outcome = Outcome(); }},
      {"committed_round_never_falls", [](Successor& s) { s.commit.round = Round(2); }},
      {"counters_rise", [](Successor& s) { s.view.epoch = s.before.view->epoch; }},
      {"counters_rise", [](Successor& s) { s.next.generation = s.before.generation; }},
      {"keeps_every_schedule", [](Successor& s) { s.next.schedules[0].schedule = {12}; }},
      {"generation == before", [](Successor& s) { s.commit.generation = Generation(1); }},
      {"covers_each_block_once", [](Successor& s) { s.commit.shards.pop_back(); }},
      {"covers_each_block_once", [](Successor& s) { s.commit.shards[1] = s.commit.shards[0]; }},
      {"has_enough_holders", [](Successor& s) { s.commit.shards[1].holders.pop_back(); }},
      {"has_enough_holders",
       [](Successor& s) {
         s.commit.output = {Hash{1, 1}, {}, machine_ids({2, 2})};
       }},
      {"admits_an_incarnation_once", [](Successor& s) { s.view.members[4].alive = true; }},
      {"admits_an_incarnation_once", [](Successor& s) { s.view.members.pop_back(); }},
      {"on_a_live_worker", [](Successor& s) { s.view.members[2].alive = false; }},
      {"on_a_live_worker", [](Successor& s) { s.view.placement.ranges.pop_back(); }},
      {"restores_each_block", [](Successor& s) { s.view.placement.ranges[2].worker = {}; }},
      {"restores_each_block",
       [](Successor& s) { s.view.members[2].worker_group.incarnation = IncarnationId(1); }}};
  for (const auto& [assertion, spoil] : rows) {
    Successor successor;
    spoil(successor);
    EXPECT_DEATH(successor.require_valid(), assertion);
  }
}

}  // namespace
}  // namespace bw
