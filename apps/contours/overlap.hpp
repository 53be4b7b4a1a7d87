#pragma once

// Which eddies of two snapshots overlap, and by how much.

#include "contours/eddies.hpp"

namespace contours {

// The stored effective contours of some eddies. Each is `points` longitudes and as many latitudes.
struct Outlines {
  static Outlines of(const Eddies& eddies);

  std::int64_t points = 0;
  std::vector<float> values{};
};

struct Overlap {
  std::int32_t earlier = 0;  // the places of the two eddies in their snapshots
  std::int32_t later = 0;
  std::int32_t snapshots_apart = 0;
  float share = 0;  // the intersection over the union, in degrees
};

// Appends every pair that overlaps by more than `min_share`.
void find_overlaps(const Outlines& earlier, const Outlines& later, std::int32_t snapshots_apart,
                   double min_share, std::vector<Overlap>& overlaps);

}  // namespace contours
