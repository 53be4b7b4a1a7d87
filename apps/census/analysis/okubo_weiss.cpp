// Smooths u and v, and computes the Okubo-Weiss parameter W, in one sweep from south to north.

#include "census/analysis/okubo_weiss.hpp"

#include <cmath>
#include <deque>
#include <memory>

#include "census/analysis/smoother.hpp"
#include "census/analysis/stencils.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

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
    if (geometry.axes.curvilinear) metrics_ = geometry.axes.curvilinear->metrics(field.bounds);
  }

  void start(std::int64_t level, Smoother::Share share) {
    smoother_.start(level, share);
    slice_ = {.mask = std::vector<std::uint16_t>(rows_ * groups_)};
    ceiling_ = ceiling(slice_.moments);
    out_ = {w_, nullptr, kept_w_.get(), kept_vorticity_.get()};
  }

  bool is_done() const { return smoother_.is_done(); }

  void step() {
    smoother_.step([this](std::int64_t row, const Rows& u, const Rows& v) {
      out_.mask = &slice_.mask[row * groups_];
      metrics_ ? okubo_weiss_row(u, v, metrics_->at(row, 0), columns_, ceiling_, out_)
               : okubo_weiss_row(u, v, row_metric(row), columns_, ceiling_, out_);
      if (out_.w - w_ >= cells_between_ceilings) take_moments();
    });
  }

  Slice finish() {
    take_moments();
    const std::int64_t count = out_.candidate_w - kept_w_.get();
    slice_.w = padded(kept_w_, count);
    slice_.vorticity = padded(kept_vorticity_, count);
    return std::move(slice_);
  }

 private:
  static constexpr std::int64_t cells_between_ceilings = 2048;

  // NOLINTNEXTLINE(modernize-avoid-c-arrays): it is left untouched beyond what is used.
  using Scratch = std::unique_ptr<float[]>;

  static std::vector<float> padded(Scratch& values, std::int64_t count) {
    std::fill_n(&values[count], lanes, 0);
    return {values.get(), values.get() + count + lanes};
  }

  void take_moments() {
    if (!criteria_.threshold) add_moments(w_, out_.w - w_, slice_.moments);
    ceiling_ = ceiling(slice_.moments);
    out_.w = w_;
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
  std::vector<float> rows_of_floats_ =
      std::vector<float>((2 * groups_ + 1) * lanes + cells_between_ceilings, undefined);
  float* ax_ = aligned(rows_of_floats_.data());
  float* w_ = ax_ + groups_ * lanes;  // what has not yet been added to the moments
  Scratch kept_w_{new float[rows_ * columns_ + lanes]};
  Scratch kept_vorticity_{new float[rows_ * columns_ + lanes]};
  Slice slice_;
  float ceiling_ = 0;
  RowOutput out_{};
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
    smoother.start(field.bounds.lower[depth_axis] + k, {});
    while (!smoother.is_done()) smoother.step(keep);
  }
}

std::vector<Slice> okubo_weiss(std::span<const Field> fields, const Geometry& geometry,
                               const Criteria& criteria) {
  std::deque<Sweep> sweeps;
  for (const Field& field : fields) sweeps.emplace_back(field, geometry, criteria);
  std::vector<std::vector<Slice>> slices(fields.size());
  for (std::int64_t k = 0;; ++k) {
    std::vector<std::size_t> active;
    for (std::size_t f = 0; f < fields.size(); ++f) {
      if (k < fields[f].bounds.shape()[depth_axis]) active.push_back(f);
    }
    if (active.empty()) break;
    for (std::int64_t index = 0; const std::size_t f : active)
      sweeps[f].start(fields[f].bounds.lower[depth_axis] + k, {index++, std::ssize(active)});
    while (!sweeps[active[0]].is_done()) {
      for (const std::size_t f : active) sweeps[f].step();
    }
    for (const std::size_t f : active) slices[f].push_back(sweeps[f].finish());
  }
  std::vector<Slice> all;
  for (std::vector<Slice>& own : slices) std::ranges::move(own, std::back_inserter(all));
  return all;
}

}  // namespace census
