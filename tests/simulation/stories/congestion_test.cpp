// What the long timeouts of a congested job cost once its congestion has ended.

#include "known_issue.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

// The connection that carries the answer to a repair's request breaks.
TEST(Congestion, ALostAnswerIsSoonAskedForAgainOnceTheCongestionHasEnded) {
  const std::optional<Violation> violation =
      sim::Run(draw_scenario(55007106037), false).finish().violation;
  ASSERT_TRUE(!violation || violation->text.ends_with("have one live replica")) << violation->text;
  known_issue("a-repair-waits-out-a-congestion-that-has-ended", [&] { EXPECT_FALSE(violation); });
}

}  // namespace
}  // namespace bw::sim
