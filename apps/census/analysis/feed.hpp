#pragma once

#include <cstring>

#include "census/analysis/ghosts.hpp"

namespace census {

// One snapshot of a block, with ghosts as far as the grid goes.
struct Field {
  bw::Box bounds;
  Reader& own;
  std::span<const Patch> ghosts;
  const Components<Encoding>& encodings;
  std::int64_t ghost_width = 0;
  // The cells are plain floats, undefined on land. Any other value, even infinite or 0, is sea.
  bool unpacked = false;
};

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
        if (field_.encodings[c] == Encoding{}) continue;
        ghosts.buffer.resize(patch.rect.cells());
        field_.encodings[c].unpack(ghosts.floats, patch.rect.cells(), ghosts.buffer.data());
        ghosts.floats = reinterpret_cast<const std::byte*>(ghosts.buffer.data());
      }
    }
  }

  // Each of `out` starts at the westmost ghost. What lies outside the grid is left as it is.
  void unpack(std::int64_t first_row, std::span<const Components<float*>> out) {
    const Rect rows{first_row, west_, std::ssize(out), own_.columns + 2 * field_.ghost_width};
    for (std::size_t i = 0; i < ghosts_.size(); ++i) {
      const Rect& rect = field_.ghosts[i].rect;
      const std::int64_t row_bytes = rect.columns * std::int64_t{sizeof(float)};
      const std::int64_t end = std::min(first_row + rows.rows, rect.first_row + rect.rows);
      for (std::int64_t row = std::max(first_row, rect.first_row); row < end; ++row) {
        for (const int c : {0, 1}) {
          const std::byte* const cells = ghosts_[i][c].floats + (row - rect.first_row) * row_bytes;
          __builtin_prefetch(cells + 2 * rows.rows * row_bytes, 0, 2);
          std::memcpy(out[row - first_row][c] + (rect.first_column - west_), cells, row_bytes);
        }
      }
    }
    const Rect own = own_.intersect(rows);
    made_.clear();
    for (std::int64_t row = own.first_row; row < own.first_row + own.rows; ++row) {
      const auto [u, v] = out[row - first_row];
      made_.push_back({u + field_.ghost_width, v + field_.ghost_width});
    }
    if (field_.own.make_rows(level_, own.first_row, made_)) return;
    for (std::int64_t j = 0; j < rows.rows; ++j) unpack_own(first_row + j, out[j]);
  }

  void unpack_own(std::int64_t row, Components<float*> out) {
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
  std::vector<Components<float*>> made_;
  std::int64_t level_ = 0;
  std::vector<Band> bands_;
  Rect rows_in_hand_;
};

}  // namespace census
