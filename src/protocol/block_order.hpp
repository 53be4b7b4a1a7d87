#pragma once

#include <blockwork/detail/plan.hpp>

namespace bw {

// Maps blocks to their positions in the order of a merge, and back. The order consists of equally
// large groups, one after another, each of which is merged by itself.
class BlockOrder {
 public:
  // The declared order, in which all blocks are one group.
  explicit BlockOrder(const detail::Plan& plan)
      : BlockOrder(plan.order, plan.decomposition.block_count(), plan.decomposition.block_count()) {
  }

  // A group is then the blocks that differ only in their position along `axes`, in this order.
  BlockOrder grouped(const Decomposition& decomposition, std::span<const int> axes) const;

  std::uint32_t size() const { return size_; }
  std::uint32_t group_size() const { return group_size_; }
  BlockId at(std::uint64_t position) const {
    return blocks_.empty() ? BlockId(position) : blocks_[position];
  }
  std::uint32_t position_of(BlockId block) const {
    return blocks_.empty() ? block.value : positions_[block.value];
  }
  // The block at which a merge of all blocks ends.
  BlockId root() const { return at(0); }

 private:
  BlockOrder(std::vector<BlockId> blocks, std::uint32_t size, std::uint32_t group_size);

  std::uint32_t size_;
  std::uint32_t group_size_;
  std::vector<BlockId> blocks_;  // empty for the order of ids
  std::vector<std::uint32_t> positions_;
};

}  // namespace bw
