#pragma once

// The rules of docs/spec/tiles.md that differ from those for one tile. Each call throws BadInput
// for what that page refuses.

#include "grids/field_axes.hpp"

namespace bw::grids {

// Files whose fields have the rows of all tiles one after another. The other rules apply to those
// as they do to one curvilinear tile.
struct TiledInput {
  Dataset dataset;
  std::int64_t tiles = 0;
  std::optional<std::int64_t> healpix_side{};
};

// Nothing unless the velocities or the height lie on several tiles.
std::optional<TiledInput> find_tiled_input(const Dataset& dataset, const ModelOptions& options);

// Sets the horizontal axes, `stagger`, `components` and `coordinate_names`. Returns the cells'
// coordinates.
CoordinatePair set_tiled_plane(const TiledInput& input, const Fields& fields,
                               const ModelOptions& options, ModelGrid& model);

// A cell takes some of its faces from the other field, so both must be in the same units.
void check_faces_can_cross(const FileVariable& u, const ModelGrid& model);

}  // namespace bw::grids
