#include "census/input/model_readers.hpp"

#include <blockwork/grids/seam.hpp>

#include "census/input/cell_velocities.hpp"
#include "census/input/lost_land.hpp"
#include "census/input/model_rows.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

using Metrics = bw::CurvilinearGrid::Metrics;

bw::Box slice_of(const bw::Box& box, std::int64_t snapshot, std::int64_t level) {
  return {{snapshot, level, box.lower[y_axis], box.lower[x_axis]},
          {snapshot + 1, level + 1, box.upper[y_axis], box.upper[x_axis]}};
}

// The velocities of a rectangle, in rows of whole vectors.
class Canvas {
 public:
  void resize(const Rect& rect) {
    stride_ = round_up(rect.columns, lanes);
    for (std::vector<float>& values : values_) {
      values.resize(std::max<std::size_t>(values.size(), rect.rows * stride_));
    }
  }
  std::int64_t stride() const { return stride_; }
  float* row(int component, std::int64_t index) { return &values_[component][index * stride_]; }
  Components<Plane> planes() {
    const auto plane = [&](int c) {
      return Plane{reinterpret_cast<std::byte*>(row(c, 0)), stride_ * std::int64_t{sizeof(float)}};
    };
    return {plane(0), plane(1)};
  }

 private:
  std::int64_t stride_ = 0;
  Components<std::vector<float>> values_;
};

// Applies --mask, if it was given.
class Mask {
 public:
  explicit Mask(const ModelGrid& model) : model_(model) {
    if (model.mask) rows_.emplace(model, *model.mask);
  }
  void select(const bw::Box& cells) {
    if (!rows_ || !model_.mask) return;
    const std::int64_t level = model_.mask->shape()[depth_axis] > 1 ? cells.lower[depth_axis] : 0;
    rows_->select(slice_of(cells, 0, level));
  }
  void apply(std::int64_t row, const Rect& rect, float* cells) {
    if (!rows_) return;
    values_.resize(rect.columns);
    rows_->unpack(row, rect.first_column, rect.columns, values_.data());
    mark(values_.data(), rect.columns, cells);
  }

 private:
  BW_KERNEL static void mark(const double* mask, std::int64_t count, float* __restrict cells) {
    for (std::int64_t i = 0; i < count; ++i) cells[i] = mask[i] >= 0.01 ? cells[i] : undefined;
  }

  const ModelGrid& model_;
  std::optional<ModelRows> rows_;
  std::vector<double> values_;
};

BW_KERNEL void mark_unusable(const std::uint8_t* usable, std::int64_t count,
                             float* __restrict cells) {
  for (std::int64_t i = 0; i < count; ++i) cells[i] = usable[i] != 0 ? cells[i] : undefined;
}

class VelocityReader : public Reader {
 public:
  VelocityReader(const ModelGrid& model, const bw::Box& box, std::int64_t snapshot)
      : model_(model), box_(box), snapshot_(snapshot) {
    if (model.axes.curvilinear) metrics_ = model.axes.curvilinear->metrics(box);
  }

  bool make_row(std::int64_t level, std::int64_t row, float* u, float* v) override {
    const Rect own = Rect::of(box_);
    if (level != level_ || !unpacked_.has_row(row) || unpacked_.columns != own.columns) {
      const Rect rest{row, own.first_column, own.first_row + own.rows - row, own.columns};
      unpack(level, rest.first_rows(rows_at_once));
    }
    convert(row, u, v);
    return true;
  }

