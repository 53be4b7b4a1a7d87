#include "protocol/block_order.hpp"

namespace bw {

BlockOrder::BlockOrder(std::vector<BlockId> blocks, std::uint32_t size, std::uint32_t group_size)
    : size_(size), group_size_(group_size), blocks_(std::move(blocks)), positions_(blocks_.size()) {
  for (std::uint32_t position = 0; position < blocks_.size(); ++position) {
    positions_[blocks_[position].value] = position;
  }
}

BlockOrder BlockOrder::grouped(const Decomposition& decomposition,
                               std::span<const int> axes) const {
  Coords groups = decomposition.blocks();  // how many lie along each axis
  std::uint32_t group_size = 1;
  for (const int axis : axes) group_size *= std::exchange(groups[axis], 1);
  std::vector<BlockId> blocks(size_);
  std::vector<std::uint32_t> filled(groups.product());
  for (std::uint32_t position = 0; position < size_; ++position) {
    const Coords place = decomposition.position(at(position));
    std::int64_t group = 0;
    for (int axis = 0; axis < place.size(); ++axis) {
      group = group * groups[axis] + place[axis] % groups[axis];
    }
    blocks[group * group_size + filled[group]++] = at(position);
  }
  return {std::move(blocks), size_, group_size};
}

}  // namespace bw
