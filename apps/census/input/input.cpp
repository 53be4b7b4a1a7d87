#include "census/input/input.hpp"

#include <fmt/format.h>

#include "census/input/file_source.hpp"
#include "census/input/model_grid.hpp"
#include "census/input/stagger.hpp"

namespace census {
namespace {

Components<std::string> field_names(const bw::Dataset& dataset, const InputOptions& options) {
  if (options.ssh) return {*options.ssh, *options.ssh};
  if (options.u || options.v) return {options.u.value_or("u"), options.v.value_or("v")};
  for (const Components<std::string>& pair : {Components<std::string>{"u", "v"},
                                              {"uo", "vo"},
                                              {"uoce", "voce"},
                                              {"vozocrtx", "vomecrty"},
                                              {"UVEL", "VVEL"},
                                              {"U", "V"}}) {
    if (!dataset.files_with(pair[0]).empty() && !dataset.files_with(pair[1]).empty()) return pair;
  }
  return {"u", "v"};
}

std::string summarize(const ModelGrid& model, const Components<std::string>& names) {
  const Axes& axes = model.axes;
  std::string seam = axes.periodic() ? ", periodic in x" : "";
  const std::int64_t repeated = model.repeated_columns;
  if (repeated > 0) {
    seam += fmt::format(" with {} repeated column{} left out", repeated, repeated > 1 ? "s" : "");
  }
  const std::string velocities =
      model.has_heights() ? fmt::format("geostrophic velocities from {}", names[0])
                          : fmt::format("{} and {} with --stagger {} --components {}", names[0],
                                        names[1], name_of(model.stagger),
                                        model.components == Orientation::grid ? "grid" : "east");
  const char* units = !model.in_centimetres ? ""
                      : model.is_plain      ? ", left in centimetres"
                                            : ", converted from centimetres";
  return fmt::format("{} cells on a {} grid {} ({}){}; {}{}", fmt::join(axes.shape(), " x "),
                     axes.curvilinear ? "curvilinear" : "rectilinear",
                     axes.spherical ? "in degrees" : "on a plane", model.coordinate_names, seam,
                     velocities, units);
}

}  // namespace

Input open_input(const std::vector<std::string>& paths, const InputOptions& options) {
  const bw::Dataset dataset(paths);
  const Components<std::string> names = field_names(dataset, options);
  const std::string option = options.ssh ? "--ssh" : "--u and --v";
  const std::vector<FileVariable> u = required_variables(dataset, names[0], option);
  const std::vector<FileVariable> v = required_variables(dataset, names[1], option);
  ModelGrid model = find_model_grid(dataset, u, v, options);
  Input input{.zero_is_land = model.is_plain && options.zero_is_land,
              .summary = summarize(model, names)};
  for (const FileVariable& field : {u.front(), v.front()}) {
    if (!field.info->is_marked_unsigned()) continue;
    input.warning = "warning: '" + field.name() +
                    "' is marked _Unsigned, but the census reads it as signed, so large values "
                    "come out wrong. Give bw.census the Dataset that xarray opens instead";
  }
  input.source = make_file_source(std::move(model));
  return input;
}

}  // namespace census
