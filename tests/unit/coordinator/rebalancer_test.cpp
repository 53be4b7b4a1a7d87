#include "protocol/coordinator/rebalancer.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using namespace std::chrono_literals;

// The seconds of an iteration on each of a machine's two workers, which have this many blocks each.
struct Machine {
  double first = 1;
  double second = 1;
  double blocks = 10;
};

std::vector<Rebalancer::Sample> samples_of(const std::vector<Machine>& machines,
                                           bool is_steady = true) {
  std::vector<Rebalancer::Sample> samples;
  for (const auto& [first, second, blocks] : machines) {
    const double busiest = std::max(first, second);
    const Load load = blocks == 0 ? Load{.iterations_left = 100}
                                  : Load{first + second,
                                         busiest,
                                         busiest / blocks,
                                         100,
                                         std::min(first, second) / blocks,
                                         std::min(first, second) / blocks,
                                         is_steady};
    samples.push_back({MachineId(samples.size()), 2, load, blocks > 0});
  }
  return samples;
}

constexpr Machine usual;
constexpr Machine slow{4, 4};
constexpr Machine idle{0, 0, 0};

TEST(Rebalancer, MovesOnceTheCauseHasLastedAndTheMoveIsRepaid) {
  const struct {
    const char* name;
    std::vector<Machine> machines;
    Duration lasted;
    bool pays;
    bool is_steady = true;
    Seconds commit_cost = 1s;
  } cases[] = {
      {"even", {usual, usual, usual}, 1h, false},
      {"within the noise", {usual, usual, {1.3, 1.3}}, 1h, false},
      {"a hot worker, briefly", {usual, usual, {4, 1}}, 1s, false},
      {"for long", {usual, usual, {4, 1}}, 2s, true},
      {"but in few iterations", {usual, usual, {4, 1}}, 2s, false, false},
      {"a slow machine, for an instant", {usual, usual, slow}, 100ms, false},
      {"briefly, and in few iterations", {usual, usual, slow}, 200ms, true, false},
      {"one of two", {usual, slow}, 200ms, true},
      {"if a commit is too dear", {usual, usual, slow}, 1h, false, true, 100s},
      {"an idle machine", {usual, usual, idle}, 0s, true},
  };
  for (const auto& one : cases) {
    Rebalancer rebalancer(0s);
    rebalancer.observe(samples_of(one.machines, one.is_steady), one.lasted);
    EXPECT_EQ(rebalancer.move_pays(one.commit_cost, one.lasted), one.pays) << one.name;
  }
}

TEST(Rebalancer, ASlowMachineThatHasShedItsBlocksGetsNoneBackForAMinute) {
  Rebalancer rebalancer(0s);
  rebalancer.observe(samples_of({usual, usual, slow}), 1s);
  EXPECT_EQ(rebalancer.slowness(), (Slowness{{MachineId(2), 4}}));
  rebalancer.on_move();
  const auto after = samples_of({{1.5, 1.5, 15}, {1.5, 1.5, 15}, idle});
  rebalancer.observe(after, 60s);
  EXPECT_FALSE(rebalancer.move_pays(1s, 60s));
  rebalancer.observe(after, 62s);
  EXPECT_TRUE(rebalancer.move_pays(1s, 62s));
}

TEST(Rebalancer, IfTheCostFollowsTheBlocksTheirMachineWasNotSlow) {
  Rebalancer rebalancer(0s);
  rebalancer.observe(samples_of({{0.01, 0.01}, usual}), 1s);
  rebalancer.on_move();
  rebalancer.observe(samples_of({{1.01, 1.01, 20}, idle}), 2s);
  EXPECT_TRUE(rebalancer.slowness().empty());
  EXPECT_TRUE(rebalancer.move_pays(1s, 2s));
}

}  // namespace
}  // namespace bw
