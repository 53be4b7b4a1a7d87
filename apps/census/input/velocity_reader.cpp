#include <blockwork/grids/staggering.hpp>

#include "census/input/cell_velocities.hpp"
#include "census/input/converting_reader.hpp"
#include "census/input/model_readers.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// For velocities that are stored as the census takes them.
class PlainReader : public ConvertingReader {
 public:
  PlainReader(const ModelGrid& model, const ReaderBox& box) : ConvertingReader(model, box) {}

 private:
  void convert(const Rect& row, bool /*follows*/, float* u, float* v) override {
    rows_of(0).unpack(row.first_row, row.first_column, row.columns, u);
    rows_of(1).unpack(row.first_row, row.first_column, row.columns, v);
  }
};

class VelocityReader : public ConvertingReader {
 public:
  VelocityReader(const ModelGrid& model, const ReaderBox& box)
      : ConvertingReader(model, box), faces_(box.reach.shape()[x_axis]) {
    if (turned_)
      stored_.turn_row_bytes = metrics_at(box.own.lower[y_axis], box.own.lower[x_axis]).row_bytes;
    if (is_joined(bw::TileSide::west, bw::TileSide::east)) return;
    for (std::int64_t i = box.reach.lower[x_axis]; staggered_ && i < box.reach.upper[x_axis]; ++i) {
      if (lacks_face(model.axes.x, i, u_faces_, period_)) columns_that_lack_a_face_.push_back(i);
    }
  }

 private:
  void convert(const Rect& rect, bool follows, float* u, float* v) override {
    const auto [row, west, rows, columns] = rect;
    auto& [us, south, north] = faces_.rows;
    rows_of(0).unpack(row, west + shift_, columns + (staggered_ ? 1 : 0), us);
    if (staggered_ && tile()) put_beyond_ends({row, west + shift_, 1, columns + 1}, us);
    if (staggered_ && follows) {
      std::swap(south, north);
    } else {
      unpack_v({row + shift_, west, 1, columns}, south);
    }
    if (staggered_) unpack_v({row + shift_ + 1, west, 1, columns}, north);
    stored_.u = us;
    stored_.v = {south, north};
    if (turned_) stored_.turn = metrics_at(row, west).turn;
    cell_velocities(stored_, columns, u, v);
    apply_mask(rect, u);
    if (model().axes.curvilinear && !turned_)
      mark_unusable(metrics_at(row, west).usable, columns, u);
    if (staggered_) mark_cells_that_lack_a_face(rect, u);
  }

  void unpack_v(const Rect& row, float* out) {
    if (tile() && !tile()->has_row(row.first_row)) return put_row_beyond(row, out);
    rows_of(1).unpack(row.first_row, row.first_column, row.columns, out);
  }

  // On tiles, a cell lacks a face only at an open side.
  bool is_joined(bw::TileSide if_after, bw::TileSide if_before) const {
    const bw::detail::TileMap* const map = model().axes.tile_map();
    return map != nullptr && map->join_at(map->tile_of(tile().value().first_row),
                                          shift_ < 0 ? if_after : if_before) != nullptr;
  }

  bool row_lacks_face(std::int64_t row) const {
    if (!tile()) return lacks_face(model().axes.y, row, v_faces_, 0);
    return !tile()->has_row(shift_ < 0 ? row - 1 : row + 1) &&
           !is_joined(bw::TileSide::south, bw::TileSide::north);
  }

  float sign_along(const Coordinate& axis) const {
    const bool falls = axis.values.back() < axis.values.front();
    return falls && model().is_along_grid() ? -1 : 1;
  }

  // A cell is land if one of its faces lies outside the array, though not if the face is merely
  // missing. That affects only the outermost cells, and those in and beside a hole.
  void mark_cells_that_lack_a_face(const Rect& rect, float* cells) const {
    if (row_lacks_face(rect.first_row)) {
      std::fill_n(cells, rect.columns, undefined);
    }
    for (const std::int64_t column : columns_that_lack_a_face_) {
      const std::int64_t i = column - rect.first_column;
      if (i >= 0 && i < rect.columns) cells[i] = undefined;
    }
  }

  bool lacks_face(const Coordinate& axis, std::int64_t cell, std::int64_t faces,
                  std::int64_t period) const {
    const std::int64_t before = axis.place_of(cell + shift_ < 0 ? period - 1 : cell + shift_);
    const std::int64_t after = axis.place_of(cell + shift_ + 1 == period ? 0 : cell + shift_ + 1);
    return before < 0 || before >= faces || after < 0 || after >= faces;
  }

  bool staggered_ = model().stagger != bw::Stagger::none;
  bool turned_ = model().axes.curvilinear && model().is_along_grid();
  std::int64_t shift_ = bw::first_face(model().stagger);
  std::int64_t period_ = model().axes.periodic() ? std::ssize(model().axes.x.values) : 0;
  std::int64_t u_faces_ = model().fields[0].values.shape()[x_axis];
  std::int64_t v_faces_ = model().fields[1].values.shape()[y_axis];
  std::vector<std::int64_t> columns_that_lack_a_face_;
  StoredVelocities stored_{.is_staggered = staggered_,
                           .scales = {model().fields[0].scale, model().fields[1].scale},
                           .signs = {sign_along(model().axes.x), sign_along(model().axes.y)},
                           .zero_is_land = model().zero_is_land};
  ScratchRows<3> faces_;
};

}  // namespace

std::unique_ptr<Reader> make_velocity_reader(const ModelGrid& model, const ReaderBox& box) {
  if (model.is_plain) return std::make_unique<PlainReader>(model, box);
  return std::make_unique<VelocityReader>(model, box);
}

}  // namespace census
