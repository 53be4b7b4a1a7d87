#pragma once

#include <blockwork/links.hpp>

#include "protocol/worker/block_table.hpp"

namespace bw {

// The links of one worker's blocks, compiled so that an envelope between two of them needs no
// search. It is valid for one epoch. Blocks are named by their index in BlockTable::all().
class LinkTable {
 public:
  static constexpr std::uint32_t on_another_worker = UINT32_MAX;

  struct Link {
    BlockId partner;
    std::uint32_t index = on_another_worker;  // of the partner
    std::uint32_t place = 0;                  // of this block among the links of that partner

    friend bool operator==(const Link&, const Link&) = default;
  };

  LinkTable(const Links& links, const BlockTable& blocks);

  // Both are in the order of rising ids.
  std::span<const Link> links(std::size_t index) const {
    return {links_.data() + rows_[index].first_link, links_.data() + rows_[index + 1].first_link};
  }
  std::span<const BlockId> targets(std::size_t index) const {
    return {targets_.data() + rows_[index].first_target,
            targets_.data() + rows_[index + 1].first_target};
  }
  std::size_t most_links() const { return most_links_; }

  friend bool operator==(const LinkTable&, const LinkTable&) = default;

 private:
  struct Row {
    std::size_t first_link = 0;
    std::size_t first_target = 0;

    friend bool operator==(const Row&, const Row&) = default;
  };

  std::vector<Row> rows_{1};  // one more than there are blocks
  std::vector<Link> links_;
  std::vector<BlockId> targets_;
  std::size_t most_links_ = 0;
};

}  // namespace bw
