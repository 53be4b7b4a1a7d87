// One worker's broadcast tree alone, in an order of events that seeds seldom bring about.

#include <gtest/gtest.h>

#include "protocol/worker/broadcast_tree.hpp"

namespace bw {
namespace {

// After swap rounds, block 2 gets a merged value from block 1, on another machine. That machine
// dies, perhaps before any other survivor has seen what went into the value. The root lives on.
TEST(SourceRunsAgain, ItsValueIsAskedForAgainAndMustBeTheSame) {
  const auto worker = [](int machine) { return WorkerId{MachineId(machine), 0}; };
  const auto placed = [&](int home_of_source, int since) {
    return Placement{{{{BlockId(0), BlockId(1)}, worker(0), Epoch(1)},
                      {{BlockId(1), BlockId(2)}, worker(home_of_source), Epoch(since)},
                      {{BlockId(2), BlockId(3)}, worker(2), Epoch(1)}}};
  };
  std::vector<WorkerId> asked;
  BroadcastTree tree(Round(), 1024, [&](WorkerId to, const auto&) { asked.push_back(to); });

  const Placement before = placed(1, 1);
  tree.on_epoch(before, worker(2), BlockId(0), Epoch());
  tree.need({.round = Round(5), .source = BlockId(1)});
  ASSERT_TRUE(tree.on_given({Round(5), to_bytes(7)}));

  const Placement after = placed(3, 2);
  tree.on_epoch(after, worker(2), BlockId(0), Epoch(1));
  EXPECT_FALSE(tree.confirmed());
  EXPECT_EQ(asked, (std::vector{worker(1), worker(3)}));
  EXPECT_FALSE(tree.on_given({Round(5), to_bytes(8)}));
}

}  // namespace
}  // namespace bw
