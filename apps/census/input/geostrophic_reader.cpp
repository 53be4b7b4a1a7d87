#include <blockwork/grids/seam.hpp>

#include "census/input/cell_velocities.hpp"
#include "census/input/converting_reader.hpp"
#include "census/input/model_readers.hpp"
#include "census/input/tile_edges.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Gravity over the Coriolis parameter. Within 5 degrees of the equator the balance does not hold.
float geostrophic_factor(double sin_latitude) {
  const auto factor = static_cast<float>(9.81 / (1.45842e-4 * sin_latitude));
  return std::abs(sin_latitude) < 0.0871 ? undefined : factor;
}

class GeostrophicReader : public ConvertingReader {
 public:
  GeostrophicReader(const ModelGrid& model, const HeightGeometry& geometry, const ReaderBox& box)
      : ConvertingReader(model, box), geometry_(geometry), heights_(box.reach.shape()[x_axis]) {
    const std::optional<bw::CurvilinearGrid>& grid = model.axes.curvilinear;
    if (!grid) return;
    factors_ = geometry.factors_of(box.reach);
    const Rect wide = Rect::of(box.reach).widened(1);
    const Rect known = wide.intersect(tile().value_or(Rect{0, 0, grid->rows(), grid->columns()}));
    const std::int64_t south = known.first_row;
    const std::int64_t north = south + known.rows;
    const auto add = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
      stretches_.emplace_back(Rect{south, column, north - south, count},
                              grid->metrics({{south, inside}, {north, inside + count}}));
    };
    bw::for_each_stretch(wide.first_column, wide.first_column + wide.columns, grid->columns(),
                         grid->periodic(), add);
  }

 private:
  void convert(const Rect& rect, bool follows, float* u, float* v) override {
    const auto [row, west, rows, columns] = rect;
    for (std::int64_t j = follows ? row + 1 : row - 1; j <= row + 1; ++j)
      add_heights({j, west - 1, 1, columns + 2});
    const HeightRow heights{heights_.rows[0], heights_.rows[1], heights_.rows[2], columns};
    if (model().axes.curvilinear) {
      const Rect all = reach(rect);
      const float* const factors =
          factors_.first + (row - all.first_row) * factors_.stride + (west - all.first_column);
      return geostrophic_velocities(heights, metrics_at(row, west), {factors, factors_.stride}, u,
                                    v);
    }
    const RowMetric metric{&geometry_.ax[west], geometry_.ay[row], geometry_.cy[row]};
    geostrophic_velocities(heights, metric, geometry_.factors[row], u, v);
  }

  // Makes this row the northern one of the three.
  void add_heights(const Rect& wide) {
    std::ranges::rotate(heights_.rows, heights_.rows.begin() + 1);
    float* const cells = heights_.rows[2] - 1;
    if (tile() && !tile()->has_row(wide.first_row)) {
      put_row_beyond(wide, cells);
    } else {
      rows_of(0).unpack(wide.first_row, wide.first_column, wide.columns, cells);
      apply_mask(wide, cells);
      if (tile()) put_beyond_ends(wide, cells);
    }
    if (fold_ && wide.first_row >= fold_->last_row()) copy_from_twins(*fold_, wide, cells);
    to_metres(cells + 1, wide.columns - 2, model().fields[0].scale, model().zero_is_land);
    for (const auto& [rect, metrics] : stretches_) {
      const Rect part = rect.intersect(wide);  // A patch for a neighbor is narrower than the reach.
      if (!rect.has_row(wide.first_row) || part.columns <= 0) continue;
      const std::uint8_t* const usable = metrics.at(wide.first_row - rect.first_row, 0).usable +
                                         (part.first_column - rect.first_column);
      prefetch(reinterpret_cast<const std::byte*>(usable) + metrics.row_bytes, part.columns);
      mark_unusable(usable, part.columns, cells + (part.first_column - wide.first_column));
    }
  }

  void copy_from_twins(const bw::Fold& fold, const Rect& wide, float* cells) const {
    for (const bw::Fold::Part& part : fold.repeats_in(wide.box())) {
      const std::vector<float> heights =
          heights_at_sea(model(), in_this_level(Rect::of_plane(part.cells)));
      std::ranges::reverse_copy(heights, cells + (part.points.lower[1] - wide.first_column));
    }
  }

  const HeightGeometry& geometry_;
  std::optional<bw::Fold> fold_ = model().axes.fold();
  ScratchRows<3> heights_;  // They are in metres, and undefined on land and off the grid.
  // On a curvilinear grid: the factors within reach, and the metrics in and around that.
  bw::CurvilinearGrid::Numbers factors_{};
  std::vector<std::pair<Rect, Metrics>> stretches_;
};

}  // namespace

HeightGeometry::HeightGeometry(const Axes& grid) : Geometry(grid) {
  ax.insert(ax.end(), lanes, undefined);
  for (const double latitude : axes.y.values)
    factors.push_back(geostrophic_factor(bw::sin_degrees(latitude)));
  if (!axes.curvilinear) return;
  factors_of = axes.curvilinear->tabulate(
      [](const bw::Position& position) { return geostrophic_factor(position[2]); });
}

std::unique_ptr<Reader> make_geostrophic_reader(const ModelGrid& model,
                                                const HeightGeometry& geometry,
                                                const ReaderBox& box) {
  return std::make_unique<GeostrophicReader>(model, geometry, box);
}

}  // namespace census
