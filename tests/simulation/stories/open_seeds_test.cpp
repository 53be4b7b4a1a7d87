// Seeds that show open bugs. A change of timing may hide one, so script it before you fix it.

#include "known_issue.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

// Any other failure than `text` is unexpected.
void expect_violation(std::uint64_t seed, std::string_view text, std::string_view page) {
  const std::optional<Violation> violation =
      sim::Run(draw_scenario(seed), false).finish().violation;
  ASSERT_TRUE(!violation || violation->text.ends_with(text)) << violation->text;
  known_issue(page, [&] { EXPECT_FALSE(violation); });
}

TEST(OpenSeed, ALostAnswerIsSoonAskedForAgainAfterACongestion) {
  expect_violation(55007106037, "have one live replica",
                   "a-repair-waits-out-a-congestion-that-has-ended");
}

TEST(OpenSeed, AJobDoesNotGoBackJustAsADiskCanBeReadAgain) {
  expect_violation(35945707864, "and reaches the ledger",
                   "a-job-goes-back-just-as-a-disk-can-be-read-again");
}

TEST(OpenSeed, APauseForRoomEndsWithTheNextCommit) {
  expect_violation(75945701279, "waits for room that it has", "a-pause-for-room-outlasts-a-commit");
}

TEST(OpenSeed, ACommitThatIsReplacedJustBeforeTheEndIsDeleted) {
  expect_violation(55008204148, "of an old commit",
                   "a-commit-that-is-replaced-just-before-the-end-stays");
}

}  // namespace
}  // namespace bw::sim
