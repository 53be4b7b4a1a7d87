#include <blockwork/grids/staggering.hpp>

#include "census/input/cell_velocities.hpp"
#include "census/input/converting_reader.hpp"
#include "census/input/model_readers.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

class VelocityReader : public ConvertingReader {
 public:
  VelocityReader(const ModelGrid& model, const bw::Box& box, std::int64_t snapshot)
      : ConvertingReader(model, box, snapshot) {
    for (std::int64_t i = box.lower[x_axis]; staggered_ && i < box.upper[x_axis]; ++i) {
      if (lacks_face(model.axes.x, i, u_faces_, period_)) columns_that_lack_a_face_.push_back(i);
    }
  }

  void expect_row(std::int64_t row, PrefetchQueue& queue) const override {
    u_rows_.expect(row + rows_at_once, queue);
    v_rows_.expect(row + rows_at_once + 1, queue);
  }

 private:
  void select(const bw::Box& slice) override {
    u_rows_.select(model().cells_read(0, slice));
    v_rows_.select(model().cells_read(1, slice));
  }

  void unpack() override {
    const auto [row, west, rows, columns] = in_hand();
    const std::int64_t extra = staggered_ ? 1 : 0;
    for (std::vector<float>* faces : {&u_, &v_}) {
      faces->resize(std::max<std::size_t>(faces->size(), (rows + 1) * (columns + 1) + lanes));
    }
    u_rows_.unpack({row, west + shift_, rows, columns + extra}, u_.data());
    v_rows_.unpack({row + shift_, west, rows + extra, columns}, v_.data());
    note_stored(0, u_.data(), rows * (columns + extra));
    note_stored(1, v_.data(), (rows + extra) * columns);
    stored_.u = u_.data();
    stored_.v = v_.data();
    if (!turned_) return;
    stored_.turn = metrics_at(row, west).turn;
    stored_.turn_stride = metrics_at(row, west).row_bytes / std::int64_t{sizeof(float)};
  }

  void convert(std::int64_t row, float* u, float* v) override {
    const Rect rect{row, in_hand().first_column, 1, in_hand().columns};
    if (turned_ && rect.columns <= 2 * lanes)
      prefetch_turn(row - in_hand().first_row + rows_at_once);
    cell_velocities(stored_, row - in_hand().first_row, rect.columns, u, v);
    apply_mask(row, rect, u);
    if (model().axes.curvilinear && !turned_)
      mark_unusable(metrics_at(row, rect.first_column).usable, rect.columns, u);
    if (staggered_) mark_cells_that_lack_a_face(rect, u);
  }

  // Prefetches the rotation of a row. This is for reading a block's side, since elsewhere the
  // smoothing prefetches it.
  [[gnu::always_inline]] void prefetch_turn(std::int64_t row) const {
    for (const float* plane : stored_.turn) {
      __builtin_prefetch(plane + row * stored_.turn_stride);
      __builtin_prefetch(plane + row * stored_.turn_stride + lanes - 1);
    }
  }

  float sign_along(const Coordinate& axis) const {
    const bool falls = axis.values.back() < axis.values.front();
    return falls && model().is_along_grid() ? -1 : 1;
  }

  // A cell is land if one of its faces lies outside the array, though not if the face is merely
  // missing. That affects only the outermost cells, and those in and beside a hole.
  void mark_cells_that_lack_a_face(const Rect& rect, float* cells) const {
    if (lacks_face(model().axes.y, rect.first_row, v_faces_, 0)) {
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
  ModelRows u_rows_{model(), model().fields[0].values};
  ModelRows v_rows_{model(), model().fields[1].values};
  std::vector<float> u_;  // the faces of the band
  std::vector<float> v_;
};

}  // namespace

std::unique_ptr<Reader> make_velocity_reader(const ModelGrid& model, const bw::Box& box,
                                             std::int64_t snapshot) {
  return std::make_unique<VelocityReader>(model, box, snapshot);
}

}  // namespace census
