#pragma once

// Finds the eddies of one snapshot after another: steps 5 to 8 of docs/spec/contours.md.

#include "contours/eddies.hpp"
#include "contours/high_pass.hpp"
#include "contours/hill.hpp"

namespace contours {

// It keeps its planes from one snapshot to the next, since fresh memory is slow. No result depends
// on an earlier snapshot.
class Detector {
 public:
  static constexpr std::uint64_t bytes_per_cell = 56;

  Detector(const Lattice& lattice, const Settings& settings);
  Detector(const Detector&) = delete;

  // Fill both before each call of detect(), which leaves the height filtered.
  Plane& height() { return height_; }
  Plane& speed() { return speed_; }

  // Throws bw::BadInput for an eddy with an absurd number of contours.
  ByPolarity<Eddies> detect();

 private:
  struct Contour {
    std::int64_t level = 0;
    Ring ring;
  };

  bool find_effective_contour(double peak_height);
  double follow_contours_inward();
  void add_eddy(double peak_height, double sign, Eddies& eddies);

  Lattice lattice_;
  Settings settings_;
  Plane height_;
  Plane speed_;
  HighPass high_pass_;
  Hill hill_;
  RingGeometry geometry_;

  // These describe the present eddy.
  Contour effective_;
  Contour fastest_;
  Contour innermost_;
  std::vector<double> mean_speeds_;  // of each contour, from the effective one inward
};

}  // namespace contours
