#pragma once

#include <optional>

#include "base/node_pool.hpp"

namespace bw {

// Hands out ranges of a memory or a file. Touching a page for the first time costs more than
// filling it, so reusing the pages that are in use and growing into new ones are separate calls.
// The caller does the locking.
class RangeAllocator {
 public:
  using Gaps = PoolMap<std::size_t, std::size_t>;  // the size of each, by its offset

  RangeAllocator(std::size_t capacity, NodePool& pool)
      : capacity_(capacity), gaps_(&pool), gaps_by_size_(&pool) {}
  // For one process's own use.
  explicit RangeAllocator(std::size_t capacity)
      : capacity_(capacity), gaps_(nullptr), gaps_by_size_(nullptr) {}

  // Both return an offset, or nothing if there is no room. The first takes the smallest gap that
  // fits.
  std::optional<std::size_t> reuse(std::size_t bytes);
  std::optional<std::size_t> grow(std::size_t bytes);
  void free(std::size_t offset, std::size_t bytes);

  const Gaps& gaps() const { return gaps_; }
  void shrink();  // the extent, to the end of the last range

  std::size_t capacity() const { return capacity_; }
  std::size_t allocated_bytes() const { return allocated_bytes_; }
  std::size_t extent() const { return extent_; }  // no page beyond this is in use

 private:
  void add_gap(std::size_t offset, std::size_t bytes);
  void remove_gap(Gaps::iterator gap);
  Gaps::iterator gap_ending_at(std::size_t offset);

  std::size_t capacity_;
  std::size_t extent_ = 0;
  std::size_t allocated_bytes_ = 0;
  Gaps gaps_;
  PoolSet<std::pair<std::size_t, std::size_t>> gaps_by_size_;  // size and offset
};

}  // namespace bw