  void expect_row(std::int64_t row, PrefetchQueue& queue) const override {
    u_rows_.expect(row + rows_at_once, queue);
    v_rows_.expect(row + rows_at_once + 1, queue);
  }

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    canvas_.resize(rect);
    const std::int64_t band_rows =
        std::max<std::int64_t>(cells_at_once / rect.columns, rows_at_once);
    for (std::int64_t j = 0; j < rect.rows; ++j) {
      const Rect rest{rect.first_row + j, rect.first_column, rect.rows - j, rect.columns};
      if (j % band_rows == 0) unpack(level, rest.first_rows(band_rows));
      if (turned_ && rect.columns <= 2 * lanes) prefetch_turn(j % band_rows + 2 * rows_at_once);
      convert(rest.first_row, canvas_.row(0, j), canvas_.row(1, j));
    }
    return canvas_.planes();
  }

  void look_for_lost_land(Extremes& extremes) const override { watch_.check(extremes); }

 private:
  // Faces are unpacked in bands that stay in the nearest cache.
  static constexpr std::int64_t rows_at_once = 4;
  static constexpr std::int64_t cells_at_once = 2048;

  void unpack(std::int64_t level, const Rect& rect) {
    if (std::exchange(level_, level) != level) {
      const bw::Box slice = slice_of(box_, snapshot_, level);
      u_rows_.select(model_.cells_read(0, slice));
      v_rows_.select(model_.cells_read(1, slice));
      mask_.select(slice);
    }
    unpacked_ = rect;
    const auto [row, west, rows, columns] = rect;
    const std::int64_t extra = staggered_ ? 1 : 0;
    for (std::vector<float>* faces : {&u_, &v_}) {
      faces->resize(std::max<std::size_t>(faces->size(), (rows + 1) * (columns + 1) + lanes));
    }
    u_rows_.unpack({row, west + shift_, rows, columns + extra}, u_.data());
    v_rows_.unpack({row + shift_, west, rows + extra, columns}, v_.data());
    watch_.note(0, level, u_.data(), rows * (columns + extra));
    watch_.note(1, level, v_.data(), (rows + extra) * columns);
    stored_.u = u_.data();
    stored_.v = v_.data();
    if (!turned_) return;
    stored_.turn = metrics_at(row, west).turn;
    stored_.turn_stride = metrics_->row_bytes / std::int64_t{sizeof(float)};
  }

  void convert(std::int64_t row, float* u, float* v) {
    const Rect rect{row, unpacked_.first_column, 1, unpacked_.columns};
    cell_velocities(stored_, row - unpacked_.first_row, rect.columns, u, v);
    mask_.apply(row, rect, u);
    if (metrics_ && !turned_)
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

  Metrics metrics_at(std::int64_t row, std::int64_t column) const {
    return metrics_->at(row - box_.lower[y_axis], column - box_.lower[x_axis]);
  }

  float sign_along(const Coordinate& axis) const {
    const bool falls = axis.values.back() < axis.values.front();
    return falls && model_.is_along_grid() ? -1 : 1;
  }

  // A cell is land if one of its faces lies outside the array, though not if the face is merely
  // missing. That affects only the outermost cells, and those in and beside a hole.
  void mark_cells_that_lack_a_face(const Rect& rect, float* cells) const {
    if (lacks_face(model_.axes.y, rect.first_row, v_faces_, 0)) {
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

  std::vector<std::int64_t> find_columns_that_lack_a_face() const {
    std::vector<std::int64_t> columns;
    for (std::int64_t i = box_.lower[x_axis]; staggered_ && i < box_.upper[x_axis]; ++i) {
      if (lacks_face(model_.axes.x, i, u_faces_, period_)) columns.push_back(i);
    }
    return columns;
  }

  const ModelGrid& model_;
  bw::Box box_;
  std::int64_t snapshot_;
  std::int64_t level_ = -1;
  std::optional<Metrics> metrics_;
  bool staggered_ = model_.stagger != bw::Stagger::none;
  bool turned_ = model_.axes.curvilinear && model_.is_along_grid();
  std::int64_t shift_ = bw::first_face(model_.stagger);
  std::int64_t period_ = model_.axes.periodic() ? std::ssize(model_.axes.x.values) : 0;
  std::int64_t u_faces_ = model_.fields[0].values.shape()[x_axis];
  std::int64_t v_faces_ = model_.fields[1].values.shape()[y_axis];
  std::vector<std::int64_t> columns_that_lack_a_face_ = find_columns_that_lack_a_face();
  StoredVelocities stored_{.is_staggered = staggered_,
                           .scales = {model_.fields[0].scale, model_.fields[1].scale},
                           .signs = {sign_along(model_.axes.x), sign_along(model_.axes.y)},
                           .zero_is_land = model_.zero_is_land};
  ModelRows u_rows_{model_, model_.fields[0].values};
  ModelRows v_rows_{model_, model_.fields[1].values};
  Mask mask_{model_};
  LostLandWatch watch_{model_, box_, snapshot_};
  Rect unpacked_;  // the cells whose faces are in these two
  std::vector<float> u_;
  std::vector<float> v_;
  Canvas canvas_;
};

// Gravity over the Coriolis parameter. Within 5 degrees of the equator the balance does not hold.
float geostrophic_factor(double sin_latitude) {
  if (std::abs(sin_latitude) < 0.0871) return undefined;
  return static_cast<float>(9.81 / (1.45842e-4 * sin_latitude));
}

class GeostrophicReader : public Reader {
 public:
  GeostrophicReader(const ModelGrid& model, const Geometry& geometry, const bw::Box& box,
                    std::int64_t snapshot)
      : model_(model), geometry_(geometry), box_(box), snapshot_(snapshot) {}

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    const bw::Array<float> height = read_heights(
        level, {rect.first_row - 1, rect.first_column - 1, rect.rows + 2, rect.columns + 2});
    const std::optional<bw::CurvilinearGrid>& grid = model_.axes.curvilinear;
    const auto [dx, dy] = grid ? grid->gradient(height) : rectilinear_gradient(height, rect);
    const auto positions = grid ? grid->positions(rect.box()) : bw::Array<bw::Position>();
    canvas_.resize(rect);
    for (std::int64_t row = 0; row < rect.rows; ++row) {
      const std::int64_t j = rect.first_row + row;
      const float of_row = geostrophic_factor(bw::sin_degrees(model_.axes.y.values[j]));
      for (std::int64_t column = 0; column < rect.columns; ++column) {
        const std::int64_t i = rect.first_column + column;
        const float factor = grid ? geostrophic_factor(positions(j, i)[2]) : of_row;
        canvas_.row(0, row)[column] = std::isnan(height(j, i)) ? undefined : -(factor * dy(j, i));
        canvas_.row(1, row)[column] = factor * dx(j, i);
      }
    }
    return canvas_.planes();
  }

  void look_for_lost_land(Extremes& extremes) const override { watch_.check(extremes); }

 private:
  // In metres, and undefined on land and outside the grid.
  bw::Array<float> read_heights(std::int64_t level, const Rect& rect) {
    bw::Array<float> height(rect.box());
    const bw::Box slice = model_.cells_read(0, slice_of(box_, snapshot_, level));
    rows_.select(slice);
    mask_.select(slice);
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      rows_.unpack(j, rect.first_column, rect.columns, &height(j, rect.first_column));
      watch_.note(0, level, &height(j, rect.first_column), rect.columns);
      mask_.apply(j, rect, &height(j, rect.first_column));
    }
    const float scale = model_.fields[0].scale;
    for (float& value : height.values()) {
      value *= scale;
      value = is_sea(value, value, model_.zero_is_land) ? value : undefined;
    }
    if (model_.axes.curvilinear) mark_unusable_cells(*model_.axes.curvilinear, rect, height);
    return height;
  }

  static void mark_unusable_cells(const bw::CurvilinearGrid& grid, const Rect& rect,
                                  bw::Array<float>& height) {
    const std::int64_t south = std::max<std::int64_t>(rect.first_row, 0);
    const std::int64_t north = std::min(rect.first_row + rect.rows, grid.rows());
    const auto mark = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
      const Metrics metrics = grid.metrics({{south, inside}, {north, inside + count}});
      for (std::int64_t j = south; j < north; ++j) {
        mark_unusable(metrics.at(j - south, 0).usable, count, &height(j, column));
      }
    };
    bw::for_each_stretch(rect.first_column, rect.first_column + rect.columns, grid.columns(),
                         grid.periodic(), mark);
  }

  std::array<bw::Array<float>, 2> rectilinear_gradient(const bw::Array<float>& height,
                                                       const Rect& rect) const {
    std::array slope{bw::Array<float>(rect.box()), bw::Array<float>(rect.box())};
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      for (std::int64_t i = rect.first_column; i < rect.first_column + rect.columns; ++i) {
        slope[0](j, i) =
            ((height(j, i + 1) - height(j, i - 1)) * geometry_.ax[i]) * geometry_.cy[j];
        slope[1](j, i) = (height(j + 1, i) - height(j - 1, i)) * geometry_.ay[j];
      }
    }
    return slope;
  }

  const ModelGrid& model_;
  const Geometry& geometry_;
  bw::Box box_;
  std::int64_t snapshot_;
  ModelRows rows_{model_, model_.fields[0].values};
  Mask mask_{model_};
  LostLandWatch watch_{model_, box_, snapshot_};
  Canvas canvas_;
};

}  // namespace

std::unique_ptr<Reader> make_velocity_reader(const ModelGrid& model, const bw::Box& box,
                                             std::int64_t snapshot) {
  return std::make_unique<VelocityReader>(model, box, snapshot);
}

std::unique_ptr<Reader> make_geostrophic_reader(const ModelGrid& model, const Geometry& geometry,
                                                const bw::Box& box, std::int64_t snapshot) {
  return std::make_unique<GeostrophicReader>(model, geometry, box, snapshot);
}

}  // namespace census
