#include <gtest/gtest.h>

#include <blockwork/job.hpp>
#include <numeric>

#include "protocol/plan/pattern.hpp"

namespace bw {
namespace {

// Runs a merge whose result spells out how the blocks' values were bracketed. Returns what each
// block holds at the end.
std::vector<std::vector<Bytes>> run_merge(std::uint32_t blocks, const MergeChoice& choice) {
  Job<int> job(RunOptions{}, Grid{.blocks = blocks});
  job.load([](const Block&) { return 0; });
  job.merge([](int&) { return std::string(); },
            [](const std::string& a, const std::string& b) { return "(" + a + " " + b + ")"; });
  const detail::Plan& plan = detail::plan_of(job);
  const BlockOrder order(plan);
  const MergedValues none;
  const auto block = [&](std::uint32_t id) {
    return Block(plan.decomposition, BlockId(id), Round(1), PlanContext(none, 0));
  };

  std::vector<BlockData> data(blocks);
  for (std::uint32_t id = 0; id < blocks; ++id) {
    data[id].partial_values = {to_bytes(std::to_string(id))};
  }
  for (const auto& round : rounds_of(std::get<detail::Merge>(plan.steps.back()), choice, order)) {
    std::vector<Envelope> sent;
    for (std::uint32_t id = 0; id < blocks; ++id) round->send(data[id], block(id), sent);
    std::vector<std::vector<Envelope>> inboxes(blocks);
    for (auto one = sent.rbegin(); one != sent.rend(); ++one)
      inboxes.at(one->to.value).push_back(*one);
    for (std::uint32_t id = 0; id < blocks; ++id) {
      EXPECT_EQ(inboxes[id].size(), round->expects(BlockId(id)));
      round->receive(data[id], block(id), inboxes[id]);
    }
  }
  std::vector<std::vector<Bytes>> held;
  for (const BlockData& one : data) held.push_back(one.partial_values);
  return held;
}

TEST(SwapRound, BracketsTheValuesExactlyAsTheTreeDoesForAnyCountOfBlocks) {
  for (const Schedule& schedule : {Schedule{4, 4, 4}, {2, 8, 2, 2}, {16, 2}, {3, 5, 2}, {7}}) {
    const std::uint32_t max_blocks =
        std::reduce(schedule.begin(), schedule.end(), 1U, std::multiplies());
    for (std::uint32_t blocks = 1; blocks <= max_blocks; ++blocks) {
      const std::vector<Bytes> expected = run_merge(blocks, {.schedule = schedule})[0];
      for (std::uint32_t levels = 1; levels <= schedule.size(); ++levels) {
        const MergeChoice choice{.schedule = schedule, .swap_levels = levels};
        const auto held = run_merge(blocks, choice);
        for (std::uint32_t id = 0; id < blocks; ++id) {
          ASSERT_TRUE(id % result_stride(choice) == 0 ? held[id] == expected : held[id].empty())
              << "block " << id << " of " << blocks << ", " << describe(schedule, 0, levels);
        }
      }
    }
  }
}

}  // namespace
}  // namespace bw
