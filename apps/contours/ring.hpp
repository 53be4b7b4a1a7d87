#pragma once

// The geometry of closed contours: steps 4, 7 and 8 of docs/spec/contours.md.

#include <span>

#include "contours/lattice.hpp"

namespace contours {

// A polygon whose last vertex is joined to its first. x counts columns without a jump at the seam,
// and y counts rows.
struct Ring {
  std::vector<double> x;
  std::vector<double> y;

  std::size_t size() const { return x.size(); }
  void resize(std::size_t count) {
    x.resize(count);
    y.resize(count);
  }
};

struct Shape {
  double longitude = 0;  // of the fitted circle's centre
  double latitude = 0;
  double radius_m = 0;
  double area_m2 = 0;
  double error_percent = 0;
};

// It keeps its scratch space from one call to the next.
class RingGeometry {
 public:
  explicit RingGeometry(const Lattice& lattice) : lattice_(lattice) {}

  // Lays points evenly along a ring: `factor` times as many as it has vertices, where the closing
  // one counts in both. The result is valid until the next call.
  const Ring& resampled(const Ring& ring, int factor);
  Shape shape_of(const Ring& ring);

 private:
  // A side, which begins this many points along the ring.
  struct Line {
    double begins = 0;
    double x = 0;
    double y = 0;
    double x_per_point = 0;
    double y_per_point = 0;
  };

  Lattice lattice_;
  std::vector<double> lengths_;
  std::vector<Line> lines_;
  std::vector<std::int32_t> first_of_side_;  // for each point: the side that it begins, or 0
  Ring resampled_;
  Ring projected_;
};

// Drops the vertex that makes the smallest triangle with its neighbors, until `count` remain. The
// first vertex stays.
Ring simplified(Ring ring, std::size_t count);

}  // namespace contours
