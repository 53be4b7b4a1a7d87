#include <gmock/gmock.h>

#include "object_store_rig.hpp"
#include "storage/lasting/object_folder.hpp"

namespace bw::storage_rig {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr FolderId folder(5);

class LastingPlaceTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam() && !server_.emplace().is_running()) GTEST_SKIP() << "there is no S3 server";
    setup_ = {GetParam() ? "s3://bucket/copies/" : (scratch_ / "copies").string(), {1, 2, 3}};
    place_ = open_lasting_place(setup_, RunId(7), loop_.post());
    EXPECT_EQ(make_folder(folder), "");
    place_->use_folder(folder);
  }

  std::string make_folder(FolderId id) {
    return loop_.await<std::string>([&](auto done) { place_->make_folder(id, done); });
  }

  std::string absent_path() {
    using Path = std::optional<std::string>;
    return loop_.await<Path>([&](auto done) { place_->look_for_folder(done); }).value();
  }

  std::vector<BlobLocation> write(ObjectName name, const std::vector<std::size_t>& sizes) {
    std::vector<Bytes> contents;
    std::vector<BlobLocation> blobs;
    for (const std::size_t size : sizes) {
      contents.push_back(random_bytes(blobs.size(), size));
      blobs.push_back(
          {name, blobs.empty() ? 0 : blobs.back().end_offset(), size, hash_of(contents.back())});
    }
    EXPECT_EQ(loop_.await<std::string>([&](auto done) { place_->write(name, contents, done); }),
              "");
    return blobs;
  }

  std::size_t count_intact(const std::vector<BlobLocation>& blobs) {
    using Found = std::optional<std::vector<Blob>>;
    return loop_.await<Found>([&](auto done) { place_->read(blobs, done); }).value().size();
  }

  ObjectSizes list() {
    return loop_.await<std::optional<ObjectSizes>>([&](auto done) { place_->list(done); }).value();
  }

  Scratch scratch_;
  std::optional<ObjectStore> server_;
  Loop loop_;
  LastingSetup setup_;
  std::unique_ptr<LastingPlace> place_;
};

TEST_P(LastingPlaceTest, GivesAnyBlobsOfAnObject) {
  const std::vector<BlobLocation> blobs =
      write({1, 1}, {0, 1, 63, 64, 300'000, 0, 65, 200'000, 200'000, 0});
  EXPECT_EQ(count_intact(blobs), blobs.size());
  EXPECT_EQ(count_intact({blobs[2], blobs[6]}), 2);
  for (const BlobLocation& blob : blobs) EXPECT_EQ(count_intact({blob}), 1) << blob.offset;
  EXPECT_EQ(list(), (ObjectSizes{{{1, 1}, blobs.back().end_offset()}}));
}

TEST_P(LastingPlaceTest, LeavesOutWhatIsAbsentOrHasAnotherHash) {
  std::vector<BlobLocation> blobs = write({1, 1}, {100, 100, 100});
  blobs[0].hash = blobs[1].hash;
  ++blobs[2].bytes;
  EXPECT_EQ(count_intact(blobs), 1);
  blobs[2].offset = 1000;
  EXPECT_EQ(count_intact({blobs[2]}), 0);
  blobs[1].object = {1, 2};
  EXPECT_EQ(count_intact({blobs[1]}), 0);
}

TEST_P(LastingPlaceTest, APublisherThatIsLateSparesTheCopiesOfALaterStart) {
  EXPECT_TRUE(list().empty());
  for (std::uint64_t random = 0; random < 70; ++random) write({9, random}, {10});
  write({11, 0}, {10});
  EXPECT_FALSE(
      remove_lasting_copy(setup_, {.version = 10, .run = RunId(7), .lasting_folder = folder}));
  EXPECT_THAT(list(), ElementsAre(Key(ObjectName{11, 0})));
}

using LastingFolderTest = LastingPlaceTest;

// This is all that a machine sees of a file system that is not mounted.
TEST_P(LastingFolderTest, NoCallMakesAnAbsentFolderOrTakesItForEmpty) {
  const std::vector<BlobLocation> blobs = write({1, 1}, {100});
  EXPECT_EQ(absent_path(), "");
  std::filesystem::rename(scratch_ / "copies", scratch_ / "away");
  std::filesystem::create_directory(scratch_ / "copies");
  EXPECT_EQ(absent_path(), scratch_ / "copies/lasting-0000000000000007.0000000000000005");
  EXPECT_NE(loop_.await<std::string>([&](auto done) { place_->write({1, 2}, {}, done); }), "");
  using Blobs = std::optional<std::vector<Blob>>;
  EXPECT_FALSE(loop_.await<Blobs>([&](auto done) { place_->read(blobs, done); }));
  EXPECT_FALSE(loop_.await<std::optional<ObjectSizes>>([&](auto done) { place_->list(done); }));
  EXPECT_TRUE(std::filesystem::is_empty(scratch_ / "copies"));
  std::filesystem::rename(scratch_ / "away", scratch_ / "copies");
  EXPECT_EQ(count_intact(blobs), 1);
}

TEST_P(LastingFolderTest, FoldersThatWereNeverRecordedGoWithTheCopy) {
  write({1, 1}, {100});
  EXPECT_EQ(make_folder(FolderId(6)), "");
  EXPECT_FALSE(
      remove_lasting_copy(setup_, {.version = 10, .run = RunId(7), .lasting_folder = folder}));
  EXPECT_TRUE(std::filesystem::is_empty(scratch_ / "copies"));
}

INSTANTIATE_TEST_SUITE_P(, LastingFolderTest, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(, LastingPlaceTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Bucket" : "Folder"; });

TEST(ObjectNames, NoOtherFileIsTakenForAnObject) {
  const ObjectName name{123456789012, UINT64_MAX};
  EXPECT_EQ(storage::object_named(storage::text_of(name)), name);
  for (const char* text :
       {"", "-", "00000001", "00000001-", "1-1", "notes", "00000001-0000000000000001.tmp"})
    EXPECT_FALSE(storage::object_named(text)) << text;
}

}  // namespace
}  // namespace bw::storage_rig
