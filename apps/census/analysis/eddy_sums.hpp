#pragma once

// What the census measures of an eddy, in the form in which the labelling carries it.

#include <blockwork/algorithms/connected_components.hpp>

#include "census/analysis/measured_sums.hpp"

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

    void add(const Weighted& other) {
      weight += other.weight;
      x += other.x;
      cos += other.cos;
      y += other.y;
      vorticity += other.vorticity;
    }
  };

  Weighted weighted;
  float min_w = 0;
  std::int32_t rotation = 0;
  std::int32_t first_level = 0;
  std::int32_t end_level = 0;  // one past the last

  std::size_t levels() const { return end_level - first_level; }
};

// The sums of many eddies. With a vector of areas for each, a census of one level spent more time
// on allocating and copying those than on summing.
struct EddyTable {
  std::vector<EddySums> sums;
  std::vector<double> areas;  // at each level of the first eddy, then of the second, and so on
  std::vector<MeasuredSums> measured{};

  // Sets `areas` to zeros for the levels in `sums`, and returns where each eddy's begin.
  std::vector<std::size_t> make_room_for_areas();
};

// The bw::Regroup for tables that are `bw::to_bytes(EddyTable)`.
bw::Bytes regroup_eddies(std::span<const bw::Bytes> tables, std::span<const std::uint32_t> group_of,
                         std::uint32_t groups);

}  // namespace census
