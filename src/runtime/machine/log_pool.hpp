#pragma once

// The memory that all the workers of a host have for their replay logs. Hot blocks send many times
// what the others do, so a worker may go beyond its even share for as long as the pool lasts.

#include <atomic>
#include <cstdint>
#include <span>

namespace bw {

class LogPool {
 public:
  // `claims` has a place for each worker of the host, in memory that they share.
  LogPool(std::uint64_t bytes, std::span<std::atomic<std::uint64_t>> claims, std::size_t worker)
      : bytes_(bytes), claims_(claims), worker_(worker) {
    claims_[worker_] = 0;  // that of an earlier life
  }

  // Whether this worker may keep so much. Called very often, and mostly touches nothing shared.
  bool claim(std::uint64_t bytes) {
    const std::uint64_t rounded = bytes / step_bytes * step_bytes;
    const std::uint64_t before = claimed_;
    if (rounded == before) return true;
    claims_[worker_] = claimed_ = rounded;
    if (rounded < before || rounded <= bytes_ / claims_.size()) return true;
    std::uint64_t total = 0;
    for (const auto& claim : claims_) total += claim;
    return total <= bytes_;
  }

 private:
  static constexpr std::uint64_t step_bytes = 256 << 10;

  std::uint64_t bytes_;
  std::span<std::atomic<std::uint64_t>> claims_;
  std::size_t worker_;
  std::uint64_t claimed_ = 0;
};

}  // namespace bw
