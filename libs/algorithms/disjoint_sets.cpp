#include <blockwork/algorithms/disjoint_sets.hpp>
#include <numeric>
#include <stdexcept>
#include <utility>

namespace bw {

DisjointSets::DisjointSets(std::size_t count) {
  if (count > UINT32_MAX) throw std::length_error("too many members for DisjointSets");
  parents_.resize(count);
  std::iota(parents_.begin(), parents_.end(), 0);
}

// A parent is never above its child, so it has its number by the time that the child is reached.
DisjointSets::Numbering DisjointSets::number() && {
  std::uint32_t sets = 0;
  for (std::uint32_t i = 0; i < parents_.size(); ++i) {
    // A root reads back the new number, so that no branch depends on whether it is one.
    const std::uint32_t parent = std::exchange(parents_[i], sets);
    parents_[i] = parents_[parent];
    sets += parent == i ? 1 : 0;
  }
  return {std::move(parents_), sets};
}

}  // namespace bw
