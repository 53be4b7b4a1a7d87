#include "protocol/worker/link_table.hpp"

#include <algorithm>

#include "base/require.hpp"

namespace bw {

LinkTable::LinkTable(const Links& links, const BlockTable& blocks) {
  for (const LocalBlock& block : blocks.all()) {
    for (const BlockId partner : links.partners(block.id)) {
      Link& link = links_.emplace_back(Link{partner});
      const LocalBlock* local = blocks.find(partner);
      if (local == nullptr) continue;
      const std::span<const BlockId> theirs = links.partners(partner);
      const auto own = std::ranges::lower_bound(theirs, block.id);
      BW_REQUIRE(own != theirs.end() && *own == block.id);
      link.index = blocks.index_of(*local);
      link.place = own - theirs.begin();
    }
    std::ranges::copy(links.targets(block.id), std::back_inserter(targets_));
    most_links_ = std::max(most_links_, links_.size() - rows_.back().first_link);
    rows_.push_back({links_.size(), targets_.size()});
  }
}

}  // namespace bw
