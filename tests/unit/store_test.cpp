#include <sys/resource.h>
#include <sys/stat.h>

#include <blockwork/errors.hpp>

#include "storage/store/pack.hpp"
#include "storage_rig.hpp"

namespace bw::storage_rig {
namespace {

using Hashes = std::vector<Hash>;

Blob blob_of(std::uint64_t seed, std::size_t size) {
  Bytes bytes = random_bytes(seed, size);
  return {hash_of(bytes), bytes};
}

// A store whose calls wait for their result.
struct OpenStore {
  explicit OpenStore(const fs::path& dir) : store(open_store(dir, loop.post())) {}

  bool put(const Blob& blob) {
    return loop.await<bool>([&](auto done) { store->put(blob, done); });
  }
  std::optional<Blob> get(const Blob& blob) {
    return loop.await<std::optional<Blob>>([&](auto done) { store->get(blob.hash, done); });
  }
  Hashes lacking(const Hashes& hashes) {
    return loop.await<Hashes>([&](auto done) { store->lacking(hashes, done); });
  }
  bool sync() {
    return loop.await<bool>([&](auto done) { store->sync(done); });
  }

  Loop loop;
  std::unique_ptr<Store> store;
};

class StoreTest : public testing::Test {
 protected:
  Scratch scratch;
  fs::path dir = scratch / "job/m0";
  Blob one = blob_of(1, 1000);
  Blob two = blob_of(2, 100'000);
};

TEST_F(StoreTest, KeepsBlobsOfEverySizeAcrossAReopening) {
  std::vector<Blob> blobs;
  for (const std::size_t size : {0, 1, 39, 16 << 10, 32 << 10, (4 << 20) - 40, 9'000'001}) {
    blobs.push_back(blob_of(size, size));
  }
  {
    OpenStore store(dir);
    for (const Blob& blob : blobs) ASSERT_TRUE(store.put(blob));
    ASSERT_TRUE(store.sync());
    for (const Blob& blob : blobs) EXPECT_TRUE(read_one(dir, blob.hash) == blob.bytes);
  }
  OpenStore store(dir);
  for (const Blob& blob : blobs) EXPECT_TRUE(store.get(blob) == blob);
  EXPECT_FALSE(store.get(one));
  EXPECT_FALSE(read_one(dir, one.hash));
}

TEST_F(StoreTest, CallsTakeEffectInTheOrderMade) {
  OpenStore open(dir);
  std::size_t completed = 0;
  for (std::size_t i = 0; i < 65'536; ++i) {
    const Bytes bytes = to_bytes(i);
    const bool probe = i % 1000 == 0;
    if (probe) open.store->get(hash_of(bytes), [](auto found) { EXPECT_FALSE(found); });
    open.store->put(Blob::of(bytes), [&, i](bool ok) { EXPECT_TRUE(ok && completed++ == i); });
    if (probe) open.store->get(hash_of(bytes), [](auto found) { EXPECT_TRUE(found); });
  }
  EXPECT_TRUE(open.sync());
  EXPECT_EQ(completed, 65'536);
}

TEST_F(StoreTest, WritesABlobOnceUnlessItsCopyIsDamaged) {
  const fs::path pack = dir / "pack-00000001";
  OpenStore store(dir);
  ASSERT_TRUE(store.put(one) && store.put(one) && store.sync() && store.sync() && store.put(one));
  std::string content = content_of(pack);
  EXPECT_EQ(content.size(), storage::pack_header_bytes + one.bytes.size());
  content.back() ^= 1;
  overwrite(pack, content);
  ASSERT_TRUE(store.put(one) && store.sync());
  EXPECT_TRUE(store.get(one) == one);
}

TEST_F(StoreTest, ASyncFailsOnceAfterTheDirectoryIsDeleted) {
  OpenStore store(dir);
  ASSERT_TRUE(store.put(one) && store.sync() && store.put(two));
  fs::remove_all(scratch / "job");
  EXPECT_FALSE(store.sync());
  EXPECT_EQ(store.lacking({one.hash, two.hash}), (Hashes{one.hash, two.hash}));
  ASSERT_TRUE(store.put(one) && store.sync());
  EXPECT_TRUE(read_one(dir, one.hash) == one.bytes);
}

// `one` stands for a manifest that names `two`, so its owner does not know to keep `two` meanwhile.
TEST_F(StoreTest, APackThatVanishesForAMomentIsFoundAgainAndNotDeleted) {
  OpenStore store(dir);
  ASSERT_TRUE(store.put(one) && store.put(two) && store.sync());
  const fs::path pack = dir / storage::numbered_name(storage::pack_prefix, 1);
  fs::rename(pack, scratch / "away");
  EXPECT_EQ(store.lacking({one.hash}), Hashes{one.hash});
  store.store->keep_only({one.hash});
  EXPECT_FALSE(store.sync());
  fs::rename(scratch / "away", pack);
  store.store->keep_only({one.hash});
  EXPECT_EQ(store.lacking({one.hash, two.hash}), Hashes());
  EXPECT_TRUE(store.sync());
  store.store->keep_only({});
  EXPECT_TRUE(store.sync());
  EXPECT_FALSE(fs::exists(pack));
}

TEST_F(StoreTest, ASyncFailsAfterAPackIsCutShortEvenIfMoreWasPutSince) {
  OpenStore store(dir);
  ASSERT_TRUE(store.put(one));
  fs::resize_file(dir / "pack-00000001", 500);
  ASSERT_TRUE(store.put(two));
  EXPECT_FALSE(store.sync());
  EXPECT_EQ(store.lacking({one.hash}), Hashes{one.hash});
}

TEST_F(StoreTest, IgnoresAndSparesForeignFiles) {
  fs::create_directories(dir / "pack-00000001");
  ASSERT_EQ(::mkfifo((dir / "pack-00000002").c_str(), 0600), 0);
  overwrite(dir / "pack-00000003", random_bytes(3, 100'000).text());
  overwrite(dir / "pack-notes", "mine");
  OpenStore store(dir);
  store.store->keep_only({});
  ASSERT_TRUE(store.put(one) && store.sync());
  EXPECT_TRUE(read_one(dir, one.hash) == one.bytes);
  EXPECT_EQ(content_of(dir / "pack-notes"), "mine");
}

// A limit on the size of files fails a write part way, as a full disk does.
TEST_F(StoreTest, ReportsAFullDiskAndGoesOnWhenThereIsRoom) {
  OpenStore store(dir);
  ASSERT_TRUE(store.put(one) && store.sync());
  rlimit roomy{};
  ::getrlimit(RLIMIT_FSIZE, &roomy);
  const rlimit full{50'000, roomy.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &full);
  const bool fitted = store.put(two) || store.put(two);
  ::setrlimit(RLIMIT_FSIZE, &roomy);
  EXPECT_FALSE(fitted);
  EXPECT_EQ(store.lacking({one.hash, two.hash}), Hashes{two.hash});
  ASSERT_TRUE(store.put(two) && store.sync());
  EXPECT_TRUE(read_one(dir, two.hash) == two.bytes);
}

TEST_F(StoreTest, TheLockEndsWithItsOwnerThoughItsChildrenLive) {
  const fs::path ready = scratch / "ready";
  Child owner([&] {
    OpenStore store(dir);
    const bool is_owner = ::fork() != 0;
    if (is_owner) overwrite(ready, "yes");
    eventually([&] { return !fs::exists(dir); });
    if (!is_owner) ::_exit(0);  // a fork has no copy of the store's thread to join
    return true;
  });
  ASSERT_TRUE(eventually([&] { return fs::exists(ready); }));
  EXPECT_THROW(OpenStore{dir}, BadInput);
  owner.kill();
  EXPECT_TRUE(OpenStore(dir).put(one));
}

TEST_F(StoreTest, RefusesADirectoryThatCannotBeMade) {
  overwrite(scratch / "job", "a file");
  EXPECT_THROW(OpenStore{dir}, BadInput);
}

}  // namespace
}  // namespace bw::storage_rig
