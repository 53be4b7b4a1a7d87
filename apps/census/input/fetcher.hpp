#pragma once

#include <blockwork/block.hpp>
#include <map>

#include "census/input/source.hpp"

namespace census {

// Fetches a worker's blocks. Where the cut runs through compressed chunks, it fetches a block
// together with the next ones that share them, so that a worker inflates a chunk about once.
class Fetcher {
 public:
  Fetcher(Source& source, const bw::Decomposition& decomposition);

  // For bw::PlacementHints: how many consecutive blocks are best kept on one worker.
  std::uint32_t stripe() const { return sharers_ > 1 ? sharers_ : 0; }

  std::vector<Velocities> fetch(const bw::Block& block);

 private:
  Source& source_;
  std::uint32_t sharers_ = 1;
  std::map<bw::BlockId, std::vector<Velocities>> ahead_;
};

}  // namespace census
