// Steps 4 and 5 of the geometry in docs/spec/grids.md, and the tiles that hold their results.

#include <blockwork/errors.hpp>
#include <blockwork/grids/curvilinear.hpp>
#include <numbers>

#include "base/arithmetic.hpp"
#include "grids/shared_tiles.hpp"
#include "io/huge_pages.hpp"
#include "io/maps/cell_positions.hpp"
#include "io/maps/planes.hpp"

namespace bw {
namespace {

using grids::difference;
using grids::dot;
using grids::is_usable;

constexpr double earth_radius_metres = 6'371'000;
constexpr std::int64_t tile_rows = 32;
constexpr std::int64_t tile_columns = 512;

// One row, from the positions of its cells and their neighbors. The planes of `turn` and
// `gradient` are `plane` floats apart.
template <bool Spherical>
BW_KERNEL void measure_row(const Position* south, const Position* center, const Position* north,
                           std::int64_t count, std::int64_t plane, float* __restrict turn,
                           float* __restrict gradient, double* __restrict area) {
#pragma GCC ivdep
  for (std::int64_t i = 0; i < count; ++i) {
    Position to_east{1, 0, 0};
    Position to_north{0, 1, 0};
    if constexpr (Spherical) {
      const Position& p = center[i];
      const double h = std::sqrt(p[0] * p[0] + p[1] * p[1]);
      to_east = {-p[1] / h, p[0] / h, 0};
      to_north = {-p[2] * to_east[1], p[2] * to_east[0], h};
    }
    const double radius = Spherical ? earth_radius_metres : 1;
    const Position along_row = difference(center[i + 1], center[i - 1]);
    const Position along_column = difference(north[i], south[i]);
    const double ax = dot(along_row, to_east) * radius;
    const double ay = dot(along_row, to_north) * radius;
    const double bx = dot(along_column, to_east) * radius;
    const double by = dot(along_column, to_north) * radius;
    const double det = ax * by - ay * bx;
    const double a = is_usable(center[i]) ? std::sqrt(ax * ax + ay * ay) : NAN;
    const double b = std::sqrt(bx * bx + by * by);
    area[i] = std::abs(det) / 4;
    turn[i] = static_cast<float>(ax / a);
    turn[i + plane] = static_cast<float>(bx / b);
    turn[i + 2 * plane] = static_cast<float>(ay / a);
    turn[i + 3 * plane] = static_cast<float>(by / b);
    gradient[i] = static_cast<float>(by / det);
    gradient[i + plane] = static_cast<float>(-ay / det);
    gradient[i + 2 * plane] = static_cast<float>(-bx / det);
    gradient[i + 3 * plane] = static_cast<float>(ax / det);
  }
}

// Some numbers for each cell, in shared memory, computed a tile at a time.
class TiledRows {
 public:
  // Is given the positions of a row of cells, and those of the rows south and north of it, each
  // with one more at either end. It writes only their final bytes.
  using Fill = std::function<void(const std::array<const Position*, 3>& rows, std::int64_t column,
                                  std::int64_t count, std::byte* row)>;

  TiledRows(const grids::CellPositions& cells, std::int64_t row_bytes, Fill fill)
      : cells_(cells), row_bytes_(row_bytes), fill_(std::move(fill)) {}

  // The start of the box's first row, once all of its cells are there.
  const std::byte* rows_of(const grids::Planes& box) const {
    use_huge_pages(box.first_row * row_bytes_, box.end_row() * row_bytes_);
    tiles_.ensure(missing_tiles(box), [this](std::int64_t tile) { compute(tile); });
    return memory_.as<std::byte>() + box.first_row * row_bytes_;
  }

  void prefetch(const grids::Planes& box) const {
    tiles_.compute_unclaimed(missing_tiles(box), [this](std::int64_t tile) {
      const std::int64_t south = tile / tiles_across_ * tile_rows;
      use_huge_pages(south * row_bytes_, std::min(south + tile_rows, rows_) * row_bytes_);
      compute(tile);
    });
  }

  std::int64_t row_bytes() const { return row_bytes_; }

