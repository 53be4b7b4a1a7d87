#pragma once

#include "census/geometry.hpp"
#include "census/kernel.hpp"

namespace census {

// The areas and weighted positions of runs of cells in one block, on either kind of grid. Rows and
// columns are counted from the block's first.
class RunWeights {
 public:
  struct Sums {
    double area = 0;
    double weight = 0;
    // Each is a sum of weight times: x, nothing and y on a plane; the sine and cosine of longitude,
    // and latitude, on 1-D axes in degrees; P1, P0 and P2 of grids.md on 2-D ones.
    double x = 0;
    double cos = 0;
    double y = 0;
    double vorticity = 0;
  };

  RunWeights(const Geometry& geometry, const bw::Box& bounds)
      : geometry_(geometry), first_row_(bounds.lower[y_axis]), first_column_(bounds.lower[x_axis]) {
    if (geometry.axes.curvilinear) metrics_ = geometry.axes.curvilinear->metrics(bounds);
  }

  // For each column, a number in proportion to the area of its cell in this row.
  const double* along(std::int64_t row) const {
    return metrics_ ? metrics_->area + row * metrics_->stride : &geometry_.width_x[first_column_];
  }

  // How far on from along() the numbers of a later row lie, to fetch them in time.
  std::int64_t offset_ahead() const { return metrics_ ? rows_ahead * metrics_->stride : 0; }

  // `vorticity` is the run's sum of each cell's vorticity times its number from along().
  Sums sum(std::int64_t row, std::int64_t column, std::int64_t cells, double thickness,
           double vorticity) const {
    if (metrics_) return sum_cells(row * metrics_->stride + column, cells, thickness, vorticity);
    const double section = geometry_.width_y[first_row_ + row] * thickness;
    const Geometry::Columns sums = columns(column, cells);
    return {sums.width * geometry_.width_y[first_row_ + row],
            section * sums.width,
            section * sums.x,
            section * sums.cos,
            section * sums.width * geometry_.axes.y.values[first_row_ + row],
            section * vorticity};
  }

 private:
  // Eddies go on in the next rows, which lie too far away for the processor to foresee.
  static constexpr std::int64_t rows_ahead = 2;

  Geometry::Columns columns(std::int64_t column, std::int64_t cells) const {
    const Geometry::Columns* west = &geometry_.before_column[first_column_ + column];
    const Geometry::Columns* east = west + cells;
    return {east->width - west->width, east->x - west->x, east->cos - west->cos};
  }

  Sums sum_cells(std::int64_t first, std::int64_t cells, double thickness, double vorticity) const {
    const std::int64_t ahead = first + offset_ahead();
    prefetch(reinterpret_cast<const std::byte*>(metrics_->area + ahead), 128);
    prefetch(reinterpret_cast<const std::byte*>(metrics_->position + ahead), 256);
    double area = 0;
    bw::Position p{};
    for (std::int64_t i = first; i < first + cells; ++i) {
      area += metrics_->area[i];
      for (int k = 0; k < 3; ++k) p[k] += metrics_->area[i] * metrics_->position[i][k];
    }
    const auto [x, cos, y] =
        geometry_.axes.spherical ? bw::Position{p[1], p[0], p[2]} : bw::Position{p[0], 0, p[1]};
    return {area,          thickness * area,     thickness * x, thickness * cos,
            thickness * y, thickness * vorticity};
  }

  const Geometry& geometry_;
  std::int64_t first_row_;
  std::int64_t first_column_;
  std::optional<bw::CurvilinearGrid::Metrics> metrics_;
};

}  // namespace census
