// Stories that need only one machine's replica manager.

#include "protocol/node/replica_manager.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/coordinator/replica_planner.hpp"
#include "protocol/lasting/upload.hpp"
#include "protocol/ledger_view.hpp"
#include "protocol/node/output_replica.hpp"

namespace bw {
namespace {

using Blobs = std::map<Hash, Bytes>;

// A disk that fails only when told to, and other nodes that give what is in `elsewhere`. Nothing
// answers until the test runs `pending`.
struct Surroundings : NodeHost, Store {
  void put(Blob blob, std::function<void(bool)> done) override {
    pending.emplace_back([=, this] {
      disk.emplace(blob.hash, blob.bytes);
      done(true);
    });
  }
  void get(Hash hash, std::function<void(std::optional<Blob>)> done) override {
    pending.emplace_back([=, this] {
      const std::optional<Bytes> bytes = find(disk, hash);
      done(bytes ? std::optional(Blob{hash, *bytes}) : std::nullopt);
    });
  }
  void lacking(std::vector<Hash> hashes, std::function<void(std::vector<Hash>)> done) override {
    pending.emplace_back([=, this]() mutable {
      blobs_read += hashes.size();
      std::erase_if(hashes, [&](Hash hash) { return disk.contains(hash); });
      done(hashes);
    });
  }
  void sync(std::function<void(bool)> done) override {
    pending.emplace_back([=, this] {
      const std::vector<Hash> lost = std::exchange(lost_in_next_sync, {});
      for (const Hash hash : lost) disk.erase(hash);
      done(lost.empty());
    });
  }
  void set_mark(const SaveMark&) override { std::abort(); }
  void sync_mark(std::function<void()>) override { std::abort(); }
  void keep_only(std::vector<Hash> /*hashes*/) override {}

  void send(const Address& /*node*/, Lane /*lane*/, NodeMessage message) override {
    if (std::holds_alternative<PiecesWanted>(message)) return;
    for (const Hash hash : std::get<BlobsWanted>(message).hashes) {
      pending.emplace_back([=, this] { on_blob({hash, find(elsewhere, hash)}); });
    }
  }
  Store& store() override { return *this; }
  Time now() override { return {}; }
  void note(Event /*event*/, const std::string& /*detail*/) override {}

  // A replica manager has no use for the rest.
  std::uint64_t random() override { std::abort(); }
  Ledger& ledger() override { std::abort(); }
  std::uint64_t take_arrived_bytes() override { return 0; }
  Congestion take_measured_congestion() override { std::abort(); }
  void allow_for(Congestion /*congestion*/) override { std::abort(); }
  WorkerGroup start_workers(IncarnationId /*incarnation*/) override { std::abort(); }
  void tell_worker(std::uint16_t /*slot*/, ToWorker /*message*/) override { std::abort(); }
  WorkerSample sample_worker(std::uint16_t) override { std::abort(); }
  KernelSample ask_kernel(std::uint16_t) override { std::abort(); }
  void ended(const Record& /*record*/) override { std::abort(); }
  void refuse(Failure /*why*/) override { std::abort(); }

  static std::optional<Bytes> find(const Blobs& blobs, Hash hash) {
    return blobs.contains(hash) ? std::optional(blobs.at(hash)) : std::nullopt;
  }

