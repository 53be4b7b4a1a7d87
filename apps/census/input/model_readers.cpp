#include "census/input/model_readers.hpp"

#include <blockwork/grids/seam.hpp>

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
  CENSUS_KERNEL static void mark(const double* mask, std::int64_t count, float* __restrict cells) {
    for (std::int64_t i = 0; i < count; ++i) cells[i] = mask[i] >= 0.01 ? cells[i] : undefined;
  }

  const ModelGrid& model_;
  std::optional<ModelRows> rows_;
  std::vector<double> values_;
};

// What one row of cells is made from. Without a stagger, `u` and `north` are the cells' own.
struct StoredRow {
  const float* u;
  const float* south;
  const float* north;
  Components<float> scales;
  Components<float> signs;  // -1 for a component along a 1-D axis that falls
  bool zero_is_land;
};

template <bool Staggered, bool Turned>
CENSUS_KERNEL void velocity_row(const StoredRow& stored, const Metrics& metrics, std::int64_t count,
                                float* __restrict east, float* __restrict north) {
  const StoredRow in = stored;
  const std::array<const float*, 4> t = metrics.turn;
  const float land_speed = in.zero_is_land ? 0 : undefined;  // no speed equals `undefined`
#pragma GCC ivdep
  for (std::int64_t i = 0; i < (count & -lanes); ++i) {
    float u = in.u[i] * in.scales[0];
    float v = in.north[i] * in.scales[1];
    if constexpr (Staggered) {
      const std::array<float, 2> cell =
          bw::cell_velocity(u, in.u[i + 1] * in.scales[0], in.south[i] * in.scales[1], v);
      u = cell[0];
      v = cell[1];
    }
    u = std::abs(u) + std::abs(v) == land_speed ? undefined : u;
    east[i] = Turned ? t[0][i] * u + t[1][i] * v : u * in.signs[0];
    north[i] = Turned ? t[2][i] * u + t[3][i] * v : v * in.signs[1];
  }
}

CENSUS_KERNEL void mark_unusable(const std::uint8_t* usable, std::int64_t count,
                                 float* __restrict cells) {
  for (std::int64_t i = 0; i < count; ++i) cells[i] = usable[i] != 0 ? cells[i] : undefined;
}

class VelocityReader : public Reader {
 public:
  VelocityReader(const ModelGrid& model, const bw::Box& box, std::int64_t snapshot)
      : model_(model), box_(box), snapshot_(snapshot) {
    if (model.axes.curvilinear) metrics_ = model.axes.curvilinear->metrics(box);
    for (std::vector<float>* row : {&u_, &south_, &north_}) {
      row->resize(round_up(box.shape()[x_axis], lanes) + 1);
    }
  }

  // The census takes a few rows at a time, and finds these in the nearest cache.
  Rect band(std::int64_t /*level*/, const Rect& rest) override { return rest.first_rows(8); }

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    if (std::exchange(level_, level) != level) {
      const bw::Box slice = slice_of(box_, snapshot_, level);
      u_rows_.select(model_.cells_read(0, slice));
      v_rows_.select(model_.cells_read(1, slice));
      mask_.select(slice);
    }
    canvas_.resize(rect);
    if (staggered_) {
      v_rows_.unpack(rect.first_row + shift_, rect.first_column, rect.columns, north_.data());
    }
    for (std::int64_t j = 0; j < rect.rows; ++j) read_row(rect, j);
    if (staggered_) mark_cells_that_lack_a_face(rect);
    return canvas_.planes();
  }

 private:
  void read_row(const Rect& rect, std::int64_t index) {
    const std::int64_t row = rect.first_row + index;
    const std::int64_t extra = staggered_ ? 1 : 0;
    south_.swap(north_);
    u_rows_.unpack(row, rect.first_column + shift_, rect.columns + extra, u_.data());
    v_rows_.unpack(row + shift_ + extra, rect.first_column, rect.columns, north_.data());
    stored_.u = u_.data();
    stored_.south = south_.data();
    stored_.north = north_.data();
    const Metrics metrics =
        metrics_ ? metrics_->at(row - box_.lower[y_axis], rect.first_column - box_.lower[x_axis])
                 : Metrics{};
    float* east = canvas_.row(0, index);
    kernel_(stored_, metrics, canvas_.stride(), east, canvas_.row(1, index));
    mask_.apply(row, rect, east);
    if (metrics_ && !turned_) mark_unusable(metrics.usable, rect.columns, east);
  }

  float sign_along(const Coordinate& axis) const {
    const bool falls = axis.values.back() < axis.values.front();
    return falls && model_.components == Orientation::grid ? -1 : 1;
  }

  // A face outside its array makes land, unlike a missing one. Only the outermost cells have any.
  void mark_cells_that_lack_a_face(const Rect& rect) {
    const auto lacks_face = [&](std::int64_t cell, std::int64_t faces, std::int64_t period) {
      return std::ranges::any_of(std::array{cell + shift_, cell + shift_ + 1}, [&](auto face) {
        if (period > 0) face = (face + period) % period;
        return face < 0 || face >= faces;
      });
    };
    const bw::Coords cells = model_.axes.shape();
    for (const std::int64_t j : {std::int64_t{0}, cells[y_axis] - 1}) {
      if (rect.has_row(j) && lacks_face(j, model_.fields[1].values.shape()[y_axis], 0)) {
        std::fill_n(canvas_.row(0, j - rect.first_row), rect.columns, undefined);
      }
    }
    const std::int64_t period = model_.axes.periodic() ? cells[x_axis] : 0;
    for (const std::int64_t i : {std::int64_t{0}, cells[x_axis] - 1}) {
      if (i < rect.first_column || i >= rect.first_column + rect.columns) continue;
      if (!lacks_face(i, model_.fields[0].values.shape()[x_axis], period)) continue;
      for (std::int64_t j = 0; j < rect.rows; ++j)
        canvas_.row(0, j)[i - rect.first_column] = undefined;
    }
  }

  const ModelGrid& model_;
  bw::Box box_;
  std::int64_t snapshot_;
  std::int64_t level_ = -1;
  std::optional<Metrics> metrics_;
  bool staggered_ = model_.stagger != bw::Stagger::none;
  bool turned_ = model_.axes.curvilinear && model_.components == Orientation::grid;
  std::int64_t shift_ = bw::first_face(model_.stagger);
  decltype(&velocity_row<true, true>) kernel_ =
      staggered_ ? (turned_ ? velocity_row<true, true> : velocity_row<true, false>)
                 : (turned_ ? velocity_row<false, true> : velocity_row<false, false>);
  StoredRow stored_{
      .scales = {model_.fields[0].scales[snapshot_], model_.fields[1].scales[snapshot_]},
      .signs = {sign_along(model_.axes.x), sign_along(model_.axes.y)},
      .zero_is_land = model_.zero_is_land};
  ModelRows u_rows_{model_, model_.fields[0].values};
  ModelRows v_rows_{model_, model_.fields[1].values};
  Mask mask_{model_};
  std::vector<float> u_;
  std::vector<float> south_;
  std::vector<float> north_;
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

 private:
  // In metres, and undefined on land and outside the grid.
  bw::Array<float> read_heights(std::int64_t level, const Rect& rect) {
    bw::Array<float> height(rect.box());
    const bw::Box slice = model_.cells_read(0, slice_of(box_, snapshot_, level));
    rows_.select(slice);
    mask_.select(slice);
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      rows_.unpack(j, rect.first_column, rect.columns, &height(j, rect.first_column));
      mask_.apply(j, rect, &height(j, rect.first_column));
    }
    const float scale = model_.fields[0].scales[snapshot_];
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
