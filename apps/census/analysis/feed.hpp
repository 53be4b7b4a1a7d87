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
    for_each_patch(rows, [&](const Rect& rect, int c, const std::byte* cells) {
      const std::size_t row_bytes = rect.columns * sizeof(float);
      for (const Components<float*>& row : out.subspan(rect.first_row - first_row, rect.rows)) {
        copy_row(cells, row_bytes, row[c] + (rect.first_column - west_));
        cells += row_bytes;
      }
    });
    const Rect own = reach_.intersect(rows);
    own_rows_.resize(own.rows);
    for (std::int64_t j = 0; j < own.rows; ++j) {
      for (const int c : {0, 1})
        own_rows_[j][c] = out[own.first_row - first_row + j][c] + (reach_.first_column - west_);
    }
    if (field_.own.make_rows(level_, own.first_row, own_rows_)) return;
    for (std::int64_t j = 0; j < own.rows; ++j) unpack_own(own.first_row + j, own_rows_[j]);
  }

  // Adds the memory that unpack() will read for these rows.
  void expect(std::int64_t first_row, std::int64_t rows, PrefetchQueue& queue) const {
    for_each_patch({.first_row = first_row, .rows = rows},
                   [&](const Rect& rect, int /*component*/, const std::byte* cells) {
                     queue.add(cells, rect.cells() * std::int64_t{sizeof(float)});
                   });
    for (std::int64_t j = 0; j < rows; ++j) field_.own.expect_row(first_row + j, queue);
  }

 private:
  // Calls `visit(rect, component, cells)` for the part of each patch that lies in the rows of
  // `rows`.
  void for_each_patch(const Rect& rows, const auto& visit) const {
    for (std::size_t i = 0; i < field_.ghosts.size(); ++i) {
      const Rect& all = field_.ghosts[i].rect;
      const std::int64_t first = std::max(rows.first_row, all.first_row);
      const std::int64_t end = std::min(rows.first_row + rows.rows, all.first_row + all.rows);
      if (first >= end) continue;
      for (const int c : {0, 1}) {
        visit(Rect{first, all.first_column, end - first, all.columns}, c,
              ghosts_[i][c].floats + (first - all.first_row) * all.columns * sizeof(float));
      }
    }
  }

  void unpack_own(std::int64_t row, const Components<float*>& out) {
    if (field_.own.make_row(level_, row, out[0], out[1])) return;
    const Components<Plane> planes =
        field_.own.read(level_, {row, reach_.first_column, 1, reach_.columns});
    for (const int c : {0, 1}) field_.encodings[c].unpack(planes[c].first, reach_.columns, out[c]);
  }

  // One level of a patch.
  struct Ghosts {
    const std::byte* floats = nullptr;
    std::vector<float> buffer;
  };

  const Field& field_;
  Rect own_;
  Rect reach_ = field_.own.reach(own_);
  std::int64_t west_;
  Components<std::int64_t> cell_bytes_{field_.encodings[0].cell_bytes(),
                                       field_.encodings[1].cell_bytes()};
  std::vector<Components<Ghosts>> ghosts_{field_.ghosts.size()};
  std::vector<Components<float*>> own_rows_;
  std::int64_t level_ = 0;
};

}  // namespace census
