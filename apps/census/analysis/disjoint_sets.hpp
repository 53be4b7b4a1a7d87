#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace census {

// Union-find in which the lowest member stands for its set.
class DisjointSets {
 public:
  explicit DisjointSets(std::size_t count) : parents_(count) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  void join(std::uint32_t a, std::uint32_t b) {
    a = root(a);
    b = root(b);
    parents_[std::max(a, b)] = std::min(a, b);
  }

  // The sets are numbered from 0 in the order of their lowest members.
  struct Numbering {
    std::vector<std::uint32_t> set_of;
    std::uint32_t sets = 0;
  };
  Numbering number() && {
    std::uint32_t sets = 0;
    for (std::uint32_t i = 0; i < parents_.size(); ++i) {
      parents_[i] = parents_[i] == i ? sets++ : parents_[parents_[i]];
    }
    return {std::move(parents_), sets};
  }

 private:
  std::uint32_t root(std::uint32_t member) {
    while (parents_[member] != member) member = parents_[member] = parents_[parents_[member]];
    return member;
  }

  std::vector<std::uint32_t> parents_;
};

}  // namespace census
