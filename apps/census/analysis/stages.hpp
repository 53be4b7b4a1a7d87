#pragma once

// Smoothing that reaches far beyond a block. One ghost layer for all passes would then cost the
// square of their number, in time and in memory. So a block takes its slices a batch at a time, and
// smooths each batch through several swaps of a narrower layer.

#include "census/analysis/okubo_weiss.hpp"

namespace census {

struct Stages {
  std::int64_t ghost_width = 0;
  // Each of these swaps allows `ghost_width` passes. One more swap serves the rest of them, and W.
  std::int64_t early_swaps = 0;
  std::int64_t batches = 1;

  // The usual case: one swap serves all passes, with cells as the file has them, and the class
  // Batch is not used. A block of many snapshots still swaps them a batch at a time, so that its
  // neighbors do not wait for all of them.
  bool single = false;

  static Stages choose(const bw::Coords& cells, const bw::Coords& blocks, std::int64_t smooth);
};

// Some of a block's slices, counted through its snapshots, between two passes of smoothing.
class Batch {
 public:
  Batch() = default;

  // Unpacks a batch, which may be empty.
  Batch(Source& source, const bw::Box& bounds, bool zero_is_land, std::int64_t index,
        std::int64_t batches);

  std::int64_t first_slice() const { return first_slice_; }

  Rim rim(const bw::Block& block, const bw::Links& links) const;
  void smooth(std::span<const Patch> ghosts, const Stages& stages, const Geometry& geometry);

  // The remaining passes, and W.
  std::vector<Slice> finish(std::span<const Patch> ghosts, const Stages& stages,
                            const Geometry& geometry, const Criteria& criteria) const;

  void serialize(auto& archive) { archive(first_slice_, box_, values_); }

 private:
  std::int64_t first_slice_ = 0;
  bw::Box box_;  // the slices pose as the levels, from 0, of one snapshot
  Components<std::vector<float>> values_;
};

}  // namespace census