 private:
  std::vector<std::int64_t> missing_tiles(const grids::Planes& box) const {
    std::vector<std::int64_t> wanted;
    for (std::int64_t j = box.first_row / tile_rows; j * tile_rows < box.end_row(); ++j) {
      for (std::int64_t i = box.first_column / tile_columns; i * tile_columns < box.end_column();
           ++i) {
        if (!tiles_.is_ready(j * tiles_across_ + i)) wanted.push_back(j * tiles_across_ + i);
      }
    }
    return wanted;
  }

  // One process allocates each huge page, and the others only map it. If they raced, each would
  // spend the time to clear one.
  void use_huge_pages(std::int64_t begin, std::int64_t end) const {
    constexpr std::int64_t page_bytes = huge_page_bytes;
    const auto prepare = [this](std::int64_t from, std::int64_t to) {
      huge_pages_.prepare({memory_.as<std::byte>() + from, memory_.as<std::byte>() + to}, 0);
    };
    std::vector<std::int64_t> wanted;
    for (std::int64_t page = begin / page_bytes; page * page_bytes < end; ++page) {
      if (!pages_.is_ready(page)) wanted.push_back(page);
    }
    pages_.ensure(wanted,
                  [&](std::int64_t page) { prepare(page * page_bytes, page * page_bytes + 1); });
    prepare(begin, end);
  }

  void compute(std::int64_t tile) const {
    const std::int64_t south = tile / tiles_across_ * tile_rows;
    const std::int64_t west = tile % tiles_across_ * tile_columns;
    const std::int64_t north = std::min(south + tile_rows, rows_);
    const std::int64_t count = std::min(tile_columns, cells_.columns() - west);
    const Box all{{south, west}, {north, west + count}};
    const detail::TileMap* const map = cells_.tile_map();
    for (const Box& part : map != nullptr ? map->split(all) : std::vector{all})
      compute_rows(part.lower[0], part.upper[0], west, count);
  }

  void compute_rows(std::int64_t south, std::int64_t north, std::int64_t west,
                    std::int64_t count) const {
    const std::vector<Position> wide =
        cells_.of({{south - 1, west - 1}, {north + 1, west + count + 1}});
    for (std::int64_t j = south; j < north; ++j) {
      const Position* row = &wide[(j - south + 1) * (count + 2) + 1];
      fill_({row - (count + 2), row, row + (count + 2)}, west, count,
            memory_.as<std::byte>() + j * row_bytes_);
    }
  }

  const grids::CellPositions& cells_;
  std::int64_t row_bytes_;
  Fill fill_;
  std::int64_t rows_ = cells_.points().rows;
  std::int64_t tiles_across_ = divide_up(cells_.columns(), tile_columns);
  grids::SharedTiles tiles_{divide_up(rows_, tile_rows) * tiles_across_};
  std::size_t bytes_ = rows_ * row_bytes_;
  grids::SharedMapping memory_{bytes_};
  grids::SharedTiles pages_{divide_up(rows_ * row_bytes_, huge_page_bytes)};
  // With small pages, a block would need a new one for every plane of every row.
  mutable io::HugePageMapper huge_pages_{{memory_.as<std::byte>(), bytes_}, 0};
};

grids::Planes own_cells(const CurvilinearGrid& grid, const Box& box) {
  const grids::Planes planes(box);
  if (planes.first_row < 0 || planes.first_column < 0 || planes.end_row() > grid.rows() ||
      planes.end_column() > grid.columns()) {
    throw std::out_of_range("a curvilinear grid has metrics only for its own cells");
  }
  return planes;
}

}  // namespace

// In the metrics, each row has its four planes of `turn`, its four of `gradient`, its moments and
// its `usable`. In the places, it has its areas and then its positions.
class CurvilinearGrid::Impl {
 public:
  explicit Impl(grids::CellPositions positions) : cells(std::move(positions).with_any_fold()) {}

