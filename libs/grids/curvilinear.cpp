// Steps 4 and 5 of the geometry in docs/spec/grids.md, and the tiles that hold their results.

#include <blockwork/grids/curvilinear.hpp>
#include <numbers>

#include "grids/cell_positions.hpp"
#include "grids/planes.hpp"
#include "grids/shared_tiles.hpp"

namespace bw {
namespace {

using grids::difference;
using grids::dot;

constexpr double earth_radius_metres = 6'371'000;
constexpr double sin_of_89_degrees = 0.99985;  // nearer to a pole, east turns too fast
constexpr std::int64_t tile_rows = 32;
constexpr std::int64_t tile_columns = 512;

std::int64_t divide_up(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

bool is_usable(const Position& p) { return std::abs(p[2]) < sin_of_89_degrees; }

// One row, from the positions of its cells and their neighbors. The planes of `turn` and
// `gradient` are `plane` floats apart.
template <bool Spherical>
GRIDS_KERNEL void measure_row(const Position* south, const Position* center, const Position* north,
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

}  // namespace

class CurvilinearGrid::Impl {
 public:
  explicit Impl(grids::CellPositions positions) : cells(std::move(positions)) {}

  Metrics metrics(const grids::Planes& box) const {
    std::vector<std::int64_t> wanted;
    for (std::int64_t j = box.first_row / tile_rows; j * tile_rows < box.end_row(); ++j) {
      for (std::int64_t i = box.first_column / tile_columns; i * tile_columns < box.end_column();
           ++i) {
        if (!tiles_.is_ready(j * tiles_across_ + i)) wanted.push_back(j * tiles_across_ + i);
      }
    }
    if (!wanted.empty()) tiles_.ensure(wanted, [this](std::int64_t tile) { compute(tile); });

    Metrics origin{.area = areas_.as<double>(),
                   .position = positions_.as<Position>(),
                   .usable = usable_.as<std::uint8_t>(),
                   .stride = stride_};
    for (int k = 0; k < 4; ++k) {
      origin.turn[k] = turn_.as<float>() + k * plane_;
      origin.gradient[k] = gradient_.as<float>() + k * plane_;
    }
    return origin.at(box.first_row, box.first_column);
  }

  const grids::CellPositions cells;

 private:
  void compute(std::int64_t tile) const {
    const std::int64_t south = tile / tiles_across_ * tile_rows;
    const std::int64_t west = tile % tiles_across_ * tile_columns;
    const std::int64_t north = std::min(south + tile_rows, rows_);
    const std::int64_t count = std::min(tile_columns, cells.columns() - west);
    const std::vector<Position> wide =
        cells.of({{south - 1, west - 1}, {north + 1, west + count + 1}});
    const auto measure = cells.points().metres ? measure_row<false> : measure_row<true>;
    for (std::int64_t j = south; j < north; ++j) {
      const Position* row = &wide[(j - south + 1) * (count + 2) + 1];
      const std::int64_t at = j * stride_ + west;
      measure(row - (count + 2), row, row + (count + 2), count, plane_, turn_.as<float>() + at,
              gradient_.as<float>() + at, areas_.as<double>() + at);
      std::copy_n(row, count, positions_.as<Position>() + at);
      std::transform(row, row + count, usable_.as<std::uint8_t>() + at, is_usable);
    }
  }

  std::int64_t rows_ = cells.points().rows;
  // Odd numbers of cache lines, so that neither rows nor planes compete for the same cache sets.
  std::int64_t stride_ = (divide_up(cells.columns() + padding, 16) | 1) * 16;
  std::int64_t plane_ = (rows_ | 1) * stride_;
  std::int64_t tiles_across_ = divide_up(cells.columns(), tile_columns);
  grids::SharedTiles tiles_{divide_up(rows_, tile_rows) * tiles_across_};
  grids::SharedMapping turn_{4 * plane_ * sizeof(float)};
  grids::SharedMapping gradient_{4 * plane_ * sizeof(float)};
  grids::SharedMapping areas_{plane_ * sizeof(double)};
  grids::SharedMapping positions_{plane_ * sizeof(Position)};
  grids::SharedMapping usable_{plane_ * sizeof(std::uint8_t)};
};

CurvilinearGrid::CurvilinearGrid(Coordinates2D points) {
  const std::int64_t columns = points.columns;
  impl_ = std::make_shared<Impl>(grids::CellPositions(std::move(points), Stagger::none, columns));
}

CurvilinearGrid::CurvilinearGrid(Coordinates2D points, Stagger stagger, std::int64_t columns)
    : impl_(std::make_shared<Impl>(grids::CellPositions(std::move(points), stagger, columns))) {}

std::int64_t CurvilinearGrid::rows() const { return impl_->cells.points().rows; }
std::int64_t CurvilinearGrid::columns() const { return impl_->cells.columns(); }
std::int64_t CurvilinearGrid::first_column() const { return impl_->cells.first_column(); }
bool CurvilinearGrid::periodic() const { return impl_->cells.periodic(); }
bool CurvilinearGrid::spherical() const { return !impl_->cells.points().metres; }

CurvilinearGrid::Metrics CurvilinearGrid::metrics(const Box& box) const {
  const grids::Planes planes(box);
  if (planes.first_row < 0 || planes.first_column < 0 || planes.end_row() > rows() ||
      planes.end_column() > columns()) {
    throw std::out_of_range("a curvilinear grid has metrics only for its own cells");
  }
  return impl_->metrics(planes);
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