  Blobs disk;
  std::size_t blobs_read = 0;           // by `lacking`
  std::vector<Hash> lost_in_next_sync;  // which then fails
  Blobs elsewhere;
  std::deque<std::function<void()>> pending;
  std::function<void(const BlobGiven&)> on_blob;
};

// Of blocks 0, 1 and so on.
Manifest manifest_of(const std::vector<Bytes>& states) {
  Manifest manifest;
  for (const Bytes& state : states) {
    manifest.push_back({BlockId(manifest.size()), hash_of(state), state.size()});
  }
  return manifest;
}

// Returns the shard's manifest.
Hash add_shard(Blobs& blobs, const std::vector<Bytes>& states) {
  for (const Bytes& state : states) blobs.emplace(hash_of(state), state);
  const Bytes manifest = to_bytes(manifest_of(states));
  return blobs.emplace(hash_of(manifest), manifest).first->first;
}

// A link has a queue of 5 s. One answer takes two tries, and the next two are lost with their
// connections, of which only the sender learns. The time of that first answer is no sign of a slow
// source, so it must not be added to the allowance for the congestion.
TEST(Story, ALostAnswerIsSoonAskedForAgainAfterACongestion) {
  const detail::Plan plan{Grid{.blocks = 1}};
  Surroundings host;
  NodeContext context{plan, {}, {.name = "m0"}, host};
  context.congestion_anywhere.rtt_ms = 5000;
  Transfer transfer(context, [](const Blob&, const auto& done) { done(); });
  transfer.set_sources({{"m1", 1}});
  const auto time_until_asked_again = [&] {
    const Time began_at = context.now;
    for (host.pending.clear(); host.pending.empty(); context.now += Timeouts::tick) transfer.tick();
    return context.now - began_at;
  };
  transfer.want(Hash{1, 1}, 100);
  transfer.ask();
  time_until_asked_again();
  context.now += 5s;
  transfer.on_blob({Hash{1, 1}, Bytes()});

  transfer.want(Hash{2, 2}, 100);
  transfer.ask();
  for (int lost = 0; lost < 2; ++lost) {
    const Duration wait = time_until_asked_again();
    EXPECT_GT(wait, 5s);
    EXPECT_LT(wait, 10s);
  }
}

TEST(Story, ADiskThatHasFailedOftenMayStillTakeAReplica) {
  Standings standings;
  Time now{};
  for (; standings.count(Incident::Kind::store_full, now) < 4; now += 1s)
    standings.add({Incident::Kind::store_full, "m1"}, now);
  EXPECT_EQ(standings.of("m1", Health(), now).replicas, Standing::Replicas::if_no_other);
}

TEST(Story, AFreshStatusProvesNoSilence) {
  struct WithLedger : Surroundings, Ledger {
    Ledger& ledger() override { return *this; }
    Duration calendar_time() override { return 1h + age; }
    void read(std::uint64_t, std::function<void(std::optional<Entry>)> done) override {
      done(Entry{1, to_bytes(Record{.version = 1, .view = std::make_shared<View>()}),
                 to_bytes(CoordinatorStatus{.written_at = 1h})});
    }
    void compare_and_swap(std::uint64_t, Bytes, std::function<void(CasResult)>) override {
      std::abort();
    }
    void write_status(Bytes) override { std::abort(); }
    Duration age{};
  } host;
  const detail::Plan plan{Grid{.blocks = 1}};
  const auto silence_if_status_has_age = [&](Duration age) {
    host.age = age;
    NodeContext context{plan, {}, {.name = "m0"}, host};
    LedgerView ledger(context, [](const Record&) {});
    ledger.start();
    ledger.refresh({});
    return context.now - ledger.deserted_since().value();
  };
  EXPECT_EQ(silence_if_status_has_age(200ms), 0s);
  EXPECT_GT(silence_if_status_has_age(30s), 29s);
}

TEST(Story, AnUploadGoesOnForAsLongAsItsBytesMove) {
  struct : LastingPlace {
    void write(ObjectName, std::vector<Bytes>, std::function<void(std::string)>) override {}
    void read(std::vector<BlobLocation>,
              std::function<void(std::optional<std::vector<Blob>>)>) override {
      std::abort();
    }
    std::uint64_t progress() const override { return steps; }
    bool has_folders() const override { return false; }
    void make_folder(FolderId, std::function<void(std::string)>) override { std::abort(); }
    void use_folder(FolderId) override { std::abort(); }
    void look_for_folder(std::function<void(std::optional<std::string>)>) override { std::abort(); }
    void list(std::function<void(std::optional<ObjectSizes>)>) override { std::abort(); }
    void remove(std::vector<ObjectName>, std::function<void()>) override { std::abort(); }
    std::uint64_t steps = 0;
  } place;
  const detail::Plan plan{Grid{.blocks = 1}};
  struct : Surroundings {
    std::uint64_t random() override { return 1; }
  } host;
  const Hash shard = add_shard(host.disk, {to_bytes(1)});
  NodeContext context{plan, {}, {.name = "m0"}, host};
  Upload upload(context, host, place, Record(), {.parts = {{shard, {{BlockId(0), BlockId(1)}}}}},
                [] {});
  for (; !host.pending.empty(); host.pending.pop_front()) host.pending.front()();
  for (; context.now < 10min; context.now += 1s, ++place.steps) upload.tick();
  EXPECT_FALSE(upload.result());
  for (; context.now < 12min; context.now += 1s) upload.tick();
  EXPECT_TRUE(upload.result());
}

// The disk reads a blob of 512 kB in a second, and so needs twice its timeout for the shard.
TEST(Story, ADiskThatReadsALargeShardIsNotTakenToHang) {
  for (const bool is_whole : {true, false}) {
    std::vector<Bytes> states(64);
    for (std::size_t i = 0; i < states.size(); ++i) states[i] = to_bytes(std::vector(64 << 10, i));
    const detail::Plan plan{Grid{.blocks = 64}};
    Surroundings host;
    const Hash shard = add_shard(host.disk, states);
    if (!is_whole) host.disk.erase(hash_of(states[3]));
    NodeContext context{plan, {}, {.name = "m0"}, host};
    ReplicaManager replica_manager{context, [] {}};
    const auto view = std::make_shared<View>();
    view->members.push_back({context.self});
    Record record{.generation = Generation(2), .view = view};
    record.commit = std::make_shared<Commit>(
        Commit{.shards = {{shard, {{BlockId(0), BlockId(64)}}, {MachineId(0)}}}});
    replica_manager.on_record(record);

    for (; !host.pending.empty(); host.pending.pop_front()) {
      host.pending.front()();
      ASSERT_LT(1s * std::exchange(host.blobs_read, 0), context.timeouts().disk);
    }
    EXPECT_EQ(replica_manager.holds().contains(shard), is_whole);
  }
}

// A lost piece has the disk probed, and begins a generation, whose garbage is then collected.
TEST(Story, ACollectionOfGarbageDoesNotFailTheProbeOfADisk) {
  struct Collecting : Surroundings {
    std::uint64_t random() override { return 1; }
    void keep_only(std::vector<Hash> hashes) override {
      pending.emplace_back([=, this] {
        std::erase_if(disk,
                      [&](auto& blob) { return std::ranges::count(hashes, blob.first) == 0; });
      });
    }
  } host;
  const detail::Plan plan{Grid{.blocks = 1}};
  NodeContext context{plan, {}, {.name = "m0"}, host};
  ReplicaManager replica_manager{context, [] {}};
  const auto view = std::make_shared<View>();
  view->members.push_back({context.self});

  replica_manager.on_piece_lost();
  replica_manager.on_record({.generation = Generation(2), .view = view});
  replica_manager.tick();
  for (; !host.pending.empty(); host.pending.pop_front()) host.pending.front()();
  ASSERT_TRUE(host.disk.empty());
  EXPECT_FALSE(replica_manager.failing());
}

// The replica manager's replica of the commit lacks a state. A block that has not changed is saved
// as the same blob, so a later checkpoint brings that state back.
class DamagedReplica : public testing::Test {
 protected:
  DamagedReplica() {
    host.on_blob = [this](const BlobGiven& given) {
      replica_manager.for_each_transfer([&](Transfer& transfer) { transfer.on_blob(given); });
    };
    host.disk.erase(hash_of(unchanged));
    const auto view = std::make_shared<View>();
    view->members.push_back({context.self});
    Record record{.generation = Generation(2), .view = view};
    record.commit = std::make_shared<Commit>(
        Commit{.shards = {{committed, {{BlockId(0), BlockId(2)}}, {MachineId(0)}}}});
    replica_manager.on_record(record);
  }

