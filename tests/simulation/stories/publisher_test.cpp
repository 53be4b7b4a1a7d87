// What the seeds of publishing reach too seldom.

#include "protocol/publishing/publisher.hpp"

#include <gtest/gtest.h>

#include <blockwork/detail/piece_lost.hpp>

#include "fake_registers.hpp"
#include "protocol/publishing/onlooker.hpp"

namespace bw {
namespace {

using Status = Publisher::Status;

Attempts attempts_of(const std::string& machine, bool has_followed) {
  Attempts attempts({}, machine, 0);
  if (has_followed) attempts.begin_early(Epoch(1));
  return attempts;
}

// A holder in a script, of a job that has a result and no outputs.
struct Holder final : PublisherHost {
  Holder(const std::string& name, bool is_late, Registers& registers, bool& is_saved,
         bool has_followed = false)
      : is_saved(is_saved),
        attempts(attempts_of(name, has_followed)),
        publisher({.machine = name,
                   .epoch = Epoch(2),
                   .is_first_holder = true,
                   .is_late = is_late,
                   .may_run_again = true,
                   .has_other_holder = true},
                  digest_of(to_bytes(name, is_late)), attempts, registers, *this) {}

  Time now() override { return time; }
  void renew(std::optional<LeaseRenewal> next) override { renewal = std::move(next); }
  void write(const std::string& /*attempt*/, const std::vector<bool>& /*is_kept*/) override {
    if (misses_a_piece) throw detail::PieceLost("a piece is missing");
    if (misses_a_stripe) throw StripeLost("a stripe has not come");
  }
  void seal() override {}
  void publish() override {}
  void drop_writers() override {}
  void deliver() override {
    publisher.run_unhurried(finish);
    after_finish();
    is_saved = true;
  }
  bool may_have_gone_on() override {
    std::exchange(stall, [] {})();
    return is_saved;
  }

  Status run() {
    Status status = Status::working;
    while (status == Status::working) status = publisher.step();
    return status;
  }

  bool& is_saved;  // the result, for the script's other machines
  bool misses_a_piece = false;
  bool misses_a_stripe = false;
  std::function<void()> stall = [] {};
  std::function<void()> finish = [] {};
  std::function<void()> after_finish = [] {};
  Time time{};
  std::optional<LeaseRenewal> renewal;
  Attempts attempts;
  Publisher publisher;
};

// One seed in the first million found this.
TEST(Publishing, AScriptDoesNotGoOnWhileAnotherHolderIsStillRepeatingItsJob) {
  FakeRegisters registers;
  bool is_saved = false;
  ASSERT_EQ(Holder("ash", false, registers, is_saved).run(), Status::published);

  is_saved = false;
  Holder ash("ash", true, registers, is_saved);
  Holder birch("birch", true, registers, is_saved);
  birch.stall = [&] {
    while (!is_saved) ash.publisher.step();
  };
  EXPECT_EQ(birch.run(), Status::waiting);
  EXPECT_EQ(ash.run(), Status::published);
  EXPECT_EQ(birch.run(), Status::not_needed);
}

TEST(Publishing, ASlowWriterThatCannotBeFencedKeepsWhatItHasWritten) {
  FakeRegisters registers;
  bool is_saved = false;
  Holder ash("ash", false, registers, is_saved, /*has_followed=*/true);
  Holder birch("birch", false, registers, is_saved);
  const std::string attempt = ash.attempts.own();
  while (birch.publisher.machine() != "birch") birch.publisher.step();
  EXPECT_EQ(ash.run(), Status::published);
  EXPECT_EQ(ash.attempts.own(), attempt);
  EXPECT_EQ(birch.run(), Status::not_needed);
}

struct LostPiece : testing::Test {
  LostPiece() { ash.misses_a_piece = true; }

  Status let_birch_take_over() {
    EXPECT_EQ(birch.run(), Status::waiting);
    birch.time += 2 * Timeouts::role_timeout;
    return birch.run();
  }

