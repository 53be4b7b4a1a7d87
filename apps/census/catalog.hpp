#pragma once

#include <cmath>
#include <cstdint>
#include <memory>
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

// Of a variable of --measure, in one eddy. All are NaN if it has no values there.
struct Summary {
  double mean = 0;
  double min = 0;
  double max = 0;
};

// An eddy with its place among all snapshots.
struct Row {
  std::int64_t id = 0;
  std::int64_t track = 0;
  std::int64_t snapshot = 0;
  Eddy eddy;
  const Summary* measured = nullptr;  // the first of one for each variable, which CatalogRows owns

  double radius() const { return std::sqrt(eddy.area / std::numbers::pi); }
  // On a sphere. The y of an eddy on the equator is only rounding, which depends on the blocks.
  bool cyclonic() const { return static_cast<float>(eddy.rotation) * eddy.y > 1e-9; }
};

// Some rows of the catalog. Copies share the summaries.
struct CatalogRows {
  std::vector<Row> all;
  std::vector<std::shared_ptr<const std::vector<Summary>>> summaries;
};

}  // namespace census
