#pragma once

#include <cstring>

#include "census/analysis/ghosts.hpp"

namespace census {

// One snapshot of a block, with ghosts as far as the grid goes.
struct Field {
  bw::Box bounds;
  Reader& own;
  std::span<const Patch> ghosts;
  std::int64_t ghost_width = 0;
  // The cells are undefined on land. Any other value, even infinite or 0, is sea.
  bool unpacked = false;
};

// Unpacks rows of a field with their ghosts, one level after another and from south to north.
class Feed {
 public:
  explicit Feed(const Field& field)
      : field_(field), own_(Rect::of(field.bounds)), west_(own_.first_column - field.ghost_width) {}

  void start_level(std::int64_t level) { level_ = level; }

  // Each of `out` starts at the westmost ghost. What lies outside the grid is left as it is.
  void unpack(std::int64_t first_row, std::span<const Components<float*>> out) {
    for (const Patch& patch : field_.ghosts) {
      if (patch.kind == Patch::Kind::beside) copy_ghosts(patch, first_row, out);
    }
    unpack_reach(first_row, out);
    for (const Patch& patch : field_.ghosts) {
      if (patch.kind == Patch::Kind::across_fold) copy_ghosts(patch, first_row, out);
    }
  }

 private:
  void unpack_reach(std::int64_t first_row, std::span<const Components<float*>> out) {
    const Rect rows{first_row, west_, std::ssize(out), own_.columns + 2 * field_.ghost_width};
    const Rect own = reach_.intersect(rows);
    own_rows_.resize(own.rows);
    for (std::int64_t j = 0; j < own.rows; ++j) {
      for (const int c : {0, 1})
        own_rows_[j][c] = out[own.first_row - first_row + j][c] + (reach_.first_column - west_);
    }
    if (field_.own.make_rows(level_, own.first_row, own_rows_)) return;
    for (std::int64_t j = 0; j < own.rows; ++j) unpack_own(own.first_row + j, own_rows_[j]);
  }

  void copy_ghosts(const Patch& patch, std::int64_t first_row,
                   std::span<const Components<float*>> out) const {
    constexpr std::int64_t bytes_ahead = 1024;
    const Rect rect = patch.rect;
    const std::int64_t first = std::max(first_row, rect.first_row);
    const std::int64_t end = std::min(first_row + std::ssize(out), rect.first_row + rect.rows);
    if (first >= end) return;
    const std::size_t row_bytes = rect.columns * sizeof(float);
    const std::int64_t rows_before =
        (level_ - field_.bounds.lower[depth_axis]) * rect.rows + first - rect.first_row;
    const std::int64_t column = rect.first_column - west_;
    for (const int c : {0, 1}) {
      const std::byte* cells = patch.cells[c] + rows_before * row_bytes;
      for (const Components<float*>& row : out.subspan(first - first_row, end - first)) {
        __builtin_prefetch(cells + bytes_ahead);
        copy_row(cells, row_bytes, row[c] + column);
        cells += row_bytes;
      }
    }
  }

  void unpack_own(std::int64_t row, const Components<float*>& out) {
    if (field_.own.make_row(level_, row, out[0], out[1])) return;
    const Components<Plane> planes =
        field_.own.read(level_, {row, reach_.first_column, 1, reach_.columns});
    for (const int c : {0, 1}) std::memcpy(out[c], planes[c].first, reach_.columns * sizeof(float));
  }

  const Field& field_;
  Rect own_;
  Rect reach_ = field_.own.reach(own_);
  std::int64_t west_;
  std::vector<Components<float*>> own_rows_;
  std::int64_t level_ = 0;
};

}  // namespace census
