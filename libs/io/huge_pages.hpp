#pragma once

// Buffers for chunks are large, and faulting them in by the 4 KB, in every worker, took over a
// third of a census's processor time. See journal/chunk-cache.md. All of this is advice that the
// system may ignore.

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

namespace bw::io {

// For private memory that has not been touched yet. Does nothing for a small buffer.
void advise_huge_pages(std::span<std::byte> buffer);

// Turns shared memory into huge pages as this process first writes to it. Most systems give shared
// memory none unless they are asked for each range. Any thread may use it.
class HugePageMapper {
 public:
  // `memory` begins on a huge page. Its first `small_bytes` are left alone, for small jobs.
  HugePageMapper(std::span<std::byte> memory, std::size_t small_bytes);

  // `generation` must have changed if any of the memory has been given back to the system.
  void prepare(std::span<std::byte> buffer, std::uint32_t generation);

 private:
  std::span<std::byte> memory_;
  std::size_t small_bytes_;
  std::vector<std::atomic<std::uint32_t>> prepared_;  // for each page, its generation plus one
};

}  // namespace bw::io
