#pragma once

#include "census/input/model_rows.hpp"

namespace census {

// Reads one level of one snapshot again, as the files have it, for the checks that a level's range
// cannot settle. A rectangle may reach outside the grid, where its values are undefined.
class StoredLevel {
 public:
  StoredLevel(const ModelGrid& grid, std::int64_t time, std::int64_t depth)
      : model(grid), snapshot(time), level(depth) {}

  // Calls `visit` for the bands of a rectangle, which are small enough to stay in the cache, until
  // it returns true. Returns whether it did.
  static bool any_band(const Rect& rect, const auto& visit) {
    constexpr std::int64_t cells_at_once = 1 << 14;
    const std::int64_t step = divide_up(cells_at_once, rect.columns);
    for (std::int64_t j = 0; j < rect.rows; j += step) {
      if (visit(Rect{rect.first_row + j, rect.first_column, std::min(step, rect.rows - j),
                     rect.columns})) {
        return true;
      }
    }
    return false;
  }

  bw::Box box_of(const Rect& rect) const { return box_of(rect, snapshot, level); }

  // In the field's own units.
  bw::Array<float> values(std::size_t field, const Rect& rect) const {
    return read<float>(model.fields[field].values, box_of(rect));
  }

  // Whether the mask describes this level, and not only the surface.
  bool has_own_mask() const {
    return model.mask && (level == 0 || model.mask->shape()[depth_axis] > 1);
  }

  // Without a mask, all is sea.
  bw::Array<double> mask(const Rect& rect) const {
    if (!model.mask) return bw::Array<double>(rect.box(), 1);
    return read<double>(*model.mask, box_of(rect, 0, has_own_mask() ? level : 0));
  }

  // The mask, in which a cell without a position is land too.
  bw::Array<double> sea(const Rect& rect) const {
    bw::Array<double> cells = mask(rect);
    if (!model.axes.curvilinear) return cells;
    const bw::Array<bw::Position> positions = model.axes.curvilinear->positions(rect.box());
    for (std::int64_t at = 0; at < rect.cells(); ++at) {
      if (std::isnan(positions.values()[at][0])) cells.values()[at] = 0;
    }
    return cells;
  }

  const ModelGrid& model;
  const std::int64_t snapshot;
  const std::int64_t level;

 private:
  static bw::Box box_of(const Rect& rect, std::int64_t time, std::int64_t depth) {
    return {{time, depth, rect.first_row, rect.first_column},
            {time + 1, depth + 1, rect.first_row + rect.rows, rect.first_column + rect.columns}};
  }

  template <class T>
  bw::Array<T> read(const bw::Variable& variable, const bw::Box& box) const {
    const Rect rect = Rect::of(box);
    ModelRows rows(model, variable);
    rows.select(box);
    bw::Array<T> cells(rect.box());
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j)
      rows.unpack(j, rect.first_column, rect.columns, &cells(j, rect.first_column));
    return cells;
  }
};

}  // namespace census
