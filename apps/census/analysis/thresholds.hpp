#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace census {

// The defined values of W in some part of a slice.
struct Moments {
  double count = 0;
  double mean = 0;
  double squares = 0;  // of the deviations from the mean, summed

  void add(const Moments& other);
};

// The value of the merge that finds each slice's sigma. The blocks that share slices (a slab) are
// consecutive. Their moments are only listed until the slab is whole, and then summed in block
// order: so every schedule gives the same bits, and all that is handed back is a float per slice.
class Thresholds {
 public:
  struct Rule {
    std::uint32_t blocks_per_slab;
    double sigmas;
  };

  Thresholds() = default;
  Thresholds(const Rule& rule, std::uint32_t block, std::vector<Moments> slices);
  void append(const Rule& rule, Thresholds later);

  // Once all blocks are merged: a threshold for each of the block's slices.
  std::span<const float> of(const Rule& rule, std::uint32_t block) const {
    return slabs_.at(block / rule.blocks_per_slab).thresholds;
  }

  void serialize(auto& archive) { archive(slabs_); }

 private:
  struct Slab {
    std::uint32_t index = 0;
    std::uint32_t blocks = 0;
    std::vector<Moments> moments;  // block after block, until all are there
    std::vector<float> thresholds;
  };
  static void settle(const Rule& rule, Slab& slab);

  std::vector<Slab> slabs_;
};

}  // namespace census
