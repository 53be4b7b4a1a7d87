#include "protocol/block_groups.hpp"

#include <algorithm>

namespace bw {

BlockGroups::BlockGroups(const Decomposition& decomposition, std::span<const int> axes,
                         const BlockOrder& order)
    : members_(order.size()), places_(order.size()) {
  Coords groups = decomposition.blocks();  // how many lie along each axis
  for (const int axis : axes) group_size_ *= std::exchange(groups[axis], 1);

  std::vector<std::uint32_t> filled(groups.product());
  for (std::uint32_t position = 0; position < order.size(); ++position) {
    const BlockId block = order.at(position);
    const Coords at = decomposition.position(block);
    std::int64_t group = 0;
    for (int axis = 0; axis < at.size(); ++axis) {
      group = group * groups[axis] + at[axis] % groups[axis];
    }
    places_[block.value] = group * group_size_ + filled[group]++;
    members_[places_[block.value]] = block;
  }
}

}  // namespace bw