  Metrics metrics(const grids::Planes& box) const {
    const auto* row = reinterpret_cast<const float*>(metrics_.rows_of(box));
    Metrics first{.moments = reinterpret_cast<const AreaMoments*>(row + 8 * plane_),
                  .usable = reinterpret_cast<const std::uint8_t*>(row + 12 * plane_),
                  .row_bytes = metrics_.row_bytes()};
    for (int k = 0; k < 4; ++k) {
      first.turn[k] = row + k * plane_;
      first.gradient[k] = row + (4 + k) * plane_;
    }
    return first.at(0, box.first_column);
  }

  void prefetch_metrics(const grids::Planes& box) const { metrics_.prefetch(box); }

  // Calls `visit(offset, areas, positions, count)` for each stretch of a row of the box.
  void for_each_place(const Box& box, const auto& visit) const {
    const auto visit_rectangle = [&](const Box& inside, const auto& for_each_row) {
      const grids::Planes planes(inside);
      const std::byte* first = places_.rows_of(planes);
      for_each_row([&](std::int64_t offset, std::int64_t row) {
        const auto* areas = reinterpret_cast<const double*>(first + row * places_.row_bytes());
        visit(offset, areas + planes.first_column,
              reinterpret_cast<const Position*>(areas + plane_) + planes.first_column,
              planes.columns);
      });
    };
    grids::for_each_rectangle(box, 0, cells.points().rows, cells.columns(), cells.periodic(),
                              visit_rectangle);
  }

  // An array over `box`, with what `pick(areas, positions)` points to for each stretch of cells.
  template <class T>
  Array<T> gather(const Box& box, const T& outside, const auto& pick) const {
    const auto in_place = [&](const Box& part) {
      Array<T> values(part, outside);
      for_each_place(part, [&](std::int64_t at, const double* areas, const Position* positions,
                               std::int64_t count) {
        std::copy_n(pick(areas, positions), count, &values.values()[at]);
      });
      return values;
    };
    if (cells.tile_map() == nullptr || grids::Planes(box).count == 0) return in_place(box);
    Array<T> result(box, outside);
    for (const detail::TilePatch& patch : cells.tile_map()->patches_in(detail::plane_of(box))) {
      grids::copy_patch<T>(patch, in_place(detail::with_plane(box, patch.cells())).values(), box,
                           result.values());
    }
    return result;
  }

  const grids::CellPositions cells;

 private:
  auto measure() const { return cells.points().metres ? measure_row<false> : measure_row<true>; }

  void fill_metrics(const std::array<const Position*, 3>& rows, std::int64_t column,
                    std::int64_t count, float* row) const {
    std::array<double, tile_columns> areas{};
    measure()(rows[0], rows[1], rows[2], count, plane_, row + column, row + 4 * plane_ + column,
              areas.data());
    auto* moments = reinterpret_cast<AreaMoments*>(row + 8 * plane_) + column;
    auto* usable = reinterpret_cast<std::uint8_t*>(row + 12 * plane_) + column;
    for (std::int64_t i = 0; i < count; ++i) {
      const auto times = [&](double part) { return static_cast<float>(areas[i] * part); };
      const Position& p = rows[1][i];
      moments[i] = {times(1), times(p[0]), times(p[1]), times(p[2])};
      usable[i] = is_usable(p) ? 1 : 0;
    }
  }

  void fill_places(const std::array<const Position*, 3>& rows, std::int64_t column,
                   std::int64_t count, double* row) const {
    std::array<float, 8 * tile_columns> unused{};
    measure()(rows[0], rows[1], rows[2], count, tile_columns, unused.data(),
              &unused[4 * tile_columns], row + column);
    std::copy_n(rows[1], count, reinterpret_cast<Position*>(row + plane_) + column);
  }

