#pragma once

// A priority queue for ranks, which are few and dense: a bit for each, where a heap would take a
// dozen unpredictable branches for every block and round.

#include <bit>
#include <cstdint>
#include <map>
#include <vector>

namespace bw {

// Gives out the lowest rank of the lowest band. A rank is in it at most once.
class RankQueue {
 public:
  explicit RankQueue(std::size_t ranks = 0) : words_((ranks + 63) / 64) {}

  bool empty() const { return bands_.empty(); }

  void push(std::uint64_t band, std::uint32_t rank) {
    Band& into = bands_.try_emplace(band, words_).first->second;
    into.bits[rank / 64] |= bit(rank);
    into.used_words[rank / 64 / 64] |= bit(rank / 64);
    ++into.count;
  }

  std::uint32_t top() const {
    const Band& band = bands_.begin()->second;
    std::uint32_t group = 0;
    while (band.used_words[group] == 0) ++group;
    const std::uint32_t word = 64 * group + std::countr_zero(band.used_words[group]);
    return 64 * word + std::countr_zero(band.bits[word]);
  }

  std::uint32_t pop() {
    const std::uint32_t rank = top();
    Band& band = bands_.begin()->second;
    if ((band.bits[rank / 64] ^= bit(rank)) == 0) band.used_words[rank / 64 / 64] ^= bit(rank / 64);
    if (--band.count == 0) bands_.erase(bands_.begin());
    return rank;
  }

 private:
  struct Band {
    explicit Band(std::size_t words) : bits(words), used_words((words + 63) / 64) {}

    std::vector<std::uint64_t> bits;
    std::vector<std::uint64_t> used_words;  // a bit for each word of `bits` that is not 0
    std::size_t count = 0;
  };

  static std::uint64_t bit(std::uint32_t index) { return std::uint64_t{1} << index % 64; }

  std::size_t words_;
  std::map<std::uint64_t, Band> bands_;  // none is empty
};

}  // namespace bw
