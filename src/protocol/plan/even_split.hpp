#pragma once

#include <cstdint>

namespace bw {

// Divides `things` into `slices` ranges of nearly equal size. If some must be empty, the first is
// not.
struct EvenSplit {
  std::uint64_t things;
  std::uint64_t slices;

  std::uint64_t begin(std::uint64_t slice) const {
    return (static_cast<__uint128_t>(slice) * things + slices - 1) / slices;
  }
  std::uint64_t end(std::uint64_t slice) const { return begin(slice + 1); }
  std::uint64_t slice_of(std::uint64_t thing) const {
    return static_cast<__uint128_t>(thing) * slices / things;
  }
};

}  // namespace bw
