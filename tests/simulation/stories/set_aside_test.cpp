// A commit that is set aside stays whole for as long as the job may return to it.

#include "notices.hpp"
#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

// Calls `action` once, as the job goes back to its input.
struct AtRedo : Observer {
  void on_record(const Record* /*before*/, const Record& after) override {
    if (!after.set_aside.empty() && action) std::exchange(action, nullptr)();
  }
  Action action;
};

// The holders of a shard die, and return 12 s after the job has gone back. `meanwhile` is called as
// it does so.
std::unique_ptr<Story> set_aside_and_return(const Scenario& scenario, std::uint64_t round,
                                            const Story::Strike& meanwhile) {
  AtRedo at_redo;
  return std::make_unique<Story>(scenario, round, [&](Story& story, const Commit& commit) {
    lose_a_shard(story, commit);
    story.world.add_observer(at_redo);
    at_redo.action = [&, commit] {
      meanwhile(story, commit);
      for (Machine* holder : story.holders_of(commit.shards.back()))
        story.world.timeline.after(12s, [holder] { holder->boot(); });
    };
  });
}

// The checker of lineages fails the run if the job returns to blobs that are not synced.
TEST(SetAside, OnlyASyncedCopyBringsACommitBack) {
  const auto story = set_aside_and_return(plain_job(5, 60s), 140, [](Story& story, auto& commit) {
    for (Machine* holder : story.holders_of(commit.shards.back())) {
      // As if the disk had been emptied, and a process had died after writing the same again.
      auto& blobs = const_cast<Disk::Contents&>(holder->disk.contents());
      for (auto& [hash, blob] : blobs) blob.synced = false;
    }
  });
  EXPECT_TRUE(story->record().is_done());
  EXPECT_EQ(story->events["reinstate"], 1);
}

TEST(SetAside, AReplicaOutlivesAFailedRead) {
  const auto story = set_aside_and_return(plain_job(5, 60s), 140, [](Story& story, auto&) {
    for (Machine& machine : story.world.machines) {
      ++machine.disk.unreadable;
      story.world.timeline.after(100ms, [&machine] { --machine.disk.unreadable; });
    }
  });
  EXPECT_TRUE(story->record().is_done());
  EXPECT_EQ(story->events["reinstate"], 1);
}

