#pragma once

#include <blockwork/detail/plan.hpp>

namespace bw {

// Maps blocks to their positions in the declared order, and back. The plan must outlive this
// object.
class BlockOrder {
 public:
  explicit BlockOrder(const detail::Plan& plan)
      : size_(plan.decomposition.block_count()),
        blocks_(plan.order),
        positions_(plan.order.size()) {
    for (std::uint32_t position = 0; position < blocks_.size(); ++position) {
      positions_[blocks_[position].value] = position;
    }
  }

  std::uint32_t size() const { return size_; }
  BlockId at(std::uint64_t position) const {
    return blocks_.empty() ? BlockId(position) : blocks_[position];
  }
  std::uint32_t position_of(BlockId block) const {
    return blocks_.empty() ? block.value : positions_[block.value];
  }
  // The block at which every merge ends.
  BlockId root() const { return at(0); }

 private:
  std::uint32_t size_;
  std::span<const BlockId> blocks_;
  std::vector<std::uint32_t> positions_;
};

}  // namespace bw
