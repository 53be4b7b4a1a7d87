#include "io/tiles/mitgcm_tiles.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

#include "io/formats/mitgcm.hpp"
#include "io/tiles/raw_cells.hpp"

namespace bw::io {
namespace {

using Kind = RawName::Kind;

Kind kind_of(const DataFile& file) { return raw_name_of(file).value().kind; }

std::vector<DataFile> required_files(const Dataset& dataset, const std::string& name,
                                     const std::string& purpose) {
  std::vector<DataFile> files = dataset.files_with(name);
  if (!files.empty()) return files;
  throw BadInput(fmt::format("no file has '{}', {}; add the file that has it. The files have: {}",
                             name, purpose, fmt::join(dataset.variable_names(), ", ")));
}

RawLayout layout_of(const DataFile& file, const std::string& name) {
  const std::int64_t cells = file.find(name)->shape[0];
  std::vector<std::int64_t> lengths = raw_lengths_of(file);
  if (lengths.size() < 2) {
    const std::int64_t side = std::llround(std::sqrt(static_cast<double>(cells) / 13));
    lengths = {side, 13 * side};
  }
  const std::optional<RawLayout> layout = RawLayout::of(lengths[0], lengths[1]);
  if (kind_of(file) == Kind::data && layout && layout->cells() == cells) return *layout;
  refuse(file.path(),
         fmt::format("its {} values are not those of an LLC grid (n by 13n) or, by a .meta beside "
                     "it, of a cube (n by 6n, or 6n by n); convert any other grid to NetCDF, as "
                     "with xmitgcm",
                     cells));
}

class Stacker {
 public:
  Stacker(const Dataset& dataset, const RawRoles& roles) : dataset_(dataset), roles_(roles) {}

  TiledFiles run() {
    check_iterations();
    const DataFile first = required_files(dataset_, roles_.u, "the first field")[0];
    const std::int64_t levels = levels_of(first, roles_.u);
    TiledFiles tiled{.tiles = layout_.tiles()};
    for (const DataFile& file : dataset_.files()) {
      RestatedFile restated(file);
      bool is_used = false;
      for (const VariableInfo& info : file.variables()) {
        if (info.name == "RC" && !is_height()) {
          add_depths(file, levels, restated);
        } else if (is_wanted(info.name)) {
          add_field(file, info, levels, restated);
        } else {
          continue;
        }
        is_used = true;
      }
      if (!is_used) continue;
      if (const std::optional<std::int64_t> iteration = raw_name_of(file)->iteration)
        restated.add_list("time", "time", {static_cast<double>(*iteration)});
      tiled.files.push_back(std::move(restated).finish());
    }
    return tiled;
  }

 private:
  bool is_height() const { return roles_.u == roles_.v; }
  bool is_wanted(const std::string& name) const {
    return name == roles_.u || name == roles_.v || name == roles_.x || name == roles_.y ||
           std::ranges::count(roles_.others, name) > 0;
  }

  // 'W', 'S' or 'C', as in the names of the masks. The model's names tell it of all but u and v.
  char place_of(const std::string& name) const {
    if (name == roles_.u || name == roles_.v)
      return is_height() ? 'C' : name == roles_.u ? 'W' : 'S';
    if (name.starts_with('U') || name == "oceTAUX" || name == "hFacW") return 'W';
    return name.starts_with('V') || name == "oceTAUY" || name == "hFacS" ? 'S' : 'C';
  }

  void check_iterations() const {
    if (roles_.ignore_dates) return;
    std::array<std::vector<std::optional<std::int64_t>>, 2> iterations;
    for (int field = 0; const std::string& name : {roles_.u, roles_.v}) {
      auto& own = iterations[field++];
      for (const DataFile& file : required_files(dataset_, name, "which the census needs")) {
        const std::optional<std::int64_t> iteration = raw_name_of(file)->iteration;
        if (!own.empty() && (iteration || own.back()) && (!own.back() || iteration <= own.back())) {
          refuse(file.path(),
                 "has no later iteration than the file before it; give the files in "
                 "order and each once, or give --ignore-dates");
        }
        own.push_back(iteration);
        if (field == 1 ||
            (own.size() <= iterations[0].size() && iterations[0][own.size() - 1] == iteration))
          continue;
        refuse(file.path(),
               fmt::format("is of another iteration than the file of '{}' in its place; give the "
                           "same iterations of both",
                           roles_.u));
      }
    }
  }

  // Of a file that has a value or a bit for every cell.
  std::int64_t whole_levels(const DataFile& file, const std::string& name) const {
    const std::int64_t count = file.find(name)->shape[0];
    const std::int64_t per_value = kind_of(file) == Kind::bits ? 8 : 1;
    const std::int64_t levels = count * per_value / layout_.cells();
    const std::vector<std::int64_t> lengths = raw_lengths_of(file);
    const bool is_alike = lengths.size() < 2 || RawLayout::of(lengths[0], lengths[1]) == layout_;
    if (is_alike && divide_up(levels * layout_.cells(), per_value) == count) return levels;
    refuse(file.path(),
           fmt::format("its {} bytes are no whole levels of the {} tiles of {} by {} cells that "
                       "'{}' has; copy it again, or give the grid that it belongs to",
                       file.index().version.stamp.bytes, layout_.tiles(), layout_.side,
                       layout_.side, roles_.x));
  }

