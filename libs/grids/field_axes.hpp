#pragma once

// Puts the axes of the velocities in the order ([time,] [depth,] y, x), by their description.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

// The parts of u and of v, one for each file. With --ssh, both are the height.
struct Fields {
  std::vector<FileVariable> us;
  std::vector<FileVariable> vs;
};

// Any other axis of length 1 is left out. Throws BadInput, with the remedy, for a longer one.
// The rows and columns of tiles keep their stored order.
Fields find_fields(const Dataset& dataset, const ModelOptions& options, bool has_tiles = false);

// The same for another variable, whose two horizontal axes stay in their stored order. `cells` are
// those of named_cells.
FileVariable arranged(const FileVariable& variable, const std::optional<CoordinatePair>& cells,
                      const ModelOptions& options);

// The coordinates that --x and --y name, or else those of a known model.
std::optional<CoordinatePair> named_cells(const Dataset& dataset, const ModelOptions& options);

// Whether its last two axes say that they are x and then y.
bool has_x_before_y(const FileVariable& field);

// A map or a mask, with its rows and columns last and in the order of the cells'.
FileVariable on_cells(const FileVariable& variable, const FileVariable& u, const FileVariable& v);

}  // namespace bw::grids
