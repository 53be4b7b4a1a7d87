#pragma once

// HEALPix in nested order, as twelve tiles: see docs/spec/tiles.md.

#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/io/healpix.hpp>

#include "io/tiles/restated_file.hpp"

namespace bw::io {

inline constexpr std::int64_t healpix_tiles = 12;

// The cells along a side of a tile, if the field lies on HEALPix. Throws BadInput if it does so in
// ring order, or only on a part of the globe.
std::optional<std::int64_t> healpix_side(std::span<const DataFile> files, const DataFile& file,
                                         const VariableInfo& field);

// Of a box of (row, column), in C order.
std::vector<Position> healpix_positions(std::int64_t side, const Box& box);

// Restates every variable whose last axis has all the cells. The first file gains two maps, of the
// cells' longitudes and latitudes.
TiledFiles stack_healpix(std::span<const DataFile> files, std::int64_t side);
inline constexpr std::array<const char*, 2> healpix_maps{"HEALPix longitude", "HEALPix latitude"};

}  // namespace bw::io
