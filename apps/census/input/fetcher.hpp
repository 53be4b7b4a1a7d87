#pragma once

#include <blockwork/block.hpp>
#include <map>
#include <optional>

#include "census/input/source.hpp"

namespace census {

// Fetches a worker's blocks. Where the cut runs through compressed chunks, it fetches a block
// together with the next ones that share them, so that a worker inflates a chunk about once.
class Fetcher {
 public:
  Fetcher(Source& source, const bw::Decomposition& decomposition);

  // For bw::PlacementHints. Workers inflate the same chunks wherever their runs of blocks meet, so
  // a cut through chunks asks for one run on each.
  std::uint32_t stripe() const { return split_axis_ ? decomposition_.block_count() : 0; }

  std::vector<Velocities> fetch(const bw::Block& block);

 private:
  // How many blocks, from this one on, are best fetched together.
  std::uint32_t sharers(const bw::Block& block) const;

  Source& source_;
  const bw::Decomposition& decomposition_;
  std::optional<Axis> split_axis_;  // the slowest along which a cut splits a grain
  std::map<bw::BlockId, std::vector<Velocities>> ahead_;
};

}  // namespace census
