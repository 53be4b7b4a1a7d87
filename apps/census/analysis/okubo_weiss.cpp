// One sweep from south to north does everything. Each row that is unpacked lets every smoothing
// pass advance by a row, and then yields a row of W. So only 2 * smooth + 3 rows are live, in
// cache.

#include "census/analysis/okubo_weiss.hpp"

#include <bit>
#include <cmath>
#include <memory>

#include "census/analysis/stencils.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// The latest rows of one component. Pass p leaves row j in slot j - p, over the row to its south.
class Window {
 public:
  Window(std::int64_t smooth, std::int64_t width)
      : storage_((2 * smooth + 3) * (width + 2 * lanes) + 2 * lanes, undefined) {
    const auto misplaced =
        reinterpret_cast<std::uintptr_t>(storage_.data()) / sizeof(float) % lanes;
    for (std::int64_t slot = 0; slot < 2 * smooth + 3; ++slot) {
      slots_.push_back(storage_.data() + 2 * lanes - misplaced + slot * (width + 2 * lanes));
    }
  }

  // Drops the oldest slot, and returns it as the newest.
  float* advance() {
    float* oldest = slots_.front();
    std::shift_left(slots_.begin(), slots_.end(), 1);
    return slots_.back() = oldest;
  }

  // The three rows that a pass (from 0) reads next, from a column on.
  Rows rows(std::int64_t pass, std::int64_t column) const {
    const auto south = slots_.end() - 3 - 2 * pass;
    return {south[0] + column, south[1] + column, south[2] + column};
  }

 private:
  std::vector<float> storage_;
  std::vector<float*> slots_;
};

// Unpacks rows of a field with their ghosts, one level after another and from south to north.
class Feed {
 public:
  explicit Feed(const Field& field)
      : field_(field), own_(Area::of(field.bounds)), west_(own_.first_column - field.ghost_width) {}

  // Most patches have short rows, so they are unpacked whole.
  void start_level(std::int64_t level) {
    level_ = level;
    band_ = {};
    for (std::size_t i = 0; i < ghosts_.size(); ++i) {
      const Patch& patch = field_.ghosts[i];
      const std::int64_t before = (level - field_.bounds.lower[depth_axis]) * patch.area.cells();
      for (const int c : {0, 1}) {
        Ghosts& ghosts = ghosts_[i][c];
        ghosts.floats = patch.cells[c].data() + before * cell_bytes_[c];
        if (field_.unpacked) continue;
        ghosts.buffer.resize(patch.area.cells());
        field_.encodings[c].unpack(ghosts.floats, patch.area.cells(), ghosts.buffer.data());
        ghosts.floats = reinterpret_cast<const std::byte*>(ghosts.buffer.data());
      }
    }
  }

  // `out` starts at the westmost ghost. What lies outside the grid is left as it is.
  void unpack(std::int64_t row, const Components<float*>& out) {
    for (std::size_t i = 0; i < ghosts_.size(); ++i) {
      const Area& area = field_.ghosts[i].area;
      if (!area.has_row(row)) continue;
      for (const int c : {0, 1}) {
        const std::size_t row_bytes = area.columns * sizeof(float);
        std::memcpy(out[c] + (area.first_column - west_),
                    ghosts_[i][c].floats + (row - area.first_row) * row_bytes, row_bytes);
      }
    }
    if (!own_.has_row(row)) return;
    if (!band_.has_row(row)) read_band(row);
    for (const int c : {0, 1}) {
      const std::byte* cells = planes_[c].row(row - band_.first_row);
      field_.encodings[c].unpack(cells, own_.columns, out[c] + (own_.first_column - west_));
    }
  }

  // Asks for one of `parts` parts of a row. In a file, a block's rows lie too far apart for the
  // processor to foresee, and asking for a whole one at once would stall it.
  [[gnu::always_inline]] void expect(std::int64_t row, std::int64_t part,
                                     std::int64_t parts) const {
    if (!band_.has_row(row)) return;
    const std::int64_t part_cells =
        static_cast<std::uint32_t>(own_.columns) / static_cast<std::uint32_t>(parts);
    for (const int c : {0, 1}) {
      const std::int64_t bytes = part_cells * cell_bytes_[c];
      prefetch(planes_[c].row(row - band_.first_row) + part * bytes, bytes);
    }
  }

 private:
  // One level of a patch.
  struct Ghosts {
    const std::byte* floats = nullptr;
    std::vector<float> buffer;
  };

  // A band fits the cache, in case the reader has to make it.
  void read_band(std::int64_t row) {
    const std::int64_t rows = std::max<std::int64_t>((1 << 16) / own_.columns, 32);
    band_ = {row, own_.first_column, std::min(rows, own_.first_row + own_.rows - row),
             own_.columns};
    planes_ = field_.own.read(level_, band_);
  }

  const Field& field_;
  Area own_;
  std::int64_t west_;
  Components<std::int64_t> cell_bytes_{field_.encodings[0].cell_bytes(),
                                       field_.encodings[1].cell_bytes()};
  std::vector<Components<Ghosts>> ghosts_{field_.ghosts.size()};
  std::int64_t level_ = 0;
  Area band_;
  Components<Plane> planes_;
};

