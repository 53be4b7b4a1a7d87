// What a CurvilinearGrid does to whole arrays.

#include <blockwork/grids/curvilinear.hpp>

#include "io/maps/planes.hpp"

namespace bw {
namespace {

using Metrics = CurvilinearGrid::Metrics;

// As the next. In a box of several tiles, the rows of each have their own margin.
void for_each_row_of_tiles(const CurvilinearGrid& grid, const detail::TileMap& map, const Box& box,
                           std::int64_t margin, const auto& visit) {
  const grids::Planes planes(box);
  std::vector<detail::TilePatch> own = map.patches_in(detail::plane_of(box));
  const bool is_stacked = map.has_whole_tiles(detail::plane_of(box));
  if (!is_stacked && !own.empty()) own.resize(own.front().is_in_place() ? 1 : 0);
  for (const detail::TilePatch& patch : own) {
    const Box known = is_stacked ? patch.points : detail::plane_of(box);
    const Box inside = patch.points.intersect({{known.lower[0] + margin, known.lower[1] + margin},
                                               {known.upper[0] - margin, known.upper[1] - margin}});
    if (inside.cells() == 0) continue;
    const Metrics metrics = grid.metrics(inside);
    for (std::int64_t j = 0; j < inside.shape()[0]; ++j) {
      for (std::int64_t k = 0; k < planes.count; ++k)
        visit(planes.offset(k, inside.lower[0] + j, inside.lower[1]), metrics.at(j, 0),
              inside.shape()[1]);
    }
  }
}

// Calls `visit(offset, metrics, count)` for each stretch of a row of `box` that lies in the grid
// and at least `margin` cells inside the box. `offset` counts cells through the box in C order.
void for_each_row(const CurvilinearGrid& grid, const Box& box, std::int64_t margin,
                  const auto& visit) {
  if (const detail::TileMap* map = grid.tile_map())
    return for_each_row_of_tiles(grid, *map, box, margin, visit);
  const auto visit_rectangle = [&](const Box& inside, const auto& for_each_of_its_rows) {
    const Metrics metrics = grid.metrics(inside);
    for_each_of_its_rows([&](std::int64_t offset, std::int64_t row) {
      visit(offset, metrics.at(row, 0), inside.shape()[1]);
    });
  };
  grids::for_each_rectangle(box, margin, grid.rows(), grid.columns(), grid.periodic(),
                            visit_rectangle);
}

BW_KERNEL void turn_row(const float* u, const float* v, Metrics metrics, std::int64_t count,
                        float* __restrict east, float* __restrict north) {
  const auto& t = metrics.turn;
#pragma GCC ivdep
  for (std::int64_t i = 0; i < count; ++i) {
    east[i] = t[0][i] * u[i] + t[1][i] * v[i];
    north[i] = t[2][i] * u[i] + t[3][i] * v[i];
  }
}

BW_KERNEL void gradient_row(const float* center, std::int64_t stride, Metrics metrics,
                            std::int64_t count, float* __restrict dx, float* __restrict dy) {
  const auto& d = metrics.gradient;
#pragma GCC ivdep
  for (std::int64_t i = 0; i < count; ++i) {
    const float along_row = center[i + 1] - center[i - 1];
    const float along_column = center[i + stride] - center[i - stride];
    dx[i] = d[0][i] * along_row + d[1][i] * along_column;
    dy[i] = d[2][i] * along_row + d[3][i] * along_column;
  }
}

}  // namespace

void CurvilinearGrid::turn(Array<float>& u, Array<float>& v) const {
  if (u.box() != v.box()) throw std::invalid_argument("u and v must be on the same cells to turn");
  Array<float> east(u.box(), NAN);
  Array<float> north(u.box(), NAN);
  for_each_row(*this, u.box(), 0, [&](std::int64_t at, const Metrics& row, std::int64_t count) {
    turn_row(&u.values()[at], &v.values()[at], row, count, &east.values()[at], &north.values()[at]);
  });
  u = std::move(east);
  v = std::move(north);
}

std::array<Array<float>, 2> CurvilinearGrid::gradient(const Array<float>& field) const {
  std::array result{Array<float>(field.box(), NAN), Array<float>(field.box(), NAN)};
  const std::int64_t stride = grids::Planes(field.box()).columns;
  for_each_row(*this, field.box(), 1, [&](std::int64_t at, const Metrics& row, std::int64_t count) {
    gradient_row(&field.values()[at], stride, row, count, &result[0].values()[at],
                 &result[1].values()[at]);
  });
  return result;
}

std::array<Array<double>, 2> CurvilinearGrid::coordinates(const Box& box) const {
  const Array<Position> points = positions(box);
  std::array result{Array<double>(box), Array<double>(box)};
  for (std::size_t i = 0; i < points.values().size(); ++i) {
    const auto [x, y] = coordinates_of(points.values()[i]);
    result[0].values()[i] = x;
    result[1].values()[i] = y;
  }
  return result;
}

}  // namespace bw
