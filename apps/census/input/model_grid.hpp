#pragma once

#include "census/geometry.hpp"
#include "census/input/file_variable.hpp"
#include "census/input/input_options.hpp"

namespace census {

// A model's variable on the axes (time, depth, y, x), joined over the files that have it, and
// without any columns that repeat others at the seam.
struct ModelField {
  bw::Variable values;
  std::vector<float> scales;  // from each snapshot's units to metres, or to metres per second
};

// What the files were taken to hold: all that is needed to make east and north velocities on cells.
struct ModelGrid {
  // The input is that of census.md. Its values are then taken as they are, whatever their units.
  bool is_plain = false;
  Axes axes;
  std::vector<ModelField> fields;    // u and v; or the height of the sea alone
  std::optional<bw::Variable> mask;  // on (1, depth or 1, y, x)
  bw::Stagger stagger = bw::Stagger::none;
  Orientation components = Orientation::east;
  bool zero_is_land = false;
  bw::Rereadable rereadable;
  // For the user.
  std::string coordinate_names;
  bool in_centimetres = false;
  std::int64_t repeated_columns = 0;

  bool has_heights() const { return fields.size() == 1; }
  // The cells or faces of a field that a box of cells is made from. They may lie outside the grid.
  bw::Box cells_read(std::size_t field, bw::Box box) const;
};

// Applies the rules of grids.md to the variables `u` and `v`, each in the order of its files. With
// --ssh, both are the height. Reads headers and a sample of the coordinates, and no velocities.
// Throws bw::BadInput, with the reason and the remedy.
ModelGrid find_model_grid(const bw::Dataset& dataset, std::span<const FileVariable> u,
                          std::span<const FileVariable> v, const InputOptions& options);

}  // namespace census
