#include <gtest/gtest.h>

#include <bit>
#include <blockwork/serialize.hpp>
#include <random>

#include "census/analysis/cores.hpp"
#include "census/analysis/line_buffer.hpp"
#include "census/analysis/okubo_weiss.hpp"
#include "census/input/cell_velocities.hpp"
#include "census/input/synthetic.hpp"
#include "census/input/vortex_canvas.hpp"
#include "census/kernel.hpp"
#include "census/simd.hpp"

namespace census {
namespace {

using Rows2d = std::vector<std::vector<float>>;

bool same_bits(float a, float b) {
  return std::isnan(a) ? std::isnan(b) : std::bit_cast<int>(a) == std::bit_cast<int>(b);
}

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
    for (int row = 0; row < step_rows; row += band_rows) lines.mask_land(row, land);
    lines.smooth(passes);
    for (int row = std::max(2 * passes - first, 0); row < step_rows; ++row) {
      for (int cell = 0; cell < 2 * (columns - 2 * passes); ++cell) {
        const int i = passes + cell / 2;
        const float wanted = expected[cell % 2][first + row - passes][i];
        const float got = lines.smoothed(row, cell % 2, 0).north[i];
        ASSERT_TRUE(std::isnan(wanted) ? std::isnan(got)
                                       : same_bits(got, wanted) && lines.has_sea(row - passes))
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
  for (int trial = 0; trial < 100; ++trial) {
    SCOPED_TRACE(trial);
    const int passes = random() % 12;
    const int columns = trial % 5 == 0 ? 1026 + random() % 100 : 34 + 8 * (random() % 20);
    LineBuffer lines(passes, columns, 1 + trial % 20);
    for (const Land land : {Land::not_finite, Land::also_zero, Land::marked}) {
      check_sweep(lines, random_ocean(random, 64, columns), passes, land);
    }
  }
}

// Passes leave their divisions to the last one until they meet a tiny or a huge value. Here the
// values drift from row to row, past the limits of that.
TEST_P(CensusKernels, SmoothingFollowsTheDefinitionAtEveryMagnitude) {
  std::mt19937 random(6);
  for (const int passes : {1, 2, 8, 20, 21}) {
    LineBuffer lines(passes, 100, passes + 1);
    for (const int limit : {3 * passes - 126, 3 * passes - 134, -126, 62, 127 - 3 * passes, 125}) {
      SCOPED_TRACE(testing::Message() << passes << " passes, to 2^" << limit);
      Components<Rows2d> ocean;
      for (Rows2d& cells : ocean) {
        cells.assign(96, std::vector<float>(100));
        for (int j = 0; j < 96; ++j) {
          const int exponent = limit - std::max(44 - j, 0) / 4 * (limit > 0 ? 1 : -1);
          for (float& cell : cells[j]) {
            const float size = std::uniform_real_distribution<float>(1, 2)(random);
            cell = std::ldexp(limit < 0 && random() % 2 == 0 ? -size : size, exponent);
          }
        }
      }
      check_sweep(lines, ocean, passes, Land::not_finite);
    }
  }
}

// With this many passes, the early strips of a long row are empty in the late ones.
TEST_P(CensusKernels, SmoothingFollowsTheDefinitionThroughTheMostPassesOfOneSweep) {
  std::mt19937 random(3);
  LineBuffer lines(47, 1100, 48);
  check_sweep(lines, random_ocean(random, 104, 1100), 47, Land::not_finite);
}

// A product that the compiler cannot fuse with a sum.
float times(float a, float b) {
  const volatile float product = a * b;
  return product;
}

// Rows with `lanes` cells before their aligned start, and more after their end.
class PaddedRows {
 public:
  explicit PaddedRows(const Rows2d& cells)
      : stride_(round_up(std::ssize(cells[0]), lanes) + 2 * lanes),
        storage_((cells.size() + 1) * stride_, 1) {
    for (std::size_t j = 0; j < cells.size(); ++j) std::ranges::copy(cells[j], row(j));
  }
  float* row(std::int64_t j) { return aligned(storage_.data()) + lanes + j * stride_; }
  Rows around(std::int64_t j) { return {row(j - 1), row(j), row(j + 1)}; }

 private:
  std::int64_t stride_;
  std::vector<float> storage_;
};

TEST_P(CensusKernels, CandidatesFollowTheDefinitionOnAnyCoastAndAnyValues) {
  std::mt19937 random(4);
  for (int trial = 0; trial < 40; ++trial) {
    const int columns = trial % 4 == 0 ? 1000 + random() % 1200 : 1 + random() % 100;
    const Components<Rows2d> ocean = random_ocean(random, 20, columns);
    Components<PaddedRows> cells{PaddedRows(ocean[0]), PaddedRows(ocean[1])};
    std::vector<float> ax(columns + lanes, undefined);
    for (int i = 0; i < columns; ++i) ax[i] = 0.3F + static_cast<float>(i % 7);
    const RowMetric metric{ax.data(), 0.7F, 1.3F};
    for (int j = 1; j < 19; ++j) {
      Components<std::vector<float>> room;
      for (std::vector<float>& values : room) values.resize(columns + 2 * lanes);
      PendingW pending{aligned(room[0].data()), aligned(room[1].data())};
      BandWriter writer(1, columns);
      okubo_weiss_row(cells[0].around(j), cells[1].around(j), metric, columns, -0.5F, pending,
                      writer.start_row(0));
      std::vector<Slice::Band> bands = writer.finish();
      if (bands.empty()) bands.push_back({.w = bw::Bytes(lanes * sizeof(float))});
      const std::array kept{span_of<float>(bands[0].w), span_of<float>(bands[0].vorticity)};
      std::vector<std::uint32_t> mask(divide_up(columns, lanes));
      for (const auto [place, bits] : span_of<CandidateGroup>(bands[0].groups))
        mask.at(place / lanes) = bits;
      std::vector<float> defined;
      std::int64_t count = 0;
      for (int i = 0; i < columns; ++i) {
        const auto gradient = [&](PaddedRows& c) {
          return std::pair(times(times(c.row(j)[i + 1] - c.row(j)[i - 1], ax[i]), metric.cy),
                           times(c.row(j + 1)[i] - c.row(j - 1)[i], metric.ay));
        };
        const auto [ux, uy] = gradient(cells[0]);
        const auto [vx, vy] = gradient(cells[1]);
        const float wanted =
            std::isnan(ocean[0][j][i])
                ? undefined
                : (times(ux - vy, ux - vy) + times(vx + uy, vx + uy)) - times(vx - uy, vx - uy);
        if (!std::isnan(wanted)) defined.push_back(wanted);
        ASSERT_EQ((mask[i / lanes] >> i % lanes & 1) != 0, wanted < -0.5F);
        if (!(wanted < -0.5F)) continue;
        ASSERT_TRUE(same_bits(kept[0][count], wanted) && same_bits(kept[1][count], vx - uy));
        ++count;
      }
      EXPECT_EQ(kept[0].size(), count + lanes);
      std::vector<float> got(pending.values, pending.values + pending.count);
      std::erase_if(got, [](float value) { return same_bits(value, -0.0F); });
      EXPECT_EQ(pending.defined, defined.size());
      ASSERT_TRUE(std::ranges::equal(got, defined, same_bits));
    }
  }
}

TEST_P(CensusKernels, MomentsLeaveOutWhatIsUndefinedAndDoNotCancel) {
  alignas(64) std::array<float, 7 * lanes> w;
  for (std::size_t i = 0; i < w.size(); ++i) w[i] = std::array{-0.0F, 1e7F, 1e7F + 2}[i % 3];
  Moments moments;
  for (const int groups : {6, 3, 3}) {
    PendingW pending{w.data(), nullptr, groups * lanes, groups * lanes / 3 * 2};
    add_moments(pending, moments);
  }
  EXPECT_EQ(moments.count, 8 * lanes);
  EXPECT_EQ(moments.mean, 1e7 + 1);
  EXPECT_EQ(moments.threshold(1), -1);
}

TEST_P(CensusKernels, GeostrophicFlowFollowsTheDefinitionAndWritesOnlyItsRow) {
  std::mt19937 random(5);
  for (int columns = 1; columns < 70; ++columns) {
    PaddedRows h(random_ocean(random, 3, columns)[0]);
    const std::vector<float> ax(columns + lanes, 0.3F);
    std::vector<float> u(columns + lanes, 7);
    std::vector<float> v = u;
    geostrophic_velocities({h.row(0), h.row(1), h.row(2), columns}, {ax.data(), 0.7F, 1.3F}, -9.1F,
                           u.data(), v.data());
    for (int i = 0; i < columns; ++i) {
      const float east = -(-9.1F * ((h.row(2)[i] - h.row(0)[i]) * 0.7F));
      ASSERT_TRUE(same_bits(u[i], std::isnan(h.row(1)[i]) ? undefined : east));
      ASSERT_TRUE(same_bits(v[i], -9.1F * (((h.row(1)[i + 1] - h.row(1)[i - 1]) * 0.3F) * 1.3F)));
    }
    EXPECT_TRUE(u[columns] == 7 && v[columns] == 7);
  }
}

Components<float> summed_by_definition(std::span<const Vortex> vortices, std::int64_t row,
                                       std::int64_t column) {
  Components<float> sums{};
  for (const Vortex& one : vortices) {
    const auto x = static_cast<float>(column - one.column);
    const auto y = static_cast<double>(row);
    if (x <= one.x - one.radius || x > one.x + one.radius) continue;
    if (y <= one.y - one.radius || y > one.y + one.radius) continue;
    const float dx = x - one.x;
    const auto dy = static_cast<float>(y - one.y);
    const float share = times(times(dx, dx) + times(dy, dy), 1 / (one.radius * one.radius));
    const float turn = one.spin * std::max(1 - share, 0.0F) * std::max(1 - share, 0.0F);
    sums = {sums[0] - times(turn, dy), sums[1] + times(turn, dx)};
  }
  return sums;
}

TEST_P(CensusKernels, VorticesFollowTheDefinitionHoweverManyThereAre) {
  std::mt19937 random(7);
  for (const auto& [columns, count] : {std::pair(3, 0), {37, 400}, {1100, 200}, {1100, 500}}) {
    const Rect block{50, 70, 29, columns};
    std::vector<std::uint8_t> heights(block.cells());
    for (int cell = 0; cell < block.cells(); ++cell)
      heights[cell] = (cell % columns + 2 * (cell / columns) + random() % 9) % 200 / 20;
    // Each rim passes through a cell, to which rounding could give a speed.
    std::vector<Vortex> vortices;
    for (int i = 0; i < count; ++i) {
      const float radius = std::uniform_real_distribution<float>(12, 18)(random);
      const auto column = static_cast<std::int64_t>(50 + random() % (columns + 40));
      vortices.push_back(
          {column, radius - 15, std::floor(130.0 * i / count) + i % 9, radius, 0.06F});
      if (i % 2 == 1) vortices.back().y += std::exchange(vortices.back().x, 0);
    }
    const Ground ground(block, heights);
    VortexCanvas canvas(ground, vortices);
    canvas.start_level(0);
    const std::vector<float> unpainted(block.cells() + lanes);
    Components<std::vector<float>> cells{unpainted, unpainted};
    for (const auto& [first, end] : {std::pair(0, 3), {3, 11}, {11, 19}, {19, 27}, {27, 29}}) {
      PaintedRows rows{
          .rect = {50 + first, 70, end - first, columns}, .v_scale = 1, .sea_level = 5};
      rows.u_scale.fill(1);
      for (int j = first; j < end; ++j)
        rows.out[j - first] = {&cells[0][j * columns], &cells[1][j * columns]};
      canvas.paint(rows);
    }
    for (int cell = 0; cell < block.cells(); ++cell) {
      const auto sums = summed_by_definition(vortices, 50 + cell / columns, 70 + cell % columns);
      for (const int c : {0, 1})
        ASSERT_TRUE(same_bits(cells[c][cell], heights[cell] > 5 ? undefined : sums[c])) << cell;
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
      okubo_weiss({box, *reader, {}, 4}, Geometry(ocean->axes()), criteria);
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
