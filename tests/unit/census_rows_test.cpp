// The kernels between stored cells and rows of velocities, on each instruction set.

#include <gtest/gtest.h>

#include <bit>
#include <blockwork/grids/staggering.hpp>
#include <random>

#include "census/input/cell_velocities.hpp"
#include "census/input/converting_reader.hpp"
#include "census/simd.hpp"

namespace census {
namespace {

bool same_bits(float a, float b) {
  return std::isnan(a) ? std::isnan(b) : std::bit_cast<int>(a) == std::bit_cast<int>(b);
}

class CensusRows : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override {
    if (GetParam() > best_instruction_set()) GTEST_SKIP() << "this processor lacks it";
    instruction_set = GetParam();
  }
  void TearDown() override { instruction_set = best_instruction_set(); }

  template <class T>
  T one_of(const std::vector<T>& some) {
    return some[random_() % some.size()];
  }

  template <class Stored>
  void check_unpacking(const std::vector<Stored>& pool) {
    const auto limit = [&](double none) {
      return one_of<double>(
          {none, none, none, 1.0 * one_of(pool), 1.0 * one_of(pool), 0.1, -1e300});
    };
    for (int trial = 0; trial < 4000; ++trial) {
      std::vector<Stored> missing(random_() % 4);
      for (Stored& value : missing) value = one_of(pool);
      const Encoding encoding{.missing = missing,
                              .scale = one_of<double>({1, 1, 1, 6.1e-4, -1e-43, 1e36}),
                              .offset = one_of<double>({0, 0, 0.3, 21}),
                              .swapped = random_() % 3 == 0,
                              .is_unsigned = random_() % 8 == 0,
                              .valid_min = limit(-INFINITY),
                              .valid_max = limit(INFINITY)};
      const std::int64_t count = 1 + random_() % 70;
      std::vector<std::byte> stored(1);  // so that the cells are not aligned
      for (std::int64_t i = 0; i < count; ++i) {
        auto bytes = std::bit_cast<std::array<std::byte, sizeof(Stored)>>(one_of(pool));
        if (random_() % 2 == 0) std::ranges::generate(bytes, [&] { return std::byte(random_()); });
        if (encoding.swapped) std::ranges::reverse(bytes);
        stored.insert(stored.end(), bytes.begin(), bytes.end());
      }
      const std::int64_t first = random_() % lanes;
      std::vector<float> wanted(count + 2 * lanes, 7);
      std::vector<float> got = wanted;
      const bool is_doubtful = encoding.unpack(&stored[1], count, &wanted[first]);
      ValueRange range;
      const RowUnpacker unpack(encoding, trial % 2 == 0 ? &range : nullptr);
      ASSERT_EQ(unpack({&stored[1]}, count, &got[first]), is_doubtful) << trial;
      ASSERT_TRUE(std::ranges::equal(got, wanted, same_bits)) << trial;
      for (int side = 0; trial % 2 == 0 && side < 2; ++side) {
        float height = -INFINITY;
        for (const float value : std::span(wanted).subspan(first, count))
          height = std::max(height, side == 0 ? -value : value);
        ASSERT_EQ(range.all.height(side), height) << trial;
      }
    }
  }

