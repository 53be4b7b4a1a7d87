// Smooths u and v, and computes the Okubo-Weiss parameter W, in one sweep from south to north. Each
// step unpacks a few rows, advances every smoothing pass by that many, and computes that many rows
// of W. So the rows in use always fit in the processor's cache.

#include "census/analysis/okubo_weiss.hpp"

#include <bit>
#include <cmath>
#include <memory>

#include "census/analysis/line_buffer.hpp"
#include "census/analysis/stencils.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Unpacks rows of a field with their ghosts, one level after another and from south to north.
class Feed {
 public:
  explicit Feed(const Field& field)
      : field_(field), own_(Rect::of(field.bounds)), west_(own_.first_column - field.ghost_width) {}

  // Most patches have short rows, so they are unpacked whole.
  void start_level(std::int64_t level) {
    level_ = level;
    bands_.clear();
    rows_in_hand_ = {};
    for (std::size_t i = 0; i < ghosts_.size(); ++i) {
      const Patch& patch = field_.ghosts[i];
      const std::int64_t before = (level - field_.bounds.lower[depth_axis]) * patch.rect.cells();
      for (const int c : {0, 1}) {
        Ghosts& ghosts = ghosts_[i][c];
        ghosts.floats = patch.cells[c].data() + before * cell_bytes_[c];
        if (field_.unpacked) continue;
        ghosts.buffer.resize(patch.rect.cells());
        field_.encodings[c].unpack(ghosts.floats, patch.rect.cells(), ghosts.buffer.data());
        ghosts.floats = reinterpret_cast<const std::byte*>(ghosts.buffer.data());
      }
    }
  }

  // `out` starts at the westmost ghost. What lies outside the grid is left as it is.
  void unpack(std::int64_t row, Components<float*> out) {
    for (std::size_t i = 0; i < ghosts_.size(); ++i) {
      const Rect& rect = field_.ghosts[i].rect;
      if (!rect.has_row(row)) continue;
      for (const int c : {0, 1}) {
        const std::size_t row_bytes = rect.columns * sizeof(float);
        std::memcpy(out[c] + (rect.first_column - west_),
                    ghosts_[i][c].floats + (row - rect.first_row) * row_bytes, row_bytes);
      }
    }
    if (!own_.has_row(row)) return;
    if (!rows_in_hand_.has_row(row)) {
      const std::int64_t margin = own_.first_column - west_;
      if (field_.own.make_row(level_, row, out[0] + margin, out[1] + margin)) return;
      read_bands(row);
    }
    for (const auto& [rect, planes] : bands_) {
      for (const int c : {0, 1}) {
        float* const cells = out[c] + (rect.first_column - west_);
        field_.encodings[c].unpack(planes[c].row(row - rect.first_row), rect.columns, cells);
        field_.own.note(c, level_, cells, rect.columns);
      }
    }
  }

  void expect(std::int64_t row, PrefetchQueue& queue) const {
    if (!rows_in_hand_.has_row(row)) return field_.own.expect_row(row, queue);
    for (const auto& [rect, planes] : bands_) {
      for (const int c : {0, 1})
        queue.add(planes[c].row(row - rect.first_row), rect.columns * cell_bytes_[c]);
    }
  }

 private:
  // One level of a patch.
  struct Ghosts {
    const std::byte* floats = nullptr;
    std::vector<float> buffer;
  };

  struct Band {
    Rect rect;
    Components<Plane> planes;
  };

  // Reads the bands that lie side by side across this row. A band is a rectangle of cells that the
  // reader has in one piece, and may go on for some more rows.
  void read_bands(std::int64_t row) {
    bands_.clear();
    Rect rest{row, own_.first_column, own_.first_row + own_.rows - row, own_.columns};
    while (rest.columns > 0) {
      const Rect rect = field_.own.band(level_, rest);
      bands_.push_back({rect, field_.own.read(level_, rect)});
      rest = {row, rest.first_column + rect.columns, rect.rows, rest.columns - rect.columns};
    }
    rows_in_hand_ = {row, own_.first_column, rest.rows, own_.columns};
  }

