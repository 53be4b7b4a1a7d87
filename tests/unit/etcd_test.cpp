// Real etcd members, which are killed, stopped and robbed of their disks.

#include <blockwork/errors.hpp>
#include <nlohmann/json.hpp>

#include "launcher/etcd_supervisor/etcd_cluster.hpp"
#include "launcher/etcd_supervisor/member_process.hpp"
#include "launcher/etcd_supervisor/wal_check.hpp"
#include "ledger_rig.hpp"
#include "storage/ledger/etcd/gateway.hpp"
#include "storage/ledger/etcd/wire.hpp"
#include "storage/ledger/registers.hpp"

namespace bw::storage_rig {
namespace {

nlohmann::json member_in(const fs::path& dir, int seat) {
  return nlohmann::json::parse(content_of(dir / "members.json")).at("members").at(seat);
}

class Etcd : public testing::Test {
 protected:
  void SetUp() override {
    for (int seat = 0; seat < 3; ++seat) ASSERT_TRUE(serves(seat));
    advance();
  }

  nlohmann::json member(int seat) const { return member_in(dir, seat); }
  fs::path disk(int seat) const { return member(seat).at("data_dir").get<std::string>(); }
  int peer_port(int seat) const { return member(seat).at("peer_port"); }

  // Waits until it has taken effect.
  void signal(int seat, int number) const {
    const pid_t pid = member(seat).at("pid");
    ASSERT_EQ(::kill(pid, number), 0);
    siginfo_t ignored;
    if (number != SIGCONT) ::waitid(P_PID, pid, &ignored, WEXITED | WSTOPPED | WNOWAIT);
  }

  void advance() {
    ASSERT_TRUE(ledger.wins(version, std::to_string(version + 1)));
    ++version;
  }

  // Tends the cluster until that member answers, and checks that it has forgotten nothing.
  bool serves(int seat) {
    std::optional<Entry> entry;
    eventually([&] {
      cluster->supervise();
      if (member(seat).at("pid").is_null()) return false;
      LedgerPlace place = cluster->place();
      place.endpoints = {place.endpoints[seat]};
      return (entry = OpenLedger(place).read()).has_value();
    });
    return entry && entry->version == version;
  }

  void copy_disk(int seat, const fs::path& to) const {
    signal(seat, SIGSTOP);
    fs::create_directories(to);
    for (const char* part : {"wal", "snap"}) fs::copy(disk(seat) / "member" / part, to / part);
    signal(seat, SIGCONT);
  }

  void restart_cluster() {
    cluster.reset();
    cluster = EtcdCluster::start(dir);
  }

