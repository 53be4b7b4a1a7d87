#include "protocol/node/prober.hpp"

#include "coordinator/coordinator_rig.hpp"

namespace bw {
namespace {

// What m0 sees of m1, one of its two neighbors, and of m2 and m3.
struct Sight {
  bool has_answered_before = true;
  bool is_on_this_host = false;
  bool others_answer = true;
  bool others_are_idle = true;
  bool still_probes = false;  // its own probes arrive
  Duration earlier_delay{};
};

// How long after its last answer m0 becomes sure that m1 is dead; -1 if not within a second.
std::int64_t ms_until_urgent(const Sight& sight) {
  TestCluster c;
  if (sight.is_on_this_host) c.view->members[1].node.address = {"m0", 1};
  Prober prober(c.context);
  const auto hear = [&](int machine, bool is_answer, Duration delay = {}) {
    prober.on_probe({c.node(machine).instance, c.node(0).instance, c.context.now - delay, is_answer,
                     sight.others_are_idle},
                    /*is_datagram=*/true);
  };
  prober.on_view(c.view, {});
  for (const int machine : {1, 1, 3}) {
    if (machine == 3 || sight.has_answered_before) hear(machine, true, sight.earlier_delay);
  }
  for (Duration time = Timeouts::tick; time <= 1s; time += Timeouts::tick) {
    c.context.now += Timeouts::tick;
    prober.tick(/*is_idle=*/true);
    if (prober.is_urgent(c.node(1).instance)) return time / 1ms;
    if (sight.still_probes) hear(1, false);
    for (const int other : {2, 3}) {
      if (sight.others_answer) hear(other, true);
    }
  }
  return -1;
}

TEST(Prober, IsSureOfADeathOnlyIfNothingElseExplainsTheSilence) {
  EXPECT_EQ(ms_until_urgent({}), 250) << "the next probe, and then the least patience";
  EXPECT_GE(ms_until_urgent({.earlier_delay = 150ms}), 650);
  EXPECT_EQ(ms_until_urgent({.others_answer = false}), -1) << "the fault may be here";
  EXPECT_EQ(ms_until_urgent({.others_are_idle = false}), -1) << "waiting is free";
  EXPECT_EQ(ms_until_urgent({.still_probes = true}), -1) << "its incoming link may be full";
  EXPECT_EQ(ms_until_urgent({.has_answered_before = false}), -1) << "the path may be opening";
  EXPECT_EQ(ms_until_urgent({.has_answered_before = false, .is_on_this_host = true}), 150);
}

TEST(Prober, IsSureJustAsSoonWithOnlyTheTicksThatItAsksFor) {
  const auto run = [](bool rests, Duration dies_after) {
    TestCluster c;
    Prober prober(c.context);
    prober.on_view(c.view, {});
    const Time start = c.context.now;
    int ticks = 0;
    for (Duration rest{}; !prober.is_urgent(c.node(1).instance) && ticks < 200; ++ticks) {
      const Time sent_at = std::exchange(c.context.now, c.context.now + Timeouts::tick + rest);
      for (const int machine : {1, 2, 3}) {
        const bool answers =
            machine != 1 || (sent_at - start < dies_after && (sent_at - start) % 100ms == 0s);
        if (!answers) continue;
        prober.on_probe({c.node(machine).instance, c.node(0).instance, sent_at, true, true},
                        /*is_datagram=*/true, /*age=*/c.context.now - sent_at - 1ms);
      }
      prober.tick(/*is_idle=*/true, rest);
      if (rests) rest = std::max<Duration>(prober.due_at() - c.context.now - Timeouts::tick, 0s);
    }
    return std::pair(c.context.now - start, ticks);
  };
  for (Duration dies_after = 1010ms; dies_after < 1100ms; dies_after += Timeouts::tick) {
    const auto [time, ticks] = run(true, dies_after);
    EXPECT_EQ(time, 1250ms);
    EXPECT_EQ(run(false, dies_after), std::pair(time, 50));
    EXPECT_LE(ticks, 28);
  }
}

}  // namespace
}  // namespace bw
