#include "contours/input.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "census/input/lost_land.hpp"
#include "contours/speed.hpp"

namespace contours {
namespace {

using census::Rect;

// The whole height goes before its anomaly, as in the published atlases.
std::string name_of_height(const bw::Dataset& dataset) {
  const std::set<std::string> usual{"adt", "zos", "ssh", "SSH", "sossheig", "ETAN"};
  std::set<std::string> wholes;
  std::set<std::string> others;
  for (const bw::DataFile& file : dataset.files()) {
    for (const bw::VariableInfo& one : file.variables()) {
      const std::string standard = one.text("standard_name");
      // A name with a blank, as in "... standard_error", is that of another quantity.
      const bool is_height = standard.starts_with("sea_surface_height_above") &&
                             standard.find(' ') == std::string::npos;
      if (usual.contains(one.name) || standard == "sea_surface_height_above_geoid") {
        wholes.insert(one.name);
      } else if (is_height || standard == "sea_surface_height" || one.name == "sla") {
        others.insert(one.name);
      }
    }
  }
  const std::set<std::string>& best = wholes.empty() ? others : wholes;
  if (best.size() == 1) return *best.begin();
  throw bw::BadInput(best.empty() ? "found no height of the sea; give its name as --ssh"
                                  : fmt::format("the height of the sea may be '{}'; give --ssh",
                                                fmt::join(best, "' or '")));
}

bw::ModelOptions options_for_height(const bw::Dataset& dataset, bw::ModelOptions options) {
  if (!options.ssh) options.ssh = name_of_height(dataset);
  if (options.u) {  // These describe the velocities.
    options.stagger.reset();
    options.components.reset();
  }
  options.u.reset();
  options.v.reset();
  return options;
}

[[noreturn]] void refuse_grid(const bw::ModelGrid& model, const std::string& reason) {
  throw bw::BadInput(fmt::format(
      "{}: contours need a grid that is regular in degrees, but {}; regrid the height, as with "
      "`cdo remapbil,r1440x720`, or use the census, which takes any grid",
      model.fields[0].values.path_at({0, 0, 0, 0}), reason));
}

// Coordinates in single precision are a little uneven.
double even_step(const bw::ModelGrid& model, const std::vector<double>& values, const char* name) {
  constexpr double tolerance_steps = 0.02;
  if (values.size() < Plane::margin_rows) {
    throw bw::BadInput(fmt::format("{} {} are too few to hold an eddy; give a larger region",
                                   values.size(), name));
  }
  const double step = (values.back() - values.front()) / static_cast<double>(values.size() - 1);
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double steps_off = (values[i] - values.front()) / step - static_cast<double>(i);
    if (!(std::abs(steps_off) <= tolerance_steps))
      refuse_grid(model, fmt::format("the {} are not evenly spaced", name));
  }
  return std::abs(step);
}

Lattice lattice_of(const bw::ModelGrid& model) {
  const bw::ModelAxes& axes = model.axes;
  if (axes.curvilinear) refuse_grid(model, "this one has 2-D coordinates");
  if (!axes.spherical)
    refuse_grid(model, "this one is a plane, or its coordinates lack their units");
  if (axes.depth.values.size() > 1) {
    throw bw::BadInput(fmt::format("'{}' has {} levels; if they are snapshots, give --leading time",
                                   model.fields[0].name, axes.depth.values.size()));
  }
  Lattice lattice{.rows = static_cast<int>(axes.y.values.size()),
                  .columns = static_cast<int>(axes.x.values.size()),
                  .south = std::ranges::min(axes.y.values),
                  .west = std::ranges::min(axes.x.values),
                  .row_degrees = even_step(model, axes.y.values, "latitudes"),
                  .column_degrees = even_step(model, axes.x.values, "longitudes"),
                  .is_periodic = axes.x_is_closed,
                  .least_longitude = axes.least_longitude};
  if (lattice.is_periodic) {
    lattice.column_degrees = 360.0 / lattice.columns;
    if (!lattice.least_longitude)
      lattice.least_longitude = lattice.west < -180 ? lattice.west : lattice.west < 0 ? -180 : 0;
  }
  return lattice;
}

void check_same_cells(const bw::ModelAxes& heights, const bw::ModelAxes& velocities) {
  if (velocities.depth.values.size() > 1) {
    throw bw::BadInput(
        fmt::format("the velocities have {} levels; give files with only the surface's, or leave "
                    "out --u and --v",
                    velocities.depth.values.size()));
  }
  const bool has_same_times = heights.dates.empty() || velocities.dates.empty()
                                  ? heights.time.values == velocities.time.values
                                  : heights.dates == velocities.dates;
  if (heights.shape() == velocities.shape() && heights.x.values == velocities.x.values &&
      heights.y.values == velocities.y.values && has_same_times) {
    return;
  }
  throw bw::BadInput(fmt::format(
      "the velocities have other {} than the height; leave out --u and --v for a geostrophic speed",
      has_same_times ? "cells" : "times"));
}

}  // namespace

Input::Input(const bw::Dataset& dataset, const bw::ModelOptions& options,
             const bw::Selection& selection)
    : heights_(bw::find_model_grid(dataset, options_for_height(dataset, options), selection)),
      lattice_(lattice_of(heights_)) {
  if (options.u) {
    bw::ModelOptions of_velocities = options;
    of_velocities.ssh.reset();
    of_velocities.units.reset();
    velocities_ = census::open_dataset(dataset, of_velocities, selection);
    check_same_cells(axes(), velocities_->source->axes());
  }
  announcements_.push_back(fmt::format(
      "contours of '{}' on a {} grid of {} x {} cells, with {}", heights_.fields[0].name,
      lattice_.is_periodic ? "periodic" : "regional", lattice_.rows, lattice_.columns,
      options.u ? fmt::format("the speed of '{}' and '{}'", *options.u, options.v.value_or("v"))
                : "its geostrophic speed"));
  std::ranges::copy(heights_.warnings, std::back_inserter(announcements_));
}

