#include "census/input/lost_land.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <blockwork/errors.hpp>

#include "census/input/bounds.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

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
  Level(const StoredLevel& stored, std::size_t field) : stored_(stored), field_(field) {}

  void look(const Rect& rect, std::array<Extreme, 2>& extremes) const {
    ModelRows rows(stored_.model, stored_.model.fields[field_].values);
    rows.select(stored_.box_of(rect));
    std::vector<float> values;
    StoredLevel::any_band(rect, [&](const Rect& band) {
      values.resize(band.cells());
      for (std::int64_t row = 0; row < band.rows; ++row)
        rows.unpack(band.first_row + row, band.first_column, band.columns,
                    &values[row * band.columns]);
      if (stored_.model.mask && !is_staggered()) apply_mask(stored_.mask(band), values.data());
      const auto [least, greatest] = range_of(values.data(), band.cells());
      if (least > greatest) return false;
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
      return false;
    });
  }

 private:
  bool is_staggered() const { return stored_.model.stagger != bw::Stagger::none; }

  // A mask removes cells. But on a C-grid, one on the coast still takes in its closed face.
  static void apply_mask(const bw::Array<double>& mask, float* values) {
    for (const double sea : mask.values()) {
      *values = sea >= 0.01 ? *values : undefined;
      ++values;
    }
  }

  // Water that is clipped, or flows evenly, joins the rest by steps like those beyond.
  void count_shapes(const Rect& rect, float value, Extreme& found) const {
    bw::Array<float> values = stored_.values(field_, rect.widened(3));
    if (!is_staggered()) apply_mask(stored_.sea(rect.widened(3)), values.values().data());
    const bw::Array<double> mask = stored_.mask(rect.widened(1));
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      for (std::int64_t i = rect.first_column; i < rect.first_column + rect.columns; ++i) {
        if (!all_around(values, j, i, [&](float one) { return one == value; })) continue;
        ++found.flat;
        if (stored_.has_own_mask() &&
            all_around(mask, j, i, [](double sea) { return sea >= 0.01; }))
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

  const StoredLevel& stored_;
  std::size_t field_;
};

// In magnitude, and with room for rounding.
float greatest_value_of(const Encoding& encoding) {
  if (encoding.type() <= bw::DataType::float64) return INFINITY;
  const double stored = std::ldexp(1, 8 * static_cast<int>(encoding.cell_bytes()));
  return static_cast<float>(1.001 *
                            (stored * std::abs(encoding.scale) + std::abs(encoding.offset)));
}

// Land has one value, and so has a sea at rest.
bool has_three_values(const StoredLevel& stored, std::size_t field, const Rect& cells) {
  std::vector<float> seen;
  return StoredLevel::any_band(cells, [&](const Rect& band) {
    return std::ranges::any_of(stored.values(field, band).values(), [&](float value) {
      if (std::isfinite(value) && std::ranges::count(seen, value) == 0) seen.push_back(value);
      return seen.size() == 3;
    });
  });
}

// Fewer cells than these may fit the pattern by chance.
bool is_land(const Extreme& extreme) {
  constexpr std::int64_t min_telling_cells = 8;
  return extreme.in_sea == 0 && extreme.flat >= min_telling_cells &&
         extreme.sharp >= min_telling_cells && extreme.sharp > 2 * extreme.smooth;
}

// Adds a level's extremes if its range says all that Level::look would find. The range may take in
// the cells of other blocks, which changes no extreme of the whole input.
bool add_if_certain(const ModelGrid& model, const ValueRange& range,
                    std::array<Extreme, 2>& extremes) {
  if (std::max(range.all.height(0), range.all.height(1)) == INFINITY) return false;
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
    greatest_[c] = greatest_value_of(field.values.encoding_at({snapshot, 0, 0, 0}));
  }
  // Most packed integers cannot pass the bound.
  const bool is_bounded = is_within_bound(model, greatest_);
  for (std::size_t c = 0; c < model.fields.size(); ++c) {
    if (!is_bounded || model.mask || model.fields[c].may_have_lost_land)
      ranges_[c].resize(cells_.shape()[depth_axis]);
  }
}