  // Odd numbers of cache lines, so that neither rows nor planes compete for the same cache sets.
  std::int64_t plane_ = (divide_up(cells.columns() + padding, 16) | 1) * 16;
  TiledRows metrics_{
      cells, (divide_up(plane_ * metrics_bytes_per_cell, 64) | 1) * 64,
      [this](const auto& rows, std::int64_t column, std::int64_t count, std::byte* row) {
        fill_metrics(rows, column, count, reinterpret_cast<float*>(row));
      }};
  TiledRows places_{
      cells, plane_* std::int64_t{sizeof(double) + sizeof(Position)},
      [this](const auto& rows, std::int64_t column, std::int64_t count, std::byte* row) {
        fill_places(rows, column, count, reinterpret_cast<double*>(row));
      }};
};

CurvilinearGrid::CurvilinearGrid(const Coordinates2D& points)
    : CurvilinearGrid(points, Stagger::none, points.columns) {}

CurvilinearGrid::CurvilinearGrid(Coordinates2D points, Stagger stagger, std::int64_t columns) {
  if (points.tile_rows == 0) {
    impl_ = std::make_shared<Impl>(grids::CellPositions(std::move(points), stagger, columns));
    return;
  }
  if (stagger != Stagger::none)
    throw BadInput("a grid of tiles needs the coordinates of its cells");
  const Tiles tiles = find_tiles(points);
  impl_ = std::make_shared<Impl>(grids::CellPositions(std::move(points), tiles));
}

std::int64_t CurvilinearGrid::rows() const { return impl_->cells.points().rows; }
std::int64_t CurvilinearGrid::columns() const { return impl_->cells.columns(); }
std::int64_t CurvilinearGrid::first_column() const { return impl_->cells.first_column(); }
bool CurvilinearGrid::periodic() const { return impl_->cells.periodic(); }
const std::optional<Fold>& CurvilinearGrid::fold() const { return impl_->cells.fold(); }
bool CurvilinearGrid::has_fold_as_edge() const { return impl_->cells.has_fold_as_edge(); }
const detail::TileMap* CurvilinearGrid::tile_map() const { return impl_->cells.tile_map(); }
bool CurvilinearGrid::spherical() const { return !impl_->cells.points().metres; }

CurvilinearGrid::Metrics CurvilinearGrid::metrics(const Box& box) const {
  return impl_->metrics(own_cells(*this, box));
}

void CurvilinearGrid::prefetch_metrics(const Box& box) const {
  impl_->prefetch_metrics(own_cells(*this, box));
}

CurvilinearGrid::Table CurvilinearGrid::tabulate(
    std::function<float(const Position&)> number_at) const {
  const std::int64_t stride = columns() + padding;
  const auto table = std::make_shared<TiledRows>(
      impl_->cells, stride * sizeof(float),
      [number_at = std::move(number_at)](const auto& rows, std::int64_t column, std::int64_t count,
                                         std::byte* row) {
        std::transform(rows[1], rows[1] + count, reinterpret_cast<float*>(row) + column, number_at);
      });
  return [grid = *this, table, stride](const Box& box) {
    const grids::Planes cells = own_cells(grid, box);
    return Numbers{reinterpret_cast<const float*>(table->rows_of(cells)) + cells.first_column,
                   stride};
  };
}

Array<double> CurvilinearGrid::areas(const Box& box) const {
  Array<double> result =
      impl_->gather<double>(box, NAN, [](const double* areas, const Position*) { return areas; });
  const std::optional<Fold> north = fold();
  if (!north) return result;
  const grids::Planes cells(box);
  for (std::int64_t at = 0, count = box.cells(); at < count; at += cells.columns) {
    const std::int64_t row = cells.first_row + at / cells.columns % cells.rows;
    for (std::int64_t i = 0; row >= north->last_row() && i < cells.columns; ++i) {
      if (north->repeats(row, cells.first_column + i)) result.values()[at + i] = NAN;
    }
  }
  return result;
}

Array<Position> CurvilinearGrid::positions(const Box& box) const {
  return impl_->gather<Position>(
      box, {NAN, NAN, NAN}, [](const double*, const Position* positions) { return positions; });
}

std::array<double, 2> CurvilinearGrid::coordinates_of(const Position& position) const {
  const auto [p0, p1, p2] = position;
  if (const auto& metres = impl_->cells.points().metres) {
    return {p0 / (*metres)[0], p1 / (*metres)[1]};
  }
  constexpr double degrees = 180 / std::numbers::pi;
  return {std::atan2(p1, p0) * degrees, std::atan2(p2, std::sqrt(p0 * p0 + p1 * p1)) * degrees};
}

}  // namespace bw