// Each pair of machines loses power in turn, the second before it has come as far as the first.
// They boot again once the third pair has gone back to the input: the second, and then the first.
TEST(SetAside, ASecondLossKeepsBothCommits) {
  struct : Observer {
    void replace(std::size_t pair) const {
      for (const std::size_t i : {2 * pair, 2 * pair + 1}) {
        world->timeline.after(0s, [this, i] {
          world->machines[i].lose_power();
          world->machines[i + 2].boot();
        });
      }
    }
    void boot(std::size_t pair) const {
      for (const std::size_t i : {2 * pair, 2 * pair + 1})
        world->timeline.after(1s, [this, i] { world->machines[i].boot(); });
    }
    void on_record(const Record* before, const Record& after) override {
      const std::uint32_t lineage = after.lineage.number;
      if (lineage == 1 && is_new_commit(before, after) && after.commit->round == Round(80))
        replace(1);
      if (!is_new_lineage(before, after)) return;
      first_rounds.push_back(after.lineage.first_round.value_or(0));
      if (lineage == 2 || lineage == 3) boot(3 - lineage);
    }

    World* world = nullptr;
    std::vector<std::int64_t> first_rounds;
  } fleets;
  Scenario scenario = plain_job(6, 60s);
  scenario.hardware.spares = 4;
  scenario.settings.machines = 2;
  Story story(scenario, 140, [&](Story& story, const Commit&) {
    fleets.world = &story.world;
    story.world.add_observer(fleets);
    fleets.replace(0);
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(fleets.first_rounds, (std::vector<std::int64_t>{0, 0, 80, 140}));
}

// Two new machines come, and all that are left of the old ones get notice.
void replace_the_survivors(Story& story, const Commit& /*commit*/) {
  World& world = story.world;
  for (Machine& machine : world.machines) {
    if (machine.nodes().empty()) world.timeline.after(0s, [&machine] { machine.boot(); });
    if (machine.up()) world.timeline.after(1s, [&] { give_notice_to_one(world, machine); });
  }
}

TEST(SetAside, AMachineThatLeavesHandsItsPartsOver) {
  Scenario scenario = plain_job(7, 60s);
  scenario.hardware.spares = 2;
  scenario.settings.machines = 5;
  const auto story = set_aside_and_return(scenario, 140, replace_the_survivors);
  EXPECT_TRUE(story->record().is_done());
  EXPECT_EQ(story->events["gone:left"], 3);
  EXPECT_EQ(story->events["reinstate"], 1);
}

TEST(SetAside, SoDoesOneThatHoldsAStripe) {
  Scenario scenario = job_in_stripes(18);
  scenario.hardware.spares = 2;
  scenario.settings.machines = 16;
  const auto story = set_aside_and_return(scenario, 100, replace_the_survivors);
  EXPECT_TRUE(story->record().is_done());
  EXPECT_EQ(story->events["gone:too-soon"], 0);
  EXPECT_EQ(story->events["reinstate"], 1);
}

// The disks of the new machines hang for longer than the grace. All old machines return later.
TEST(SetAside, OneThatCannotHandThemOverInTimeIsNotLetGo) {
  Scenario scenario = plain_job(7, 60s);
  scenario.hardware.spares = 2;
  scenario.settings.machines = 5;
  scenario.settings.commit_every = 70;
  AtRedo at_redo;
  Story story(scenario, 140, [&](Story& story, const Commit& commit) {
    lose_a_shard(story, commit);
    story.world.add_observer(at_redo);
    at_redo.action = [&story, commit] {
      replace_the_survivors(story, commit);
      for (Machine& machine : story.world.machines) {
        machine.disk.hung = machine.nodes().empty() ? 1 : 0;
        story.world.timeline.after(25s, [&machine] {
          machine.disk.hung = 0;
          if (!machine.up()) machine.boot();
        });
      }
    };
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.events["gone:left"], 0);
  EXPECT_EQ(story.events["reinstate"], 1);
}

// A job that is not closed has gone back to its input, and a machine has joined it. Then the rest
// of its first launch dies. After 30 s the old machines are resumed with --unchanged.
TEST(SetAside, MachinesOfALaterLaunchWaitForAWordAndKeepIt) {
  Scenario sliding = job_in_stripes(6);
  sliding.job_time *= 10;
  for (Scenario scenario : {plain_job(6, 60s), sliding}) {
    scenario.hardware.draws_tickets = true;
    scenario.hardware.spares = 1;
    scenario.settings.machines = 5;
    AtRedo at_redo;
    Story story(scenario, 40, [&](Story& story, const Commit& commit) {
      World& world = story.world;
      for (Machine* holder : story.holders_of(*commit.parts().front())) holder->lose_power();
      world.machines.back().boot();
      world.add_observer(at_redo);
      at_redo.action = [&world] {
        world.timeline.after(29s,
                             [&] { EXPECT_TRUE(world.ledger.coordinator_status()->awaits_word); });
        for (std::size_t i = 0; i < 5; ++i) {
          Machine& machine = world.machines[i];
          world.timeline.after(200ms, [&machine] { machine.lose_power(); });
          world.timeline.after(30s, [&machine] {
            machine.is_given_word = true;
            machine.boot();
          });
        }
      };
    });
    EXPECT_TRUE(story.record().is_done());
    EXPECT_EQ(story.events["reinstate"], 1);
  }
}

// Whole fleets of two machines go, one after the other.
struct Fleets : Observer {
  void replace(std::size_t pair) const {
    for (const std::size_t i : {2 * pair, 2 * pair + 1}) {
      world->machines[i].lose_power();
      world->machines[i + 2].boot();
    }
  }
  // The second goes once it has round 120 in the record, as its commit or its lasting copy.
  void on_record(const Record* before, const Record& after) override {
    const auto& saved = world->settings.has_lasting_place ? after.lasting : after.commit;
    if (after.lineage.number == 1 && saved && saved->round >= Round(120) && second_loss)
      world->timeline.after(0s, std::exchange(second_loss, nullptr));
    if (is_new_lineage(before, after))
      first_rounds.push_back(after.lineage.first_round.value_or(0));
  }

  static Scenario scenario() {
    Scenario scenario = plain_job(6, 60s);
    scenario.hardware.spares = 4;
    scenario.settings.machines = 2;
    return scenario;
  }

  World* world = nullptr;
  Action second_loss;
  std::vector<std::int64_t> first_rounds;
};

TEST(SetAside, ARestartKeepsWhatTheRedoWouldHaveKept) {
  Fleets fleets;
  Story story(Fleets::scenario(), 140, [&](Story& story, const Commit&) {
    World& world = *(fleets.world = &story.world);
    world.add_observer(fleets);
    fleets.replace(0);
    fleets.second_loss = [&] {
      fleets.replace(1);
      world.timeline.after(20s, [&] {
        ASSERT_EQ(world.ledger.coordinator_status()->state, JobState::paused);
        Record record = *world.ledger.record();
        record.start_over = StartOver::on_machines_left;
        const std::uint64_t version = record.version++;
        world.ledger.compare_and_swap(version, to_bytes(record), world.now());
      });
      for (std::size_t i = 0; i < 4; ++i)
        world.timeline.after(i < 2 ? 28s : 23s, [&world, i] { world.machines[i].boot(); });
    };
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(fleets.first_rounds, (std::vector<std::int64_t>{0, 0, 120, 140}));
}

// The first fleet's lasting copy is lost for good. The second's is only out of reach for 45 s.
TEST(SetAside, ASecondLastingCopyIsKeptToo) {
  Fleets fleets;
  Scenario scenario = Fleets::scenario();
  scenario.settings.has_lasting_place = true;
  Story story(scenario, 140, [&](Story& story, const Commit&) {
    World& world = *(fleets.world = &story.world);
    world.add_observer(fleets);
    fleets.replace(0);
    for (int times = 0; times < 50; ++times) world.lasting.damage();
    fleets.second_loss = [&] {
      fleets.replace(1);
      ++world.lasting.down;
      world.timeline.after(45s, [&] { --world.lasting.down; });
    };
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(fleets.first_rounds, (std::vector<std::int64_t>{0, 0, 120}));
}

}  // namespace
}  // namespace bw::sim::losses
