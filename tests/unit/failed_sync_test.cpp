// The kernel is made to fail the real system calls, which also shows that they are made.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <blockwork/errors.hpp>

#include "storage/ledger/blocking_ledger.hpp"
#include "storage/store/pack_set.hpp"
#include "storage_rig.hpp"

namespace bw::storage_rig {
namespace {

using namespace storage;

// Runs `body` on a thread for which one system call fails. False if it cannot be done.
bool with_failing(unsigned call, const std::function<void()>& body, unsigned error = EIO) {
  std::array<sock_filter, 4> rules = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{rules.size(), rules.data()};
  bool installed = false;
  std::thread([&] {
    installed = ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
                ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
    if (installed) body();
  }).join();
  return installed;
}

// Files are synced with fdatasync, and directories with fsync.
class FailedSync : public testing::TestWithParam<unsigned> {
 protected:
  void SetUp() override {
    if (!with_failing(GetParam(), [] {})) GTEST_SKIP() << "this kernel has no seccomp filters";
  }

  static Blob blob_of(std::uint64_t seed) {
    return {hash_of(random_bytes(seed, 600)), random_bytes(seed, 600)};
  }
  std::unique_ptr<PackSet> open_packs() const {
    auto packs = std::make_unique<PackSet>(dir, 1000);  // two blobs each
    packs->load();
    return packs;
  }

  Scratch scratch;
  fs::path dir = scratch / "disk";
};
INSTANTIATE_TEST_SUITE_P(Of, FailedSync, testing::Values(SYS_fdatasync, SYS_fsync),
                         [](const auto& call) { return call.index == 0 ? "Files" : "Names"; });

TEST_P(FailedSync, AFailedReadLosesNothing) {
  const Blob blob = blob_of(1);
  auto packs = open_packs();
  ASSERT_TRUE(packs->put({blob}) && packs->sync());
  with_failing(SYS_pread64, [&] { EXPECT_FALSE(packs->get(blob.hash)); });
  EXPECT_TRUE(packs->get(blob.hash) == blob);
  packs.reset();
  with_failing(SYS_pread64, [&] { packs = open_packs(); });
  EXPECT_TRUE(packs->lacking({blob.hash}).empty());
}

// The node cannot tell which blobs a manifest names while the store seems to lack it.
TEST_P(FailedSync, NothingIsDeletedWhileAKeptBlobCannotBeRead) {
  const Blob manifest = blob_of(1), state = blob_of(2);
  auto packs = open_packs();
  ASSERT_TRUE(packs->put({manifest, state}) && packs->sync());
  for (const bool fails_from_the_start : {false, true}) {
    packs.reset();
    if (!fails_from_the_start) packs = open_packs();
    with_failing(SYS_pread64, [&] {
      if (fails_from_the_start) packs = open_packs();
      EXPECT_EQ(packs->lacking({manifest.hash}).size(), 1);
    });
    packs->keep_only({manifest.hash});
    EXPECT_TRUE(packs->lacking({manifest.hash, state.hash}).empty());
  }
  packs->keep_only({manifest.hash});
  EXPECT_EQ(packs->lacking({manifest.hash, state.hash}), std::vector{state.hash});
}

TEST_P(FailedSync, AFailedReadDuringCompactionLosesNothing) {
  const auto packs = std::make_unique<PackSet>(dir, 2000);  // four blobs each
  std::vector<Hash> kept;
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    ASSERT_TRUE(packs->put({blob_of(seed)}) && packs->sync());
    if (seed % 4 == 0) kept.push_back(blob_of(seed).hash);
  }
  with_failing(SYS_pread64, [&] { packs->keep_only(kept); });
  EXPECT_TRUE(packs->lacking(kept).empty());
}

TEST_P(FailedSync, LosesExactlyTheBlobsThatWereNotDurable) {
  const std::vector all = {blob_of(1).hash, blob_of(2).hash, blob_of(3).hash};
  const std::vector unsynced(all.begin() + 1, all.end());
  auto packs = open_packs();
  ASSERT_TRUE(packs->put({blob_of(1)}) && packs->sync() && packs->put({blob_of(2), blob_of(3)}));
  with_failing(GetParam(), [&] { EXPECT_FALSE(packs->sync()); });
  EXPECT_EQ(packs->lacking(all), unsynced);
  EXPECT_FALSE(read_one(dir, all[1])) << "a later process would take it for sound";
  ASSERT_TRUE(packs->put({blob_of(2), blob_of(3)}) && packs->sync());
  packs.reset();
  EXPECT_TRUE(open_packs()->lacking(all).empty());
}

TEST_P(FailedSync, CoversWhatAnEarlierProcessLeftButDoesNotDropIt) {
  ASSERT_TRUE(open_packs()->put({blob_of(1)}));
  const auto packs = open_packs();
  with_failing(GetParam(), [&] { EXPECT_FALSE(packs->sync()); });
  EXPECT_TRUE(packs->sync() && packs->get(blob_of(1).hash));
}

TEST_P(FailedSync, StopsACompactionBeforeItDeletes) {
  const auto packs = open_packs();
  std::vector<Hash> kept;
  for (std::uint64_t i = 0; i < 4; ++i) {
    const Bytes small = to_bytes(i);
    kept.push_back(hash_of(small));
    ASSERT_TRUE(packs->put({{kept.back(), small}, blob_of(2 * i), blob_of(2 * i + 1)}));
  }
  ASSERT_TRUE(packs->sync());
  const auto before = packs_in(dir);
  with_failing(GetParam(), [&] { packs->keep_only(kept); });
  EXPECT_EQ(packs_in(dir), before);
  packs->keep_only(kept);
  EXPECT_EQ(packs_in(dir).size(), 1);
  EXPECT_TRUE(packs->lacking(kept).empty());
}

TEST_P(FailedSync, KeepsAVersionOfTheLedgerFromWriterAndReaderAlike) {
  const auto writer = directory_ledger(dir);
  ASSERT_EQ(writer->compare_and_swap(0, to_bytes(1)), Ledger::CasResult::won);
  with_failing(GetParam(), [&] {
    EXPECT_EQ(writer->compare_and_swap(1, to_bytes(2)), Ledger::CasResult::unknown);
    const auto entry = directory_ledger(dir)->read(0);
    EXPECT_TRUE(!entry || entry->version == 1);
  });
  // Only content that was synced gets a name, which a reader can then sync by itself.
  EXPECT_EQ(directory_ledger(dir)->read(0)->version, GetParam() == SYS_fsync ? 2 : 1);
}

TEST(CheckLedger, RefusesAFileSystemWithoutHardLinksButNotAFullOne) {
#ifdef SYS_link
  constexpr unsigned link_call = SYS_link;
#else
  constexpr unsigned link_call = SYS_linkat;
#endif
  const Scratch scratch;
  const LedgerPlace place{.dir = scratch / "ledger"};
  const auto is_refused = [&] { EXPECT_THROW(check_ledger(place), BadInput); };
  const auto passes = [&] { EXPECT_NO_THROW(check_ledger(place)); };
  if (!with_failing(link_call, is_refused, EPERM)) GTEST_SKIP() << "no seccomp filters here";
  with_failing(link_call, passes, ENOSPC);
  passes();
  EXPECT_TRUE(fs::is_empty(place.dir));
}

}  // namespace
}  // namespace bw::storage_rig
