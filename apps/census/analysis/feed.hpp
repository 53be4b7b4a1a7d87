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
    if (!reach_.has_row(row)) return;
    const std::int64_t skipped = reach_.first_column - west_;
    if (field_.own.make_row(level_, row, out[0] + skipped, out[1] + skipped)) return;
    const Components<Plane> planes =
        field_.own.read(level_, {row, reach_.first_column, 1, reach_.columns});
    for (const int c : {0, 1})
      field_.encodings[c].unpack(planes[c].first, reach_.columns, out[c] + skipped);
  }

  void expect(std::int64_t row, PrefetchQueue& queue) const { field_.own.expect_row(row, queue); }

 private:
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
  std::int64_t level_ = 0;
};

}  // namespace census
