#pragma once

// The geometry of a grid with 2-D coordinates, as docs/spec/grids.md defines it to the bit.
// Link with Blockwork::grids.

#include <array>
#include <blockwork/array.hpp>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/fold.hpp>
#include <blockwork/grids/staggering.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

namespace bw {

// A point on the unit sphere, or (x, y, 0) in metres on a plane. It is all NaN if it is missing.
using Position = std::array<double, 3>;

// The sine of an angle in degrees. Unlike std::sin, it has the same bits on every machine.
double sin_degrees(double degrees);

// The x and y of some points, as a model wrote them.
struct Coordinates2D {
  std::int64_t rows = 0;
  std::int64_t columns = 0;

  // The metres in one unit of x and of y, on a plane. Without them, x and y are degrees of
  // longitude and latitude.
  std::optional<std::array<double, 2>> metres{};

  // Fills `x` and `y` in C order for a box of (row, column) inside the grid, with NaN for what is
  // missing. It is called in any worker, for the same values every time, and may throw.
  std::function<void(const Box& box, double* x, double* y)> read;

  // If x and y are angles about a rotated pole: the true positions of its points (0, 0), (90, 0)
  // and (0, 90).
  std::optional<std::array<Position, 3>> rotation{};

  // The first and the last of the columns that close around the globe, if that is known already, as
  // it is for some rows of a larger grid.
  std::optional<std::array<std::int64_t, 2>> ring{};

  // If the rows are those of several tiles, one after another: how many each has.
  std::int64_t tile_rows = 0;

  // For a grid that is defined by a formula. If set, positions() gives what it returns.
  std::function<std::vector<Position>(const Box&)> exact_positions{};

  // Coordinates that are already in memory, in C order. Throws std::invalid_argument unless both
  // have rows * columns values.
  static Coordinates2D in_memory(std::int64_t rows, std::int64_t columns, std::vector<double> x,
                                 std::vector<double> y);

  // The positions in a box inside the grid, in C order. A point is missing if its x or y is, or if
  // both equal those of a neighbor, since models write a constant where they left land out.
  // Throws BadInput for a latitude past 90.001 degrees.
  std::vector<Position> positions(const Box& box) const;
};

// The joins of points that have `tile_rows`, by the rules of docs/spec/tiles.md. It reads only the
// outermost and the middle rows and columns of each tile. Throws BadInput for what that page
// refuses.
Tiles find_tiles(const Coordinates2D& points);

// Make it before Job::run. Its geometry is then computed when a cell is first asked for, a tile at
// a time, into memory that all of a machine's workers share. No worker depends on another's
// finishing, so one that dies or is stopped holds nobody up. Copies share the geometry, and threads
// may share a grid if they may share its Coordinates2D::read.
//
// The last two axes of every box and array are the grid's rows and columns, and any before them
// are carried along. A box may reach outside the grid, as ghost bounds do: columns then wrap if
// the grid is periodic, and all else outside is NaN. Every call that takes one throws
// std::invalid_argument if it has fewer than two axes, and passes on what reading throws.
//
// On a grid of tiles, a box is either several whole tiles, or lies in the plane of the tile that
// has its middle row. Beyond that tile's sides it then has the cells of the joined ones, as a ghost
// swap gives them; but `turn` and `gradient` are NaN there.
class CurvilinearGrid {
 public:
  // `points` are the cells' own. This reads only their outermost columns and last rows, to find a
  // seam and a fold; or if they have `tile_rows`, calls find_tiles.
  explicit CurvilinearGrid(const Coordinates2D& points);

  // `points` are those of a staggered u, for a model that writes no others. Unless they close
  // around the globe, the grid has `columns` columns of cells.
  CurvilinearGrid(Coordinates2D points, Stagger stagger, std::int64_t columns);

