#pragma once

// Smoothing that reaches far beyond a block. One ghost layer for all passes would then cost the
// square of their number, in time and in memory. So a block keeps a copy of each batch, and smooths
// it through several swaps of a narrower layer.

#include "census/analysis/okubo_weiss.hpp"

namespace census {

struct Stages {
  std::int64_t ghost_width = 0;
  // Each of these swaps allows `ghost_width` passes. One more swap serves the rest of them, and W.
  std::int64_t early_swaps = 0;

  // The usual case: one swap serves all passes, with cells as the file has them, and the class
  // Batch is not used.
  bool single = false;

  static Stages choose(const bw::Coords& cells, const bw::Coords& blocks, std::int64_t smooth);
  // The ratio of a block's ghost cells to its own cells, for a layer of that width.
  static double ghost_share(const bw::Coords& cells, const bw::Coords& blocks, std::int64_t width);
};

// Some levels of each of a block's snapshots, between two passes of smoothing.
class Batch {
 public:
  Batch() = default;
  // `box` may be empty. Adds to `survey`, as Reader::look_for_lost_land does.
  Batch(Source& source, const bw::Box& box, const Criteria& criteria, Survey& survey);

  void send(const GhostRoutes& routes, const bw::Block& block,
            bw::Outbox<GhostMessage>& outbox) const;
  void smooth(bw::Inbox<GhostMessage>& inbox, const Stages& stages, const Geometry& geometry);

  // The remaining passes, and W: the slices of each snapshot.
  std::vector<std::vector<Slice>> finish(bw::Inbox<GhostMessage>& inbox, const Stages& stages,
                                         const Geometry& geometry, const Criteria& criteria) const;

  void serialize(auto& archive) { archive(levels_, box_, values_); }

 private:
  std::int64_t levels_ = 0;
  // The slices of all snapshots are stacked, as if they were the levels of a single snapshot.
  bw::Box box_;
  Components<std::vector<float>> values_;
};

}  // namespace census
