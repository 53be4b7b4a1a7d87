// The kernels that find runs and compare them, with each instruction set, against plain loops.

#include <gtest/gtest.h>

#include <blockwork/algorithms/label.hpp>
#include <blockwork/detail/divisor.hpp>
#include <blockwork/detail/simd.hpp>
#include <random>

#include "algorithms/components/overlaps.hpp"
#include "census/analysis/cores.hpp"
#include "census/input/synthetic.hpp"
#include "census/kernel.hpp"

namespace bw {
namespace {

using detail::InstructionSet;

class RunKernels : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override {
    if (GetParam() > detail::best_instruction_set()) GTEST_SKIP() << "this processor lacks it";
    detail::instruction_set = GetParam();
  }
  void TearDown() override { detail::instruction_set = detail::best_instruction_set(); }

  std::uint32_t below(std::uint32_t count) { return random_() % count; }

  // Each run is its own component.
  std::vector<LabelRun> random_runs(std::uint32_t begin, std::uint32_t end,
                                    std::uint32_t least_gap) {
    const std::uint32_t longest = 1 << below(9);
    const std::uint32_t widest_gap = 1 << below(9);
    std::vector<LabelRun> runs;
    for (std::uint64_t at = std::uint64_t{begin} + below(widest_gap); at < end;
         at += least_gap + below(widest_gap)) {
      const auto from = static_cast<std::uint32_t>(at);
      at = std::min<std::uint64_t>(at + 1 + below(longest), end);
      runs.push_back({from, static_cast<std::uint32_t>(at), below(4) == 0 ? UINT32_MAX : 0,
                      static_cast<std::uint32_t>(runs.size())});
    }
    return runs;
  }

