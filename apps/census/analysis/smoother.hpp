#pragma once

#include "census/analysis/feed.hpp"
#include "census/analysis/line_buffer.hpp"
#include "census/analysis/tears.hpp"

namespace census {

// Goes through a level of a field from south to north. Each step unpacks a few rows and advances
// every smoothing pass by that many, so the rows in use always fit in the processor's cache.
class Smoother {
 public:
  // It smooths `lead` rows beyond the one that it visits.
  Smoother(const Field& field, const Geometry& geometry, std::int64_t passes, std::int64_t lead,
           bool zero_is_land);

  // Calls `visit(row, u, v)` for each of the block's rows that may have sea, counting from 0. `u`
  // and `v` each hold three smoothed rows, of which the northern one is `row` + `lead`.
  void sweep(std::int64_t level, const auto& visit) {
    feed_.start_level(level);
    lines_.restart();
    if (tears_) tears_->smooth(level - field_.bounds.lower[depth_axis], passes_, land_);
    for (first_ = -reach_; first_ < own_.rows + reach_; first_ += step_rows) {
      unpack();
      smooth();
      for (int i = 0; i < step_rows; ++i) {
        const std::int64_t row = first_ + i - reach_;
        if (row < 0 || row >= own_.rows || !lines_.has_sea(i - reach_)) continue;
        visit(row, lines_.smoothed(i, 0, field_.ghost_width),
              lines_.smoothed(i, 1, field_.ghost_width));
      }
    }
  }

 private:
  void unpack();
  void smooth();

  const Field& field_;
  Rect own_ = Rect::of(field_.bounds);
  // Only these rows may have values. Those outside `whole_rows_` may also lack some.
  Rect rows_with_values_;
  Rect whole_rows_ = rows_with_values_;
  std::optional<Tears> tears_;
  std::int64_t passes_;
  std::int64_t reach_;
  Land land_;
  Feed feed_{field_};
  LineBuffer lines_{passes_, own_.columns + 2 * field_.ghost_width, field_.ghost_width};
  std::int64_t first_ = 0;  // the first row of the step, counted from the block's own first
};

}  // namespace census
