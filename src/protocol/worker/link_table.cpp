#include "protocol/worker/link_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

namespace bw {

LinkTable::LinkTable(const Links& links, const BlockTable& blocks) {
  for (const LocalBlock& block : blocks.all()) {
    for (const BlockId partner : links.partners(block.id)) {
      Link& link = links_.emplace_back(Link{partner});
      const std::span<const BlockId> theirs = links.partners(partner);
      const auto own = std::ranges::lower_bound(theirs, block.id);
      if (own == theirs.end() || *own != block.id) {
        throw BadInput(fmt::format(
            "a rule of Links::by_rule links block {0} with block {1}, but not {1} with {0}: give "
            "it "
            "a `sources_of` that names exactly the blocks which have each block as a target",
            block.id.value, partner.value));
      }
      const LocalBlock* local = blocks.find(partner);
      if (local == nullptr) continue;
      link.index = blocks.index_of(*local);
      link.place = own - theirs.begin();
    }
    std::ranges::copy(links.targets(block.id), std::back_inserter(targets_));
    most_links_ = std::max(most_links_, links_.size() - rows_.back().first_link);
    rows_.push_back({links_.size(), targets_.size()});
  }
}

}  // namespace bw