  Scratch scratch;
  fs::path dir = scratch / "etcd";
  std::unique_ptr<EtcdCluster> cluster = EtcdCluster::start(dir);
  OpenLedger ledger{cluster->place()};
  std::uint64_t version = 0;
};

TEST_F(Etcd, AdmitsOnlyClientsWithItsCertificate) {
  LedgerPlace place = cluster->place();
  EXPECT_EQ(fs::status(place.private_key).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  place.certificate = place.private_key = "";
  EXPECT_FALSE(OpenLedger(place).read());
  place.private_key = dir / "absent";
  EXPECT_THROW(OpenLedger{place}, BadInput);
  EXPECT_THROW(OpenLedger(LedgerPlace{.endpoints = {"nowhere"}}), BadInput);
}

TEST_F(Etcd, RidesOutThePauseAndTheDeathOfEachMember) {
  for (int seat = 0; seat < 3; ++seat) {
    const int port = peer_port(seat);
    signal(seat, SIGSTOP);
    advance();
    signal(seat, SIGKILL);
    advance();
    ASSERT_TRUE(serves(seat));
    EXPECT_EQ(peer_port(seat), port) << "a member with a sound disk was replaced";
  }
}

TEST_F(Etcd, WaitsOutTheLossOfAQuorum) {
  signal(0, SIGKILL);
  signal(1, SIGKILL);
  EXPECT_FALSE(ledger.read());
  EXPECT_EQ(ledger.compare_and_swap(version + 5, "lonely"), CasResult::unknown);
  signal(2, SIGKILL);
  for (int seat = 0; seat < 3; ++seat) ASSERT_TRUE(serves(seat));
  advance();
}

TEST_F(Etcd, ReplacesAMemberWhoseDiskIsDeletedUnderIt) {
  const int port = peer_port(0);
  fs::remove_all(disk(0) / "member/wal");
  ASSERT_TRUE(serves(0));
  EXPECT_NE(peer_port(0), port);
  signal(1, SIGKILL);  // the new member must now vote
  advance();
}

TEST_F(Etcd, ReplacesAMemberThatCannotStartOnItsDisk) {
  const int port = peer_port(0);
  signal(0, SIGKILL);
  overwrite(disk(0) / "member/snap/db", random_bytes(0, 100'000).text());
  ASSERT_TRUE(serves(0));
  EXPECT_NE(peer_port(0), port);
}

// Only members 0 and 1 hold the last write. With 1 away, 2 and an old 0 would forget it.
TEST_F(Etcd, NeverLetsAnOldDiskVote) {
  const int port = peer_port(0);
  signal(2, SIGKILL);
  copy_disk(0, scratch / "old");
  advance();
  signal(1, SIGSTOP);
  cluster->supervise();
  signal(0, SIGKILL);
  // File by file and in place, so that only the content gives it away.
  fs::copy(scratch / "old", disk(0) / "member",
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  for (int tries = 0; tries < 2; ++tries) {
    cluster->supervise();
    EXPECT_FALSE(OpenLedger(cluster->place()).read());
  }
  EXPECT_TRUE(member(0).at("pid").is_null());
  signal(1, SIGCONT);
  ASSERT_TRUE(serves(0));
  EXPECT_NE(peer_port(0), port);
}

TEST_F(Etcd, ResumesWithoutADiskThatWasSwappedMeanwhile) {
  const int port = peer_port(0);
  copy_disk(0, scratch / "old");
  advance();
  cluster.reset();
  fs::remove_all(disk(0) / "member");
  fs::rename(scratch / "old", disk(0) / "member");
  restart_cluster();
  EXPECT_TRUE(member(0).at("pid").is_null());
  ASSERT_TRUE(eventually([&] {
    cluster->supervise();
    return peer_port(0) != port;
  }));
  restart_cluster();  // in the middle of the replacement
  EXPECT_TRUE(serves(0));
}

TEST_F(Etcd, ADiskThatWasRolledBackInPlaceElectsNoLeaderWithOneThatLagged) {
  copy_disk(1, scratch / "old");
  signal(2, SIGSTOP);
  for (int writes = 0; writes < 5; ++writes) advance();
  const fs::path rolled_back = disk(1) / "member";
  cluster.reset();
  for (const auto& file : fs::recursive_directory_iterator(scratch / "old")) {
    const fs::path target = rolled_back / fs::relative(file, scratch / "old");
    if (file.is_regular_file()) overwrite(target, content_of(file));
  }
  EXPECT_GT(storage::end_of_log(disk(0)), storage::end_of_log(disk(1)));
  EXPECT_GT(storage::end_of_log(disk(0)), storage::end_of_log(disk(2)));
  cluster = EtcdCluster::start(dir);
  for (int seat = 0; seat < 3; ++seat) EXPECT_TRUE(serves(seat));
}

TEST_F(Etcd, ReplacesAMemberWhoseDatabaseIsDamagedAtAResume) {
  const std::string record = "a record that can be found in the database";
  ASSERT_TRUE(ledger.wins(version++, record));
  const fs::path database = disk(0) / "member/snap/db";
  ASSERT_TRUE(eventually([&] { return content_of(database).find(record) != std::string::npos; }));
  std::this_thread::sleep_for(std::chrono::milliseconds(300));  // for the rest of that transaction
  cluster.reset();
  std::string bytes = content_of(database);
  for (auto at = bytes.find(record); at != std::string::npos; at = bytes.find(record, at))
    bytes[at] ^= 1;
  overwrite(database, bytes);
  cluster = EtcdCluster::start(dir);
  for (int seat = 0; seat < 3; ++seat) EXPECT_TRUE(serves(seat));
}

TEST_F(Etcd, ResumesWithADamagedListOfMembers) {
  cluster.reset();
  overwrite(dir / "members.json", "");
  cluster = EtcdCluster::start(dir);
  for (int seat = 0; seat < 3; ++seat) EXPECT_TRUE(serves(seat));
}

TEST_F(Etcd, ADamagedRegisterIsNotBelieved) {
  const LedgerPlace place = cluster->place();
  const auto registers = storage::open_registers(place);
  ASSERT_TRUE(eventually(
      [&] { return registers->propose("sound", to_bytes(1), storage::Durable::yes).has_value(); }));
  const storage::EtcdKeys damaged(place.key + "/registers/damaged");
  ASSERT_TRUE(eventually([&] {
    return storage::Gateway(place)
        .call(storage::transaction_path, storage::cas_request(damaged, {}, to_bytes(1)),
              std::chrono::steady_clock::now() + std::chrono::seconds(5))
        .body.has_value();
  }));
  EXPECT_FALSE(registers->read("damaged"));
}

TEST_F(Etcd, WaitsForADiskWhenTwoAreGone) {
  for (const int seat : {0, 1}) {
    signal(seat, SIGKILL);
    fs::rename(disk(seat), scratch / std::to_string(seat));
  }
  cluster->supervise();
  EXPECT_FALSE(ledger.read());
  EXPECT_THROW(restart_cluster(), JobFailed);
  fs::rename(scratch / "1", disk(1));
  restart_cluster();
  EXPECT_TRUE(serves(1));
}

TEST_F(Etcd, AClientRefusesAClusterThatWentBackInTime) {
  cluster.reset();
  fs::copy(dir, scratch / "old", fs::copy_options::recursive);
  restart_cluster();
  advance();
  cluster.reset();
  fs::remove_all(dir);
  fs::rename(scratch / "old", dir);
  restart_cluster();
  EXPECT_EQ(ledger.newest(version).version, version - 1);

  // Another history catches up, and even overtakes the revision that our client saw.
  OpenLedger stranger(cluster->place());
  ASSERT_TRUE(eventually([&] {
    stranger.ledger->write_status(to_bytes(1));
    return !stranger.newest().coordinator_status.empty();
  }));
  ASSERT_TRUE(stranger.wins(version - 1, "other"));
  EXPECT_FALSE(ledger.read(version));
  EXPECT_NE(ledger.compare_and_swap(version, "ours"), CasResult::won);
  EXPECT_EQ(stranger.newest().record.text(), "other");
}

// tests/soak/etcd_members.sh repeats this with many seeds. One disk is lost, then members are
// killed at every stage of its replacement. Each time, all three must come back with every write.
TEST_F(Etcd, ForgetsNothingWhenMembersDieDuringAReplacement) {
  const int seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  SCOPED_TRACE(seed);
  std::mt19937 random(seed);
  const int robbed = static_cast<int>(random() % 3);
  signal(robbed, SIGKILL);
  fs::remove_all(disk(robbed));
  nlohmann::json stage;
  for (int kills = 0; kills < 4; ++kills) {
    // Until the robbed seat has moved on, or for a while.
    for (auto tries = random() % 400; tries > 0 && member(robbed) == stage; --tries) {
      cluster->supervise();
      std::this_thread::sleep_for(20ms);
    }
    stage = member(robbed);
    for (int seat = 0; seat < 3; ++seat) {
      if (!member(seat).at("pid").is_null() && random() % 2 == 0) signal(seat, SIGKILL);
    }
    cluster->supervise();
    for (int seat = 0; seat < 3; ++seat) ASSERT_TRUE(seat == robbed || serves(seat));
    advance();
  }
  for (int seat = 0; seat < 3; ++seat) EXPECT_TRUE(serves(seat));
}

TEST(EtcdCluster, EndsWithAKilledOwnerAndStartsAgainFromItsDirectory) {
  const Scratch scratch;
  const fs::path dir = scratch / "etcd";
  Child owner([&] {
    const auto cluster = EtcdCluster::start(dir);
    if (OpenLedger(cluster->place()).wins(0, "kept")) overwrite(scratch / "ready", "yes");
    return eventually([] { return false; });
  });
  ASSERT_TRUE(eventually([&] { return fs::exists(scratch / "ready"); }));
  EXPECT_THROW(EtcdCluster::start(dir), BadInput);
  owner.kill();
  for (int seat = 0; seat < 3; ++seat) {
    const std::uint16_t port = member_in(dir, seat).at("peer_port");
    EXPECT_TRUE(eventually([&] { return storage::loopback_port_is_free(port); }));
  }
  const auto count_threads = [] {
    return std::distance(fs::directory_iterator("/proc/self/task"), {});
  };
  const auto threads = count_threads();
  const auto cluster = EtcdCluster::start(dir);
  EXPECT_LE(count_threads(), threads) << "its owner could not fork safely";
  EXPECT_EQ(OpenLedger(cluster->place()).newest().record.text(), "kept");
}

}  // namespace
}  // namespace bw::storage_rig
