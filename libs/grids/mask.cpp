#include "grids/mask.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "grids/file_axes.hpp"
#include "grids/model_fields.hpp"
#include "grids/stagger.hpp"
#include "io/maps/planes.hpp"

namespace bw::grids {
namespace {

using enum ModelAxes::Axis;

// The first or the last level of a mask. No sea lies under land, so this is its surface.
std::int64_t end_with_more_sea(const Variable& mask) {
  const Coords shape = mask.shape();
  const auto sea_at = [&](std::int64_t k) {
    const Array<float> level = mask.sample({{0, k, 0, 0}, {1, k + 1, shape[y_axis], shape[x_axis]}},
                                           ModelGrid::is_sea_in_mask);
    return std::ranges::count_if(level.values(), [](float value) { return value >= 0.01F; });
  };
  const std::int64_t last = shape[depth_axis] - 1;
  return sea_at(last) > sea_at(0) ? last : 0;
}

Variable values_of(const FileVariable& mask, const FileVariable& u, std::int64_t levels,
                   std::int64_t columns, bool at_surface, const Dataset& dataset) {
  const int rank = mask.rank();
  const std::int64_t rows = u.rows();
  if (rank >= 2 && mask.rows() == rows && mask.columns() == columns &&
      mask.long_leading_axes() <= 1) {
    int level_axis = Variable::new_axis;
    for (int axis = 0; axis < rank - 2; ++axis) {
      if (mask.info->shape[axis] != 1) level_axis = axis;
    }
    Variable values = mask.values().with_axes({Variable::new_axis, level_axis, rank - 2, rank - 1});
    const std::int64_t found = values.shape()[depth_axis];
    if (found == 1) return values;
    const std::string& level = mask.dimension(level_axis);
    if (!mask.file->is_time(level) && !(u.has_time() && level == u.dimension(0))) {
      if (at_surface && found > 1) {
        const std::optional<std::int64_t> stated =
            level_axis == rank - 3 ? surface_level(mask, dataset.files()) : std::nullopt;
        const std::int64_t top = stated ? *stated : end_with_more_sea(values);
        return values.slice({{0, top, 0, 0}, {1, top + 1, rows, columns}});
      }
      if (found == levels) return values;
    }
  }
  mask.refuse(fmt::format("{} is not on the {} by {} by {} cells; give another --mask",
                          mask.describe(), levels, rows, columns));
}

// Whether `holds` for a value of the first snapshot, in the first `levels` levels. The valid range
// is checked by the job, which knows where the land is.
bool any_value(const Variable& values, std::int64_t levels, const auto& holds) {
  for (std::int64_t k = 0; k < levels; ++k) {
    const auto in_strip = [&](std::int64_t first, std::int64_t end) {
      const Array<double> strip =
          values.sample<double>({{0, k, first, 0}, {1, k + 1, end, values.shape()[x_axis]}},
                                [](const Coords&, double) { return false; });
      return std::ranges::any_of(strip.values(), holds);
    };
    if (any_strip(values.shape()[y_axis], in_strip)) return true;
  }
  return false;
}

// An image has 255 for the sea. Beside 1, that may as well be land that was never written.
void check_bytes_are_clear(const FileVariable& mask, const Variable& values) {
  const Attributes& attributes = mask.info->attributes;
  if (mask.info->type != DataType::uint8 || attributes.contains("_FillValue") ||
      attributes.contains("missing_value") ||
      !any_value(values, 1, [](double one) { return one == 255; }) ||
      !any_value(values, 1, [](double one) { return one == 1; })) {
    return;
  }
  mask.refuse(fmt::format(
      "the mask '{}' has both 1 and 255, which is NetCDF's default fill; give it a _FillValue of "
      "255 if that is land, or else of 0",
      mask.name()));
}

// A tile that is all land has no sea in its mask either, but then nothing flows there.
void check_has_sea(const FileVariable& mask, const Variable& values, const ModelField& field) {
  if (any_value(values, values.shape()[depth_axis], [](double one) { return one >= 0.01; }) ||
      !any_value(field.values, 1, [](double one) { return std::isfinite(one) && one != 0; })) {
    return;
  }
  mask.refuse(fmt::format(
      "the mask '{}' has no sea, though '{}' has values; give the model's own mask, or none. In "
      "xarray, keep it out of arithmetic, and drop a mesh's axis of time before merging it",
      mask.name(), field.name));
}

bool has_same_sea(const Variable& ours, const Variable& theirs) {
  const auto is_sea = [](double value) { return value >= 0.01; };
  const Coords shape = ours.shape();
  const auto plane = [&](const Variable& mask, std::int64_t t, std::int64_t k) {
    return mask.sample<double>({{t, k, 0, 0}, {t + 1, k + 1, shape[y_axis], shape[x_axis]}},
                               ModelGrid::is_sea_in_mask);
  };
  for (std::int64_t k = 0; k < shape[depth_axis]; ++k) {
    const Array<double> own = plane(ours, 0, k);
    for (std::int64_t t = 0; t < theirs.shape()[time_axis]; ++t) {
      const Array<double> other = plane(theirs, t, k);
      if (!std::ranges::equal(own.values(), other.values(), {}, is_sea, is_sea)) return false;
    }
  }
  return true;
}

// The later files of the series that the mask came from: that of u, or else those that have the
// same variables, or that give it a time axis too. A mask of its own is not compared with one
// beside the velocities.
std::vector<FileVariable> later_masks(const Dataset& dataset, const FileVariable& mask,
                                      std::span<const FileVariable> us) {
  std::vector<FileVariable> later = variables_named(dataset, mask.name());
  std::erase_if(later, [&](const FileVariable& one) {
    if (one.file == mask.file) return true;
    if (mask.file == us[0].file) return one.file->find(us[0].name()) == nullptr;
    if (mask.has_time() && one.has_time() && one.file->find(us[0].name()) == nullptr) return false;
    return !std::ranges::equal(one.file->variables(), mask.file->variables(), {},
                               &VariableInfo::name, &VariableInfo::name);
  });
  return later;
}

// The first file's mask serves for all snapshots, so one of sea ice must not pass for being in
// daily files.
void check_mask_is_constant(const Dataset& dataset, const FileVariable& mask,
                            const Variable& values, const Fields& fields) {
  for (const FileVariable& stored : later_masks(dataset, mask, fields.us)) {
    if (stored.rank() < 2) continue;
    const FileVariable later = on_cells(stored, fields.us[0], fields.vs[0]);
    constexpr int absent = Variable::new_axis;
    const int rank = later.rank();
    int time = later.has_time() ? 0 : absent;
    int depth = later.has_depth() ? rank - 3 : absent;
    if (rank == 4 && later.file->is_time(later.info->dimensions[1])) std::swap(time, depth);
    const Variable theirs = later.values().with_axes({time, depth, rank - 2, rank - 1});
    const bool is_alike = later.rows() == mask.rows() && later.columns() == mask.columns() &&
                          theirs.shape()[depth_axis] >= values.shape()[depth_axis];
    if (!is_alike || has_same_sea(values, theirs)) continue;
    later.refuse(fmt::format(
        "the mask '{}' has other land than in {}, and one mask serves for all snapshots; give a "
        "constant one, or mask the velocities themselves",
        mask.name(), mask.file->path()));
  }
}

// A mask of the right shape may yet say that it lies elsewhere.
void check_mask(const FileVariable& mask, const FileVariable& u, const CoordinatePair& cells,
                const Dataset& dataset, const ModelOptions& options) {
  // --x and --y overrule the coordinates of u, with which those of the mask must still agree.
  check_mask_region(options.x ? comparable_coordinates(cells, u, dataset).value_or(cells) : cells,
                    mask, dataset);
  if (!u.has_depth() || !mask.has_depth() || mask.info->shape.end()[-3] <= 1) return;
  if (u.dimension(-3) == mask.dimension(-3)) return check_same_levels(u, mask);
  const std::optional<std::int64_t> ours = surface_level(u, dataset.files());
  const std::optional<std::int64_t> theirs = surface_level(mask, dataset.files());
  if (!ours || !theirs || (ours == 0) == (theirs == 0) || options.ssh) return;
  mask.refuse(
      fmt::format("the levels of the mask '{}' run the other way than those of '{}'; reverse them "
                  "(ncpdq -a -{})",
                  mask.name(), u.name(), mask.dimension(-3)));
}

}  // namespace

Variable find_mask(const Dataset& dataset, const Fields& fields, const CoordinatePair& cells,
                   const ModelOptions& options, const ModelGrid& model) {
  const FileVariable& u = fields.us[0];
  const FileVariable& v = fields.vs[0];
  const FileVariable mask =
      on_cells(required_variables(dataset, options.mask.value_or(""), "--mask")[0], u, v);
  Variable values = values_of(mask, u, std::ssize(model.axes.depth.values), v.columns(),
                              options.ssh.has_value(), dataset);
  check_mask(mask, u, cells, dataset, options);
  for (const FileVariable& field : {u, v}) check_same_directions(field, mask);
  check_mask_is_constant(dataset, mask, values, fields);
  check_bytes_are_clear(mask, values);
  check_has_sea(mask, values, model.fields[0]);
  return values;
}

}  // namespace bw::grids
