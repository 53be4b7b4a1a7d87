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
  Components<const std::byte*> later;  // rows to prefetch
};

template <bool Staggered, bool Turned>
[[gnu::always_inline]] inline void velocity_group(const StoredRow& in,
                                                  const std::array<const float*, 4>& t,
                                                  std::int64_t first, float* east, float* north) {
  const float land_speed = in.zero_is_land ? 0 : undefined;  // no speed equals `undefined`
#pragma GCC ivdep
#pragma GCC unroll 1
  for (int lane = 0; lane < lanes; ++lane) {
    const std::int64_t i = first + lane;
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

// `count` is at least `lanes`. The last group overlaps the one before it.
template <bool Staggered, bool Turned>
CENSUS_KERNEL void velocity_row(const StoredRow& stored, const Metrics& metrics, std::int64_t count,
                                float* east, float* north) {
  const StoredRow in = stored;
  const std::array<const float*, 4> turn = metrics.turn;
  for (std::int64_t next = 0; next < count; next += lanes) {
    const std::int64_t first = std::min(next, count - lanes);
    for (const std::byte* later : in.later) prefetch(later + first * sizeof(float), 1);
    if (!any_defined(in.u + first) && !any_defined(in.north + first) &&
        (!Staggered || (std::isnan(in.u[first + lanes]) && !any_defined(in.south + first)))) {
      std::fill_n(east + first, lanes, undefined);  // land's geometry need not come from memory
      std::fill_n(north + first, lanes, undefined);
      continue;
    }
    velocity_group<Staggered, Turned>(in, turn, first, east, north);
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

  bool make_row(std::int64_t level, std::int64_t row, float* u, float* v) override {
    const Rect own = Rect::of(box_);
    if (own.columns < lanes) return false;
    make(level, {row, own.first_column, 1, own.columns}, {u, v});
    return true;
  }

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    canvas_.resize(rect);
    for (std::int64_t j = 0; j < rect.rows; ++j) {
      make(level, {rect.first_row + j, rect.first_column, 1, rect.columns},
           {canvas_.row(0, j), canvas_.row(1, j)});
    }
    return canvas_.planes();
  }

 private:
  // Of one row. `out` has room for a whole vector.
  void make(std::int64_t level, const Rect& rect, const Components<float*>& out) {
    if (std::exchange(level_, level) != level) {
      const bw::Box slice = slice_of(box_, snapshot_, level);
      u_rows_.select(model_.cells_read(0, slice));
      v_rows_.select(model_.cells_read(1, slice));
      mask_.select(slice);
      latest_ = {};
    }
    unpack(rect);
    const Metrics metrics = metrics_ ? metrics_->at(rect.first_row - box_.lower[y_axis],
                                                    rect.first_column - box_.lower[x_axis])
                                     : Metrics{};
    if (turned_ && rect.columns <= lanes) {  // the side of a block, which no smoothing prefetches
      for (const float* plane : metrics.at(8, 0).turn) {
        __builtin_prefetch(plane);
        __builtin_prefetch(plane + lanes - 1);
      }
      for (const std::byte* later : stored_.later)
        __builtin_prefetch(later + rect.columns * sizeof(float));
    }
    kernel_(stored_, metrics, std::max(rect.columns, lanes), out[0], out[1]);
    mask_.apply(rect.first_row, rect, out[0]);
    if (metrics_ && !turned_) mark_unusable(metrics.usable, rect.columns, out[0]);
    if (staggered_) mark_cells_that_lack_a_face(rect, out[0]);
  }

  // The southern faces are mostly the northern ones of the row before.
  void unpack(const Rect& rect) {
    const auto [row, west, rows, columns] = rect;
    const std::int64_t extra = staggered_ ? 1 : 0;
    south_.swap(north_);
    if (staggered_ && (latest_.first_row + 1 != row || latest_.first_column != west ||
                       latest_.columns != columns)) {
      v_rows_.unpack(row + shift_, west, columns, south_.data());
    }
    latest_ = rect;
    stored_.later = {u_rows_.unpack(row, west + shift_, columns + extra, u_.data()),
                     v_rows_.unpack(row + shift_ + extra, west, columns, north_.data())};
    for (const std::byte*& later : stored_.later) {
      if (later == nullptr) later = reinterpret_cast<const std::byte*>(u_.data());
    }
    stored_.u = u_.data();
    stored_.south = south_.data();
    stored_.north = north_.data();
  }

  float sign_along(const Coordinate& axis) const {
    const bool falls = axis.values.back() < axis.values.front();
    return falls && model_.components == Orientation::grid ? -1 : 1;
  }

  // A face outside its array makes land, unlike a missing one. Only the outermost cells have any.
  void mark_cells_that_lack_a_face(const Rect& rect, float* cells) const {
    if (lacks_face(rect.first_row, v_faces_, 0)) std::fill_n(cells, rect.columns, undefined);
    for (const std::int64_t i : {std::int64_t{0}, rect.columns - 1}) {
      if (lacks_face(rect.first_column + i, u_faces_, period_)) cells[i] = undefined;
    }
  }

  bool lacks_face(std::int64_t cell, std::int64_t faces, std::int64_t period) const {
    const std::int64_t before = cell + shift_ < 0 ? period - 1 : cell + shift_;
    const std::int64_t after = cell + shift_ + 1 == period ? 0 : cell + shift_ + 1;
    return before < 0 || before >= faces || after >= faces;
  }

  const ModelGrid& model_;
  bw::Box box_;
  std::int64_t snapshot_;
  std::int64_t level_ = -1;
  std::optional<Metrics> metrics_;
  bool staggered_ = model_.stagger != bw::Stagger::none;
  bool turned_ = model_.axes.curvilinear && model_.components == Orientation::grid;
  std::int64_t shift_ = bw::first_face(model_.stagger);
  std::int64_t period_ = model_.axes.periodic() ? std::ssize(model_.axes.x.values) : 0;
  std::int64_t u_faces_ = model_.fields[0].values.shape()[x_axis];
  std::int64_t v_faces_ = model_.fields[1].values.shape()[y_axis];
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
  Rect latest_;  // the row that was unpacked last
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
