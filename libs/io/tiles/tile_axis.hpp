#pragma once

// NetCDF and Zarr whose fields have an axis of tiles.

#include "io/tiles/restated_file.hpp"

namespace bw::io {

// The axis, if it has several tiles and comes before two horizontal ones.
std::optional<int> tile_axis_of(const VariableInfo& variable, std::span<const VariableInfo> others);

// Restates every variable that has so many tiles. The coordinates that only count tiles, rows or
// columns are left out. Throws BadInput if those differ between the files.
TiledFiles stack_tile_axes(std::span<const DataFile> files, std::int64_t tiles);

}  // namespace bw::io
