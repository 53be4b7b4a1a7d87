#include "grids/lost_in_xarray.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <future>

#include "io/peek.hpp"
#include "io/supplied_file.hpp"
#include "io/variable_layout.hpp"

namespace bw::grids {
namespace {

// Fewer cells than this may fit a pattern by chance.
constexpr std::int64_t min_telling_cells = 8;

// The field's first plane. Of a large one it is only some rows: those from about `row` on, or else
// the middle ones.
class Plane {
 public:
  Plane(const Variable& all, const Coordinate1D& x, std::optional<std::int64_t> row = {})
      : columns(all.shape()[ModelAxes::x_axis]) {
    if (!x.places.empty() && std::ssize(x.places) < columns) {  // one side of a selection's seam
      const auto is_seam = [](std::int64_t one, std::int64_t next) { return next != one + 1; };
      const auto last = std::min(std::ranges::adjacent_find(x.places, is_seam), x.places.end() - 1);
      first_column = x.places.front();
      columns = *last + 1 - first_column;
    }
    constexpr std::int64_t max_cells = 1 << 20;
    const std::int64_t all_rows = all.shape()[ModelAxes::y_axis];
    rows = std::clamp<std::int64_t>(max_cells / columns, 1, all_rows);
    first_row = row ? std::min(*row, all_rows - rows) : (all_rows - rows) / 2;
    // The valid range is checked by the job, which knows where the land is.
    cells_ = io::peek(
        all, {{0, 0, first_row, first_column}, {1, 1, first_row + rows, first_column + columns}},
        [](const Coords&, double) { return false; });
    values_ = cells_.values();
  }

  Plane(const Plane&) = delete;
  Plane& operator=(const Plane&) = delete;

  bool has_less_than(double value) const {
    return std::ranges::any_of(values_, [&](double one) { return one < value; });
  }

  double at(std::int64_t j, std::int64_t i) const { return values_[j * columns + i]; }
  bool is_wet(std::int64_t j, std::int64_t i) const {
    return std::isfinite(at(j, i)) && at(j, i) != 0;
  }

  bool holds(double value) const { return std::ranges::find(values_, value) != values_.end(); }

  std::int64_t rows;
  std::int64_t columns;
  std::int64_t first_row;
  std::int64_t first_column = 0;

