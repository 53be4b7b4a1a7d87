// Open bugs of the coordinator. Each has a page in journal/bugs/.

#include "coordinator_rig.hpp"
#include "known_issue.hpp"
#include "protocol/node/speed_check.hpp"
#include "unit/storage_rig.hpp"

namespace bw {
namespace {

TEST(KnownIssue, APauseEndsWhileBlocksAreRestoredFromAMachineOnProbation) {
  TestCluster c;
  c.add_commit();
  const Heartbeat holder = c.heartbeats[2];
  c.view->members[1].alive = c.view->members[2].alive = false;
  c.heartbeats[0].needs = {TestCluster::manifest_of(1)};
  c.kill({1, 2});
  RecoveryPlanner planner(c.host);
  planner.plan(c.snapshot(), EpochChange(c.record), {});
  ASSERT_TRUE(planner.is_paused());

  c.heartbeats[2] = holder;
  c.replace_workers(2);
  c.pass(5s);
  ASSERT_EQ(c.snapshot().replicas.holders(TestCluster::manifest_of(1)), machine_ids({2}));
  planner.plan(c.snapshot(), EpochChange(c.record), {});
  known_issue("a-job-says-paused-while-it-restores-from-a-machine-on-probation",
              [&] { EXPECT_FALSE(planner.is_paused()); });
}

TEST(KnownIssue, AChangeWhoseAnswerWasLostIsLoggedThoughAnotherFollowed) {
  struct : RecordingNodeHost {
    void compare_and_swap(std::uint64_t, Bytes record,
                          std::function<void(CasResult)> done) override {
      latest = from_bytes<Record>(record);
      ++latest.version;
      ++latest.holder_signs;
      done(CasResult::unknown);
    }
    void read(std::uint64_t, std::function<void(std::optional<Entry>)> done) override {
      done(Entry{.version = latest.version, .record = to_bytes(latest)});
    }
    Store& store() override { return *disk; }

    Record latest;
    storage_rig::Scratch scratch;
    std::unique_ptr<Store> disk = open_store(scratch / "store", [](auto) {});
  } host;
  const TestCluster c;
  NodeContext context{c.context.plan, {}, TestCluster::node(0), host};
  LedgerView ledger(context, [](const Record&) {});
  ledger.learn(c.record);
  ledger.propose(c.record, {{Event::repair, ""}});
  ASSERT_EQ(ledger.record().version, c.record.version + 2);
  known_issue("a-change-of-the-record-may-have-no-line-in-the-log",
              [&] { EXPECT_THAT(host.events, testing::Contains(Event::repair)); });
}

// Three disks were too small for the blocks that they were given, and have passed a probe since.
TEST(KnownIssue, BlocksAreSpreadOverDisksThatHaveRoomAgain) {
  TestCluster c;
  for (const char* name : {"m0", "m1", "m2"})
    c.standings.add({Incident::Kind::store_full, name}, c.context.now);
  c.pass(Timeouts::disk_retry);
  const std::size_t machines = capacities(c.snapshot(), *c.view, c.record.health, {}).size();
  known_issue("blocks-gather-on-one-machine-once-small-disks-have-filled",
              [&] { EXPECT_GT(machines, 1); });
}

// Every link moves 100 MB/s. Of m3's, the input leaves 4 MB/s for the job's messages.
TEST(KnownIssue, ALinkThatIsFullOfInputIsNotSlow) {
  TestCluster c;
  std::deque<SpeedCheck> links;
  for (int machine = 0; machine < TestCluster::machines; ++machine)
    links.emplace_back(c.context, SpeedCheck::Device{Timeouts::link_busy, true, [](auto) {}});
  SpeedJudge judge(c.context, c.standings, &SpeedReports::link);
  for (int tick = 0; tick < 400; ++tick) {
    c.context.now += Timeouts::tick;
    for (auto& [machine, heartbeat] : c.heartbeats) {
      links[machine].tick(machine == 3 ? 100'000 : 2'500'000, true);
      links[machine].on_trial(judge.trial());
      heartbeat.speeds.link = links[machine].report();
    }
    judge.observe(c.snapshot());
  }
  known_issue("a-link-that-is-full-of-input-counts-as-slow",
              [&] { EXPECT_EQ(std::ranges::count(c.host.events, Event::slow_io), 0); });
}

}  // namespace
}  // namespace bw
