#pragma once

#include "protocol/block_order.hpp"

namespace bw {

// The groups of a merge along axes. A group is the blocks that differ only in their position along
// those axes. All groups are equally large, and each lists its members in the declared order.
class BlockGroups {
 public:
  BlockGroups(const Decomposition& decomposition, std::span<const int> axes,
              const BlockOrder& order);

  std::uint32_t group_size() const { return group_size_; }
  std::uint32_t rank_of(BlockId block) const { return places_[block.value] % group_size_; }
  std::span<const BlockId> group_of(BlockId block) const {
    return std::span(members_).subspan(places_[block.value] - rank_of(block), group_size_);
  }

 private:
  std::uint32_t group_size_ = 1;
  std::vector<BlockId> members_;       // one group after another
  std::vector<std::uint32_t> places_;  // of each block in `members_`
};

}  // namespace bw
