#pragma once

// A cell on the side of a tile is made from values that the joined tile stores: one of its faces,
// or the height of its neighbor. Each block reads those for itself.

#include "census/input/model_rows.hpp"

namespace census {

// The part of a box that is not in another tile than `own`. Without tiles, that is all of it.
bw::Box in_tile_of(const bw::Box& own, const Axes& axes, const bw::Box& box);

// The faces, or the heights with their land undefined, that lie just beyond one side of `slice`,
// which is a box of one level of one tile. They are as the files have them, by rising index, and
// undefined beyond an open side. There are none unless the box reaches that side of its tile.
// The faces are noted in `range`, if there is one.
std::vector<float> values_beyond(const ModelGrid& model, const bw::Box& slice, bw::TileSide side,
                                 ValueRange* range = nullptr);

// The stored heights of any box of one level, in C order, and undefined where the mask has land or
// a position is not usable. It is slow.
std::vector<float> heights_at_sea(const ModelGrid& model, const bw::Box& slice);

}  // namespace census
