#include "grids/field_names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

namespace bw::grids {
namespace {

constexpr std::array<std::array<const char*, 2>, 6> usual_names{{{"u", "v"},
                                                                 {"uo", "vo"},
                                                                 {"uoce", "voce"},
                                                                 {"vozocrtx", "vomecrty"},
                                                                 {"UVEL", "VVEL"},
                                                                 {"U", "V"}}};

// If only one is named, the other is u or v. But ugos belongs with vgos, if there is one.
Names pair_with_named(const Dataset& dataset, const ModelOptions& options) {
  Names pair{options.u.value_or("u"), options.v.value_or("v")};
  if (options.u && options.v) return pair;
  const std::string& named = pair[options.u ? 0 : 1];
  const std::string& other = pair[options.u ? 1 : 0];
  if (dataset.files_with(named).empty() || dataset.files_with(other).empty()) return pair;
  for (std::size_t at = 0; at < named.size(); ++at) {
    const std::size_t letter = std::string_view(options.u ? "uU" : "vV").find(named[at]);
    if (letter == std::string_view::npos) continue;
    std::string twin = named;
    twin[at] = (options.u ? "vV" : "uU")[letter];
    if (twin == other || dataset.files_with(twin).empty()) continue;
    variables_named(dataset, twin)[0].refuse(
        fmt::format("'{}' may go with '{}' or '{}'; give both --u and --v", named, twin, other));
  }
  return pair;
}

// The standard name of the v that goes with a u of this standard name, or "" if it is no u of the
// sea. One with a blank, as in "... standard_error", names another quantity.
std::string name_of_partner(std::string name) {
  if (name.find("sea_water") == std::string::npos || name.find("velocity") == std::string::npos ||
      name.find(' ') != std::string::npos) {
    return "";
  }
  for (const auto& [ours, theirs] : {Names{"eastward", "northward"}, Names{"_x_", "_y_"}}) {
    const std::size_t at = name.find(ours);
    if (at != std::string::npos) return name.replace(at, ours.size(), theirs);
  }
  return "";
}

// The whole velocity goes before a part of it, such as one "due_to_tides" or altimetry's anomaly.
std::vector<Names> pairs_by_standard_names(
    const std::map<std::string, std::string>& standard_names) {
  std::vector<Names> wholes;
  std::vector<Names> parts;
  for (const auto& [u, of_u] : standard_names) {
    const std::string wanted = name_of_partner(of_u);
    if (wanted.empty()) continue;
    const bool is_whole = of_u.ends_with("velocity") && !of_u.starts_with("barotropic");
    for (const auto& [v, of_v] : standard_names) {
      if (of_v == wanted) (is_whole ? wholes : parts).push_back({u, v});
    }
  }
  return wholes.empty() ? parts : wholes;
}

}  // namespace

Names field_names(const Dataset& dataset, const ModelOptions& options) {
  if (options.ssh) return {*options.ssh, *options.ssh};
  if (options.u || options.v) return pair_with_named(dataset, options);
  std::map<std::string, std::string> standard_names;
  for (const DataFile& file : dataset.files()) {
    for (const VariableInfo& one : file.variables()) {
      if (!standard_names.contains(one.name)) standard_names[one.name] = one.text("standard_name");
    }
  }
  return velocity_names(standard_names);
}

Names velocity_names(const std::map<std::string, std::string>& standard_names) {
  for (const auto& [u, v] : usual_names) {
    if (standard_names.contains(u) && standard_names.contains(v)) return {u, v};
  }
  const std::vector<Names> pairs = pairs_by_standard_names(standard_names);
  if (pairs.empty()) return {"u", "v"};
  if (pairs.size() == 1) return pairs[0];
  throw BadInput(
      fmt::format("by their standard names, the velocities may be '{}' and '{}', or '{}' and '{}'; "
                  "give --u and "
                  "--v",
                  pairs[0][0], pairs[0][1], pairs.back()[0], pairs.back()[1]));
}

AxisRole axis_of_component(const FileVariable& velocity) {
  const Direction direction = direction_of(*velocity.info);
  if (direction == Direction::east || direction == Direction::x) return AxisRole::x;
  if (direction == Direction::north || direction == Direction::y) return AxisRole::y;
  const std::string& name = velocity.name();
  for (const auto& [u, v] : usual_names) {
    if (name == u || name == v) return name == u ? AxisRole::x : AxisRole::y;
  }
  // As w, uz and vovecrtz are.
  const bool is_upward = direction == Direction::up || name.starts_with('w') ||
                         name.starts_with('W') || name.ends_with('z') || name.ends_with('Z');
  return is_upward ? AxisRole::vertical : AxisRole::unknown;
}

}  // namespace bw::grids
