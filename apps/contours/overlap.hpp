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

// Outlines, made ready to be compared with those of several other snapshots.
class Polygons {
 public:
  explicit Polygons(const Outlines& outlines);

  // Appends every pair that overlaps by more than `min_share`.
  void find_overlaps(const Polygons& earlier, std::int32_t snapshots_apart, double min_share,
                     std::vector<Overlap>& overlaps) const;

  // Some sides of a polygon, laid out for vectors. One that is not in use has no width.
  struct Sides {
    static constexpr std::size_t count = 8;
    using Values = std::array<double, count>;

    Values west{};
    Values east{};
    Values y_at_west{};
    Values slope{};
    Values sign{};  // 1 if it bounds an anticlockwise polygon from above, and else -1
  };

 private:
  std::span<const Sides> sides_of(std::size_t place) const {
    return std::span(sides_).subspan(place * groups_, groups_);
  }
  void add(std::span<const float> x, std::span<const float> y);

  std::size_t groups_;  // of sides, in each polygon
  float greatest_height_ = 0;
  // The polygons are sorted by their southern ends.
  std::vector<std::int32_t> indices_;
  std::vector<float> west_;
  std::vector<float> east_;
  std::vector<float> south_;
  std::vector<float> north_;
  std::vector<double> areas_;
  std::vector<Sides> sides_;
};

}  // namespace contours
