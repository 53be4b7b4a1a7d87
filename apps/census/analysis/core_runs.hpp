#pragma once

#include <cstdint>

#include "census/analysis/slice.hpp"
#include "census/scratch.hpp"

namespace census {

// The runs of a band, in order. A run is some consecutive cores of one row whose vorticity has the
// same sign. Each list has `count` entries, and then `lanes` more that are runs of no cells.
struct CoreRuns {
  std::size_t count = 0;
  std::uint32_t* row;
  std::uint32_t* column;
  std::uint32_t* cells;
  std::uint32_t* is_positive;
  std::uint32_t* candidate;  // the index of its first cell in the next two
  const float* w;
  const float* vorticity;
  std::span<const std::byte> wanted_soon;  // for whoever sums the runs to prefetch
};

// Picks the runs of cores from the candidates of a slice.
class CoreFinder {
 public:
  // The threshold is not positive.
  CoreFinder(std::int64_t columns, float threshold)
      : column_bits_(Slice::column_bits(columns)), threshold_(threshold) {}

  // The runs are valid until the next call, and while the band lives. It prefetches some of `next`.
  CoreRuns find(const Slice::Band& band, const Slice::Band& next);

 private:
  int column_bits_;
  float threshold_;
  Scratch<std::uint32_t> room_;
};

// Stores each run's least W, and the sum of its vorticity times the width of each cell, which is
// added from west to east. It reads `lanes` widths past the end of a row.
void sum_rectilinear(const CoreRuns& runs, const double* widths, float* min_w, double* vorticity);

}  // namespace census