  const Field& field_;
  Rect own_;
  std::int64_t west_;
  Components<std::int64_t> cell_bytes_{field_.encodings[0].cell_bytes(),
                                       field_.encodings[1].cell_bytes()};
  std::vector<Components<Ghosts>> ghosts_{field_.ghosts.size()};
  std::int64_t level_ = 0;
  std::vector<Band> bands_;
  Rect rows_in_hand_;
};

class Smoother {
 public:
  Smoother(const Field& field, const Geometry& geometry, std::int64_t passes, bool zero_is_land)
      : field_(field),
        grid_rows_(std::ssize(geometry.ay)),
        passes_(passes),
        zero_is_land_(zero_is_land) {
    if (geometry.axes.curvilinear) metrics_ = geometry.axes.curvilinear->metrics(field.bounds);
  }

  // Calls `visit(row, u, v)` for each of the block's rows that may have sea, counting from 0. `u`
  // and `v` each hold three smoothed rows, of which the northern one is `row` + `lead`.
  void sweep(std::int64_t level, std::int64_t lead, const auto& visit) {
    feed_.start_level(level);
    lines_.restart();
    const std::int64_t reach = passes_ + lead;
    const std::int64_t end = std::min(own_.first_row + own_.rows + reach, grid_rows_);
    for (std::int64_t first = -reach; first < own_.rows + reach; first += step_rows) {
      unpack(own_.first_row + first, end);
      // A pass starts once the passes before it have left it three rows.
      const std::int64_t passes = std::min(passes_, (first + reach + step_rows - 1) / 2);
      PrefetchQueue::Cursor ahead = expect_step(first + step_rows, reach);
      lines_.smooth(passes, ahead);
      ahead.take_all();
      for (int i = 0; i < step_rows; ++i) {
        const std::int64_t row = first + i - reach;
        if (row < 0 || row >= own_.rows || !lines_.has_sea(i - reach)) continue;
        visit(row, lines_.smoothed(i, 0, field_.ghost_width),
              lines_.smoothed(i, 1, field_.ghost_width));
      }
    }
  }

 private:
  // Prefetches the metrics for a step. A curvilinear grid has eight planes of them, which are too
  // many for the processor's cache to keep from one level to the next. They are needed only at sea,
  // and the sea lies mostly where it did in the previous level.
  PrefetchQueue::Cursor expect_step(std::int64_t first, std::int64_t reach) {
    queue_.clear();
    for (std::int64_t row = first; row < first + step_rows; ++row) {
      feed_.expect(own_.first_row + row, queue_);
      if (!metrics_) continue;
      expect_planes(metrics_->turn, row);
      expect_planes(metrics_->gradient, row - reach);
    }
    return queue_.begin();
  }

  void expect_planes(const std::array<const float*, 4>& planes, std::int64_t row) {
    if (row < 0 || row >= own_.rows) return;
    const std::int64_t before = row * metrics_->row_bytes / std::int64_t{sizeof(float)};
    lines_.for_each_stretch([&](std::int64_t first, std::int64_t end) {
      first = std::max<std::int64_t>(first, 0);
      for (const float* plane : planes)
        queue_.add(plane + before + first, (end - first) * std::int64_t{sizeof(float)});
    });
  }

  void unpack(std::int64_t first, std::int64_t end) {
    const Land land = field_.unpacked ? Land::marked
                      : zero_is_land_ ? Land::also_zero
                                      : Land::not_finite;
    lines_.advance();
    for (int i = 0; i < step_rows; ++i) {
      const Components<float*> out = lines_.newest(i);
      if (first + i >= 0 && first + i < end) {
        // Columns outside the grid are undefined from the start, and smoothing keeps them so.
        feed_.unpack(first + i, out);
      } else {
        for (float* cells : out)
          std::fill_n(cells, own_.columns + 2 * field_.ghost_width, undefined);
      }
      if ((i + 1) % band_rows == 0) lines_.mask_land(i + 1 - band_rows, land);
    }
  }

