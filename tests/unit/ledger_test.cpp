#include <fmt/format.h>
#include <sys/mman.h>

#include <atomic>
#include <list>

#include "ledger_kinds.hpp"
#include "ledger_rig.hpp"
#include "storage/ledger/blocking_ledger.hpp"

namespace bw::storage_rig {
namespace {

// What every kind of ledger promises.
class LedgerContract : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (kind.is_missing()) GTEST_SKIP() << "there is no S3 server";
  }

  LedgerOfKind kind{GetParam()};
  const LedgerPlace& place = kind.place;
};
INSTANTIATE_TEST_SUITE_P(Each, LedgerContract, testing::ValuesIn(LedgerOfKind::all),
                         [](const auto& kind) { return kind.param; });

TEST_P(LedgerContract, SwapsOnlyFromTheNewestVersion) {
  OpenLedger first(place);
  EXPECT_EQ(first.newest().version, 0);
  EXPECT_FALSE(first.wins(1, "ahead"));
  for (std::uint64_t version = 0; version < 40; ++version) {
    ASSERT_TRUE(first.wins(version, std::to_string(version + 1)));
  }
  for (const std::uint64_t version : {0, 1, 20, 39, 41}) {
    EXPECT_FALSE(OpenLedger(place).wins(version, "wrong")) << version;
  }
  OpenLedger second(place);
  EXPECT_EQ(second.newest(39).record.text(), "40");
  EXPECT_EQ(second.newest(40).version, 40);
  EXPECT_TRUE(second.newest(40).record.empty());
}

TEST_P(LedgerContract, CarriesAnyBytes) {
  OpenLedger ledger(place);
  std::uint64_t version = 0;
  for (const std::size_t size : {0, 1, 2, 3, 2'000'000}) {
    const Bytes record = random_bytes(size, size);
    ASSERT_TRUE(ledger.wins(version++, record.text()));
    EXPECT_TRUE(ledger.newest().record == record) << size;
  }
}

TEST_P(LedgerContract, ShowsTheLastStatusAndKeepsItsVersion) {
  OpenLedger writer(place);
  OpenLedger reader(place);
  ASSERT_TRUE(writer.wins(0, "record"));
  EXPECT_TRUE(reader.newest().coordinator_status.empty());
  for (int beat = 0; beat < 1000; ++beat) writer.ledger->write_status(to_bytes(beat));
  EXPECT_TRUE(eventually([&] {
    writer.ledger->write_status(to_bytes(1000));
    return reader.newest(1).coordinator_status == to_bytes(1000);
  }));
  EXPECT_EQ(reader.newest().version, 1);
}

// Each writer adds its letter to the record, which so tells who made each version. What writers
// were told is kept in memory that they share.
struct Race {
  static constexpr std::size_t versions = 300;

  bool write_as(char letter, const LedgerPlace& place) {
    OpenLedger ledger(place);
    for (;;) {
      const std::uint64_t at_least = confirmed;
      const Entry entry = ledger.newest();
      if (entry.version < at_least || entry.record.size() != entry.version) return false;
      if (entry.version >= versions) return true;
      const CasResult outcome =
          ledger.compare_and_swap(entry.version, std::string(entry.record.text()) + letter);
      if (outcome == CasResult::lost) losers[entry.version] |= 1 << (letter - 'a');
      if (outcome == CasResult::unknown) doubters[entry.version] |= 1 << (letter - 'a');
      if (outcome != CasResult::won) continue;
      if (winners[entry.version].exchange(letter) != 0) return false;
      confirmed = entry.version + 1;
    }
  }

  std::atomic<std::uint64_t> confirmed;
  std::array<std::atomic<char>, versions> winners;
  std::array<std::atomic<int>, versions> losers, doubters;  // a bit for each writer
};

