#include <gtest/gtest.h>

#include <blockwork/serialize.hpp>
#include <random>

#include "census/analysis/cores.hpp"
#include "census/analysis/line_buffer.hpp"
#include "census/analysis/okubo_weiss.hpp"
#include "census/input/synthetic.hpp"
#include "census/kernel.hpp"
#include "census/simd.hpp"

namespace census {
namespace {

using Rows2d = std::vector<std::vector<float>>;

// Step 1 of census.md, for all but the outermost cells.
Rows2d smoothed_by_definition(const Rows2d& before) {
  Rows2d after = before;
  for (std::size_t j = 1; j + 1 < before.size(); ++j) {
    for (std::size_t i = 1; i + 1 < before[j].size(); ++i) {
      const float c = before[j][i];
      const auto at = [&](std::size_t row, std::size_t column) {
        return std::isnan(before[row][column]) ? c : before[row][column];
      };
      const volatile float own = 4 * c;  // never fused with the sum
      after[j][i] =
          (((at(j, i - 1) + at(j, i + 1)) + (at(j - 1, i) + at(j + 1, i))) + own) * 0.125F;
    }
  }
  return after;
}

// Open sea, with continents, single cells of land, and a few patches of odd values.
Components<Rows2d> random_ocean(std::mt19937& random, int rows, int columns) {
  Components<Rows2d> ocean;
  for (Rows2d& cells : ocean) {
    cells.assign(rows, std::vector<float>(columns));
    for (std::vector<float>& row : cells) {
      for (float& cell : row) cell = std::normal_distribution<float>()(random);
    }
  }
  const auto paint = [&](int count, int max_side, float u, std::optional<float> v) {
    for (; count > 0; --count) {
      const int south = random() % rows;
      const int west = random() % columns;
      const int side = 1 + random() % max_side;
      for (int j = south; j < std::min(south + side, rows); ++j) {
        for (int i = west; i < std::min(west + 2 * side, columns); ++i) {
          ocean[0][j][i] = u;
          ocean[1][j][i] = v.value_or(ocean[1][j][i]);
        }
      }
    }
  };
  paint(1 + columns / 100, 30, undefined, undefined);
  paint(columns / 20, 1, undefined, undefined);
  paint(2, 20, undefined, std::nullopt);
  paint(2, 20, 0, -0.0F);
  for (const float odd : {INFINITY, -INFINITY, 3e38F, -3e38F, 9e36F, 1e-42F}) {
    paint(random() % 3 == 0 ? 1 : 0, 12, odd, std::nullopt);
  }
  if (random() % 4 == 0) {  // and all of them side by side
    for (const float odd : {undefined, -undefined, INFINITY, -INFINITY, 3e38F, -0.0F, 1e-42F}) {
      paint(rows * columns / 28, 1, odd, std::nullopt);
    }
  }
  return ocean;
}

Components<Rows2d> expected_of(Components<Rows2d> ocean, int passes, Land land) {
  for (std::size_t j = 0; land != Land::marked && j < ocean[0].size(); ++j) {
    for (std::size_t i = 0; i < ocean[0][j].size(); ++i) {
      float& u = ocean[0][j][i];
      float& v = ocean[1][j][i];
      if (!std::isfinite(u) || !std::isfinite(v) || (land == Land::also_zero && u == 0 && v == 0))
        u = v = undefined;
    }
  }
  for (Rows2d& cells : ocean) {
    for (int pass = 0; pass < passes; ++pass) cells = smoothed_by_definition(cells);
  }
  return ocean;
}

void check_sweep(LineBuffer& lines, const Components<Rows2d>& ocean, int passes, Land land) {
  const Components<Rows2d> expected = expected_of(ocean, passes, land);
  const int columns = static_cast<int>(ocean[0][0].size());
  lines.restart();
  for (int first = 0; first < std::ssize(ocean[0]); first += step_rows) {
    lines.advance();
    for (int row = 0; row < step_rows; ++row) {
      for (const int c : {0, 1}) std::ranges::copy(ocean[c][first + row], lines.newest(row)[c]);
    }
    lines.mask_land(land);
    PrefetchQueue::Cursor nothing;
    for (int pass = 0; pass < passes; ++pass) lines.smooth(pass, nothing);
    for (int row = std::max(2 * passes - first, 0); row < step_rows; ++row) {
      for (int cell = 0; cell < 2 * (columns - 2 * passes); ++cell) {
        const int i = passes + cell / 2;
        const float wanted = expected[cell % 2][first + row - passes][i];
        const float got = lines.smoothed(row, cell % 2, 0).north[i];
        ASSERT_TRUE(std::isnan(wanted) ? std::isnan(got)
                                       : got == wanted && lines.has_sea(row - passes))
            << "row " << first + row - passes << ", column " << i;
      }
    }
  }
}

class CensusKernels : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override {
    if (GetParam() > best_instruction_set()) GTEST_SKIP() << "this processor lacks it";
    instruction_set = GetParam();
  }
  void TearDown() override { instruction_set = best_instruction_set(); }
};

INSTANTIATE_TEST_SUITE_P(InstructionSets, CensusKernels,
                         testing::Values(InstructionSet::baseline, InstructionSet::sse4,
                                         InstructionSet::avx2, InstructionSet::avx512));

TEST_P(CensusKernels, SmoothingFollowsTheDefinitionOnAnyCoastAndAnyValues) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 150; ++trial) {
    SCOPED_TRACE(trial);
    const int passes = random() % 12;
    const int columns = trial % 5 == 0 ? 1026 + random() % 100 : 34 + 8 * (random() % 20);
    LineBuffer lines(passes, columns, 1 + trial % 20);
    for (const Land land : {Land::not_finite, Land::also_zero, Land::marked}) {
      check_sweep(lines, random_ocean(random, 16 * step_rows, columns), passes, land);
    }
  }
}

// The slices of a synthetic ocean, and the runs of their cores.
bw::Bytes sweep_an_ocean() {
  const std::unique_ptr<Source> ocean = make_synthetic({1, 2, 150, 333}, 5);
  const bw::Box box{{0, 0, 0, 0}, {1, 2, 150, 333}};
  const std::unique_ptr<Reader> reader = ocean->open(box, 0);
  const Criteria criteria{.smooth = 3};
  const std::vector<Slice> slices =
      okubo_weiss({box, *reader, {}, ocean->encodings(0), 4}, Geometry(ocean->axes()), criteria);
  Cores cores;
  for (const Slice& slice : slices) {
    add_cores(cores, slice, slice.moments.threshold(criteria.sigma), box, Geometry(ocean->axes()));
  }
  EXPECT_GT(cores.runs.size(), 500);
  return bw::to_bytes(std::pair(slices, cores));
}

// Replay compares messages by their hashes, so unlike machines must agree to the last bit.
TEST_P(CensusKernels, GiveTheSameBitsAsTheBestInstructionSet) {
  const bw::Bytes own = sweep_an_ocean();
  instruction_set = best_instruction_set();
  EXPECT_TRUE(own == sweep_an_ocean());
}

}  // namespace
}  // namespace census