  void answer_one() {
    const std::function<void()> answer = std::move(host.pending.front());
    host.pending.pop_front();
    answer();
  }

  bool is_held_in_the_end() {
    while (!host.pending.empty()) answer_one();
    return replica_manager.holds().contains(committed);
  }

  void save_later_checkpoint() {
    for (const Bytes& state : later) replica_manager.put(Blob::of(state), [] {});
    replica_manager.hold_own(manifest_of(later));
  }

  const Bytes unchanged = to_bytes(1);
  const std::vector<Bytes> later{unchanged, to_bytes(3)};
  const Address other{"m1"};
  const detail::Plan plan{Grid{.blocks = 2}};
  Surroundings host;
  const Hash committed = add_shard(host.disk, {unchanged, to_bytes(2)});
  NodeContext context{plan, {}, {.name = "m0"}, host};
  ReplicaManager replica_manager{context, [] {}};
};

TEST_F(DamagedReplica, IsRepairedByACheckpointThatItsOwnWorkersSave) {
  ASSERT_FALSE(is_held_in_the_end());
  save_later_checkpoint();
  EXPECT_TRUE(is_held_in_the_end());
}

TEST_F(DamagedReplica, IsRepairedByACheckpointThatIsFetched) {
  ASSERT_FALSE(is_held_in_the_end());
  replica_manager.on_replicate_requests({{add_shard(host.elsewhere, later), {other}}});
  EXPECT_TRUE(is_held_in_the_end());
}

TEST_F(DamagedReplica, IsRepairedByACheckpointThatIsSavedWhileItIsBeingChecked) {
  answer_one();  // its manifest
  save_later_checkpoint();
  EXPECT_TRUE(is_held_in_the_end());
}

TEST_F(DamagedReplica, IsRepairedByACheckpointThatIsOnlyPartlyFetched) {
  ASSERT_FALSE(is_held_in_the_end());
  replica_manager.on_replicate_requests({{add_shard(host.elsewhere, later), {other}}});
  host.elsewhere.erase(hash_of(later.back()));
  EXPECT_TRUE(is_held_in_the_end());
}

TEST_F(DamagedReplica, IsHeldAgainOnceItsDiskCanBeRead) {
  ASSERT_FALSE(is_held_in_the_end());
  host.disk.emplace(hash_of(unchanged), unchanged);
  context.now += Timeouts::disk_retry;
  replica_manager.tick();
  EXPECT_TRUE(is_held_in_the_end());
}

// As when the other holder has come back with an empty disk.
TEST_F(DamagedReplica, IsRepairedWhileARequestAsksForItInVain) {
  ASSERT_FALSE(is_held_in_the_end());
  replica_manager.on_replicate_requests({{committed, {other}}});
  ASSERT_FALSE(is_held_in_the_end());
  save_later_checkpoint();
  EXPECT_TRUE(is_held_in_the_end());
}

// What a replica manager says that it holds must stay true for as long as the coordinator may count
// on it.
class HeldReplica : public testing::Test {
 protected:
  HeldReplica() {
    host.on_blob = [this](const BlobGiven& given) {
      replica_manager.for_each_transfer([&](Transfer& transfer) { transfer.on_blob(given); });
    };
    view->members = {{context.self}, {{.name = "m1", .instance = NodeInstanceId(1)}}};
  }

