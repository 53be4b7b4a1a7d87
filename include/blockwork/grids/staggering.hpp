#pragma once

// Velocities that a model keeps on the faces of its cells (a C-grid). Link with Blockwork::grids.

#include <array>
#include <blockwork/array.hpp>
#include <blockwork/tiles.hpp>
#include <cmath>
#include <cstdint>
#include <limits>

namespace bw {

// Where u[j,i] and v[j,i] lie. u belongs to the last axis, and v to the one before it.
enum class Stagger : std::uint8_t {
  none,    // both at cell (j,i), as on an A-grid, or a B-grid whose velocity points are the cells
  after,   // on the cell's faces toward i+1 and j+1: NEMO, ROMS, MOM6
  before,  // on its faces toward i-1 and j-1: MITgcm, symmetric MOM6
};

// Cell n lies between the faces n + first_face(stagger) and n + first_face(stagger) + 1.
constexpr std::int64_t first_face(Stagger stagger) { return stagger == Stagger::after ? -1 : 0; }

// Whether a tile has the faces along that side of its own. It takes the others from the joined
// tile.
constexpr bool stores_faces(Stagger stagger, TileSide side) {
  return (side == TileSide::west || side == TileSide::south) == (stagger == Stagger::before);
}
// The velocity that flows through the faces along a side: 0 for u, and 1 for v.
constexpr std::size_t field_across(TileSide side) { return side <= TileSide::east ? 0 : 1; }

// The u and v of one cell, from its four faces. A face whose value is not finite is closed, and
// counts as 0. If all four are 0, the cell is land and both components are NaN.
[[gnu::always_inline]] inline std::array<float, 2> cell_velocity(float west, float east,
                                                                 float south, float north) {
  const auto flow = [](float face) { return std::abs(face) < INFINITY ? face : 0.0F; };
  const float w = flow(west);
  const float e = flow(east);
  const float s = flow(south);
  const float n = flow(north);
  const bool closed = (std::abs(w) + std::abs(e)) + (std::abs(s) + std::abs(n)) == 0;
  const float half = closed ? std::numeric_limits<float>::quiet_NaN() : 0.5F;
  return {(w + e) * half, (s + n) * half};
}

// New arrays of u and v over `cells`, whose last two axes are y and x. The arrays of faces may
// cover any boxes, such as a block's ghost bounds. A cell is land (NaN) if its faces are all
// closed, or if one of them lies outside its array.
// Throws std::invalid_argument for Stagger::none, for fewer than two axes, or if the boxes differ
// along an axis before the last two.
std::array<Array<float>, 2> faces_to_cells(const Array<float>& u, const Array<float>& v,
                                           Stagger stagger, const Box& cells);

}  // namespace bw
