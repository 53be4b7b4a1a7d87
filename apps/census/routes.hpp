#pragma once

// Who tells whom, once the cores of a window are labelled.
//
// Each snapshot has a collector: one of the blocks that hold it, which joins its fragments into
// eddies. Collectors of later snapshots in a window have higher ids, so the catalog's rows leave in
// the order of the blocks.

#include <blockwork/block.hpp>
#include <blockwork/links.hpp>
#include <optional>

#include "census/geometry.hpp"

namespace census {

class Routes {
 public:
  explicit Routes(const bw::Decomposition& decomposition);

  // A snapshot's blocks are consecutive.
  bw::BlockId first_block_of(std::int64_t snapshot) const;
  bw::BlockId collector_of(std::int64_t snapshot) const { return collectors_[snapshot]; }

  // The block that lies beyond one side of `block`; along time, the one with the next snapshot,
  // which may be in the next window.
  std::optional<bw::BlockId> block_after(const bw::Block& block, std::int64_t snapshot,
                                         Axis axis) const;

  // The snapshot that is `distance` later, if the same window has it.
  std::optional<std::int64_t> later_in_window(std::int64_t snapshot, std::int64_t distance) const;
  // The next snapshot, if it is the first of a window.
  std::optional<std::int64_t> start_of_next_window(std::int64_t snapshot) const;
  std::int64_t max_window_snapshots() const { return max_window_snapshots_; }

  bw::Links to_blocks_after() const;
  bw::Links to_collectors() const;
  bw::Links from_collectors() const;
  bw::Links to_later_collectors(std::int64_t distance) const;
  bw::Links to_next_window() const;

 private:
  using Follow = std::function<std::optional<std::int64_t>(std::int64_t snapshot)>;
  bw::Links between_collectors(const Follow& follow) const;

  bw::Decomposition decomposition_;
  std::vector<bw::BlockId> collectors_;    // by snapshot
  std::vector<std::int64_t> window_ends_;  // the same
  std::int64_t max_window_snapshots_ = 0;
};

}  // namespace census