bw::Rereadable Input::rereadable() const {
  return velocities_ ? heights_.rereadable + velocities_->source->rereadable()
                     : heights_.rereadable;
}

std::vector<std::int64_t> Input::chunk_starts() const {
  return heights_.fields[0].values.chunk_boundaries(bw::ModelAxes::time_axis);
}

bw::Box Input::box_of(std::int64_t snapshot) const {
  return {{snapshot, 0, 0, 0}, {snapshot + 1, 1, lattice_.rows, lattice_.columns}};
}

void Input::prefetch(std::int64_t snapshot) const {
  const bw::Variable& values = heights_.fields[0].values;
  for (const bw::StoredPart& part : axes().stored_parts(values, box_of(snapshot)))
    values.prefetch(part.box);
  if (velocities_) velocities_->source->prefetch(box_of(snapshot));
}

void Input::fetch(std::int64_t snapshot) const {
  census::ModelRows(heights_, heights_.fields[0].values).select(box_of(snapshot));
}

// Puts a row of the files where the lattice has it. What is not finite is land.
void Input::copy_row(std::int64_t row, const auto& value_at, Plane& plane) const {
  const auto falls = [](const bw::Coordinate1D& axis) { return axis.values[1] < axis.values[0]; };
  double* const out = plane.row(static_cast<int>(falls(axes().y) ? lattice_.rows - 1 - row : row));
  for (int i = 0; i < lattice_.columns; ++i) {
    const double value = value_at(i);
    out[i] = std::isfinite(value) ? value : NAN;
  }
  if (falls(axes().x)) std::reverse(out, out + lattice_.columns);
}

void Input::read_height(std::int64_t snapshot, Plane& height, census::Survey& survey) const {
  const bw::Box box = box_of(snapshot);
  const bw::ModelField& field = heights_.fields[0];
  census::LostLandWatch watch(heights_, box, snapshot);
  {
    const census::StoredLevel stored(heights_, snapshot, 0);
    const bw::Array<double> mask = heights_.mask ? stored.mask(Rect::of(box)) : bw::Array<double>();
    census::ModelRows rows(heights_, field.values);
    rows.select(heights_.cells_read(0, box), watch.range_of(0, 0));
    std::vector<float> cells(lattice_.columns + census::lanes);
    for (std::int64_t row = 0; row < lattice_.rows; ++row) {
      rows.unpack(row, 0, lattice_.columns, cells.data());
      for (int i = 0; heights_.mask && i < lattice_.columns; ++i) {
        if (!bw::ModelGrid::is_sea_in_mask({}, mask(row, i))) cells[i] = NAN;
      }
      if (heights_.zero_is_land) std::ranges::replace(cells, 0.0F, NAN);
      copy_row(
          row, [&](int i) { return double{cells[i]} * field.scale; }, height);
    }
  }
  const bool is_unwritten = !watch.check(survey, /*needs_sigma=*/false).empty();
  if (is_unwritten) std::ranges::fill(height.values(), NAN);
  if (!std::ranges::all_of(height.values(), [](double value) { return std::isnan(value); }))
    survey.sea = census::Sea::moving;
  for (const bw::StoredPart& part : axes().stored_parts(field.values, box))
    field.values.release(part.box);
}

void Input::read_speed(std::int64_t snapshot, Plane& speed, census::Survey& survey) const {
  const census::Input& given = velocities_.value();
  const bw::Box box = box_of(snapshot);
  const std::unique_ptr<census::Reader> reader = given.source->open(box, snapshot);
  std::vector<float> u(lattice_.columns + census::lanes);
  std::vector<float> v(u.size());
  for (std::int64_t row = 0; row < lattice_.rows; ++row) {
    census::unpack_rect(*reader, 0, {row, 0, 1, lattice_.columns}, given.zero_is_land,
                        {u.data(), v.data()});
    copy_row(
        row, [&](int i) { return std::sqrt(double{u[i]} * u[i] + double{v[i]} * v[i]); }, speed);
  }
  if (!reader->look_for_lost_land(survey, /*needs_sigma=*/false).empty())
    std::ranges::fill(speed.values(), NAN);
  given.source->release(box);
}

Input::Survey Input::read(std::int64_t snapshot, Detector& detector) const {
  Survey survey;
  read_height(snapshot, detector.height(), survey.of_heights);
  if (velocities_) {
    read_speed(snapshot, detector.speed(), survey.of_velocities);
  } else {
    geostrophic_speed(lattice_, detector.height(), detector.speed());
  }
  return survey;
}

void Input::check(const Survey& survey) const {
  census::check_no_packed_land(heights_, survey.of_heights.extremes);
  if (velocities_) velocities_->source->check_no_packed_land(survey.of_velocities.extremes);
  if (survey.of_heights.sea != census::Sea::none) return;
  throw bw::BadInput(fmt::format(
      "{}: found no sea at all, since '{}' is land or missing in every cell; give files that have "
      "values at sea, and no --mask or --select that hides them",
      heights_.fields[0].values.path_at({0, 0, 0, 0}), heights_.fields[0].name));
}

}  // namespace contours
