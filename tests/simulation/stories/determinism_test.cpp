#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

std::string trace_of(std::uint64_t seed) {
  testing::internal::CaptureStdout();
  Run(draw_scenario(seed), true).finish();
  return testing::internal::GetCapturedStdout();
}

TEST(Simulation, ASeedReplaysExactlyWithOrWithoutATrace) {
  std::set<std::uint64_t> digests;
  constexpr std::uint64_t seeds = 100;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const std::uint64_t digest = sim::Run(draw_scenario(seed), false).finish().digest;
    const std::string trace = trace_of(seed);
    ASSERT_TRUE(trace == trace_of(seed)) << "seed " << seed;

    testing::internal::CaptureStdout();
    const std::uint64_t traced_digest = sim::Run(draw_scenario(seed), true).finish().digest;
    testing::internal::GetCapturedStdout();
    ASSERT_EQ(digest, traced_digest) << "seed " << seed;
    digests.insert(digest);
  }
  EXPECT_EQ(digests.size(), seeds);
}

}  // namespace
}  // namespace bw::sim