 private:
  Array<double> cells_;
  std::span<const double> values_;
};

// On the same points u and v have the same land. On a C-grid each is dry wherever one of the two
// cells beside its face is. `step` leads from a face's own cell to the other.
bool has_land_of_faces(const Plane& u, const Plane& v, int step) {
  const auto is_sea = [&](std::int64_t j, std::int64_t i) {
    return u.is_wet(j, i) || u.is_wet(j, i - step) || v.is_wet(j, i) || v.is_wet(j - step, i);
  };
  std::int64_t differing = 0;
  std::int64_t unexplained = 0;
  for (std::int64_t j = 1; j + 1 < u.rows; ++j) {
    for (std::int64_t i = 1; i + 1 < u.columns; ++i) {
      if (u.is_wet(j, i) == v.is_wet(j, i)) continue;
      ++differing;
      unexplained += (u.is_wet(j, i) ? is_sea(j + step, i) : is_sea(j, i + step)) ? 1 : 0;
    }
  }
  // A field that is 0 by design, as v of a zonal jet is, has sea on both sides of its dry faces.
  return differing >= min_telling_cells && unexplained * 10 <= differing;
}

// bw.census marks a field that has forgotten how it was stored.
bool is_computed(const FileVariable& field) {
  return !field.info->text("blockwork_computed").empty();
}

// It also marks one that remembers how it was stored, but no longer has those values.
bool is_changed(const FileVariable& field) {
  return is_computed(field) || !field.info->text("blockwork_changed").empty();
}

bool is_from_xarray(const FileVariable& field) {
  return std::isnan(field.info->number_or("_FillValue", 0));
}

// Its marks say nothing about the land of the field that it was computed from.
bool is_from_a_job(const FileVariable& field) {
  return field.file->attributes().contains("blockwork_version");
}

// NEMO alone gives the files of u and v the same names for their axes and coordinates. Other models
// keep theirs apart in a merge, so their velocities share points only if someone has put them
// there.
bool is_merged_nemo(const FileVariable& u, const FileVariable& v, const CoordinatePair& cells) {
  if (u.file->find("depthu") != nullptr && v.file->find("depthv") != nullptr) return true;
  if (u.file != v.file) return false;
  const auto title = u.file->attributes().find("title");
  if (title != u.file->attributes().end() && (title->second.text == "ocean U grid variables" ||
                                              title->second.text == "ocean V grid variables")) {
    return true;
  }
  // Products on the cells have NEMO's coordinates too, so a file that has only those is believed.
  return u.name() == "uoce" || u.name() == "vozocrtx" ||
         (is_computed(u) && (cells.x.name().starts_with("nav_lon") || cells.x.name() == "glamt"));
}

// A value that fills a patch, and from which the field jumps at the patch's edge. It is 0 or
// another, as `is_zero` says. Water that flows evenly joins the rest smoothly.
std::optional<double> value_of_land(const Plane& field, bool is_zero = false) {
  std::map<double, std::int64_t> flat;
  const auto for_each_cell = [&](auto visit) {
    for (std::int64_t j = 0; j + 1 < field.rows; ++j) {
      for (std::int64_t i = 0; i + 1 < field.columns; ++i) visit(j, i, field.at(j, i));
    }
  };
  auto latest = flat.end();
  for_each_cell([&](std::int64_t j, std::int64_t i, double here) {
    if (here != field.at(j + 1, i + 1) || (here == 0) != is_zero) return;
    const int equal = (here == field.at(j, i + 1) ? 1 : 0) + (here == field.at(j + 1, i) ? 1 : 0);
    if (equal == 0) return;
    if (latest == flat.end() || latest->first != here) latest = flat.try_emplace(here).first;
    latest->second += equal;
  });
  const auto commonest = std::ranges::max_element(flat, {}, [](auto& one) { return one.second; });
  if (flat.empty() || commonest->second < 2 * min_telling_cells) return std::nullopt;
  std::vector<double> steps;
  std::vector<double> jumps;
  for_each_cell([&, land = commonest->first](std::int64_t j, std::int64_t i, double a) {
    for (const double b : {field.at(j, i + 1), field.at(j + 1, i)}) {
      if (a == b || !std::isfinite(a - b)) continue;
      steps.push_back(std::abs(a - b));
      if (a == land || b == land) jumps.push_back(std::abs(a - b));
    }
  });
  const auto median = [](std::vector<double>& values) {
    std::ranges::nth_element(values, values.begin() + std::ssize(values) / 2);
    return values[values.size() / 2];
  };
  if (jumps.empty() || median(jumps) <= 2 * median(steps)) return std::nullopt;
  return commonest->first;
}

// Whether the mask has land under most of the faces that hold a value. Otherwise it is water's.
bool lies_on_land(const Plane& faces, double value, const Variable& mask) {
  const std::int64_t end = std::min(faces.first_row + faces.rows, mask.shape()[2]);
  const std::int64_t west = faces.first_column;
  const std::int64_t east = std::min(west + faces.columns, mask.shape()[3]);
  if (end <= faces.first_row) return false;
  const Array<double> sea = mask.sample<double>({{0, 0, faces.first_row, west}, {1, 1, end, east}},
                                                ModelGrid::is_sea_in_mask);
  std::int64_t majority = 0;
  for (std::int64_t j = faces.first_row; j < end; ++j) {
    for (std::int64_t i = west; i < east; ++i) {
      if (faces.at(j - faces.first_row, i - west) == value)
        majority += sea(0, 0, j, i) >= 0.01 ? -1 : 1;
    }
  }
  return majority > 0;
}

// What is needed to look for a field's lost land, which may be after its Dataset has gone.
struct LandCheck {
  std::string path;
  std::string name;
  Variable values;
  Coordinate1D x;
  std::optional<Variable> mask;
  bool is_staggered = false;
  bool is_from_xarray = false;
  bool is_roms = false;
  bool is_changed = false;

  void operator()() const {
    const Plane plane(values, x);
    // xarray gives a `_FillValue` to a field that had none, and NetCDF's default then no longer
    // applies.
    constexpr double default_fill = 9.969209968386869e36;
    if (is_from_xarray && plane.holds(default_fill)) {
      throw BadInput(fmt::format(
          "{}: '{}' holds NetCDF's default fill value, which xarray has not masked; give the "
          "model's own files, or mask the land with .where()",
          path, name));
    }
    check_no_patch(plane);
    // The workers look at every cell, but only for the extremes, and the land of ROMS is in
    // between.
    const std::int64_t rows = values.shape()[ModelAxes::y_axis];
    if (!is_roms || plane.rows == rows) return;
    for (std::int64_t row = 0; row < rows; row += plane.rows) check_no_patch(Plane(values, x, row));
  }

