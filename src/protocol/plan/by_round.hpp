#pragma once

#include <blockwork/ids.hpp>
#include <vector>

namespace bw {

// A value for each of some consecutive rounds. It is a ring buffer that is indexed by the round,
// since a block's turn looks up several of them, and a std::deque takes 25 instructions for that.
template <class T>
class ByRound {
 public:
  explicit ByRound(Round first = {}) : first_(first), end_(first) {}

  Round first() const { return first_; }
  Round end() const { return end_; }
  T& operator[](Round round) { return ring_[round.value & mask_]; }
  const T& operator[](Round round) const { return ring_[round.value & mask_]; }

  void push_back(T value) {
    make_room();
    (*this)[end_] = std::move(value);
    end_ = end_ + 1;
  }
  void push_front(T value) {
    make_room();
    first_ = first_ - 1;
    (*this)[first_] = std::move(value);
  }
  T pop_front() {
    first_ = first_ + 1;
    return std::move((*this)[first_ - 1]);
  }

 private:
  void make_room() {
    if (end_.value - first_.value < ring_.size()) return;
    std::vector<T> larger(ring_.empty() ? 16 : 2 * ring_.size());
    for (Round round = first_; round < end_; round = round + 1) {
      larger[round.value & (larger.size() - 1)] = std::move((*this)[round]);
    }
    ring_ = std::move(larger);
    mask_ = ring_.size() - 1;
  }

  std::vector<T> ring_;
  std::uint64_t mask_ = 0;
  Round first_;
  Round end_;
};

}  // namespace bw
