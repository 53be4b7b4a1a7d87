#pragma once

#include <blockwork/grid.hpp>
#include <blockwork/hash.hpp>
#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace bw {

enum class Neighbors {
  faces,  // those that differ along one axis
  all,    // edges and corners too
};

// A block that touches another on one side, or at one edge or corner.
struct Neighbor {
  BlockId id;
  Coords direction;  // toward it: -1, 0 or 1 along each axis
};

// What Links::adjacent links a block to, in the C order of the directions. Along a periodic axis of
// one or two blocks, the same block is a neighbor in several directions. An inbox names only the
// sender, so there a message must say in which direction it was sent.
std::vector<Neighbor> neighbors_of(const Decomposition& decomposition, BlockId block,
                                   Neighbors neighbors, const std::vector<int>& axes = {});

// Who may send to whom in an exchange. Immutable, and cheap to copy.
class Links {
 public:
  using TargetsOf = std::function<std::vector<BlockId>(BlockId)>;

  // Any graph. `targets_of` is called once for each block, right away, and is not kept. Links may
  // be one-way, and a block may link to itself. Throws BadInput if a target does not exist.
  Links(std::uint32_t block_count, const TargetsOf& targets_of);

  // Links that are worked out only for the blocks that a process asks about, so that its memory
  // follows its own blocks. The functions are kept, and any thread may call them.
  struct Rule {
    Bytes identity;  // for the job's fingerprint: the rule's name, and all that it depends on
    TargetsOf targets_of;
    TargetsOf sources_of{};  // exactly the blocks that have this target; omit it for mutual links

    Rule reversed() const;
  };
  static Links by_rule(std::uint32_t block_count, Rule rule);

  // Adjacent blocks, along the given axes only (all of them by default) and across periodic edges.
  // Throws BadInput if the grid has no such axis.
  static Links adjacent(const Decomposition& decomposition, Neighbors neighbors,
                        const std::vector<int>& axes = {});

  // Where `block` may send, by rising id and without repeats. This span and the next are valid
  // while any copy of these links lives.
  std::span<const BlockId> targets(BlockId block) const;

  // The blocks linked to `block` in either direction: rising, without repeats. Partners wait for
  // each other in every round, so none gets far ahead and memory stays bounded.
  std::span<const BlockId> partners(BlockId block) const;

  std::uint32_t block_count() const;

  // Links that differ have different fingerprints.
  Hash fingerprint() const;

 private:
  class Pages;
  explicit Links(std::shared_ptr<const Pages> pages) : pages_(std::move(pages)) {}

  std::shared_ptr<const Pages> pages_;
};

}  // namespace bw