std::vector<std::int64_t> LostLandWatch::check(Survey& survey, bool needs_sigma) const {
  std::vector<std::int64_t> unwritten;
  for (std::int64_t k = 0; k < cells_.shape()[depth_axis]; ++k) {
    const StoredLevel stored(model_, cells_.lower[time_axis], cells_.lower[depth_axis] + k);
    Components<float> greatest = greatest_;
    for (std::size_t c = 0; c < model_.fields.size(); ++c) {
      if (ranges_[c].empty()) continue;
      greatest[c] = std::max({ranges_[c][k].all.height(0), ranges_[c][k].all.height(1), 0.0F});
    }
    if (!is_within_bound(model_, greatest) && !check_bound(stored, Rect::of(cells_), needs_sigma)) {
      unwritten.push_back(k);
      continue;
    }
    for (std::size_t c = 0; c < model_.fields.size(); ++c) {
      if (!ranges_[c].empty()) add_to(survey, stored, c, ranges_[c][k]);
    }
  }
  return unwritten;
}

void LostLandWatch::add_to(Survey& survey, const StoredLevel& stored, std::size_t field,
                           const ValueRange& range) const {
  const bw::Box own = stored_box(model_, model_.fields[field].values, cells_);
  if (own.cells() == 0) return;
  if (model_.mask && survey.sea != Sea::moving && !survey.has_varied_values)
    survey.has_varied_values = -range.all.height(0) < range.all.height(1) &&
                               has_three_values(stored, field, Rect::of(own));
  if (!model_.fields[field].may_have_lost_land) return;
  const bool is_noted = own.intersect(model_.cells_read(field, cells_)) == own;
  if (!is_noted || !add_if_certain(model_, range, survey.extremes[field]))
    Level(stored, field).look(Rect::of(own), survey.extremes[field]);
}

void check_has_sea(const ModelGrid& model, const Survey& survey) {
  const bool hides_flow = survey.has_varied_values && !model.land_is_marked;
  if (survey.sea == Sea::moving || (survey.sea == Sea::still && !hides_flow)) return;
  const ModelField& field = model.fields[0];
  const std::string path = field.values.path_at({0, 0, 0, 0});
  if (survey.sea == Sea::still) {
    throw bw::BadInput(fmt::format(
        "{}: found no sea that moves, although '{}' varies where the mask has land; if the mask is "
        "inverted, give as --mask one that is 1 on the sea. If the sea is at rest, give "
        "--land-is-marked",
        path, field.name));
  }
  const Axes& axes = model.axes;
  throw bw::BadInput(fmt::format(
      "{}: found no sea at all, since in each of the {} cells {}; {}", path,
      fmt::join(axes.shape(), " x "),
      model.has_heights()
          ? fmt::format("'{}' is land or missing, lies beside such a cell, or is within 5 degrees "
                        "of the equator",
                        field.name)
          : fmt::format("'{}' or '{}' is land or missing{}", field.name, model.fields[1].name,
                        model.stagger == bw::Stagger::none ? "" : ", or all four faces are 0"),
      survey.has_varied_values
          ? "if the mask is inverted, give as --mask one that is 1 on the sea, or leave it out"
          : "give files that have values at sea, and a --select that takes in some of those"));
}

// The default fill of integers is about their least, or if they are unsigned, their greatest. Land
// is in both velocities, which a jet with a sharp edge mostly is not.
void check_no_packed_land(const ModelGrid& model, const Extremes& extremes) {
  for (const int side : {0, 1}) {
    if (!is_land(extremes[0][side]) || !is_land(extremes[model.fields.size() - 1][side])) continue;
    const ModelField& field = model.fields[0];
    throw bw::BadInput(fmt::format(
        "{}: '{}' is {:.6g} all over a patch with a sharp edge, as packed land is that xarray has "
        "not masked, or land whose mark was rounded; give the model's own files, or mask the land "
        "with .where(). If it is water, "
        "give --land-is-marked",
        field.values.path_at({0, 0, 0, 0}), field.name,
        side == 0 ? -extremes[0][side].height : extremes[0][side].height));
  }
}

}  // namespace census
