#include "protocol/coordinator/straggler_detector.hpp"

#include <gtest/gtest.h>

#include "protocol/coordinator/standing.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;
using Sample = StragglerDetector::Sample;

constexpr ProcessorUse healthy{1.0F, true};
constexpr ProcessorUse starved{0.25F, true};
constexpr ProcessorUse asleep{};

// The last of the machines is the suspect.
std::vector<Sample> machines_with(ProcessorUse suspect, ProcessorUse others = healthy,
                                  std::size_t count = 8, double suspects_blocks = 10) {
  std::vector<Sample> samples;
  while (samples.size() < count) samples.push_back({MachineId(samples.size()), others, 10});
  samples.back() = {samples.back().machine, suspect, suspects_blocks};
  return samples;
}

// How long the machines must stay as they are for the suspect to be evicted, up to a minute.
std::optional<Duration> time_to_evict(StragglerDetector& detector, std::span<const Sample> machines,
                                      Seconds unsaved_before = 0s, Time start = 1s,
                                      std::uint32_t recent_evictions = 0) {
  for (Duration lasted{}; lasted < 1min; lasted += 100ms) {
    if (const auto found =
            detector.observe(machines, unsaved_before + lasted, recent_evictions, start + lasted)) {
      EXPECT_EQ(found->machine, machines.back().machine);
      return lasted;
    }
  }
  return std::nullopt;
}

TEST(StragglerDetector, EvictsOnlyAMachineThatIsStarvedWhileOthersAreNot) {
  const struct {
    const char* name;
    std::vector<Sample> machines;
    std::optional<Duration> evicted_after{};
    Seconds unsaved_before{};
  } cases[] = {
      {"starved from the start", machines_with(starved), 500ms},
      {"after a minute of unsaved work", machines_with(starved), 12500ms, 60s},
      {"among 1,000, whose epochs cost more", machines_with(starved, healthy, 1000), 1800ms},
      {"when all are short of processors", machines_with({0.05F, true}, {0.2F, true}), 2200ms},
      {"only twice as slow", machines_with({0.5F, true})},
      {"its blocks are hot, or its processor is slow", machines_with(healthy, {1.0F, false})},
      {"its blocks sleep", machines_with(asleep)},
      {"there is nobody to compare it with", machines_with(starved, asleep)},
      {"all are starved alike", machines_with(starved, starved)},
      {"it mostly waits for others", machines_with({0.25F, false})},
      {"it has shed most of its blocks", machines_with(starved, healthy, 8, 3)},
      {"one of three", machines_with(starved, healthy, 3)},
  };
  for (const auto& one : cases) {
    StragglerDetector detector;
    EXPECT_EQ(time_to_evict(detector, one.machines, one.unsaved_before), one.evicted_after)
        << one.name;
  }
}

TEST(StragglerDetector, ShortSpellsOfStarvationDoNotAddUp) {
  StragglerDetector detector;
  for (int step = 0; step < 1000; ++step) {
    const auto machines = machines_with(step % 5 == 0 ? healthy : starved);
    EXPECT_FALSE(detector.observe(machines, 0s, 0, step * 100ms));
  }
}

TEST(StragglerDetector, WaitingForOthersNowAndThenDoesNotClearAStarvedMachine) {
  StragglerDetector detector;
  std::optional<StragglerDetector::Straggler> found;
  for (int step = 0; step < 10 && !found; ++step) {
    found = detector.observe(machines_with({0.25F, step % 3 != 0}), 0s, 0, step * 100ms);
  }
  EXPECT_TRUE(found);
}

TEST(StragglerDetector, TheNextStragglerIsAwaitedForLongerUnlessItComesMuchLater) {
  StragglerDetector detector;
  Standings standings;
  standings.add({Incident::Kind::starved, "a"}, 1s);
  const auto time_from = [&](Time start) {
    return time_to_evict(detector, machines_with(starved), 0s, start,
                         standings.count(Incident::Kind::starved, start));
  };
  EXPECT_EQ(time_from(2s), 1000ms);
  detector.observe(machines_with(healthy), 0s, 0, 1h);
  EXPECT_EQ(time_from(1h), 500ms);
}

}  // namespace
}  // namespace bw
