// Times the store and the ledgers beside the bare disk: `storage_bench SCRATCH_DIR`.

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "base/require.hpp"
#include "launcher/etcd_supervisor/etcd_cluster.hpp"
#include "storage/io_thread.hpp"
#include "storage/store/pack.hpp"

namespace {

using namespace bw;
using namespace bw::storage;

const Post at_once = [](const storage::Task& completion) { completion(); };

template <class Result>
Result await(auto start) {
  auto promise = std::make_shared<std::promise<Result>>();
  start([promise](Result result) { promise->set_value(std::move(result)); });
  return promise->get_future().get();
}

void time(std::string_view name, std::size_t repeats, const storage::Task& body,
          const storage::Task& before = {}) {
  std::vector<double> ms;
  while (ms.size() < repeats) {
    if (before) before();
    const auto start = Clock::now();
    body();
    ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
  }
  std::ranges::sort(ms);
  fmt::print("  {:<34} median {:9.3f} ms, most {:9.3f} ms\n", name, ms[ms.size() / 2], ms.back());
}

void time_store(const Path& dir, std::size_t count, std::size_t size) {
  fmt::print("{} blobs of {} bytes\n", count, size);
  const Bytes all(count * size);
  for (std::size_t at = 0; at < all.size(); at += 8) std::memcpy(all.data() + at, &at, 8);
  std::vector<Hash> hashes(count);
  for (std::size_t i = 0; i < count; ++i) hashes[i] = hash_of(all.slice(i * size, size));
  std::unique_ptr<Store> store;
  const storage::Task clear = [&] {
    store.reset();
    std::filesystem::remove_all(dir);
    std::filesystem::create_directories(dir);
    sync_directory(dir);
  };
  const storage::Task bare = [&] {
    const File file(dir / "bare", O_WRONLY | O_CREAT);
    BW_REQUIRE(file.write(0, all.text()) && file.sync());
  };
  const storage::Task commit = [&] {
    store = open_store(dir, at_once);
    for (std::size_t i = 0; i < count; ++i) {
      store->put({hashes[i], all.slice(i * size, size)}, [](bool ok) { BW_REQUIRE(ok); });
    }
    BW_REQUIRE(await<bool>([&](auto done) { store->sync(done); }));
  };
  const storage::Task check = [&] {
    store = open_store(dir, at_once);
    BW_REQUIRE(await<std::vector<Hash>>([&](auto done) { store->lacking(hashes, done); }).empty());
  };
  time("one write and sync (the floor)", 3, bare, clear);
  time("open, put, sync", 3, commit, clear);
  time("reopen and check (cached)", 3, check, [&] { store.reset(); });
  clear();
}

// Returns when a swap has taken effect.
void advance(Ledger& ledger, std::uint64_t& version) {
  const Bytes record = Bytes::copy_of(std::string(2000, 'r'));
  while (await<Ledger::CasResult>([&](auto done) {
           ledger.compare_and_swap(version, record, done);
         }) != Ledger::CasResult::won) {
    const auto entry =
        await<std::optional<Ledger::Entry>>([&](auto done) { ledger.read(0, done); });
    if (entry && entry->version > version) break;
  }
  ++version;
}

void time_ledger(Ledger& ledger, std::uint64_t& version) {
  const storage::Task swap = [&] { advance(ledger, version); };
  time("first swap", 1, swap);
  time("swap", 300, swap);
  time("swap beside a status", 300, swap, [&] { ledger.write_status(to_bytes(version)); });
  time("read of a known version", 1000, [&] {
    await<std::optional<Ledger::Entry>>([&](auto done) { ledger.read(version, done); });
  });
}

void time_etcd(const Path& dir) {
  fmt::print("etcd ledger\n");
  std::unique_ptr<EtcdCluster> cluster;
  const storage::Task start = [&] { cluster = EtcdCluster::start(dir); };
  time("start a cluster", 9, start, [&] {
    cluster.reset();
    std::filesystem::remove_all(dir);
  });
  time("start it again", 9, start, [&] { cluster.reset(); });
  const auto ledger = open_ledger(cluster->place(), at_once);
  std::uint64_t version = 0;
  time_ledger(*ledger, version);
  time("tend, all well", 100, [&] { cluster->supervise(); });
  std::size_t seat = 0;
  const storage::Task kill_next = [&] {
    for (const auto until = Clock::now() + std::chrono::seconds(1); Clock::now() < until;) {
      cluster->supervise();
      advance(*ledger, version);
    }
    const auto members_file = File(dir / "members.json", O_RDONLY).read_whole(1 << 20);
    ::kill(nlohmann::json::parse(members_file->text())["members"][seat++ % 3]["pid"], SIGKILL);
  };
  time(
      "swap after a member is killed", 12, [&] { advance(*ledger, version); }, kill_next);
}

}  // namespace

int main(int argc, char** argv) {
  BW_REQUIRE(argc == 2);
  const Path dir = scratch_name(Path(argv[1]) / "storage_bench");
  time_store(dir, 65'536, 64);
  time_store(dir, 4096, 64 << 10);
  time_store(dir, 64, 8 << 20);
  time_store(dir, 1, 2'200'000'000);
  fmt::print("directory ledger\n");
  std::uint64_t version = 0;
  time_ledger(*open_ledger({.dir = dir / "ledger"}, at_once), version);
  time_etcd(dir / "etcd");
  std::filesystem::remove_all(dir);
}
