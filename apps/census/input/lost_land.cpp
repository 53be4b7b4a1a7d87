#include "census/input/lost_land.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <blockwork/errors.hpp>

#include "census/input/model_rows.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

constexpr float default_fill = 0x1.ep122F;  // NetCDF's
constexpr float least_fill = 1e30F;         // which arithmetic leaves of it, and no velocity has
constexpr std::int64_t cells_at_once = 1 << 14;

// The least and the greatest of the finite values, or infinities. They are compared as integers of
// the same order, since a loop that must mind NaN is not vectorized.
BW_KERNEL std::array<float, 2> range_of(const float* values, std::int64_t count) {
  const auto ordered = [](std::int32_t bits) { return bits ^ ((bits >> 31) & INT32_MAX); };
  constexpr std::int32_t infinity = 0x7f800000;
  std::int32_t least = infinity;
  std::int32_t greatest = ~infinity;
  for (std::int64_t i = 0; i < count; ++i) {
    const auto bits = std::bit_cast<std::int32_t>(values[i]);
    const std::int32_t finite = (bits & infinity) != infinity ? -1 : 0;
    least = std::min(least, (ordered(bits) & finite) | (infinity & ~finite));
    greatest = std::max(greatest, (ordered(bits) & finite) | (~infinity & ~finite));
  }
  return {std::bit_cast<float>(ordered(least)), std::bit_cast<float>(ordered(greatest))};
}

BW_KERNEL std::int64_t count_equal(const float* values, std::int64_t count, float value) {
  std::int64_t equal = 0;
  for (std::int64_t i = 0; i < count; ++i) equal += values[i] == value ? 1 : 0;
  return equal;
}

// Whether `holds` for a cell and its eight neighbors.
bool all_around(const auto& cells, std::int64_t j, std::int64_t i, const auto& holds) {
  for (const int dj : {0, -1, 1}) {
    for (const int di : {0, -1, 1}) {
      if (!holds(cells(j + dj, i + di))) return false;
    }
  }
  return true;
}

// One level of one snapshot of a field.
class Level {
 public:
  Level(const ModelGrid& model, std::size_t field, std::int64_t snapshot, std::int64_t level)
      : model_(model), field_(field), snapshot_(snapshot), level_(level) {}

  void look(const Rect& rect, std::array<Extreme, 2>& extremes) const {
    ModelRows rows(model_, own().values);
    rows.select(box_of(rect, snapshot_, level_));
    const std::int64_t step = divide_up(cells_at_once, rect.columns);
    std::vector<float> values(std::min(step, rect.rows) * rect.columns);
    bool has_water = true;
    for (std::int64_t j = 0; j < rect.rows; j += step) {
      const Rect band{rect.first_row + j, rect.first_column, std::min(step, rect.rows - j),
                      rect.columns};
      for (std::int64_t row = 0; row < band.rows; ++row)
        rows.unpack(band.first_row + row, band.first_column, band.columns,
                    &values[row * band.columns]);
      if (model_.mask && !is_staggered()) apply_mask(read_mask(band), values.data());
      const auto [least, greatest] = range_of(values.data(), band.cells());
      if (has_water && (least <= -least_fill || greatest >= least_fill))
        has_water = check_no_fill(band);
      if (!own().may_have_lost_land || least > greatest) continue;
      for (const int side : {0, 1}) {
        const float value = side == 0 ? least : greatest;
        Extreme found{.height = side == 0 ? -value : value};
        if (found.height < extremes[side].height) continue;
        // Counting reads the neighbors' cells. It would find nothing with fewer equal ones here,
        // so the sums do not depend on the blocks.
        const std::int64_t fewest = (band.rows > 1 ? 2 : 1) * (band.columns > 1 ? 2 : 1);
        if (value != 0 && count_equal(values.data(), band.cells(), value) >= fewest)
          count_shapes(band, value, found);
        extremes[side].add(found);
      }
    }
  }

 private:
  const ModelField& own() const { return model_.fields[field_]; }
  bool is_staggered() const { return model_.stagger != bw::Stagger::none; }

  static bw::Box box_of(const Rect& rect, std::int64_t snapshot, std::int64_t level) {
    return {
        {snapshot, level, rect.first_row, rect.first_column},
        {snapshot + 1, level + 1, rect.first_row + rect.rows, rect.first_column + rect.columns}};
  }

