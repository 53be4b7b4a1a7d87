#pragma once

// What the census measures of an eddy. The library finds the eddies and their tracks, and adds up
// these measures across blocks.

#include <blockwork/algorithms/connected_components.hpp>

#include "census/analysis/cores.hpp"
#include "census/catalog.hpp"

namespace census {

// Sums over the cells of an eddy, or of a part of one.
struct EddySums {
  // The sum of the cells' weights, and weighted sums. What `x`, `cos` and `y` sum depends on the
  // grid:
  //   on a plane                x, nothing and y
  //   on 1-D axes in degrees    sin(longitude), cos(longitude) and latitude
  //   on 2-D axes in degrees    P1, P0 and P2 of docs/spec/grids.md
  struct Weighted {
    double weight = 0;
    double x = 0;
    double cos = 0;
    double y = 0;
    double vorticity = 0;

    void add(const Weighted& other);
  };

  Weighted weighted;
  float min_w = 0;
  std::int32_t rotation = 0;
  std::int32_t first_level = 0;
  std::vector<double> areas;  // at each level from that one on

  void add(const EddySums& other);
};

// Step 4 of census.md within one snapshot of a block, once it has the cores of all its levels.
void label_cores(Cores cores, const bw::RunLayout& layout, const Geometry& geometry,
                 const bw::Labeller& labeller, bw::Labelling& labelling, const bw::Block& block);

// The catalog's rows for the eddies of one snapshot.
void add_rows(const bw::RegionTable& eddies, const Geometry& geometry, std::vector<Row>& rows);

}  // namespace census