  std::int64_t rows() const;
  // Columns that only repeat others at the seam are not cells. So the grid's column 0 is column
  // `first_column()` of the model's arrays.
  std::int64_t columns() const;
  std::int64_t first_column() const;
  bool periodic() const;  // along its rows
  // Of a tripolar grid. The geometry of its last cells takes in their neighbors across the fold.
  const std::optional<Fold>& fold() const;
  // Whether it has a fold that fold() cannot give, since columns are lacking or rows are reversed.
  bool has_fold_as_edge() const;
  bool spherical() const;
  const detail::TileMap* tile_map() const;  // null unless it has tiles

  // Replaces components that point toward rising columns and rows with new arrays of east and north
  // ones (on a plane, along x and y). Both become NaN along the grid's edges, beside missing points
  // and past 89 degrees. Throws std::invalid_argument if the two arrays differ in their boxes.
  void turn(Array<float>& u, Array<float>& v) const;

  // The derivatives toward east and north, for each metre, by central differences. They are NaN in
  // the outermost rows and columns of the field's box, so give it a ghost layer.
  std::array<Array<float>, 2> gradient(const Array<float>& field) const;

  // Of each cell, in square metres. A point that only repeats a cell across the fold has NaN.
  Array<double> areas(const Box& box) const;

  // The x and y of each cell in the input's units, with longitudes from -180 to 180.
  std::array<Array<double>, 2> coordinates(const Box& box) const;

  // The same of any point, such as a weighted mean of positions, which need not have length 1.
  std::array<double, 2> coordinates_of(const Position& position) const;

  // Of each cell. Like `areas` and `coordinates`, it is in float64, and is kept apart from the rest
  // of the geometry, so that a job that never asks for it needs no memory for it.
  Array<Position> positions(const Box& box) const;

  // A cell's area, and that times each part of its position. Sums of these give a region's area and
  // its mean position, to about 1e-7.
  using AreaMoments = std::array<float, 4>;

  // For kernels of one's own: pointers to the geometry of one cell. The cells of a row follow each
  // other. They last as long as any copy of the grid.
  struct Metrics {
    std::array<const float*, 4> turn;      // east = turn[0]*u + turn[1]*v; north has [2] and [3]
    std::array<const float*, 4> gradient;  // d/dx = [0]*(e - w) + [1]*(n - s); d/dy has [2], [3]
    const AreaMoments* moments;
    // 0 where the position is missing, or past 89 degrees. `turn` is NaN there.
    const std::uint8_t* usable;
    std::int64_t row_bytes;  // from any of these to the same in the next row

    Metrics at(std::int64_t rows_on, std::int64_t columns_on) const {
      const auto move = [&]<class T>(const T*& cell) {
        cell += rows_on * (row_bytes / static_cast<std::int64_t>(sizeof(T))) + columns_on;
      };
      Metrics moved = *this;
      for (const float*& plane : moved.turn) move(plane);
      for (const float*& plane : moved.gradient) move(plane);
      move(moved.moments);
      move(moved.usable);
      return moved;
    }
  };

  // Of the first cell of a box, and good for all of its cells. Up to `padding` floats past the
  // end of a row may be read, and hold anything. Throws std::out_of_range if the box reaches
  // outside the grid.
  Metrics metrics(const Box& box) const;
  // Computes as much of them as no other worker of this machine has begun. Call it while blocks are
  // loaded, so that workers which need the same cells divide the work and do not wait in turn.
  void prefetch_metrics(const Box& box) const;
  static constexpr std::int64_t padding = 16;
  static constexpr std::int64_t metrics_bytes_per_cell = 49;

  // A number of one's own for each cell, such as the Coriolis parameter, which is computed and
  // shared as the metrics are. Call this before Job::run. The result is called with a box, as
  // metrics() is.
  struct Numbers {
    const float* first;
    std::int64_t stride;  // from one row to the next
  };
  using Table = std::function<Numbers(const Box& box)>;
  Table tabulate(std::function<float(const Position&)> number_at) const;

 private:
  class Impl;
  std::shared_ptr<const Impl> impl_;
};

}  // namespace bw