 private:
  std::mt19937 random_{1};
};

INSTANTIATE_TEST_SUITE_P(InstructionSets, RunKernels,
                         testing::Values(InstructionSet::baseline, InstructionSet::sse4,
                                         InstructionSet::avx2, InstructionSet::avx512));

TEST_P(RunKernels, FindEachOverlapOnce) {
  using Found = std::vector<std::array<std::int64_t, 3>>;
  std::size_t most = 0;
  for (int trial = 0; trial < 300; ++trial) {
    const std::uint32_t length = 1 + below(1 + below(3000));
    const std::int64_t shift = std::int64_t{below(41)} - 20;
    const auto top = static_cast<std::uint32_t>(UINT32_MAX - length - std::abs(shift));
    const std::uint32_t begin = std::array{0U, (1U << 31) - length / 2, top}[trial % 3];
    const std::uint32_t extra = below(2);
    const std::vector<LabelRun> a = random_runs(begin, begin + length - extra, extra);
    const std::vector<LabelRun> b = random_runs(begin, begin + length - extra, extra);
    Found expected;
    for (const LabelRun& one : a) {
      for (const LabelRun& other : b) {
        const std::int64_t cells = std::min<std::int64_t>(one.end + shift, other.end) + extra -
                                   std::max<std::int64_t>(one.begin + shift, other.begin);
        if (cells <= 0 || one.kind != other.kind) continue;
        expected.push_back({one.component, other.component, cells});
      }
    }
    Found found;
    components::for_each_overlap({a, shift, b, extra}, [&](auto in_a, auto in_b, auto cells) {
      found.push_back({in_a, in_b, cells});
    });
    std::ranges::sort(found);
    ASSERT_EQ(found, expected) << "trial " << trial;
    most = std::max(most, found.size());
  }
  EXPECT_GT(most, components::OverlapSearch::batch_size);
}

TEST_P(RunKernels, SelectTheCellsWithinAnInterval) {
  const auto check = [&]<class T>(T odd_value) {
    const Box whole{{0, 0}, {70, 131}};
    Array<T> array(whole);
    for (T& value : array.values()) value = below(20) == 0 ? odd_value : static_cast<T>(below(9));
    // The whole array, rows of whole words, short rows, and a row that is a column.
    for (const Box& box :
         {whole, Box{{3, 3}, {70, 131}}, Box{{0, 9}, {5, 14}}, Box{{1, 130}, {70, 131}}}) {
      const RunLayout layout(box);
      std::vector<LabelRun> expected = detail::runs_of_cells(
          layout, [&](const Coords& cell) { return array[cell] > 1 && array[cell] < 8; });
      for (LabelRun& run : expected) run.kind = 0;
      const std::vector found = runs_within(Values::of(array), {.above = 1, .below = 8}, layout);
      EXPECT_TRUE(to_bytes(found) == to_bytes(expected));
    }
  };
  check(NAN);
  check(double{NAN});
  check(std::int64_t{-4});
  check(std::uint64_t{UINT64_MAX - 3});
}

TEST_P(RunKernels, FindAndSumTheRunsOfCores) {
  using namespace census;
  for (const auto [rows, columns] : {std::array<std::int64_t, 2>{1, 1},
                                     {5000, 1},
                                     {9, 16},
                                     {7, 64},
                                     {40, 333},
                                     {160, 448},
                                     {2, 70'001}}) {
    const Geometry geometry(make_synthetic({1, 1, rows + 8, columns + 8}, 5)->axes());
    const Box box{{0, 0, 2, 3}, {1, 1, rows + 2, columns + 3}};
    for (const std::uint32_t stretch : {1, 6, 400}) {
      SCOPED_TRACE(testing::Message() << rows << " x " << columns << ", " << stretch);
      BandWriter writer(rows, columns);
      CandidateCursor* out = nullptr;
      bool is_new_group = true;
      Cores expected{.levels = 1};
      std::uint32_t state = 0;  // no candidate, no core, a negative core, or a positive one
      for (std::int64_t cell = 0; cell < rows * columns; ++cell) {
        const auto [row, column] = std::div(cell, columns);
        if (column == 0) out = &writer.start_row(row);
        if (column % lanes == 0) is_new_group = true;
        if (below(stretch) == 0) state = below(4);
        if (state == 0) continue;
        const float w = state == 1 ? -1 : -1.5F - static_cast<float>(below(1000));
        const float size = static_cast<float>(below(1000) + (state == 3 ? 1 : 0)) / 7;
        if (std::exchange(is_new_group, false))
          *out->group++ = {static_cast<std::uint32_t>(out->row_place + column / lanes * lanes), 0};
        out->group[-1].bits |= 1 << column % lanes;
        *out->w++ = w;
        *out->vorticity++ = state == 3 ? size : -size;
        if (state == 1) continue;
        const std::uint32_t at = RunLayout(box).offset({0, 0, row + 2, column + 3});
        if (expected.runs.empty() || column == 0 || expected.runs.back().end != at ||
            expected.runs.back().kind != state - 2) {
          expected.runs.push_back({at, at, state - 2});
          expected.min_w.push_back(0);
          expected.vorticity.push_back(0);
        }
        ++expected.runs.back().end;
        expected.min_w.back() = std::min(expected.min_w.back(), w);
        // The volatile keeps a compiler from fusing the product with the sum.
        const volatile double product = geometry.width_x[column + 3] * out->vorticity[-1];
        expected.vorticity.back() += product;
      }
      Cores cores;
      add_cores(cores, {writer.finish()}, -1, box, geometry);
      ASSERT_TRUE(to_bytes(cores) == to_bytes(expected));
    }
  }
}

TEST(Divisor, IsExactAroundMultiplesAndAtTheLimits) {
  for (const std::uint32_t value : {1U, 2U, 3U, 451U, 1U << 16, (1U << 31) + 1, UINT32_MAX}) {
    const detail::Divisor divisor(value);
    for (const std::uint32_t near : {0U, value, 7 * value, UINT32_MAX / value * value}) {
      for (const std::uint32_t number : {near - 1, near, near + 1}) {
        EXPECT_EQ(divisor.quotient(number), number / value);
        EXPECT_EQ(divisor.divides(number), number % value == 0);
      }
    }
  }
}

}  // namespace
}  // namespace bw
