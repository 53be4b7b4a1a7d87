// Smooths u and v, and computes the Okubo-Weiss parameter W, in one sweep from south to north.

#include "census/analysis/okubo_weiss.hpp"

#include <cmath>

#include "census/analysis/smoother.hpp"
#include "census/analysis/stencils.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Land is undefined in both.
BW_KERNEL Sea sea_in(const float* u, const float* v, std::int64_t count) {
  int has_water = 0;
  int has_flow = 0;
  for (std::int64_t i = 0; i < count; ++i) {
    const float speed = std::abs(u[i]) + std::abs(v[i]);
    has_water |= speed >= 0 ? 1 : 0;
    has_flow |= speed > 0 ? 1 : 0;
  }
  return has_flow != 0 ? Sea::moving : has_water != 0 ? Sea::still : Sea::none;
}

class Sweep {
 public:
  Sweep(const Field& field, const Geometry& geometry, const Criteria& criteria)
      : smoother_(field, geometry, criteria.smooth, 1, criteria.zero_is_land),
        geometry_(geometry),
        criteria_(criteria),
        first_row_(field.bounds.lower[y_axis]),
        rows_(field.bounds.shape()[y_axis]),
        columns_(field.bounds.shape()[x_axis]) {
    std::copy_n(&geometry.ax[field.bounds.lower[x_axis]], columns_, ax_);
    std::fill(ax_ + columns_, ax_ + groups_ * lanes, undefined);
    if (geometry.axes.curvilinear) metrics_ = geometry.axes.curvilinear->metrics(field.bounds);
    if (const auto fold = geometry.axes.fold(); fold && metrics_)
      end_at(*fold, *metrics_, field.bounds.lower[x_axis]);
  }

  Slice slice(std::int64_t level) {
    Moments moments;
    Sea sea = Sea::none;
    float limit = ceiling(moments);
    const auto take_moments = [&] {
      if (criteria_.threshold) pending_.defined = 0;
      add_moments(pending_, moments);
      limit = ceiling(moments);
    };
    smoother_.sweep(level, [&](std::int64_t row, const Rows& u, const Rows& v) {
      if (row > last_row_) return;
      if (sea != Sea::moving) sea = std::max(sea, sea_in(u.center, v.center, columns_));
      CandidateCursor& out = bands_.start_row(row);
      metrics_ ? okubo_weiss_row(u, v, row == last_row_ ? last_metrics_ : metrics_->at(row, 0),
                                 columns_, limit, pending_, out)
               : okubo_weiss_row(u, v, row_metric(row), columns_, limit, pending_, out);
      if (pending_.count >= cells_between_ceilings) take_moments();
    });
    take_moments();
    return {bands_.finish(), moments, sea};
  }

 private:
  static constexpr std::int64_t cells_between_ceilings = 2048;

  // W is undefined at the points that the fold repeats, so that no cell counts twice.
  void end_at(const bw::Fold& fold, const bw::CurvilinearGrid::Metrics& metrics,
              std::int64_t west) {
    last_row_ = fold.last_row() - first_row_;
    if (last_row_ < 0 || last_row_ >= rows_) return;
    last_metrics_ = metrics.at(last_row_, 0);
    last_gradient_.resize(groups_ * lanes, undefined);
    for (std::int64_t i = 0; i < columns_; ++i) {
      if (!fold.repeats(fold.last_row(), west + i))
        last_gradient_[i] = last_metrics_.gradient[0][i];
    }
    last_metrics_.gradient[0] = last_gradient_.data();
    last_metrics_.row_bytes = 0;  // No row follows.
  }

  RowMetric row_metric(std::int64_t row) const {
    return {ax_, geometry_.ay[first_row_ + row], geometry_.cy[first_row_ + row]};
  }

  // An upper bound for the slice's threshold. It holds because the rest of the slice can only add
  // to the sum of squares.
  float ceiling(const Moments& so_far) const {
    if (criteria_.threshold) return static_cast<float>(*criteria_.threshold);
    const auto slice_cells = static_cast<double>(geometry_.ax.size() * geometry_.ay.size());
    constexpr double room_for_rounding = 0.999;
    return static_cast<float>(-criteria_.sigma * std::sqrt(so_far.squares / slice_cells) *
                              room_for_rounding);
  }

  Smoother smoother_;
  const Geometry& geometry_;
  const Criteria& criteria_;
  std::int64_t first_row_;
  std::int64_t rows_;
  std::int64_t columns_;
  std::int64_t groups_ = divide_up(columns_, lanes);
  std::optional<bw::CurvilinearGrid::Metrics> metrics_;
  std::int64_t last_row_ = INT64_MAX;  // before a fold, counted from the block's first
  bw::CurvilinearGrid::Metrics last_metrics_{};
  std::vector<float> last_gradient_;
  Scratch<float> rows_of_floats_ =
      Scratch<float>((3 * groups_ + 2) * lanes + cells_between_ceilings);
  float* ax_ = aligned(rows_of_floats_.data());
  PendingW pending_{ax_ + 2 * groups_ * lanes, ax_ + groups_* lanes};
  BandWriter bands_{rows_, columns_};
};

}  // namespace

void smooth_only(const Field& field, const Geometry& geometry, const Components<float*>& out) {
  Smoother smoother(field, geometry, field.ghost_width, 0, false);
  const Rect own = Rect::of(field.bounds);
  for (std::int64_t k = 0; k < field.bounds.shape()[depth_axis]; ++k) {
    const auto keep = [&](std::int64_t row, const Rows& u, const Rows& v) {
      std::copy_n(u.north, own.columns, out[0] + (k * own.rows + row) * own.columns);
      std::copy_n(v.north, own.columns, out[1] + (k * own.rows + row) * own.columns);
    };
    smoother.sweep(field.bounds.lower[depth_axis] + k, keep);
  }
}

std::vector<Slice> okubo_weiss(const Field& field, const Geometry& geometry,
                               const Criteria& criteria) {
  Sweep sweep(field, geometry, criteria);
  std::vector<Slice> slices;
  slices.reserve(field.bounds.shape()[depth_axis]);
  for (std::int64_t k = field.bounds.lower[depth_axis]; k < field.bounds.upper[depth_axis]; ++k) {
    slices.push_back(sweep.slice(k));
  }
  return slices;
}

}  // namespace census