  template <class T>
  bw::Array<T> read(const bw::Variable& variable, const Rect& rect, std::int64_t snapshot,
                    std::int64_t level) const {
    ModelRows rows(model_, variable);
    rows.select(box_of(rect, snapshot, level));
    bw::Array<T> values(rect.box());
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j)
      rows.unpack(j, rect.first_column, rect.columns, &values(j, rect.first_column));
    return values;
  }

  // Whether the mask describes this level, and not only the surface.
  bool has_own_mask() const {
    return model_.mask && (level_ == 0 || model_.mask->shape()[depth_axis] > 1);
  }

  // Without a mask, all is sea.
  bw::Array<double> read_mask(const Rect& rect) const {
    if (!model_.mask) return bw::Array<double>(rect.box(), 1);
    return read<double>(*model_.mask, rect, 0, has_own_mask() ? level_ : 0);
  }

  // A mask removes cells. But on a C-grid, one on the coast still takes in its closed face.
  static void apply_mask(const bw::Array<double>& mask, float* values) {
    for (const double sea : mask.values()) {
      *values = sea >= 0.01 ? *values : undefined;
      ++values;
    }
  }

  // As a record is that was never written. It has no eddies, as if it were NaN. This reads the
  // whole level, so ask only before refusing it.
  bool is_all_default_fill() const {
    const auto is_water = [](float one) { return std::isfinite(one) && one != default_fill; };
    for (const ModelField& field : model_.fields) {
      const bw::Coords shape = field.values.shape();
      const std::int64_t step = divide_up(cells_at_once, shape[x_axis]);
      for (std::int64_t j = 0; j < shape[y_axis]; j += step) {
        const bw::Array<float> values =
            read<float>(field.values, {j, 0, step, shape[x_axis]}, snapshot_, level_);
        if (std::ranges::any_of(values.values(), is_water)) return false;
      }
    }
    return true;
  }

  // A cell without a position is land too.
  bw::Array<double> read_sea(const Rect& rect) const {
    bw::Array<double> mask = read_mask(rect);
    if (!model_.axes.curvilinear) return mask;
    const bw::Array<bw::Position> positions = model_.axes.curvilinear->positions(rect.box());
    for (std::int64_t at = 0; at < rect.cells(); ++at) {
      if (std::isnan(positions.values()[at][0])) mask.values()[at] = 0;
    }
    return mask;
  }

  // Returns false if the level has no water, so that the rest of it need not be checked.
  bool check_no_fill(const Rect& rect) const {
    const bw::Array<float> values = read<float>(own().values, rect, snapshot_, level_);
    const bw::Array<float> other = read<float>(
        model_.fields[model_.fields.size() - 1 - field_].values, rect, snapshot_, level_);
    const bw::Array<double> mask = read_sea(rect.widened(1));
    const std::int64_t across = model_.stagger == bw::Stagger::after ? 1 : -1;
    const auto is_used = [&](std::int64_t j, std::int64_t i) {
      if (!is_staggered()) return mask(j, i) >= 0.01 && std::isfinite(other(j, i));
      return mask(j, i) >= 0.01 ||
             (field_ == 0 ? mask(j, i + across) : mask(j + across, i)) >= 0.01;
    };
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      for (std::int64_t i = rect.first_column; i < rect.first_column + rect.columns; ++i) {
        const float size = std::abs(values(j, i));
        const bool is_fill =
            own().may_have_lost_land ? size >= least_fill && size < INFINITY : size == default_fill;
        if (!is_fill || !is_used(j, i)) continue;
        if (is_all_default_fill()) return false;
        throw bw::BadInput(fmt::format(
            "{}: '{}' holds {:.3g} in level {} of snapshot {}, as NetCDF's default fill value is "
            "where xarray has not masked it; give the model's own files, or mask the land with "
            ".where()",
            own().values.path_at({snapshot_, 0, 0, 0}), own().name, values(j, i), level_,
            snapshot_));
      }
    }
    return true;
  }

  // Water that is clipped, or flows evenly, joins the rest by steps like those beyond.
  void count_shapes(const Rect& rect, float value, Extreme& found) const {
    bw::Array<float> values = read<float>(own().values, rect.widened(3), snapshot_, level_);
    if (!is_staggered()) apply_mask(read_sea(rect.widened(3)), values.values().data());
    const bw::Array<double> mask = read_mask(rect.widened(1));
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      for (std::int64_t i = rect.first_column; i < rect.first_column + rect.columns; ++i) {
        if (!all_around(values, j, i, [&](float one) { return one == value; })) continue;
        ++found.flat;
        if (has_own_mask() && all_around(mask, j, i, [](double sea) { return sea >= 0.01; }))
          ++found.in_sea;
        for (const auto [dj, di] : {std::array{0, 1}, {0, -1}, {1, 0}, {-1, 0}}) {
          const float next = values(j + 2 * dj, i + 2 * di);
          const float beyond = values(j + 3 * dj, i + 3 * di);
          if (next == value || beyond == value || beyond == next || !std::isfinite(beyond - next))
            continue;
          ++(std::abs(next - value) > 2 * std::abs(beyond - next) ? found.sharp : found.smooth);
        }
      }
    }
  }

  const ModelGrid& model_;
  std::size_t field_;
  std::int64_t snapshot_;
  std::int64_t level_;
};

