#pragma once

#include "census/input/source.hpp"
#include "census/input/value_range.hpp"

namespace census {

// Gives the floats of bw::Encoding::unpack, and notes their range in the same pass. It looks at the
// encoding only once, and the usual ones have kernels of their own.
class RowUnpacker {
 public:
  // What such a kernel needs. These are values of the stored type, and NaN stands for none.
  struct Rule {
    const bw::Encoding* encoding = nullptr;
    std::array<double, 2> missing{NAN, NAN};
    double valid_min = NAN;
    double valid_max = NAN;
    ValueRange* range = nullptr;
  };
  using Kernel = bool (*)(const Rule&, Plane, std::int64_t, float*);

  RowUnpacker() = default;
  // Both arguments outlive it. `range` may be null.
  RowUnpacker(const bw::Encoding& encoding, ValueRange* range);

  // Unpacks one or more adjacent cells of a plane's first row, and prefetches those of a later row.
  // Returns whether one of them may contradict the valid range.
  bool operator()(Plane stored, std::int64_t count, float* out) const {
    return kernel_(rule_, stored, count, out);
  }

 private:
  Rule rule_;
  Kernel kernel_ = nullptr;
};

}  // namespace census