TEST_P(LedgerContract, RacingWritersWinEachVersionOnceAndAPausedOneDelaysNobody) {
  void* shared =
      ::mmap(nullptr, sizeof(Race), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Race& race = *new (shared) Race{};
  std::list<Child> writers;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    writers.emplace_back([&] { return race.write_as(letter, place); });
  }
  // Each pause outlasts the versions that the directory ledger keeps whole.
  while (race.confirmed < Race::versions - 50) {
    writers.splice(writers.end(), writers, writers.begin());
    writers.front().stop();
    const std::uint64_t goal = std::min(race.confirmed + 20, Race::versions - 50);
    ASSERT_TRUE(eventually([&] { return race.confirmed >= goal; }));
    writers.front().resume();
  }
  for (Child& writer : writers) EXPECT_TRUE(writer.succeeded());

  const std::string history(OpenLedger(place).newest().record.text());
  ASSERT_EQ(history.size(), Race::versions);
  for (std::size_t version = 0; version < Race::versions; ++version) {
    const int maker = 1 << (history[version] - 'a');
    if (race.doubters[version] & maker) continue;
    EXPECT_EQ(race.winners[version], history[version]) << version;
    EXPECT_FALSE(race.losers[version] & maker) << version;
  }
  ::munmap(shared, sizeof(Race));
}

class DirectoryLedger : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(ledger.wins(0, "one") && ledger.wins(1, "two")); }

  Scratch scratch;
  LedgerPlace place{.dir = scratch / "ledger"};
  OpenLedger ledger{place};
};

TEST_F(DirectoryLedger, GivesNoAnswerWhileItsNewestRecordIsDamaged) {
  const fs::path newest = place.dir / "record-00000002";
  const std::string sound = content_of(newest);
  std::string flipped = sound;
  flipped.back() ^= 1;
  for (const auto& damaged : {flipped, sound.substr(0, 20), std::string(), sound + "x",
                              content_of(place.dir / "record-00000001")}) {
    overwrite(newest, damaged);
    EXPECT_FALSE(ledger.read());
    EXPECT_FALSE(OpenLedger(place).read());
  }
  overwrite(newest, sound);
  EXPECT_EQ(ledger.newest().record.text(), "two");
}

TEST_F(DirectoryLedger, LooksPastAMissingRecordAndADamagedStatus) {
  fs::remove(place.dir / "record-00000001");
  overwrite(place.dir / "coordinator-status", "noise");
  const Entry entry = OpenLedger(place).newest();
  EXPECT_EQ(entry.version, 2);
  EXPECT_TRUE(entry.coordinator_status.empty());
}

TEST_F(DirectoryLedger, ShowsThatItWentBackInTimeAndIsNotWrittenThen) {
  fs::remove(place.dir / "record-00000002");
  EXPECT_EQ(ledger.newest(2).version, 1);
  EXPECT_NE(ledger.compare_and_swap(1, "again"), CasResult::won);
  EXPECT_NE(ledger.compare_and_swap(2, "three"), CasResult::won);
  EXPECT_EQ(OpenLedger(place).newest().version, 1);
}

class ObjectLedger : public testing::Test {
 protected:
  void SetUp() override {
    if (kind.is_missing()) GTEST_SKIP() << "there is no S3 server";
    ASSERT_TRUE(ledger.wins(0, "one") && ledger.wins(1, "two"));
  }

  LedgerOfKind kind{"s3"};
  OpenLedger ledger{kind.place};
  const objects::Client client;
  const std::string second = "s3://bucket/ledgers/job/record-00000002";
};

TEST_F(ObjectLedger, GivesNoAnswerWhileItsNewestRecordIsDamaged) {
  const std::string sound = client.get(second)->bytes;
  for (const auto& damaged : {sound.substr(0, 20), std::string(),
                              client.get("s3://bucket/ledgers/job/record-00000001")->bytes}) {
    client.put(second, damaged);
    EXPECT_FALSE(ledger.read());
  }
  client.put(second, sound);
  EXPECT_EQ(ledger.newest().record.text(), "two");
}

TEST_F(ObjectLedger, ShowsThatItWentBackInTimeAndIsNotWrittenThen) {
  client.remove(second);
  EXPECT_EQ(ledger.newest(2).version, 1);
  EXPECT_NE(ledger.compare_and_swap(1, "again"), CasResult::won);
  EXPECT_NE(ledger.compare_and_swap(2, "three"), CasResult::won);
  EXPECT_EQ(OpenLedger(kind.place).newest().version, 1);
}

TEST_F(ObjectLedger, TellsItsOwnLostTryFromAnotherWritersEqualRecord) {
  EXPECT_NE(OpenLedger(kind.place).compare_and_swap(1, "two"), CasResult::won);
  kind.store->faults("lose_reply=0.5&only=PUT");
  for (std::uint64_t version = 2; version < 22; ++version) {
    ASSERT_TRUE(ledger.wins(version, "mine")) << version;
  }
  EXPECT_GT(kind.store->faults().value("status_412", 0), 0);
}

