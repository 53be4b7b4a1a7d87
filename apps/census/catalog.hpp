#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

#include "census/geometry.hpp"

namespace census {

// Floats keep sixteen times the precision that census.md asks for.
struct Eddy {
  std::int64_t cells = 0;
  std::int32_t rotation = 0;
  std::uint32_t top_level = 0;
  std::uint32_t bottom_level = 0;
  float x = 0;
  float y = 0;
  float depth = 0;
  float min_w = 0;
  float mean_vorticity = 0;
  double area = 0;  // a product of two lengths, which may pass the range of a float
};

// An eddy with its place among all snapshots.
struct Row {
  std::int64_t id = 0;
  std::int64_t track = 0;
  std::int64_t snapshot = 0;
  Eddy eddy;

  double radius() const { return std::sqrt(eddy.area / std::numbers::pi); }
  bool cyclonic() const { return static_cast<float>(eddy.rotation) * eddy.y > 0; }  // on a sphere
};

}  // namespace census
