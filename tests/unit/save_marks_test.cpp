#include "storage/store/save_marks.hpp"

#include <gtest/gtest.h>

#include "storage_rig.hpp"

namespace bw::storage {
namespace {

// One save by each of these coordinators.
Record after_saves(std::uint64_t version, std::initializer_list<std::uint64_t> coordinators) {
  Record record{.version = version, .run = RunId(7)};
  for (const std::uint64_t coordinator : coordinators) record.lineage.add_save(coordinator);
  return record;
}

bool mark(MarkWriter& writer, const Record& record) {
  writer.set(SaveMark::of(record).value());
  return writer.sync();
}

TEST(SaveMarks, OnlyALedgerThatHasTheMarkedSaveIsAccepted) {
  const storage_rig::Scratch scratch;
  const Path store = scratch / "";
  MarkWriter writer(store);
  ASSERT_TRUE(mark(writer, after_saves(3, {1})));
  ASSERT_TRUE(mark(writer, after_saves(5, {1, 1})));
  EXPECT_EQ(save_marks(store).size(), 1);

  EXPECT_FALSE(is_marked_beyond(store, after_saves(5, {1, 1})));
  EXPECT_FALSE(is_marked_beyond(store, after_saves(9, {1, 1, 2})));
  EXPECT_FALSE(is_marked_beyond(store, Record{.version = 1, .run = RunId(8)}));
  EXPECT_TRUE(is_marked_beyond(store, after_saves(4, {1, 1})));
  EXPECT_TRUE(is_marked_beyond(store, after_saves(9, {1})));
  EXPECT_TRUE(is_marked_beyond(store, after_saves(9, {1, 2, 2})));

  drop_save_marks(store);
  EXPECT_FALSE(is_marked_beyond(store, after_saves(3, {1})));
}

TEST(SaveMarks, ALaunchersMarkIsKeptUntilItsNodeHasCaughtUp) {
  const storage_rig::Scratch scratch;
  const Path store = scratch / "";
  MarkWriter writer(store);
  add_save_mark(store, after_saves(5, {1, 1}));
  add_save_mark(store, after_saves(9, {1, 2}));  // of a ledger that has gone back
  ASSERT_TRUE(mark(writer, after_saves(3, {1})));
  EXPECT_TRUE(is_marked_beyond(store, after_saves(3, {1})));
  EXPECT_FALSE(is_marked_beyond(store, after_saves(5, {1, 1})));
  ASSERT_TRUE(mark(writer, after_saves(6, {1, 1, 1})));
  EXPECT_EQ(save_marks(store).size(), 1);
}

TEST(SaveMarks, AMarkThatTheDiskRefusedIsTriedAgain) {
  const storage_rig::Scratch scratch;
  const Path store = scratch / "store";
  MarkWriter writer(store);
  EXPECT_FALSE(mark(writer, after_saves(3, {1})));
  std::filesystem::create_directory(store);
  EXPECT_TRUE(writer.sync());
  EXPECT_EQ(save_marks(store).size(), 1);
}

}  // namespace
}  // namespace bw::storage
