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

class Sweep {
 public:
  Sweep(std::span<const Patch> patches, const Components<Encoding>& encodings,
        const bw::Box& bounds, const Geometry& geometry, const Criteria& criteria)
      : patches_(patches),
        encodings_(encodings),
        geometry_(geometry),
        criteria_(criteria),
        first_row_(bounds.lower[y_axis]),
        rows_(bounds.shape()[y_axis]),
        columns_(bounds.shape()[x_axis]) {
    std::copy_n(&geometry.ax[bounds.lower[x_axis]], columns_, ax_.begin());
  }

  Slice slice(std::int64_t level) {
    Slice slice{.mask = std::vector<std::uint64_t>(rows_ * words_)};
    Candidate* end = kept_.get();
    const std::int64_t ghost = criteria_.ghost_width();
    for (std::int64_t row = -ghost; row < rows_ + ghost; ++row) {
      unpack(level, row);
      for (std::int64_t pass = 0; pass < std::min(smooth_, (row + ghost) / 2); ++pass) {
        for (const Window& window : windows_) smooth_row(window.rows(pass, 0), width_);
      }
      if (row >= ghost) end = finish(row - ghost, slice, end);
    }
    slice.candidates.assign(kept_.get(), end);
    return slice;
  }

 private:
  // Column 0 of a window is `smooth` cells west of the block, which is where the first pass starts.
  void unpack(std::int64_t level, std::int64_t row) {
    const Components<float*> out{windows_[0].advance(), windows_[1].advance()};
    for (const int c : {0, 1}) {
      std::fill_n(out[c] - 1, width_ + 2, undefined);
      for (const Patch& patch : patches_) {
        if (row < patch.first_row || row >= patch.first_row + patch.rows) continue;
        const std::int64_t cell = (level * patch.rows + row - patch.first_row) * patch.columns;
        encodings_[c].unpack(patch.cells[c] + cell * cell_bytes_[c], patch.columns,
                             out[c] + smooth_ + patch.first_column);
      }
    }
    mark_land(out[0] - lanes, out[1] - lanes, width_ + 2 * lanes, criteria_.zero_is_land);
  }

  Candidate* finish(std::int64_t row, Slice& slice, Candidate* end) {
    const std::int64_t count = round_up(columns_, lanes);
    const RowMetric metric{ax_.data(), geometry_.ay[first_row_ + row],
                           geometry_.cy[first_row_ + row]};
    okubo_weiss_row(windows_[0].rows(smooth_, smooth_), windows_[1].rows(smooth_, smooth_), metric,
                    count, w_.data(), vorticity_.data());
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

  std::span<const Patch> patches_;
  const Components<Encoding>& encodings_;
  const Geometry& geometry_;
  const Criteria& criteria_;
  std::int64_t first_row_;
  std::int64_t rows_;
  std::int64_t columns_;
  std::int64_t smooth_ = criteria_.smooth;
  std::int64_t width_ = round_up(columns_ + 2 * smooth_, lanes);
  std::int64_t words_ = divide_up(columns_, 64);
  Components<std::int64_t> cell_bytes_{encodings_[0].cell_bytes(), encodings_[1].cell_bytes()};
  Components<Window> windows_{Window(smooth_, width_), Window(smooth_, width_)};
  // Undefined past the block's last column, and so W is too.
  std::vector<float> ax_ = std::vector<float>(words_ * 64, undefined);
  std::vector<float> w_ = ax_;
  std::vector<float> vorticity_ = ax_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): left untouched beyond what is used
  std::unique_ptr<Candidate[]> kept_ =
      std::make_unique_for_overwrite<Candidate[]>(rows_ * columns_);
};

}  // namespace

std::vector<Slice> okubo_weiss(std::span<const Patch> patches,
                               const Components<Encoding>& encodings, const bw::Box& bounds,
                               const Geometry& geometry, const Criteria& criteria) {
  Sweep sweep(patches, encodings, bounds, geometry, criteria);
  std::vector<Slice> slices;
  for (std::int64_t level = 0; level < bounds.shape()[depth_axis]; ++level) {
    slices.push_back(sweep.slice(level));
  }
  return slices;
}

}  // namespace census