class Smoother {
 public:
  Smoother(const Field& field, const Geometry& geometry, std::int64_t passes, bool zero_is_land)
      : field_(field),
        grid_rows_(std::ssize(geometry.ay)),
        passes_(passes),
        zero_is_land_(zero_is_land) {}

  // Calls `visit(row)` for each of the block's rows, from 0, that is not all land, once all passes
  // have reached `lead` rows beyond it.
  void sweep(std::int64_t level, std::int64_t lead, const auto& visit) {
    feed_.start_level(level);
    const std::int64_t reach = passes_ + lead;
    std::int64_t land_rows = 0;  // the latest, in a row
    for (std::int64_t row = -reach; row < own_.rows + reach; ++row) {
      land_rows = unpack(own_.first_row + row) ? 0 : land_rows + 1;
      // A pass has nothing to do while it stands, with the row that it overwrites, on land.
      for (std::int64_t pass = 0; pass < std::min(passes_, (row + reach) / 2); ++pass) {
        feed_.expect(own_.first_row + row + rows_ahead, pass, passes_);
        if (land_rows > pass + 2) continue;
        for (const Window& window : windows_) {
          const auto [south, center, north] = window.rows(pass, 0);
          smooth_row(south, center, north, width_);
        }
      }
      if (row >= reach && land_rows <= reach) visit(row - reach);
    }
  }

  // The latest rows that are smooth, from the block's first column.
  Rows rows(int component) const { return windows_[component].rows(passes_, margin_); }

 private:
  static constexpr std::int64_t rows_ahead = 3;

  // False if the row is all land.
  bool unpack(std::int64_t row) {
    const Components<float*> out{windows_[0].advance(), windows_[1].advance()};
    if (row < 0 || row >= grid_rows_) {
      for (float* cells : out) std::fill_n(cells - 1, width_ + 2, undefined);
      return false;
    }
    // Columns outside the grid are undefined from the start, and smoothing keeps them so.
    feed_.unpack(row, {out[0] - 1, out[1] - 1});
    const std::int64_t count = width_ + 2 * lanes;
    if (field_.unpacked) return any_defined(out[0] - lanes, out[1] - lanes, count);
    return mark_land(out[0] - lanes, out[1] - lanes, count, zero_is_land_);
  }

  const Field& field_;
  std::int64_t grid_rows_;
  std::int64_t passes_;
  bool zero_is_land_;
  Feed feed_{field_};
  Area own_ = Area::of(field_.bounds);
  // Column 0 of a window is this far west of the block, which is where the first pass starts.
  std::int64_t margin_ = field_.ghost_width - 1;
  std::int64_t width_ = round_up(own_.columns + 2 * margin_, lanes);
  Components<Window> windows_{Window(passes_, width_), Window(passes_, width_)};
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
    std::copy_n(&geometry.ax[field.bounds.lower[x_axis]], columns_, ax_.begin());
  }

  Slice slice(std::int64_t level) {
    Slice slice{.mask = std::vector<std::uint64_t>(rows_ * words_)};
    Candidate* end = kept_.get();
    smoother_.sweep(level, 1, [&](std::int64_t row) { end = finish(row, slice, end); });
    slice.candidates.assign(kept_.get(), end);
    return slice;
  }

 private:
  Candidate* finish(std::int64_t row, Slice& slice, Candidate* end) {
    const std::int64_t count = round_up(columns_, lanes);
    const RowMetric metric{ax_.data(), geometry_.ay[first_row_ + row],
                           geometry_.cy[first_row_ + row]};
    okubo_weiss_row(smoother_.rows(0), smoother_.rows(1), metric, count, w_.data(),
                    vorticity_.data());
    if (!criteria_.threshold) add_moments(w_.data(), count, slice.moments);
    return keep_candidates(w_.data(), vorticity_.data(), words_ * 64, ceiling(slice.moments),
                           &slice.mask[row * words_], end);
  }

  // The threshold cannot lie above this, as the rest of the slice can only add to the squares.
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
  std::int64_t words_ = divide_up(columns_, 64);
  // Undefined past the block's last column, and so W is too.
  std::vector<float> ax_ = std::vector<float>(words_ * 64, undefined);
  std::vector<float> w_ = ax_;
  std::vector<float> vorticity_ = ax_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): left untouched beyond what is used
  std::unique_ptr<Candidate[]> kept_ =
      std::make_unique_for_overwrite<Candidate[]>(rows_ * columns_);
};

}  // namespace

void smooth_only(const Field& field, const Geometry& geometry, const Components<float*>& out) {
  Smoother smoother(field, geometry, field.ghost_width, false);
  const Area own = Area::of(field.bounds);
  for (std::int64_t k = 0; k < field.bounds.shape()[depth_axis]; ++k) {
    smoother.sweep(field.bounds.lower[depth_axis] + k, 0, [&](std::int64_t row) {
      for (const int c : {0, 1}) {
        std::copy_n(smoother.rows(c).north, own.columns,
                    out[c] + (k * own.rows + row) * own.columns);
      }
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
  field.own.verify();
  return slices;
}

}  // namespace census
