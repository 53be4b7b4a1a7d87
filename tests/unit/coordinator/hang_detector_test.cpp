#include "protocol/coordinator/hang_detector.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 4> names{"a", "b", "c", "d"};
const CallSite site{BlockId(5), Round(3), 1};

CallbackTimes running(float seconds) { return {RunningCallback{site, seconds}}; }
CallbackTimes finished(float seconds, std::uint32_t step = site.step) {
  return {std::nullopt, {{step, seconds}}};
}

std::vector<LongCall> judge(const std::vector<CallbackTimes>& machines, const Health& health,
                            Time now = 1h) {
  Standings standings;
  standings.on_health(health, 0s);
  std::vector<CallbackSample> samples;
  for (std::size_t i = 0; i < machines.size(); ++i)
    samples.push_back({MachineId(i), names.at(i), &machines[i]});
  return find_long_calls(samples, health, standings, now);
}

Health after_hang_on(const std::string& machine) {
  Health health;
  if (!machine.empty()) health.add({Incident::Kind::hung, machine, site});
  return health;
}

TEST(HangDetector, ACallbackHangsIfItTakesFarLongerThanItsPeers) {
  const struct {
    const char* name;
    std::vector<CallbackTimes> machines;
    std::string hung;  // the names
    std::string hung_before{};
  } cases[] = {
      {"not yet", {running(29), {}, {}}, ""},
      {"after 30 s", {running(31), {}, {}}, "a"},
      {"one of two", {{}, running(31)}, "b"},
      {"two of three", {running(31), {}, running(32)}, "ca"},
      {"slow everywhere", {running(900), running(899), running(850)}, ""},
      {"slow on most", {running(100), running(99), running(98), {}}, ""},
      {"a peer took 20 s", {running(199), finished(20), {}}, ""},
      {"and it has taken ten times that", {running(201), finished(20), {}}, "a"},
      {"another step is no peer", {running(31), finished(20, 7), {}}, "a"},
      {"unless the others are busy with it", {running(31), {.recent_seconds = 20}}, ""},
      {"on its second machine", {running(239), {}, {}}, "", "b"},
      {"for very long", {running(241), {}, {}}, "a", "b"},
      {"on the same machine again", {running(31), {}, {}}, "a", "a"},
  };
  for (const auto& one : cases) {
    std::string hung;
    for (const LongCall& call : judge(one.machines, after_hang_on(one.hung_before))) {
      if (call.is_hung) hung += call.name;
    }
    EXPECT_EQ(hung, one.hung) << one.name;
  }
}

TEST(HangDetector, AnotherBlockGetsLongerOnlyIfItBeganAfterTheFirstHang) {
  CallbackTimes other = running(31);
  other.running->site.block = BlockId(6);
  EXPECT_TRUE(judge({{}, other, {}}, after_hang_on("a"), 1s).front().is_hung);
  EXPECT_FALSE(judge({{}, other, {}}, after_hang_on("a"), 32s).front().is_hung);
}

TEST(HangDetector, AMachineIsClearedOnceTheBlockIsAsSlowOnAnother) {
  const Health health = after_hang_on("a");
  EXPECT_FALSE(acquit_of_hangs(judge({{}, running(29)}, health), health));
  EXPECT_FALSE(acquit_of_hangs(judge({running(31), {}}, health), health));
  EXPECT_FALSE(
      acquit_of_hangs(judge({{}, running(31)}, health), health).value().of("a").quarantined);
}

TEST(HangDetector, ABlockGetsLongerEvenIfTooManyHaveHungToRememberEach) {
  Health health;
  for (std::uint32_t block = 5; block < 200; ++block)
    health.add(
        {Incident::Kind::hung, "b", CallSite{BlockId(block), site.round, site.step}, "", 30});
  health.machines.clear();  // as when they are acquitted
  EXPECT_FALSE(judge({running(239), {}, {}}, health).front().is_hung);
  EXPECT_TRUE(judge({running(241), {}, {}}, health).front().is_hung);
}

}  // namespace
}  // namespace bw