  void check_no_patch(const Plane& plane) const {
    const std::optional<double> land = value_of_land(plane);
    if (!land || (mask && !lies_on_land(plane, *land, *mask))) return;
    // Other land is the default fill of integers, which is about the least.
    const bool has_any_value = is_roms || is_changed;
    if (!has_any_value && plane.has_less_than(*land)) return;
    throw BadInput(fmt::format(
        "{}: '{}' is {:.6g} all over a patch with a sharp edge, as packed land is that xarray has "
        "not masked; give the model's own files, or mask the land with .where(){}. If it is water, "
        "give --land-is-marked",
        path, name, *land, is_staggered ? "" : " or --mask"));
  }
};

// Velocities of 0 are only still water, but a coast of 0 in a height is a cliff that makes eddies.
CellCheck check_of_zero_heights(const FileVariable& height, const ModelGrid& model) {
  return [values = model.fields[0].values, x = model.axes.x, path = height.file->path(),
          name = height.name()] {
    if (!value_of_land(Plane(values, x), /*is_zero=*/true)) return;
    throw BadInput(
        fmt::format("{}: '{}' is 0 all over a patch with a sharp edge; if that is land, give "
                    "--zero-is-land or --mask, and if it is water, --land-is-marked",
                    path, name));
  };
}

// Cells that a script supplies have no chunks which the job would fetch too.
bool is_left_to_job(const ModelOptions& options, const ModelGrid& model) {
  const Variable& values = model.fields[0].values;
  return options.leaves_checks_to_job && values.is_remote() && !io::is_supplied(values.layout());
}

}  // namespace

void check_stagger_not_lost(const FileVariable& u, const FileVariable& v,
                            const CoordinatePair& cells, const ModelOptions& options,
                            ModelGrid& model) {
  if (cells.x.name() == "ULONG") return;  // POP's B-grid, which need not be read for this
  const auto refusal = [&](const char* trace) {
    return fmt::format(
        "{}: '{}' and '{}' have the same coordinates, but {}, as if a C-grid's files had been "
        "merged; give the model's own files, or --stagger after (NEMO), before (MITgcm) or none",
        u.file->path(), u.name(), v.name(), trace);
  };
  if (model.is_along_grid() && is_merged_nemo(u, v, cells)) throw BadInput(refusal("NEMO's names"));
  const CellCheck check = [fields = model.fields, x = model.axes.x,
                           message = refusal("their coasts lie on different faces")] {
    const Plane us(fields[0].values, x);
    const Plane vs(fields[1].values, x);
    if (has_land_of_faces(us, vs, 1) || has_land_of_faces(us, vs, -1)) throw BadInput(message);
  };
  is_left_to_job(options, model) ? model.cell_checks.push_back(check) : check();
}

bool may_have_lost_land(const FileVariable& field) {
  // A copy in Zarr has the integers that were NetCDF's default fill, and nothing that marks them.
  const Variable values = field.values();
  const auto is_empty = [](const auto& marks) { return marks.empty(); };
  const bool marks_nothing =
      values.box().cells() > 0 &&
      std::visit(is_empty, values.layout().segments[0].array->encoding().missing);
  return is_changed(field) || is_from_xarray(field) || is_from_a_job(field) || marks_nothing;
}

void check_land_not_lost(const FileVariable& u, const FileVariable& v, const CoordinatePair& cells,
                         const ModelOptions& options, ModelGrid& model) {
  // A mask removes cells. But on a C-grid, one on the coast still takes in its closed face.
  if (options.land_is_marked || (model.mask && model.stagger == Stagger::none)) return;
  std::vector<CellCheck> checks;
  for (std::size_t i = 0; i < model.fields.size(); ++i) {
    const FileVariable& field = i == 0 ? u : v;
    if (!may_have_lost_land(field)) continue;
    checks.emplace_back(LandCheck{.path = field.file->path(),
                                  .name = field.name(),
                                  .values = model.fields[i].values,
                                  .x = model.axes.x,
                                  .mask = model.mask,
                                  .is_staggered = model.stagger != Stagger::none,
                                  .is_from_xarray = is_from_xarray(field),
                                  .is_roms = cells.x.name().ends_with("_rho"),
                                  .is_changed = is_changed(field)});
  }
  if (model.has_heights() && !options.zero_is_land)
    checks.push_back(check_of_zero_heights(u, model));
  if (checks.empty() || is_left_to_job(options, model)) {
    model.cell_checks.insert(model.cell_checks.end(), checks.begin(), checks.end());
    return;
  }
  // Each may inflate a large chunk. If both are refused, u's reason is given.
  std::future of_v = std::async(std::launch::async | std::launch::deferred, [&] {
    if (checks.size() > 1) checks[1]();
  });
  checks[0]();
  of_v.get();
}

}  // namespace bw::grids
