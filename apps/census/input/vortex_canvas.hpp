#pragma once

// Paints the vortices of the synthetic ocean.

#include <span>
#include <vector>

#include "census/input/source.hpp"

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

// How a row of summed vortices becomes a row of velocities.
struct RowFinish {
  float flow;  // added to u
  Components<float> scales;
  // A cell is land if its ground is above the sea level. `ground` may be read a vector too far.
  const std::uint8_t* ground;
  std::uint8_t sea_level;
};

class VortexCanvas {
 public:
  // Adds up the vortices in a rectangle, in their order. `depth_share` is from 0 at the top of a
  // layer to 1 at its bottom.
  void paint(const Rect& rect, std::span<const Vortex> vortices, float depth_share);

  // The rows that have been painted, but not finished.
  const Rect& rect() const { return rect_; }

  // Writes the velocities of the first of those rows, with land undefined, and wipes the row.
  void finish_row(const RowFinish& how, const Components<float*>& out);

 private:
  Rect rect_;
  std::int64_t stride_ = 0;
  std::vector<float> storage_;
  // Each row has u and then v, both aligned and padded to whole vectors. All else is zero.
  float* cells_ = nullptr;
};

}  // namespace census
