#pragma once

#include "io/cache/node_pool.hpp"

namespace bw::io {

using Buffer = std::span<std::byte>;

// Hands out buffers from one range of memory. Touching a page for the first time costs more than
// filling it, so reusing the pages that are in use and growing into new ones are separate calls.
// The caller does the locking.
class BufferArena {
 public:
  BufferArena(Buffer memory, NodePool& pool);

  // Both return an empty buffer if there is no room. The first takes the smallest gap that fits.
  Buffer reuse(std::size_t bytes);
  Buffer grow(std::size_t bytes);
  void free(Buffer buffer);  // which may be empty

  // Gives the pages of every gap back to the system.
  void trim();

  std::size_t capacity() const { return memory_.size(); }
  std::size_t allocated_bytes() const { return allocated_bytes_; }
  std::size_t extent() const { return extent_; }  // no page beyond this is in use

 private:
  using Gaps = PoolMap<std::size_t, std::size_t>;

  void add_gap(std::size_t offset, std::size_t bytes);
  void remove_gap(Gaps::iterator gap);
  Gaps::iterator gap_ending_at(std::size_t offset);

  Buffer memory_;
  std::size_t extent_ = 0;
  std::size_t allocated_bytes_ = 0;
  Gaps gaps_;                                                  // the size of each, by its offset
  PoolSet<std::pair<std::size_t, std::size_t>> gaps_by_size_;  // size and offset
};

}  // namespace bw::io