  void answer_all() {
    for (; !host.pending.empty(); host.pending.pop_front()) host.pending.front()();
  }

  const detail::Plan plan{Grid{.blocks = 2}};
  Surroundings host;
  NodeContext context{plan, {}, {.name = "m0"}, host};
  ReplicaManager replica_manager{context, [] {}};
  const std::shared_ptr<View> view = std::make_shared<View>();
};

// A node restarts on two shards that were never synced. Both pass their checks. The sync for the
// first fails, and takes a blob of the second with it. The sync for the second then has nothing to
// do.
TEST_F(HeldReplica, IsCheckedAgainIfASyncFailedBetweenItsCheckAndItsOwnSync) {
  const Hash first = add_shard(host.disk, {to_bytes(1)});
  const Hash second = add_shard(host.disk, {to_bytes(2)});
  host.lost_in_next_sync = {hash_of(to_bytes(2))};
  const Commit commit{.shards = {{first, {{BlockId(0), BlockId(1)}}, {MachineId(0)}},
                                 {second, {{BlockId(1), BlockId(2)}}, {MachineId(0)}}}};
  replica_manager.on_record(
      {.generation = Generation(2), .view = view, .commit = std::make_shared<Commit>(commit)});
  answer_all();
  EXPECT_FALSE(replica_manager.holds().contains(second));
}

// This machine fetched a shard for a checkpoint, and was then evicted, which dropped the
// checkpoint. It has yet to hear of that. The blocks have not changed, so the next checkpoint has
// the same shard.
TEST_F(HeldReplica, DoesNotCountWhileItsMachineHasYetToHearThatItsCheckpointWasDropped) {
  const Hash manifest = add_shard(host.elsewhere, {to_bytes(1)});
  replica_manager.on_record({.generation = Generation(2), .view = view});
  replica_manager.on_replicate_requests({{manifest, {Address{"m1"}}}});
  answer_all();
  ASSERT_TRUE(replica_manager.holds().contains(manifest));

  View next = *view;
  next.members[0].alive = false;
  FailureDetector roll(context, next, {});
  for (const std::uint64_t machine : {0, 1}) {
    roll.on_heartbeat({.node = next.members[machine].node,
                       .progress = {.generation = Generation(2 + machine)},
                       .holds = {manifest}});
  }
  Shard shard{manifest};
  const LinkMonitor links({}, {});
  const ReplicaMap replicas(roll, Standings(), next, {.generation = Generation(3)}, context.now);
  EXPECT_FALSE(ReplicaPlanner(links).ensure_replicated(replicas, shard, 2, MachineId(1), {0, 1}));

  replica_manager.on_record({.generation = Generation(3), .view = std::make_shared<View>(next)});
  EXPECT_FALSE(replica_manager.holds().contains(manifest))
      << "so a commit would have had one replica";
}

TEST_F(HeldReplica, CountsTowardALaterCommitOnlyOnceItHasBeenVerifiedAgain) {
  const Hash manifest = add_shard(host.disk, {to_bytes(1)});
  const auto commit = std::make_shared<Commit>(
      Commit{.shards = {{manifest, {{BlockId(0), BlockId(1)}}, {MachineId(0)}}}});
  const auto counts = [&] {
    return replica_manager.holds().contains(manifest) && replica_manager.unconfirmed().empty();
  };
  for (const int generation : {2, 3, 4}) {
    if (generation == 4) host.disk.erase(hash_of(to_bytes(1)));
    replica_manager.on_record(
        {.generation = Generation(generation), .view = view, .commit = commit});
    EXPECT_FALSE(counts());
    replica_manager.on_replicate_requests({{manifest, {Address{"m1"}}}});
    answer_all();
    EXPECT_EQ(counts(), generation < 4);
  }
}

// Answers to a machine that has restarted behind a congested link are lost, and it asks twice more
// before it learns of the congestion. Its next wait was three times one that had been lengthened
// for it, which left a block with one replica for 18 s.
TEST(Story, FailedTriesDoNotMultiplyTheWaitForALag) {
  const detail::Plan plan{Grid{.blocks = 2}};
  Surroundings host;
  NodeContext context{plan, {}, {.name = "m0"}, host};
  Transfer transfer(context, [](const Blob&, const auto&) {});
  transfer.want(Hash{1, 1}, 10);
  transfer.set_sources({{"m1"}});
  const auto time_to_ask_again = [&] {
    const Time start = context.now;
    for (host.pending.clear(); host.pending.empty(); transfer.tick()) context.now += Timeouts::tick;
    return context.now - start;
  };
  time_to_ask_again();
  time_to_ask_again();
  context.congestion_here.rtt_ms = 4000;
  const Duration wait = time_to_ask_again();
  EXPECT_GT(wait, 4s);
  EXPECT_LT(wait, 9s);
}

// Returns the head of a log whose rounds each have one piece, which is a letter.
Hash add_log(Blobs& blobs, std::string_view text) {
  OutputLog log;
  for (const char letter : text) {
    const Bytes piece = to_bytes(letter);
    const Round round(log.pieces().size() + 1);
    const Bytes segment = log.append({{{round}, 0, hash_of(piece), piece.size()}});
    blobs.insert({{hash_of(piece), piece}, {log.head(), segment}});
  }
  return log.head();
}

// While this machine was away, the job went back and committed a log that is as long as the one
// which it had synced, but ends differently.
TEST_F(HeldReplica, OfTheOutputIsNotClaimedForAnotherLogOfTheSameLength) {
  OutputReplica replica(context, replica_manager, [] {});
  host.on_blob = [&](const BlobGiven& given) {
    replica.for_each_transfer([&](Transfer& transfer) { transfer.on_blob(given); });
  };
  const auto is_claimed = [&](Hash head, Generation generation) {
    const Commit commit{.round = Round(2), .output = {head, {}, {MachineId(0)}}};
    replica.on_record(
        {.generation = generation, .view = view, .commit = std::make_shared<Commit>(commit)});
    replica.on_assignment(OutputAssignment{.through = Round(2), .committed_on = {{"m1"}}});
    answer_all();
    Heartbeat heartbeat;
    replica.add_to(heartbeat);
    return heartbeat.holds.contains(head) || heartbeat.output.of(main_log).synced;
  };
  ASSERT_TRUE(is_claimed(add_log(host.disk, "ab"), Generation(2)));

  const Hash other = add_log(host.elsewhere, "ax");
  host.elsewhere.erase(hash_of(to_bytes('x')));
  EXPECT_FALSE(is_claimed(other, Generation(5))) << "it lacks the last piece";
}

class HeldLog : public HeldReplica {
 protected:
  Heartbeat in_generation(int generation) {
    replica.on_record({.generation = Generation(generation), .view = view, .commit = commit});
    replica.on_assignment(OutputAssignment{.through = Round(2)});
    return heartbeat();
  }
  Heartbeat heartbeat() {
    answer_all();
    Heartbeat made;
    replica.add_to(made);
    return made;
  }

