#pragma once

// Paints the vortices of the synthetic ocean.

#include <span>

#include "census/input/source.hpp"
#include "census/input/synthetic_ground.hpp"
#include "census/scratch.hpp"

namespace census {

// All lengths are in cells. A vortex's speed rises from its centre, and falls to nothing at its
// radius.
struct Vortex {
  std::int64_t column = 0;  // The whole part of x is kept apart, so that it is exact on any grid.
  float x = 0;
  double y = 0;
  float radius = 0;
  float spin = 0;
  float tilt_x = 0;  // from the top of a layer to its bottom
  float tilt_y = 0;

  static constexpr double max_radius = 18;
  static constexpr double max_tilt = 4;

  // It reaches no further than this from `column` and from `y`, at any depth.
  static constexpr std::int64_t reach = 28;
};

// A few rows to paint, and how their summed vortices become velocities.
struct PaintedRows {
  static constexpr int most = 8;
  static std::int64_t column_unit();

  Rect rect;  // Its first column is a multiple of column_unit() past the block's.
  std::array<Components<float*>, most> out;  // A vector past the end is read and written back.
  std::array<float, most> flow;              // added to u
  std::array<float, most> u_scale;
  float v_scale;
  std::uint8_t sea_level;  // A cell is land if its ground is above this.
};

// The vortices over one block. It sums them in registers, for a tile of cells at a time.
class VortexCanvas {
 public:
  // A vortex at one level. Its column counts from the block's first.
  struct Disc {
    double y;
    std::int32_t column;
    float x;
    float spin;
    float inverse_square;  // of its radius
    float outer_square;    // a little more than the square of its radius
    bool spills;           // Rounding would give it a speed just outside its ranges, which is rare.
  };

  // A disc's part in some PaintedRows.
  struct alignas(16) Stroke {
    std::array<float, PaintedRows::most> dy;
    std::array<float, PaintedRows::most> dy_squared;  // If the disc spills, infinite outside it.
    Disc disc;
    // These three count from the first column that the strokes are made for.
    float column;
    float first_column;
    float end_column;
    std::array<std::byte, 16> padding;  // to a power of two
  };

  // The rows or the columns of the block that each of some discs reaches, and then `lanes` more.
  struct Ranges {
    Scratch<std::int32_t> first;
    Scratch<std::int32_t> end;

    void make_room(std::size_t count);
  };

  static constexpr int most_tiles = 64;  // side by side, for one list of strokes

  // For each tile from west to east, a bit for each stroke that may reach it.
  using StrokeBits = std::array<std::uint64_t, most_tiles + 1>;

  // What the kernel works on.
  struct Level {
    Scratch<Disc> discs;
    Ranges rows;
    Ranges columns;
    // For each `lanes` discs: the first row that they or later ones reach, and the end of the rows
    // that they or earlier ones reach.
    Ranges files;
    Scratch<std::int32_t> picked;
    Scratch<Stroke> strokes;
    Scratch<StrokeBits> stroke_bits;  // for each 64 strokes, and in those for each row of tiles
  };

  // Both must outlive this. It is quickest if the vortices are nearly in order from south to north.
  VortexCanvas(const Ground& ground, std::span<const Vortex> vortices)
      : ground_(ground), vortices_(vortices) {}

  // `depth_share` is from 0 at the top of a layer to 1 at its bottom.
  void start_level(float depth_share);

  // Adds up the vortices in their order, and writes the velocities, with land undefined.
  void paint(const PaintedRows& rows);

 private:
  const Ground& ground_;
  std::span<const Vortex> vortices_;
  Level level_;
  // Of `files`, those that could reach the rows painted last.
  std::size_t first_file_ = 0;
  std::size_t end_file_ = 0;
};

}  // namespace census
