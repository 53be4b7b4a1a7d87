#include "protocol/node/worker_watch.hpp"

#include "coordinator/coordinator_rig.hpp"

namespace bw {
namespace {

using State = KernelSample::State;
constexpr CallSite site{BlockId(5), Round(3), 1};

struct TwoWorkers : RecordingNodeHost {
  TwoWorkers() { watch.restart(2, 2, 100s); }
  WorkerSample sample_worker(std::uint16_t slot) override { return samples.at(slot); }
  KernelSample ask_kernel(std::uint16_t) override { return kernel; }

  std::array<WorkerSample, 2> samples;
  KernelSample kernel;
  Timeouts timeouts;
  WorkerWatch watch{*this, timeouts};
};

// The first worker is always active, and `change` is called on the second once a second.
std::string watch_for_40_seconds(void (*change)(std::uint64_t, WorkerSample&, KernelSample&)) {
  TwoWorkers host;
  for (std::uint64_t second = 1; second <= 40; ++second) {
    host.samples = {{{{}, second, second}, {{}, second, second}}};
    change(second, host.samples[1], host.kernel);
    if (host.watch.has_lost_one(100s + second * 1s))
      return fmt::format("{} at {}", name_of(host.events.at(0)), second);
  }
  return "";
}

TEST(WorkerWatch, ACallbackThatWaitsForAnotherMachinesChunksIsNotAtWork) {
  TwoWorkers host;
  for (const bool awaits_peer : {false, true}) {
    host.samples[1] = {.callback = CallbackMark(), .awaits_peer = awaits_peer};
    host.watch.has_lost_one(100s);
    EXPECT_EQ(host.watch.is_any_working(), !awaits_peer);
  }
}

TEST(WorkerWatch, GivesUpOnlyAWorkerThatIsStoppedOrBlockedForTheWholeTimeout) {
  const struct {
    const char* name;
    void (*change)(std::uint64_t, WorkerSample&, KernelSample&);
    std::string verdict;
  } cases[] = {
      {"active", [](auto, auto&, auto&) {}, ""},
      {"blocked", [](auto, auto& one, auto&) { one.loop_turns = 0; }, "worker-blocked at 31"},
      {"from 9 s on", [](auto s, auto& one, auto&) { one.loop_turns = s < 9 ? s : 9; },
       "worker-blocked at 40"},
      {"from 10 s on", [](auto s, auto& one, auto&) { one.loop_turns = s < 10 ? s : 10; }, ""},
      {"in a callback",
       [](auto s, auto& one, auto&) {
         one = {CallbackMark(), s, 0};
       },
       ""},
      {"in one until 20 s",
       [](auto s, auto& one, auto&) {
         one = {s < 20 ? std::optional(CallbackMark()) : std::nullopt, s, 0};
       },
       ""},
      {"busy in one long turn",
       [](auto s, auto& one, auto& kernel) { one.loop_turns = 0, kernel.main_clock_ticks = s; },
       ""},
      {"spinning",
       [](auto s, auto& one, auto& kernel) {
         one.loop_turns = 0, kernel.main_clock_ticks = 100 * s;
       },
       "worker-blocked at 34"},
      {"waiting for a core",
       [](auto, auto& one, auto& kernel) {
         one = {}, kernel = {State::runnable, State::runnable};
       },
       ""},
      {"stopped",
       [](auto, auto& one, auto& kernel) { one = {CallbackMark()}, kernel = {State::stopped}; },
       "worker-stopped at 2"},
      {"throttled", [](auto, auto&, auto& kernel) { kernel = {State::stopped}; }, ""},
      {"frozen in a callback", [](auto, auto& one, auto&) { one = {CallbackMark()}; },
       "worker-stopped at 31"},
  };
  for (const auto& one : cases)
    EXPECT_EQ(watch_for_40_seconds(one.change), one.verdict) << one.name;
}

TEST(WorkerWatch, TellsRunsAtOneSiteApartAndCountsOnlyThoseThatFinish) {
  TwoWorkers host;
  WorkerWatch& watch = host.watch;
  host.samples[0].callback = {site, 1};
  watch.has_lost_one(100s);
  host.samples[1].callback = {CallSite(), 1};
  watch.has_lost_one(101s);
  EXPECT_FALSE(watch.times(101s).running);
  EXPECT_EQ(watch.times(120s).running->site, site);

  host.samples[0].callback = {site, 2};
  watch.has_lost_one(120s);
  EXPECT_EQ(watch.times(125s).running->seconds, 24);
  watch.restart(2, 2, 125s);
  EXPECT_FALSE(watch.times(125s).running);
  EXPECT_EQ(watch.times(125s).finished_seconds, (std::map<std::uint32_t, float>{{site.step, 20}}));
}

}  // namespace
}  // namespace bw
