#include <gmock/gmock.h>

#include <blockwork/io/grid_like.hpp>
#include <random>

namespace bw {
namespace {

using Boundaries = std::vector<std::vector<std::int64_t>>;

const std::vector<std::string> names{"time", "depth", "lat", "lon"};
constexpr std::uint64_t gigabyte = 1 << 30;

Boundaries boundaries_of(const Coords& shape, const Coords& chunk) {
  Boundaries boundaries(shape.size());
  for (int axis = 0; axis < shape.size(); ++axis) {
    for (std::int64_t cell = chunk[axis]; cell < shape[axis]; cell += chunk[axis]) {
      boundaries[axis].push_back(cell);
    }
  }
  return boundaries;
}

std::int64_t largest_block(const Decomposition& decomposition) {
  std::int64_t cells = 0;
  for (std::uint32_t id = 0; id < decomposition.block_count(); ++id) {
    cells = std::max(cells, decomposition.bounds(BlockId(id)).cells());
  }
  return cells;
}

TEST(GridLike, SplitsNoChunkWhereThereAreEnoughOfThem) {
  const Coords shape{1024, 42, 2400, 3600};
  for (const Coords chunk : {Coords{1, 1, 2400, 3600}, {57, 1, 134, 200}, {1, 7, 343, 515}}) {
    const Grid grid =
        grid_like(names, shape, boundaries_of(shape, chunk), {256, 16, 64 * gigabyte}, {});
    EXPECT_GE(Decomposition(grid).block_count(), 4 * 4096);
    for (int axis = 0; axis < 4; ++axis) {
      for (const std::int64_t boundary : grid.boundaries[axis])
        EXPECT_EQ(boundary % chunk[axis], 0);
    }
  }
}

TEST(GridLike, CutsWhereThereAreNoGhostsFirst) {
  const Grid grid = grid_like(names, {64, 1, 720, 1440}, {}, {1, 8, 64 * gigabyte},
                              {.ghost = {{"time", 1}, {"lon", 2}}, .periodic = {"lon"}});
  EXPECT_EQ(grid.ghost, (Coords{1, 0, 0, 2}));
  EXPECT_EQ(grid.periodic, (std::vector{false, false, false, true}));
  EXPECT_EQ(grid.blocks[0] * grid.blocks[3], 1);
}

TEST(GridLike, KeepsBlocksThatAreGiven) {
  const Coords shape{64, 1, 720, 1440};
  const Grid grid = grid_like(names, shape, boundaries_of(shape, {7, 1, 720, 1440}), {},
                              {.blocks = {{"time", 16}}});
  EXPECT_EQ(Decomposition(grid).bounds(BlockId(1)), (Box{{4, 0, 0, 0}, {8, 1, 720, 1440}}));
  EXPECT_THAT([&] { grid_like(names, shape, {}, {}, {.periodic = {"x"}}); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr("time, depth, lat, lon")));
}

TEST(GridLike, WindowsFitInMemoryOccupyTheWorkersAndEndWhereChunksDoIfTheyCan) {
  const Coords shape{1024, 42, 2400, 3600};
  for (const Coords chunk : {Coords{1, 1, 2400, 3600}, {57, 1, 134, 200}, {4, 42, 2400, 3600}}) {
    for (const Resources resources : {Resources{256, 16, 64 * gigabyte}, {1, 16, 32 * gigabyte}}) {
      const Decomposition first(
          grid_like(names, shape, boundaries_of(shape, chunk), resources, {.windows = "time"}));
      const Box window = first.window_bounds();
      EXPECT_LE(32 * window.cells(), resources.machines * resources.memory_bytes);
      EXPECT_GE(first.block_count(), 2 * resources.machines * resources.workers);
      EXPECT_GE(first.window_count(), 4);
      EXPECT_TRUE(resources.machines == 1 || window.upper[0] % chunk[0] == 0);
    }
  }
}

TEST(GridLike, AnyInputGivesBlocksThatOccupyTheWorkersAndFitTheirMemory) {
  std::mt19937 random(1);
  const auto up_to = [&](std::int64_t most) {
    return 1 + static_cast<std::int64_t>(random()) % most;
  };
  for (int trial = 0; trial < 200; ++trial) {
    const Coords shape{up_to(50), up_to(5), up_to(1500), up_to(1500)};
    const Coords chunk{up_to(60), up_to(5), up_to(1500), up_to(1500)};
    const Resources resources{static_cast<int>(up_to(4)), static_cast<int>(up_to(16)),
                              up_to(8) * gigabyte / 2};
    const Decomposition decomposition(grid_like(names, shape, boundaries_of(shape, chunk),
                                                resources, {.ghost = {{"lat", up_to(4) - 1}}}));
    const std::int64_t even = shape.product() / (4 * resources.machines * resources.workers) + 1;
    const auto affordable =
        static_cast<std::int64_t>(resources.memory_bytes / resources.workers / 128);
    const std::int64_t limit = std::max<std::int64_t>(std::min(even, affordable), 1 << 16);
    EXPECT_LE(largest_block(decomposition), limit);
    EXPECT_LE(decomposition.block_count(), 16 * (shape.product() / limit + 1));
  }
}

}  // namespace
}  // namespace bw
