#pragma once

// A block smooths its ghosts as if they lay in one plane with its own cells. Around a corner where
// three tiles meet they do not: the strips beyond its two sides are each other's neighbors, so the
// plane is torn between them. The few cells that are within reach of a tear are therefore smoothed
// once more, by their true neighbors, and those values replace the sweep's.

#include <blockwork/detail/tile_map.hpp>

#include "census/analysis/ghosts.hpp"
#include "census/analysis/smoothing.hpp"

namespace census {

class Tears {
 public:
  // For the block `own`, whose ghost layer has that width.
  Tears(const bw::detail::TileMap& map, const Rect& own, std::int64_t width);

  bool empty() const { return targets_.empty(); }
  // Boxes of (row, column) that hold all the cells that it smooths.
  std::vector<bw::Box> sources() const;

  // Finds those cells among the patches of a batch, which must outlive the calls below.
  void take(std::span<const Patch> patches);
  void smooth(std::int64_t level_in_batch, std::int64_t passes, Land land);
  // Corrects a smoothed row of the block, or one next to it. `out` begins at its first column.
  void mend(std::int64_t row, const Components<float*>& out) const;

 private:
  using Cell = std::array<std::int64_t, 2>;
  static constexpr std::int32_t none = -1;

  struct Node {
    Cell cell;
    std::int64_t steps = 0;  // from the block's own cells
    std::array<std::int32_t, 4> neighbors{none, none, none, none};
    Components<const std::byte*> stored{};
    std::int64_t level_bytes = 0;
  };
  struct Target {
    Cell point;
    std::int32_t node = 0;
  };

  bw::detail::TileMap map_;
  Rect own_;
  std::vector<Node> nodes_;
  std::vector<Target> targets_;  // in C order
  Components<std::vector<float>> values_;
};

}  // namespace census