TEST_F(ObjectLedger, AWriteThatLandsLateWinsOnlyIfItIsStillTheFirst) {
  kind.store->faults("hang=1&stall_s=4&only=PUT");
  OpenLedger other(kind.place);
  EXPECT_EQ(other.compare_and_swap(2, "late"), CasResult::unknown);
  other.ledger.reset();
  EXPECT_TRUE(eventually([&] { return ledger.newest().record.text() == "late"; }));

  EXPECT_EQ(OpenLedger(kind.place).compare_and_swap(3, "too late"), CasResult::unknown);
  kind.store->faults("hang=0");
  const bool is_first = ledger.wins(3, "four");  // as it is, unless this process stood still
  const auto has_landed = [&] { return kind.store->faults().value("status_412", 0) > 0; };
  EXPECT_TRUE(eventually(has_landed));
  EXPECT_EQ(OpenLedger(kind.place).newest().record.text(), is_first ? "four" : "too late");
}

TEST_F(ObjectLedger, AReadOfAKnownVersionListsOnceAndFetchesOnlyTheStatus) {
  kind.store->faults();
  for (int i = 0; i < 50; ++i) ledger.newest(2);
  const nlohmann::json counts = kind.store->faults();
  EXPECT_LT(counts.value("LIST", 0) + counts.value("GET", 0) + counts.value("HEAD", 0), 150);
}

TEST_F(ObjectLedger, TheNewestOfManyRecordsIsFoundWithoutListingThemAll) {
  constexpr std::uint64_t pages = 5;
  constexpr std::uint64_t last = pages * 1000 + 500;
  std::vector<objects::Request> writes;
  for (std::uint64_t version = 3; version <= last; ++version)
    writes.push_back({"PUT", fmt::format("s3://bucket/ledgers/job/record-{:08}", version)});
  objects::send_all(writes, {}, [](std::size_t, objects::Reply& reply, const std::exception_ptr&) {
    EXPECT_TRUE(reply.is_ok());
  });
  ASSERT_TRUE(ledger.wins(last, "newest"));
  kind.store->faults();
  EXPECT_EQ(OpenLedger(kind.place).newest().record.text(), "newest");
  const int listed_bytes = kind.store->faults().value("bytes_down", 0);
  client.list("s3://bucket/ledgers/job/record-");
  EXPECT_LT(listed_bytes, kind.store->faults().value("bytes_down", 0) * 3 / 4);
}

// A file system that takes calls and never returns them.
struct HangingLedger : storage::BlockingLedger {
  std::optional<Entry> read(std::uint64_t /*known_version*/) override {
    released.wait(false);
    return Entry{};
  }
  CasResult compare_and_swap(std::uint64_t /*expected_version*/, const Bytes& /*record*/) override {
    released.wait(false);
    return CasResult::won;
  }
  void write_status(const Bytes& /*status*/) override { published = true; }

  std::atomic<bool> released = false;
  std::atomic<bool> published = false;
};

TEST(LedgerDeadline, CompletesEveryHungCallOnceAndLetsTheStatusAndTheOwnerGo) {
  const auto hanging = std::make_shared<HangingLedger>();
  Loop loop;
  auto ledger = storage::with_deadlines(hanging, 50ms, loop.post());
  int unanswered = 0;
  for (int call = 0; call < 500; ++call) {
    ledger->read(0, [&](const auto& entry) { unanswered += entry ? 1'000'000 : 1; });
    ledger->compare_and_swap(
        0, {}, [&](CasResult swap) { unanswered += swap != CasResult::unknown ? 1'000'000 : 1; });
  }
  ledger->write_status({});
  loop.run_until([&] { return unanswered >= 1000; });
  EXPECT_EQ(unanswered, 1000);
  EXPECT_TRUE(eventually([&] { return hanging->published.load(); }));
  ledger.reset();
  hanging->released = true;
  hanging->released.notify_all();
  EXPECT_TRUE(eventually([&] { return hanging.use_count() == 1; }));
}

}  // namespace
}  // namespace bw::storage_rig
