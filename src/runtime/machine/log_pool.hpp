#pragma once

// The memory that all the workers of a host have for their replay logs. Hot blocks send many times
// what the others do, so a worker may go beyond its even share for as long as the pool lasts.
// Beyond the pool, a log may go on growing only while the host has memory to spare.

#include <atomic>
#include <cstdint>
#include <functional>
#include <span>

namespace bw {

class LogPool {
 public:
  // `claims` has a place for each worker of the host, in memory that they share.
  LogPool(std::uint64_t bytes, std::span<std::atomic<std::uint64_t>> claims, std::size_t worker,
          std::function<bool()> has_spare_memory)
      : bytes_(bytes),
        claims_(claims),
        worker_(worker),
        has_spare_memory_(std::move(has_spare_memory)) {
    claims_[worker_] = 0;  // This frees what an earlier incarnation had claimed.
  }

  // Whether this worker may keep a log of that size. It is called very often, and touches shared
  // memory only when the size has changed by a whole step.
  bool claim(std::uint64_t bytes) {
    const std::uint64_t rounded = bytes / step_bytes * step_bytes;
    const std::uint64_t before = claimed_;
    if (rounded == before) return true;
    claims_[worker_] = claimed_ = rounded;
    if (rounded < before || rounded <= bytes_ / claims_.size()) return true;
    std::uint64_t total = 0;
    for (const auto& claim : claims_) total += claim;
    if (total <= bytes_) return true;
    const bool must_ask = rounded / spare_step_bytes != before / spare_step_bytes || !was_spare_;
    return !must_ask || (was_spare_ = has_spare_memory_());
  }

 private:
  static constexpr std::uint64_t step_bytes = 256 << 10;
  // Each check for spare memory is a system call.
  static constexpr std::uint64_t spare_step_bytes = 16 << 20;

  std::uint64_t bytes_;
  std::span<std::atomic<std::uint64_t>> claims_;
  std::size_t worker_;
  std::function<bool()> has_spare_memory_;
  std::uint64_t claimed_ = 0;
  bool was_spare_ = false;
};

}  // namespace bw
