// A partition that has paused the job heals. Nobody is blamed for the connections that it broke,
// and nobody on the coordinator's side is evicted.

#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

// Cuts two of four machines off from the other two and from the ledger. They alone hold a shard.
struct Healing : Observer {
  explicit Healing(Duration lasts) : lasts(lasts) {}

  void run(std::uint64_t seed = 1) {
    Scenario scenario = plain_job(4, 3s);
    scenario.seed = seed;
    scenario.hardware.workers_by_machine.assign(4, 2);
    scenario.settings.on_loss = OnLoss::wait;
    Story story(scenario, 20, [this](Story& story, const Commit& commit) {
      world = &story.world;
      world->add_observer(*this);
      away = story.holders_of(commit.shards.at(1));
      cut_off();
    });
    EXPECT_TRUE(story.record().is_done());
    EXPECT_GT(story.events["pause"], 0);
  }

  bool was_away(const Machine& machine) const { return std::ranges::count(away, &machine) > 0; }

  void cut_off() {
    const Action heal =
        world->network.partition([this](const Process& from, const Machine& to, const Process*) {
          return was_away(from.machine) != was_away(to);
        });
    for (Machine* machine : away) ++machine->partition_from_ledger;
    world->timeline.after(lasts, [this, heal] {
      heal();
      for (Machine* machine : away) --machine->partition_from_ledger;
      on_healed();
    });
  }

  virtual void on_healed() {}
  virtual void on_rollback() {}

  void on_note(const NodeProcess& node, Event event, const std::string& detail) override {
    EXPECT_EQ(detail.find("is cut off from another"), std::string::npos) << detail;
    EXPECT_TRUE(event != Event::rejoin || was_away(node.machine)) << node.name << " was evicted";
    EXPECT_NE(event, Event::takeover_with_votes) << detail;
    if (event == Event::rollback) on_rollback();
  }

  Duration lasts;
  World* world = nullptr;
  std::vector<Machine*> away;
};

// TCP waits ever longer between its tries, so a stalled connection may time out after the healing.
TEST(Healing, AConnectionTimesOutOnlyAfterTheRollback) {
  struct LateTimeout : Healing {
    using Healing::Healing;

    void on_rollback() override {
      if (broken == 0) world->timeline.after(300ms, [this] { break_connections(); });
    }
    void break_connections() {
      for (Connection& one : world->network.connections()) {
        if (!one.open() || !one.sender().is_worker || &one.sender().machine != away.front() ||
            was_away(one.receiver()->machine))
          continue;
        one.reset(0s);
        ++broken;
      }
    }

    int broken = 0;
  };
  // In some seeds the machines return one by one, and each is replayed instead.
  int seeds_with_a_timeout = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    LateTimeout healing(8s);
    healing.run(seed);
    seeds_with_a_timeout += healing.broken > 0 ? 1 : 0;
  }
  EXPECT_GT(seeds_with_a_timeout, 0);
}

// The machines that are cut off may last have read the status of the job's first moment, in which
// the coordinator heard only itself. A takeover that they sent would arrive with the healing.
TEST(Healing, HalfOfTheMachinesDoNotTakeOverByAnOldStatus) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Healing(3s + seed % 20 * 150ms).run(seed);
  }
}

TEST(Healing, TheCoordinatorIsReplacedJustAfterTheMachinesHaveReturned) {
  struct : Healing {
    using Healing::Healing;

    // The ledger takes the coordinator's status, but not its recovery.
    void on_healed() override {
      ++world->machine_named(world->ledger.record()->view->coordinator.name).cannot_write_ledger;
    }
  } healing(8s);
  healing.run();
}

TEST(Healing, TheLedgerIsThenDownForLongerThanAReportMayTake) {
  struct WithOutage : Healing {
    using Healing::Healing;

    void on_healed() override {
      ++world->ledger.down;
      world->timeline.after(15s, [this] { --world->ledger.down; });
    }
  };
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    WithOutage(4s).run(seed);
  }
}

}  // namespace
}  // namespace bw::sim::losses
