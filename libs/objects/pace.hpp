#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

namespace bw::objects {

// How long the latest requests of one kind to one server took, and so how long the next should.
class Pace {
 public:
  using Seconds = std::chrono::duration<double>;

  void add(std::int64_t bytes, Seconds time) {
    constexpr std::size_t max_samples = 32;
    if (samples_.size() == max_samples) samples_.erase(samples_.begin());
    samples_.push_back(time / weight_of(bytes));
    repeats_ = std::min(repeats_ + 0.1, max_repeats);
  }

  // A request that takes longer than this is a straggler. The slowest tenth of its peers are not
  // counted, since they may have been stragglers too.
  Seconds limit(std::int64_t bytes) const {
    constexpr double times_longer_than_peers = 4;
    constexpr Seconds shortest{0.5};  // A busy machine delays any request by nearly this much.
    if (samples_.empty()) return 4 * shortest * weight_of(bytes);
    std::vector<Seconds> sorted = samples_;
    const auto slow = sorted.begin() + (std::ssize(sorted) - 1) * 9 / 10;
    std::ranges::nth_element(sorted, slow);
    return std::max(shortest, times_longer_than_peers * *slow * weight_of(bytes));
  }

  // Whether a straggler may be repeated, which at most one request in ten may. When a link or a
  // server pauses, all requests are late together, and repeating them would only add to its load.
  // An upload begins again from its first byte, so it counts for more, and a large one gets no
  // leave.
  bool take_repeat(std::int64_t lost_bytes) {
    if (repeats_ < weight_of(lost_bytes)) return false;
    repeats_ -= weight_of(lost_bytes);
    return true;
  }

 private:
  static constexpr double max_repeats = 4;

  // A store takes about as long to begin a reply as to send two megabytes of it.
  static double weight_of(std::int64_t bytes) { return 1 + static_cast<double>(bytes) / (2 << 20); }

  std::vector<Seconds> samples_;
  double repeats_ = max_repeats;
};

}  // namespace bw::objects