  OutputReplica replica{context, replica_manager, [] {}};
  const Hash head = add_log(host.disk, "ab");
  const std::shared_ptr<Commit> commit =
      std::make_shared<Commit>(Commit{.round = Round(2), .output = {head, {}, {MachineId(0)}}});
};

// Both holders die while this machine reads the log's index, and so does a machine whose pieces
// have filled the window by then.
TEST_F(HeldLog, ThatIsLostIsNotSaidToBeBeingCheckedForEver) {
  host.disk.erase(hash_of(to_bytes('a')));
  replica.on_record({.generation = Generation(2), .view = view, .commit = commit});
  replica.on_assignment(OutputAssignment{.through = Round(2), .makers = {{{"m1"}, 1}}});
  PiecesGiven given{{"m1"}, Generation(2), 0, {}};
  given.pieces.push_back({{Round(3)}, 0, Hash{1, 1}, 64 << 20});
  replica.on_pieces(given);
  host.on_blob = [](const BlobGiven&) {};
  EXPECT_FALSE(heartbeat().checking);
}

TEST_F(HeldLog, IsHeldAgainOnceItsDiskCanBeRead) {
  auto unreadable = host.disk.extract(hash_of(to_bytes('a')));
  ASSERT_FALSE(in_generation(2).holds.contains(head));
  host.disk.insert(std::move(unreadable));
  context.now += Timeouts::disk_retry;
  replica.tick();
  EXPECT_TRUE(heartbeat().holds.contains(head));
}

TEST_F(HeldLog, IsNotClaimedAfterItsStoreWasWiped) {
  ASSERT_TRUE(in_generation(2).output.of(main_log).synced);
  host.lost_in_next_sync = {hash_of(to_bytes('a'))};
  const Heartbeat later = in_generation(3);
  EXPECT_FALSE(later.output.of(main_log).synced || later.holds.contains(head));
}

}  // namespace
}  // namespace bw
