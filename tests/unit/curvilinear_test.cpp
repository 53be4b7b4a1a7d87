#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <blockwork/grids/curvilinear.hpp>
#include <numbers>

#include "grids/shared_tiles.hpp"

namespace bw {
namespace {

Coordinates2D points(std::int64_t rows, std::int64_t columns, const auto& place) {
  std::vector<double> x;
  std::vector<double> y;
  for (int j = 0; j < rows; ++j) {
    for (int i = 0; i < columns; ++i) {
      const std::array<double, 2> at = place(j, i);
      x.push_back(at[0]);
      y.push_back(at[1]);
    }
  }
  return Coordinates2D::in_memory(rows, columns, x, y);
}

// Cells of 2 by 3 km whose columns rise toward the north, and whose rows rise toward the west.
Coordinates2D turned_plane(std::int64_t rows, std::int64_t columns) {
  Coordinates2D plane = points(rows, columns, [](int j, int i) {
    return std::array{-3.0 * j, 2.0 * i};
  });
  plane.metres = {1000, 1000};
  return plane;
}

Coordinates2D globe(int before, int after) {
  return points(20, before + 360 + after, [=](int j, int i) {
    return std::array{1.0 * (i - before), 10.0 + j};
  });
}

// In memory that forked processes share.
struct ReadCounter {
  explicit ReadCounter(Coordinates2D& points) {
    points.read = [this, read = points.read](const Box& box, double* x, double* y) {
      cells += box.cells();
      read(box, x, y);
    };
  }
  grids::SharedMapping memory{sizeof(std::int64_t)};
  std::int64_t& cells = *memory.as<std::int64_t>();
};

void in_child(const auto& act) {
  const pid_t child = fork();
  if (child == 0) {
    act();
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
}

TEST(Curvilinear, TheSineIsAccurate) {
  for (int degrees = -720; degrees <= 720; degrees += 7) {
    EXPECT_NEAR(sin_degrees(degrees), std::sin(degrees * std::numbers::pi / 180), 1e-14);
  }
}

TEST(Curvilinear, TurnsComponentsAndMeasuresCells) {
  const CurvilinearGrid grid(turned_plane(5, 6));
  const Box box{{0, 0, 0}, {2, 5, 6}};
  Array<float> u(box, 1);
  Array<float> v(box, 2);
  grid.turn(u, v);
  EXPECT_EQ(u(1, 2, 3), -2);
  EXPECT_EQ(v(1, 2, 3), 1);
  EXPECT_TRUE(std::isnan(u(1, 0, 3)) && std::isnan(v(1, 2, 5)));
  EXPECT_EQ(grid.areas(box)(0, 1, 1), 6e6);
  EXPECT_EQ(grid.coordinates(box)[0](0, 4, 1), -12);
}

TEST(Curvilinear, DifferentiatesTowardEastAndNorth) {
  const CurvilinearGrid grid(turned_plane(70, 1100));
  const Box box{{20, 500}, {71, 530}};  // across tiles, and past the last row
  Array<float> field(box);
  for (int j = 20; j < 71; ++j) {
    for (int i = 500; i < 530; ++i) field(j, i) = static_cast<float>(5 * -3 * j + 7 * 2 * i);
  }
  const auto [dx, dy] = grid.gradient(field);
  for (int j = 21; j < 69; ++j) {
    for (int i = 501; i < 529; ++i) {
      ASSERT_FLOAT_EQ(dx(j, i), 5e-3F);
      ASSERT_FLOAT_EQ(dy(j, i), 7e-3F);
    }
  }
  EXPECT_TRUE(std::isnan(dx(20, 510)) && std::isnan(dx(69, 510)) && std::isnan(dy(30, 529)));
}

TEST(Curvilinear, LeavesOutColumnsThatRepeatAtTheSeam) {
  for (const auto& [before, after] : {std::pair{0, 0}, {0, 1}, {1, 1}}) {
    const CurvilinearGrid grid(globe(before, after));
    EXPECT_TRUE(grid.periodic());
    EXPECT_EQ(grid.first_column(), before);
    EXPECT_EQ(grid.columns(), 360);
    const Array<double> areas = grid.areas({{5, -2}, {6, 362}});
    EXPECT_EQ(areas(5, -1), areas(5, 359));
    EXPECT_NEAR(areas(5, 0) / areas(5, 100), 1, 1e-12);
  }
  EXPECT_FALSE(CurvilinearGrid(globe(0, -1)).periodic());
}

TEST(Curvilinear, NeedsAQuarterOfATallGridsRowsToClose) {
  for (const int closed : {0, 249, 250, 900}) {
    const auto place = [=](int j, int i) {
      return std::array{i * (j < closed ? 10.0 : 9), j / 20.0};
    };
    EXPECT_EQ(CurvilinearGrid(points(1000, 36, place)).periodic(), closed >= 250) << closed;
  }
}

TEST(Curvilinear, PlacesCellsBetweenTheFacesOfU) {
  const Box box{{3, 0}, {4, 1}};
  const auto x = [&](Stagger stagger) {
    return CurvilinearGrid(globe(0, 0), stagger, 360).coordinates(box)[0](3, 0);
  };
  EXPECT_NEAR(x(Stagger::after), -0.5, 1e-12);
  EXPECT_NEAR(x(Stagger::before), 0.5, 1e-12);
}

TEST(Curvilinear, TakesConstantCoordinatesForMissingAndRefusesFalseLatitudes) {
  const Box box{{0, 0}, {9, 9}};
  const auto with_hole = [](int j, int i) {
    return j > 5 ? std::array{-999.0, -999.0} : std::array{1.0 * i, 1.0 * j};
  };
  const Array<double> areas = CurvilinearGrid(points(9, 9, with_hole)).areas(box);
  EXPECT_GT(areas(4, 4), 0);
  EXPECT_TRUE(std::isnan(areas(5, 4)));
  const auto lengths = [](int j, int i) { return std::array{1e3 * i, 1e3 * j}; };
  EXPECT_THROW(CurvilinearGrid(points(9, 9, lengths)).areas(box), BadInput);
}

TEST(Curvilinear, ComputesOnlyWhatIsAskedForAndSharesItWithOtherProcesses) {
  Coordinates2D plane = turned_plane(1000, 2000);
  const ReadCounter read(plane);
  const CurvilinearGrid grid(plane);
  const Box box{{100, 100}, {200, 300}};
  in_child([&] { grid.metrics(box); });
  const std::int64_t read_by_child = read.cells;
  EXPECT_LT(read_by_child, 1000 * 2000 / 15);
  EXPECT_EQ(grid.metrics(box).at(50, 50).moments[0][0], 6e6);
  EXPECT_EQ(read.cells, read_by_child);
}

TEST(Curvilinear, AProcessThatDiesWithinATileHoldsNobodyUp) {
  const grids::SharedTiles tiles(3);
  const std::array<std::int64_t, 3> all{0, 1, 2};
  in_child([&] { tiles.ensure(all, [](std::int64_t tile) { tile == 1 ? _exit(0) : void(); }); });
  std::vector<std::int64_t> computed;
  tiles.ensure(all, [&](std::int64_t tile) { computed.push_back(tile); });
  EXPECT_EQ(computed, (std::vector<std::int64_t>{2, 1}));
}

TEST(Staggering, AveragesFacesAndFindsLand) {
  const Box cells{{0, 0}, {3, 3}};
  Array<float> u({{0, 0}, {3, 4}}, 0);
  Array<float> v({{0, 0}, {4, 3}}, NAN);
  u(1, 1) = 3;
  u(1, 2) = INFINITY;
  v(2, 1) = 4;
  const auto [east, north] = faces_to_cells(u, v, Stagger::before, cells);
  EXPECT_EQ(east(1, 1), 1.5);
  EXPECT_EQ(north(1, 1), 2);
  EXPECT_EQ(north(1, 0), 0);
  EXPECT_TRUE(std::isnan(east(0, 0)) && std::isnan(north(0, 0)));  // all closed

  const auto [shifted, unused] = faces_to_cells(u, v, Stagger::after, cells);
  EXPECT_EQ(shifted(1, 1), 1.5);
  EXPECT_TRUE(std::isnan(shifted(1, 0)));  // its western face is outside the array
  EXPECT_THROW(faces_to_cells(u, v, Stagger::none, cells), std::invalid_argument);
}

}  // namespace
}  // namespace bw