// A `_FillValue` takes the place of the default, which is then read as a number.
bool can_hold_default_fill(const Encoding& encoding) {
  const auto lacks_it = []<class T>(const std::vector<T>& missing) {
    if constexpr (std::is_floating_point_v<T>) {
      return std::ranges::count(missing, default_fill) == 0;
    }
    return false;
  };
  return std::visit(lacks_it, encoding.missing);
}

// Fewer cells than these may fit the pattern by chance.
bool is_land(const Extreme& extreme) {
  constexpr std::int64_t min_telling_cells = 8;
  return extreme.in_sea == 0 && extreme.flat >= min_telling_cells &&
         extreme.sharp >= min_telling_cells && extreme.sharp > 2 * extreme.smooth;
}

// Adds a level's extremes if its range says all that Level::look would find. The range may take in
// the cells of other blocks, which changes no extreme of the whole input.
bool add_if_certain(const ModelGrid& model, const ModelField& field, const ValueRange& range,
                    std::array<Extreme, 2>& extremes) {
  if (std::max(range.all.height(0), range.all.height(1)) >= least_fill) return false;
  if (!field.may_have_lost_land) return true;
  const bool may_be_masked = model.mask && model.stagger == bw::Stagger::none;
  for (const int side : {0, 1}) {
    const float height = range.all.height(side);
    if (height == -INFINITY || height < extremes[side].height) continue;
    if (may_be_masked || (height != 0 && range.flat.height(side) == height)) return false;
    extremes[side].add({.height = height});
  }
  return true;
}

}  // namespace

LostLandWatch::LostLandWatch(const ModelGrid& model, const bw::Box& cells, std::int64_t snapshot)
    : model_(model), cells_(cells) {
  cells_.lower[time_axis] = snapshot;
  cells_.upper[time_axis] = snapshot + 1;
  for (std::size_t c = 0; c < model.fields.size(); ++c) {
    const ModelField& field = model.fields[c];
    if (field.may_have_lost_land ||
        can_hold_default_fill(field.values.encoding_at({snapshot, 0, 0, 0}))) {
      ranges_[c].resize(cells_.shape()[depth_axis]);
    }
  }
}

void LostLandWatch::check(Extremes& extremes) const {
  for (std::size_t c = 0; c < model_.fields.size(); ++c) {
    const ModelField& field = model_.fields[c];
    const bw::Box own = stored_box(model_, field.values, cells_);
    if (ranges_[c].empty() || own.cells() == 0) continue;
    const bool is_noted = own.intersect(model_.cells_read(c, cells_)) == own;
    for (std::int64_t k = own.lower[depth_axis]; k < own.upper[depth_axis]; ++k) {
      const ValueRange& range = ranges_[c][k - cells_.lower[depth_axis]];
      if (!is_noted || !add_if_certain(model_, field, range, extremes[c]))
        Level(model_, c, cells_.lower[time_axis], k).look(Rect::of(own), extremes[c]);
    }
  }
}

// The default fill of integers is about their least, or if they are unsigned, their greatest. Land
// is in both velocities, which a jet with a sharp edge mostly is not.
void check_no_packed_land(const ModelGrid& model, const Extremes& extremes) {
  for (const int side : {0, 1}) {
    if (!is_land(extremes[0][side]) || !is_land(extremes[model.fields.size() - 1][side])) continue;
    const ModelField& field = model.fields[0];
    throw bw::BadInput(fmt::format(
        "{}: '{}' is {:.6g} all over a patch with a sharp edge, as packed land is that xarray has "
        "not masked; give the model's own files, or mask the land with .where(). If it is water, "
        "give --land-is-marked",
        field.values.path_at({0, 0, 0, 0}), field.name,
        side == 0 ? -extremes[0][side].height : extremes[0][side].height));
  }
}

}  // namespace census