  std::mt19937 random_{7};
  const std::vector<float> odd_floats_{
      0,        -0.0F,     1,          -2.5F,           0.1F,
      1e20F,    1e-42F,    0x1.ep122F, 0x1.fffffep127F, -0x1.fffffep127F,
      INFINITY, -INFINITY, undefined};
};

INSTANTIATE_TEST_SUITE_P(InstructionSets, CensusRows,
                         testing::Values(InstructionSet::baseline, InstructionSet::sse4,
                                         InstructionSet::avx2, InstructionSet::avx512));

TEST_P(CensusRows, UnpackingGivesTheBitsOfTheEncodingAndWritesOnlyItsRow) {
  check_unpacking(odd_floats_);
  check_unpacking<std::int16_t>({0, 1, -1, 255, -7000, 9000, INT16_MIN, -INT16_MAX, INT16_MAX});
  check_unpacking<std::int32_t>({0, -1, 16'777'217, INT32_MIN, -INT32_MAX, INT32_MAX});
  check_unpacking<double>({0, -0.0, 0.1, 1e-42, 1e20, 1e20F, 1e300, -INFINITY, NAN});
}

// The search for lost land reads a level again only if this sees a flat spot at an extreme.
TEST_P(CensusRows, ARangeSeesAnExtremeAndAFlatSpotWhereverTheyLie) {
  const auto range_of = [](const std::vector<float>& values) {
    ValueRange range;
    std::vector<float> out = values;
    RowUnpacker({}, &range)({std::as_bytes(std::span(values)).data()}, std::ssize(values),
                            out.data());
    return range;
  };
  for (int count = 1; count < 60; ++count) {
    for (int at = 0; at < count; ++at) {
      for (const int side : {0, 1}) {
        std::vector<float> values(count);
        for (int i = 0; i < count; ++i) values[i] = i % 3 == 0 ? undefined : static_cast<float>(i);
        values[at] = side == 0 ? -99 : 99;
        ASSERT_EQ(range_of(values).all.height(side), 99);
        ASSERT_EQ(range_of(values).flat.height(side), count == 1 ? 99 : -INFINITY);
        values[std::max(at - 1, 0)] = values[std::min(at + 1, count - 1)] = values[at];
        ASSERT_EQ(range_of(values).flat.height(side), 99) << count << " cells, at " << at;
      }
    }
  }
}

// A product that the compiler cannot fuse with a sum.
float times(float a, float b) {
  const volatile float product = a * b;
  return product;
}

std::array<float, 2> velocity_by_definition(const StoredVelocities& stored, std::int64_t i) {
  const auto [u_scale, v_scale] = stored.scales;
  std::array along{times(stored.u[i], u_scale), times(stored.v[0][i], v_scale)};
  if (stored.is_staggered) {
    const auto [u, v] = bw::cell_velocity(along[0], times(stored.u[i + 1], u_scale), along[1],
                                          times(stored.v[1][i], v_scale));
    along = {u, v};
  }
  if (stored.zero_is_land && along[0] == 0 && along[1] == 0) return {undefined, undefined};
  if (stored.turn[0] == nullptr) return {along[0] * stored.signs[0], along[1] * stored.signs[1]};
  return {times(stored.turn[0][i], along[0]) + times(stored.turn[1][i], along[1]),
          times(stored.turn[2][i], along[0]) + times(stored.turn[3][i], along[1])};
}

TEST_P(CensusRows, VelocitiesOfCellsFollowTheDefinitionForAnyValues) {
  for (int trial = 0; trial < 800; ++trial) {
    const std::int64_t columns = 1 + random_() % 70;
    ScratchRows<7> cells(columns);
    for (float* row : cells.rows)
      std::generate_n(row, columns + 1, [&] { return one_of(odd_floats_); });
    StoredVelocities stored{.u = cells.rows[0],
                            .v = {cells.rows[1], cells.rows[2]},
                            .is_staggered = (trial & 1) != 0,
                            .scales = {one_of<float>({1, 0.01F}), one_of<float>({1, -100})},
                            .signs = {1, -1},
                            .zero_is_land = (trial & 2) != 0,
                            .turn = {},
                            .turn_row_bytes = 0};
    if ((trial & 4) != 0) std::copy_n(&cells.rows[3], 4, stored.turn.begin());
    std::vector<float> u(columns + lanes, 7);
    std::vector<float> v = u;
    cell_velocities(stored, columns, u.data(), v.data());
    for (std::int64_t i = 0; i < columns; ++i) {
      const auto [east, north] = velocity_by_definition(stored, i);
      ASSERT_TRUE(is_sea(east, north, false) ? same_bits(u[i], east) && same_bits(v[i], north)
                                             : !is_sea(u[i], v[i], false))
          << trial << ", column " << i;
    }
    EXPECT_TRUE(u[columns] == 7 && v[columns] == 7);
  }
}

}  // namespace
}  // namespace census
