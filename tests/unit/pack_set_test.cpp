#include "storage/store/pack_set.hpp"

#include <set>

#include "storage_rig.hpp"

namespace bw::storage_rig {
namespace {

using namespace storage;

constexpr std::uint64_t full_pack_bytes = 64 << 10;

std::unique_ptr<PackSet> open_packs(const fs::path& dir) {
  auto packs = std::make_unique<PackSet>(dir, full_pack_bytes);
  packs->load();
  return packs;
}

std::vector<fs::path> pack_paths(const fs::path& dir) {
  std::vector<fs::path> paths;
  for (const auto number : packs_in(dir)) paths.push_back(dir / numbered_name(pack_prefix, number));
  return paths;
}

std::vector<Blob> make_blobs(std::uint64_t seed, std::size_t count) {
  std::mt19937_64 random(seed);
  std::vector<Blob> blobs;
  while (blobs.size() < count) {
    const std::size_t size = 16 + random() % (random() % 16 == 0 ? 50'000 : 3000);
    const Bytes bytes = random_bytes(random(), size);
    blobs.push_back({hash_of(bytes), bytes});
  }
  return blobs;
}

// Random calls, damage and reopenings, against the set of blobs that must be there.
class Model {
 public:
  explicit Model(std::uint64_t seed) : random_(seed), blobs_(make_blobs(seed, 120)) {}

  void step() {
    const std::uint64_t choice = random_() % 100;
    if (choice < 50) return put();
    if (choice < 78) return check(blobs_[random_() % blobs_.size()]);
    if (choice < 82) return sync();
    if (choice < 90) return keep_some();
    if (choice < 95) return reopen();
    damage();
  }

  void reopen() {
    packs_.reset();
    packs_ = open_packs(dir_);
    for (const Blob& blob : blobs_) check(blob);
  }

 private:
  void put() {
    std::vector<Blob> batch(1 + random_() % 12);
    for (Blob& blob : batch) blob = blobs_[random_() % blobs_.size()];
    ASSERT_TRUE(packs_->put(batch));
    for (const Blob& blob : batch) owed_.insert(blob.hash);
  }

  void sync() { ASSERT_TRUE(packs_->sync()); }

  void check(const Blob& blob) {
    const bool present = packs_->lacking({blob.hash}).empty();
    EXPECT_TRUE(packs_->get(blob.hash) == (present ? std::optional(blob) : std::nullopt));
    EXPECT_TRUE(present || !owed_.contains(blob.hash));
    if (present) owed_.insert(blob.hash);
  }

  void keep_some() {
    const std::uint64_t one_in = 1 + random_() % 5;
    std::erase_if(owed_, [&](Hash) { return random_() % one_in != 0; });
    packs_->keep_only({owed_.begin(), owed_.end()});
  }

  // Only a blob whose own bytes or header were hit may be lost.
  void damage() {
    const auto paths = pack_paths(dir_);
    if (paths.empty()) return;
    packs_.reset();
    const fs::path path = paths[random_() % paths.size()];
    const std::string before = content_of(path);
    if (before.empty()) return;
    std::string after = before;
    const std::size_t at = random_() % before.size();
    const std::string garbage(random_bytes(random_(), 1 + random_() % 5000).text());
    const std::uint64_t kind = random_() % 4;
    if (kind == 0) after[at] = static_cast<char>(after[at] ^ (1 << random_() % 8));
    if (kind == 1) after.resize(at);
    if (kind == 2) after.replace(at, garbage.size(), garbage);
    if (kind == 3) after += garbage;
    overwrite(path, after);
    for (const Blob& blob : blobs_) {
      const std::string_view content = blob.bytes.text();
      for (auto found = before.find(content); found != std::string::npos;
           found = before.find(content, found + 1)) {
        const std::size_t start = found - pack_header_bytes;
        const std::size_t size = pack_header_bytes + content.size();
        const bool hit = start > after.size() || after.compare(start, size, before, start, size);
        if (hit) owed_.erase(blob.hash);
      }
    }
    reopen();
  }

  std::mt19937_64 random_;
  std::vector<Blob> blobs_;
  std::set<Hash> owed_;
  Scratch scratch_;
  fs::path dir_ = scratch_ / "store";
  std::unique_ptr<PackSet> packs_ = open_packs(dir_);
};

TEST(PackSet, KeepsWhatItOwesThroughDamageAndReopening) {
  for (std::uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    for (int step = 0; step < 300 && !HasFailure(); ++step) model.step();
    model.reopen();
  }
}

TEST(PackSet, FailsASyncOnceAPackHasBeenOverwrittenEvenIfItsTimeIsKept) {
  for (const bool keeps_time : {false, true}) {
    const Scratch scratch;
    const Blob blob = make_blobs(1, 1).front();
    const auto packs = open_packs(scratch / "store");
    ASSERT_TRUE(packs->put({blob}) && packs->sync() && packs->sync());
    const fs::path path = pack_paths(scratch / "store").front();
    const auto written_at = fs::last_write_time(path);
    overwrite(path, std::string(fs::file_size(path), 'x'));
    fs::last_write_time(path, written_at + std::chrono::seconds(keeps_time ? 0 : 1));
    if (keeps_time) packs->keep_only({blob.hash});
    EXPECT_FALSE(packs->sync());
    EXPECT_EQ(packs->lacking({blob.hash}).size(), 1);
  }
}

TEST(PackSet, FindsAPackThatAnErrorHadHiddenAtItsStart) {
  const Scratch scratch;
  const Blob blob = make_blobs(1, 1).front();
  auto packs = open_packs(scratch / "store");
  ASSERT_TRUE(packs->put({blob}) && packs->sync());
  packs.reset();
  const fs::path path = pack_paths(scratch / "store").front();
  fs::rename(path, scratch / "aside");
  fs::create_symlink(path, path);  // so that stat fails, and not for the lack of a file
  packs = open_packs(scratch / "store");
  EXPECT_EQ(packs->lacking({blob.hash}).size(), 1);
  fs::rename(scratch / "aside", path);
  EXPECT_TRUE(packs->lacking({blob.hash}).empty());
}

// Where a word's low half equals XXH3's public secret, its high half is merely added up.
TEST(PackSet, KeepsCraftedBlobsApart) {
  const Scratch scratch;
  const auto packs = open_packs(scratch / "store");
  for (const char shift : {0, 1}) {
    std::string text(1000, '\0');
    text.replace(64, 5, {'\x7c', '\x01', '\x81', '\x2c', static_cast<char>(10 + shift)});
    text.replace(128, 5, {'\xde', '\xd4', '\x6d', '\xe9', static_cast<char>(20 - shift)});
    const Bytes state = Bytes::copy_of(text);
    packs->put({{hash_of(state), state}});
    EXPECT_TRUE(packs->get(hash_of(state)) == Blob::of(state));
  }
}

TEST(PackSet, FindsDamageThatCameBeforeTheBlobWasPut) {
  const Scratch scratch;
  std::vector<Blob> blobs = make_blobs(1, 3);
  blobs[0].bytes.data()[5] ^= std::byte{1};
  blobs[1].bytes = blobs[2].bytes;  // a sound blob under another's name
  blobs[1].checksum = blobs[2].checksum;
  const auto packs = open_packs(scratch / "store");
  ASSERT_TRUE(packs->put(blobs));
  EXPECT_FALSE(packs->get(blobs[0].hash));
  EXPECT_FALSE(packs->get(blobs[1].hash));
  EXPECT_TRUE(packs->get(blobs[2].hash) == blobs[2]);
}

TEST(PackSet, GivesBackTheRoomOfPacksThatAreMostlyDead) {
  const Scratch scratch;
  const auto blobs = make_blobs(1, 1000);
  const auto packs = open_packs(scratch / "store");
  ASSERT_TRUE(packs->put(blobs) && packs->sync());
  std::vector<Hash> kept;
  std::uint64_t live_bytes = 0;
  for (std::size_t i = 0; i < blobs.size(); i += 10) {
    kept.push_back(blobs[i].hash);
    live_bytes += pack_header_bytes + blobs[i].bytes.size();
  }
  for (int commit = 0; commit < 10; ++commit) packs->keep_only(kept);
  std::uint64_t disk_bytes = 0;
  for (const auto& path : pack_paths(scratch / "store")) disk_bytes += fs::file_size(path);
  EXPECT_LE(disk_bytes, 2 * live_bytes + 2 * full_pack_bytes);
  EXPECT_TRUE(packs->lacking(kept).empty());
  packs->keep_only({});
  EXPECT_TRUE(pack_paths(scratch / "store").empty());
}

TEST(PackSet, LosesNothingWhenKilledInTheMiddleOfCompaction) {
  const Scratch scratch;
  const fs::path dir = scratch / "store";
  const auto first = make_blobs(0, 80);
  std::vector<Hash> hashes;
  for (std::size_t i = 0; i < first.size(); i += 10) hashes.push_back(first[i].hash);
  ASSERT_TRUE(open_packs(dir)->put(first));
  for (int incarnation = 0; incarnation < 30; ++incarnation) {
    const std::uint64_t newest = packs_in(dir).back();
    Child owner([&] {
      const auto packs = open_packs(dir);
      // Each time round, blobs that are kept for once only make the compacted pack sparse again.
      for (std::uint64_t seed = 1; packs->put(make_blobs(seed, 100)); ++seed) {
        auto wanted = hashes;
        const auto passing = make_blobs(seed, 100);
        for (std::size_t i = 0; i < passing.size(); i += 4) wanted.push_back(passing[i].hash);
        packs->keep_only(wanted);
      }
      return false;
    });
    ASSERT_TRUE(eventually([&] { return packs_in(dir).back() > newest + incarnation; }));
    EXPECT_TRUE(read_one(dir, first[0].hash) == first[0].bytes);
    owner.kill();
    ASSERT_TRUE(open_packs(dir)->lacking(hashes).empty());
  }
  EXPECT_GT(packs_in(dir).front(), 1) << "the kept blobs never moved";
}

}  // namespace
}  // namespace bw::storage_rig
