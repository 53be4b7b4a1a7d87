#include "runtime/machine/processor_gauge.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;
using Sample = ProcessorGauge::Sample;

constexpr Sample computing{25ms, 50ms, 2};
constexpr Sample starved{25ms, 10ms, 2};
constexpr Sample sleeping{25ms, 0ms, 2, true};
constexpr Sample idle{25ms, 0ms, 0};

ProcessorUse use_after(std::size_t ticks, const std::vector<Sample>& cycle) {
  ProcessorGauge gauge;
  for (std::size_t tick = 0; tick < ticks; ++tick) gauge.add(cycle[tick % cycle.size()]);
  return gauge.use();
}

TEST(ProcessorGauge, CountsOnlyTheTimeInWhichWorkersWantToRun) {
  const struct {
    const char* name;
    std::vector<Sample> cycle;
    std::optional<float> share;
    bool is_busy;
  } cases[] = {
      {"computing", {computing}, 1, true},
      {"starved", {starved}, 0.2F, true},
      {"waiting for other machines", {computing, idle}, 1, false},
      {"waiting a little in callbacks", {computing, computing, computing, sleeping}, 1, true},
      {"mostly waiting in callbacks", {computing, sleeping}, std::nullopt, false},
      {"with no work", {idle}, std::nullopt, false},
  };
  for (const auto& one : cases) {
    const ProcessorUse use = use_after(100, one.cycle);
    EXPECT_NEAR(use.share.value_or(-1), one.share.value_or(-1), 1e-3) << one.name;
    EXPECT_EQ(use.is_busy, one.is_busy) << one.name;
  }
}

TEST(ProcessorGauge, NeitherAFewSamplesNorOneLongPauseShowStarvation) {
  EXPECT_FALSE(use_after(7, {starved}).share);
  std::vector<Sample> cycle(20, computing);
  cycle[3] = {1400ms, 50ms, 2};
  EXPECT_GT(use_after(20, cycle).share, 0.5F);
}

}  // namespace
}  // namespace bw