  struct Mask {
    std::shared_ptr<const RawMask> cells;
    std::int64_t levels = 0;
  };

  const Mask& mask_of(const DataFile& shrunk, const std::string& name) {
    const std::string mask_name = std::string("hFac") + place_of(name);
    Mask& mask = masks_[mask_name];
    if (mask.cells) return mask;
    const DataFile file = required_files(
        dataset_, mask_name, "which says where the values of " + shrunk.path() + " lie")[0];
    if (kind_of(file) == Kind::shrunk)
      refuse(file.path(), "cannot be a mask; give its .data or .bits");
    mask.levels = whole_levels(file, mask_name);
    if (is_height() && roles_.others.empty()) mask.levels = 1;
    mask.cells = std::make_shared<RawMask>(file.variable(mask_name), layout_, mask.levels);
    return mask;
  }

  // A shrunk file has all the levels of its mask, or else is of the surface.
  std::int64_t levels_of(const DataFile& file, const std::string& name) {
    if (kind_of(file) != Kind::shrunk) return whole_levels(file, name);
    const Mask& mask = mask_of(file, name);
    const std::int64_t count = file.find(name)->shape[0];
    const auto wet_in = [&](std::int64_t levels) {
      return mask.cells->wet_before(levels * layout_.lines());
    };
    const bool is_field = name == roles_.u || name == roles_.v;
    const std::int64_t levels = is_field && is_height() ? 1 : mask.levels;
    if (count == wet_in(levels)) return levels;
    if (!is_field && count == wet_in(1)) return 1;
    refuse(
        file.path(),
        fmt::format("has {} values, but its mask {} has {} wet cells in {} levels; copy it again, "
                    "or give the mask that it was shrunk by",
                    count, mask.cells->stored().path_at(0), wet_in(levels), levels));
  }

  void add_field(const DataFile& file, const VariableInfo& info, std::int64_t field_levels,
                 RestatedFile& restated) {
    const std::int64_t levels = levels_of(file, info.name);
    const bool is_field = info.name == roles_.u || info.name == roles_.v;
    if (is_field && levels != field_levels) {
      refuse(file.path(), fmt::format("has {} levels, but the first file of '{}' has {}; copy the "
                                      "one that was cut short again",
                                      levels, roles_.u, field_levels));
    }
    const bool has_levels = levels > 1 || (is_field && !is_height());
    const char place = place_of(info.name);
    VariableInfo on_tiles = info;
    on_tiles.dimensions = {place == 'S' ? "j_g" : "j", place == 'W' ? "i_g" : "i"};
    on_tiles.shape = {layout_.lines(), layout_.side};
    const auto add_axis = [&](const char* dimension, std::int64_t length) {
      on_tiles.dimensions.insert(on_tiles.dimensions.begin(), dimension);
      on_tiles.shape.insert(on_tiles.shape.begin(), length);
    };
    // The model's levels begin at the surface, so a height goes with the first of a mask's.
    if (has_levels) add_axis("k", is_height() ? std::min(levels, field_levels) : levels);
    if (raw_name_of(file)->iteration) add_axis("time", 1);
    const Variable stored = file.variable(info.name);
    restated.restate(info, std::move(on_tiles),
                     kind_of(file) == Kind::data   ? supply_data(stored, layout_, has_levels)
                     : kind_of(file) == Kind::bits ? supply_bits(stored, layout_, has_levels)
                                                   : supply_shrunk(stored, layout_, has_levels,
                                                                   mask_of(file, info.name).cells));
  }

  static void add_depths(const DataFile& file, std::int64_t levels, RestatedFile& restated) {
    const Variable stored = file.variable("RC");
    if (stored.shape()[0] < levels) {
      refuse(file.path(), fmt::format("has {} depths, but the velocities have {} levels; give the "
                                      "grid that they belong to",
                                      stored.shape()[0], levels));
    }
    const Array<double> depths = stored.sample<double>({0, levels});
    restated.add_list("RC", "k", {depths.values().begin(), depths.values().end()},
                      {{"units", {DataType::text, "m"}}, {"positive", {DataType::text, "up"}}});
  }

  const Dataset& dataset_;
  const RawRoles& roles_;
  RawLayout layout_ =
      layout_of(required_files(dataset_, roles_.x, "the longitudes of the cells")[0], roles_.x);
  std::map<std::string, Mask> masks_;
};

}  // namespace

TiledFiles stack_mitgcm(const Dataset& dataset, const RawRoles& roles) {
  for (const DataFile& file : dataset.files()) {
    if (raw_name_of(file)) continue;
    refuse(file.path(), "cannot be read together with MITgcm's raw files; give only one kind");
  }
  return Stacker(dataset, roles).run();
}

}  // namespace bw::io
