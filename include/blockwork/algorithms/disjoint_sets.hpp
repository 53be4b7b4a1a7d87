#pragma once

// Union-find over the numbers from 0 up to a count. Link with Blockwork::algorithms.

#include <algorithm>
#include <cstdint>
#include <vector>

namespace bw {

// The lowest member of a set stands for it, so no answer depends on the order of the joins.
class DisjointSets {
 public:
  // Each number starts in a set of its own. Throws std::length_error if `count` needs over 32 bits.
  explicit DisjointSets(std::size_t count);

  // Members must be below the count, which is not checked.
  void join(std::uint32_t a, std::uint32_t b) {
    a = root(a);
    b = root(b);
    parents_[std::max(a, b)] = std::min(a, b);
  }

  // The same, where `earlier` is below `later`. It is quicker if `later` is usually still alone.
  void attach(std::uint32_t later, std::uint32_t earlier) {
    if (parents_[later] != later) return join(later, earlier);
    parents_[later] = parents_[earlier];
  }

  // A quick test that is true only for members of one set, and for most that were just joined.
  bool are_siblings(std::uint32_t a, std::uint32_t b) const { return parents_[a] == parents_[b]; }

  // The lowest member of the set.
  std::uint32_t root(std::uint32_t member) {
    while (parents_[member] != member) member = parents_[member] = parents_[parents_[member]];
    return member;
  }

  // The sets are numbered from 0 in the order of their lowest members.
  struct Numbering {
    std::vector<std::uint32_t> set_of;
    std::uint32_t sets = 0;
  };
  Numbering number() &&;

 private:
  std::vector<std::uint32_t> parents_;
};

}  // namespace bw