  const Field& field_;
  std::int64_t grid_rows_;
  std::int64_t passes_;
  bool zero_is_land_;
  std::optional<bw::CurvilinearGrid::Metrics> metrics_;
  Feed feed_{field_};
  PrefetchQueue queue_;
  Rect own_ = Rect::of(field_.bounds);
  LineBuffer lines_{passes_, own_.columns + 2 * field_.ghost_width, field_.ghost_width};
};

class Sweep {
 public:
  Sweep(const Field& field, const Geometry& geometry, const Criteria& criteria)
      : smoother_(field, geometry, criteria.smooth, criteria.zero_is_land),
        geometry_(geometry),
        criteria_(criteria),
        first_row_(field.bounds.lower[y_axis]),
        rows_(field.bounds.shape()[y_axis]),
        columns_(field.bounds.shape()[x_axis]) {
    std::copy_n(&geometry.ax[field.bounds.lower[x_axis]], columns_, ax_);
    if (geometry.axes.curvilinear) metrics_ = geometry.axes.curvilinear->metrics(field.bounds);
  }

  Slice slice(std::int64_t level) {
    Slice slice{.mask = std::vector<std::uint16_t>(rows_ * groups_)};
    float limit = ceiling(slice.moments);
    RowOutput out{w_, nullptr, kept_w_.get(), kept_vorticity_.get()};
    const auto take_moments = [&] {
      if (!criteria_.threshold) add_moments(w_, out.w - w_, slice.moments);
      limit = ceiling(slice.moments);
      out.w = w_;
    };
    smoother_.sweep(level, 1, [&](std::int64_t row, const Rows& u, const Rows& v) {
      out.mask = &slice.mask[row * groups_];
      metrics_ ? okubo_weiss_row(u, v, metrics_->at(row, 0), columns_, limit, out)
               : okubo_weiss_row(u, v, row_metric(row), columns_, limit, out);
      if (out.w - w_ >= cells_between_ceilings) take_moments();
    });
    take_moments();
    const std::int64_t count = out.candidate_w - kept_w_.get();
    slice.w = padded(kept_w_, count);
    slice.vorticity = padded(kept_vorticity_, count);
    return slice;
  }

 private:
  static constexpr std::int64_t cells_between_ceilings = 2048;

  // NOLINTNEXTLINE(modernize-avoid-c-arrays): it is left untouched beyond what is used.
  using Scratch = std::unique_ptr<float[]>;

  static std::vector<float> padded(Scratch& values, std::int64_t count) {
    std::fill_n(&values[count], lanes, 0);
    return {values.get(), values.get() + count + lanes};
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
};

}  // namespace

void smooth_only(const Field& field, const Geometry& geometry, const Components<float*>& out) {
  Smoother smoother(field, geometry, field.ghost_width, false);
  const Rect own = Rect::of(field.bounds);
  for (std::int64_t k = 0; k < field.bounds.shape()[depth_axis]; ++k) {
    smoother.sweep(field.bounds.lower[depth_axis] + k, 0,
                   [&](std::int64_t row, const Rows& u, const Rows& v) {
                     std::copy_n(u.north, own.columns, out[0] + (k * own.rows + row) * own.columns);
                     std::copy_n(v.north, own.columns, out[1] + (k * own.rows + row) * own.columns);
                   });
  }
}

std::vector<Slice> okubo_weiss(const Field& field, const Geometry& geometry,
                               const Criteria& criteria) {
  Sweep sweep(field, geometry, criteria);
  std::vector<Slice> slices;
  for (std::int64_t k = field.bounds.lower[depth_axis]; k < field.bounds.upper[depth_axis]; ++k) {
    slices.push_back(sweep.slice(k));
  }
  return slices;
}

}  // namespace census