  FakeRegisters registers;
  bool is_saved = false;
  Holder ash{"ash", false, registers, is_saved};
  Holder birch{"birch", false, registers, is_saved};
};

TEST_F(LostPiece, TheOtherHolderMayStillSeeIt) {
  EXPECT_EQ(ash.run(), Status::waiting);
  EXPECT_EQ(let_birch_take_over(), Status::published);
  EXPECT_EQ(ash.run(), Status::not_needed);
}

TEST_F(LostPiece, IfNeitherSeesItAllLearnThatTheResultIsVoid) {
  birch.misses_a_piece = true;
  EXPECT_EQ(ash.run(), Status::waiting);
  EXPECT_EQ(let_birch_take_over(), Status::void_result);
  EXPECT_EQ(ash.run(), Status::void_result);
  EXPECT_EQ(Onlooker(RunId(), Epoch(2), registers).look({}), Onlooker::Status::void_result);
  EXPECT_EQ(Onlooker(RunId(), Epoch(4), registers).look({}), Onlooker::Status::waiting);
}

TEST_F(LostPiece, ALostStripeVoidsTheResultButLeavesTheCommit) {
  ash.misses_a_piece = false;
  ash.misses_a_stripe = true;
  EXPECT_EQ(ash.run(), Status::void_result);
  EXPECT_EQ(birch.run(), Status::void_result);
  EXPECT_EQ(birch.publisher.why_void(), Publisher::Finding::holder_lost);
}

TEST_F(LostPiece, AHolderThatComesTooLateCannotPublishTheVoidResult) {
  EXPECT_EQ(ash.run(), Status::waiting);
  ash.time += Timeouts::holders_timeout;
  EXPECT_EQ(ash.run(), Status::void_result);
  EXPECT_EQ(birch.run(), Status::void_result);
}

TEST_F(LostPiece, AResultThatWasPublishedIsNeverVoid) {
  EXPECT_EQ(birch.run(), Status::published);
  is_saved = false;
  Holder late("birch", true, registers, is_saved);
  late.misses_a_piece = true;
  EXPECT_THROW(late.run(), JobFailed);
}

TEST(Publishing, AHolderThatWasGivenUpOnCannotRecordItsResult) {
  FakeRegisters registers;
  bool is_saved = false;
  Holder ash("ash", false, registers, is_saved);
  Onlooker birch(RunId(), Epoch(2), registers);
  ash.finish = [&] {
    birch.look({});
    EXPECT_TRUE(birch.give_up_on_holder({}));
  };
  EXPECT_EQ(ash.run(), Status::void_result);
  EXPECT_EQ(birch.look({}), Onlooker::Status::void_result);
  EXPECT_EQ(birch.why_void(), Publisher::Finding::holder_lost);
}

TEST(Publishing, NorIsAResultGivenUpThatWasRecordedMeanwhile) {
  FakeRegisters registers;
  bool is_saved = false;
  Holder ash("ash", false, registers, is_saved);
  Onlooker birch(RunId(), Epoch(2), registers);
  ash.finish = [&] { birch.look({}); };
  EXPECT_EQ(ash.run(), Status::published);
  birch.give_up_on_holder({});
  EXPECT_EQ(birch.look({}), Onlooker::Status::published);
}

TEST(Publishing, AHolderIsNotGivenUpOnForTheSilenceOfTheLedger) {
  FakeRegisters registers;
  Onlooker birch(RunId(), Epoch(2), registers);
  Time now{};
  for (const bool answers : {false, true}) {
    registers.answers = answers;
    for (const Time end = now + Timeouts::holders_timeout; now <= end; now += 1s) {
      EXPECT_FALSE(birch.is_sure_of_silence());
      birch.look(now);
    }
  }
  EXPECT_TRUE(birch.is_sure_of_silence());
}

TEST(Publishing, TheWordOfAHolderThatFailedIsAboutItsOwnResult) {
  FakeRegisters registers;
  EXPECT_FALSE(Onlooker(RunId(), Epoch(2), registers).has_holder_failed());
  Onlooker::leave_word_of_failure(registers, RunId(), Epoch(2), 1);
  EXPECT_TRUE(Onlooker(RunId(), Epoch(2), registers).has_holder_failed());
  EXPECT_FALSE(Onlooker(RunId(), Epoch(4), registers).has_holder_failed());
  Onlooker later(RunId(), Epoch(2), registers);
  later.overlook_earlier_failure();
  EXPECT_FALSE(later.has_holder_failed());
  Onlooker::leave_word_of_failure(registers, RunId(), Epoch(2), 2);
  EXPECT_TRUE(later.has_holder_failed());
}

TEST(Publishing, ASlowFinishKeepsItsRole) {
  FakeRegisters registers;
  bool is_saved = false;
  Holder ash("ash", false, registers, is_saved);
  Holder birch("birch", false, registers, is_saved);
  ash.finish = [&] {
    for (; birch.time < Time(10min); birch.time += LeaseRenewal::interval) {
      ash.renewal.value().tick(registers, birch.time, /*progress=*/0);
      ASSERT_EQ(birch.run(), Status::waiting);
    }
  };
  EXPECT_EQ(ash.run(), Status::published);
  EXPECT_EQ(birch.run(), Status::not_needed);
}

TEST(Publishing, ALauncherThatIsStuckAfterFinishLosesItsRole) {
  FakeRegisters registers;
  bool is_saved = false;
  Holder ash("ash", false, registers, is_saved);
  Holder birch("birch", false, registers, is_saved);
  ash.after_finish = [&] {
    for (; birch.run() == Status::waiting; birch.time += LeaseRenewal::interval) {
      ash.renewal.value().tick(registers, birch.time, /*progress=*/0);
      ASSERT_LT(birch.time, Time(1min));
    }
  };
  EXPECT_EQ(ash.run(), Status::not_needed);
}

}  // namespace
}  // namespace bw
