#include "protocol/node/worker_watchdog.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;

// Watches two workers for 40 s. The first is always active, and `sample_at` describes the second.
std::optional<std::uint16_t> find_blocked(WorkerWatchdog::Sample (*sample_at)(std::uint64_t)) {
  WorkerWatchdog watchdog;
  watchdog.restart(2, 100s);
  for (std::uint64_t second = 1; second <= 40; ++second) {
    watchdog.observe(0, {second}, 100s + second * 1s);
    watchdog.observe(1, sample_at(second), 100s + second * 1s);
  }
  return watchdog.find_blocked(140s, 30s);
}

TEST(WorkerWatchdog, FindsOnlyAWorkerThatIsInactiveOutsideCallbacksForTheWholeTimeout) {
  using Sample = WorkerWatchdog::Sample;
  EXPECT_EQ(find_blocked([](std::uint64_t) { return Sample{0}; }), 1);
  EXPECT_EQ(find_blocked([](std::uint64_t s) { return Sample{s < 9 ? s : 9}; }), 1);
  EXPECT_EQ(find_blocked([](std::uint64_t s) { return Sample{s < 10 ? s : 10}; }), std::nullopt);
  EXPECT_EQ(find_blocked([](std::uint64_t) { return Sample{0, true}; }), std::nullopt);
  EXPECT_EQ(find_blocked([](std::uint64_t s) { return Sample{0, s < 20}; }), std::nullopt);
}

}  // namespace
}  // namespace bw
