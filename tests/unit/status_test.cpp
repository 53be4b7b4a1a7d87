#include "status/status.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fuzz/sample_record.hpp"
#include "status/progress_display.hpp"
#include "storage_rig.hpp"

namespace bw {
namespace {

// As just after a takeover. A job that seems to be starting is not saved when it is interrupted.
TEST(Status, AJobWithBlocksPlacedIsRunningEvenWithNoStatusOfItsEpoch) {
  View view;
  EXPECT_EQ(status_of({Record{.view = std::make_shared<View>(view)}}).state, JobState::starting);
  view.placement.ranges.emplace_back();
  EXPECT_EQ(status_of({Record{.view = std::make_shared<View>(view)}}).state, JobState::running);
}

TEST(Status, SaysHowMuchWorkIsUnsaved) {
  const Record record{.view = std::make_shared<View>(),
                      .commit = std::make_shared<Commit>(Commit{.round = Round(9)})};
  const CoordinatorStatus coordinator_status{
      .state = JobState::running, .round = Round(12), .checkpoints = {.unsaved = Seconds(41.26)}};
  const Status status = status_of({record, coordinator_status});
  EXPECT_THAT(as_json(status), testing::HasSubstr(R"("unsaved_rounds":3,"unsaved_seconds":41.3)"));
  EXPECT_THAT(as_text(status), testing::HasSubstr("3 rounds, 41 s of work"));
}

TEST(Status, AJobThatWentBackToItsInputSaysSoAlthoughItHasCommittedSince) {
  const storage_rig::Scratch scratch;
  const detail::Plan plan{Grid{.cells = {4}, .blocks = {1}}};
  const JobDir dir(scratch / "job");
  ProgressDisplay display(plan, dir);
  Record record{.view = std::make_shared<View>(),
                .commit = std::make_shared<Commit>(Commit{.round = Round(10)})};
  testing::internal::CaptureStderr();
  display.show(status_of({record}), {}, {});
  record.lineage.number = 1;
  record.commit = std::make_shared<Commit>(Commit{.round = Round(4)});
  display.show(status_of({record}), {}, {});
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("loads its input again"));
}

// A resume asks the copy whether the ledger has gone back, and whether a run is over.
TEST(Status, ACopyOfTheRecordWithAFlippedBitIsNotBelieved) {
  const storage_rig::Scratch scratch;
  const fs::path copy = scratch / "last-record";
  write_record_copy(copy, fuzz::sample_record());
  ASSERT_TRUE(read_record_copy(copy));
  const std::string sound = storage_rig::content_of(copy);
  int believed = 0;
  for (std::size_t at = 0; at < sound.size(); ++at) {
    std::string damaged = sound;
    damaged[at] ^= 1;
    storage_rig::overwrite(copy, damaged);
    const std::optional<Record> read = read_record_copy(copy);  // the bit may be one of padding
    believed += read && to_bytes(*read) != to_bytes(fuzz::sample_record()) ? 1 : 0;
  }
  EXPECT_EQ(believed, 0);
}

}  // namespace
}  // namespace bw
