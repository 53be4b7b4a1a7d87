// Which `finish` may begin after others have, and what the user's word covers.

#include "protocol/publishing/finish_log.hpp"

#include <gtest/gtest.h>

#include "stories/fake_registers.hpp"

namespace bw {
namespace {

using Names = std::set<std::string>;

struct FinishLog : testing::Test {
  // Each epoch has a result of its own.
  static Record done_in(std::uint32_t epoch) {
    return {.view = std::make_shared<View>(View{.epoch = Epoch(epoch)}),
            .outcome = Outcome{.kind = OutcomeKind::done, .log = {hash_of(to_bytes(epoch))}}};
  }

  FinishVerdict begin(const std::string& machine, std::uint32_t epoch) {
    const Record record = done_in(epoch);
    return try_to_begin_finish(registers, record, {machine, ++calls, record.outcome->log.manifest})
        .value();
  }

  void say_stopped(const Names& machines) {
    EXPECT_TRUE(try_to_note_stopped(registers, done_in(0), machines));
  }

  FakeRegisters registers;
  std::uint64_t calls = 0;
};

TEST_F(FinishLog, AnotherResultNeedsTheWordForEachMachineThatHasBegun) {
  EXPECT_TRUE(begin("ash", 1).may_begin);
  EXPECT_TRUE(begin("birch", 1).may_begin);
  for (int retry = 0; retry < 2; ++retry)
    EXPECT_EQ(begin("cedar", 2).to_stop, (Names{"ash", "birch"}));
  say_stopped({"ash", "elm"});
  EXPECT_EQ(begin("cedar", 2).to_stop, Names{"birch"});
  say_stopped({"birch"});
  EXPECT_TRUE(begin("cedar", 2).may_begin);
  EXPECT_FALSE(begin("ash", 1).may_begin);
}

TEST_F(FinishLog, TheWordDoesNotCoverALaterCallOnThatMachine) {
  EXPECT_TRUE(begin("ash", 1).may_begin);
  say_stopped({"ash"});
  EXPECT_TRUE(begin("ash", 1).may_begin);
  EXPECT_EQ(begin("birch", 2).to_stop, Names{"ash"});
}

TEST_F(FinishLog, ASilentLedgerAllowsNothing) {
  registers.answers = false;
  EXPECT_FALSE(try_to_begin_finish(registers, done_in(1), {"ash", 1, Hash()}));
  EXPECT_FALSE(try_to_note_stopped(registers, done_in(1), {"ash"}));
}

}  // namespace
}  // namespace bw
