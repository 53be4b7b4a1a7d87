#include <blockwork/grids/seam.hpp>

#include "census/input/cell_velocities.hpp"
#include "census/input/converting_reader.hpp"
#include "census/input/model_readers.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Gravity over the Coriolis parameter. Within 5 degrees of the equator the balance does not hold.
[[gnu::always_inline]] inline float geostrophic_factor(double sin_latitude) {
  const auto factor = static_cast<float>(9.81 / (1.45842e-4 * sin_latitude));
  return std::abs(sin_latitude) < 0.0871 ? undefined : factor;
}

BW_KERNEL void find_factors(const bw::Position* positions, std::int64_t count,
                            float* __restrict factors) {
  for (std::int64_t i = 0; i < count; ++i) factors[i] = geostrophic_factor(positions[i][2]);
}

BW_KERNEL void to_metres(float* heights, std::int64_t count, float scale, bool zero_is_land) {
  for (std::int64_t i = 0; i < count; ++i) {
    const float height = heights[i] * scale;
    heights[i] = is_sea(height, height, zero_is_land) ? height : undefined;
  }
}

class GeostrophicReader : public ConvertingReader {
 public:
  GeostrophicReader(const ModelGrid& model, const HeightGeometry& geometry, const bw::Box& box,
                    std::int64_t snapshot)
      : ConvertingReader(model, box, snapshot), geometry_(geometry) {}

  void expect_row(std::int64_t row, PrefetchQueue& queue) const override {
    rows_.expect(row + rows_at_once + 1, queue);
  }

 private:
  void select(const bw::Box& slice) override { rows_.select(model().cells_read(0, slice)); }

  void unpack() override {
    const Rect wide = in_hand().widened(1);
    heights_.resize(std::max<std::size_t>(heights_.size(), wide.cells() + lanes));
    rows_.unpack(wide, heights_.data());
    note_stored(0, heights_.data(), wide.cells());
    for (std::int64_t j = 0; j < wide.rows; ++j)
      apply_mask(wide.first_row + j, wide, &heights_[j * wide.columns]);
    to_metres(heights_.data(), wide.cells(), model().fields[0].scale, model().zero_is_land);
    const std::optional<bw::CurvilinearGrid>& grid = model().axes.curvilinear;
    if (!grid) return;
    mark_unusable_cells(*grid, wide);
    factors_.resize(std::max<std::size_t>(factors_.size(), in_hand().cells() + lanes));
    find_factors(grid->positions(in_hand().box()).values().data(), in_hand().cells(),
                 factors_.data());
  }

  void convert(std::int64_t row, float* u, float* v) override {
    const auto [south, west, rows, columns] = in_hand();
    const HeightRow heights{&heights_[(row - south + 1) * (columns + 2) + 1], columns + 2, columns};
    if (model().axes.curvilinear) {
      const float* const factors = &factors_[(row - south) * columns];
      return geostrophic_velocities(heights, metrics_at(row, west).gradient, factors, u, v);
    }
    const RowMetric metric{&geometry_.ax[west], geometry_.ay[row], geometry_.cy[row]};
    geostrophic_velocities(heights, metric, geometry_.factors[row], u, v);
  }

  void mark_unusable_cells(const bw::CurvilinearGrid& grid, const Rect& rect) {
    const std::int64_t south = std::max<std::int64_t>(rect.first_row, 0);
    const std::int64_t north = std::min(rect.first_row + rect.rows, grid.rows());
    const auto mark = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
      const Metrics metrics = grid.metrics({{south, inside}, {north, inside + count}});
      for (std::int64_t j = south; j < north; ++j) {
        mark_unusable(metrics.at(j - south, 0).usable, count,
                      &heights_[(j - rect.first_row) * rect.columns + column - rect.first_column]);
      }
    };
    bw::for_each_stretch(rect.first_column, rect.first_column + rect.columns, grid.columns(),
                         grid.periodic(), mark);
  }

  const HeightGeometry& geometry_;
  ModelRows rows_{model(), model().fields[0].values};
  // Of the band and a cell around it. They are in metres, and undefined on land and off the grid.
  std::vector<float> heights_;
  std::vector<float> factors_;  // of the band, on a curvilinear grid
};

}  // namespace

HeightGeometry::HeightGeometry(const Axes& grid) : Geometry(grid) {
  ax.insert(ax.end(), lanes, undefined);
  for (const double latitude : axes.y.values)
    factors.push_back(geostrophic_factor(bw::sin_degrees(latitude)));
}

std::unique_ptr<Reader> make_geostrophic_reader(const ModelGrid& model,
                                                const HeightGeometry& geometry, const bw::Box& box,
                                                std::int64_t snapshot) {
  return std::make_unique<GeostrophicReader>(model, geometry, box, snapshot);
}

}  // namespace census
