#pragma once

#include <blockwork/io/encoding.hpp>

#include "census/input/value_range.hpp"

namespace census {

// Gives the floats of bw::Encoding::unpack, and notes their range in the same pass. It looks at the
// encoding only once, and the usual ones, of float32 and int16, have kernels of their own.
class RowUnpacker {
 public:
  // What such a kernel needs. A float holds each stored value exactly, and NaN stands for none.
  struct Rule {
    const bw::Encoding* encoding = nullptr;
    std::array<float, 2> missing{undefined, undefined};
    float valid_min = undefined;
    float valid_max = undefined;
  };
  using Kernel = void (*)(const Rule&, const std::byte*, std::int64_t, float*, ValueRange*);

  RowUnpacker() = default;
  // Both arguments outlive it. `range` may be null.
  RowUnpacker(const bw::Encoding& encoding, ValueRange* range);

  // Unpacks one or more adjacent cells.
  void operator()(const std::byte* stored, std::int64_t count, float* out) const {
    kernel_(rule_, stored, count, out, range_);
  }

 private:
  Rule rule_;
  ValueRange* range_ = nullptr;
  Kernel kernel_ = nullptr;
};

}  // namespace census
