#include "runtime/machine/processor_gauge.hpp"

#include <algorithm>

namespace bw {
namespace {

constexpr std::size_t samples_kept = 20;
constexpr std::size_t min_samples = 8;
constexpr double min_share_of_ticks_to_be_busy = 0.75;
// Beyond this, too few samples are left to tell how long the workers wanted to run.
constexpr double max_share_asleep = 1.0 / 3;

template <class T>
void keep(std::deque<T>& latest, const T& value) {
  if (latest.size() == samples_kept) latest.pop_front();
  latest.push_back(value);
}

}  // namespace

void ProcessorGauge::add(const Sample& sample) {
  keep(was_busy_, sample.cores_wanted > 0);
  if (sample.cores_wanted > 0) keep(busy_samples_, sample);
}

ProcessorUse ProcessorGauge::use() const {
  if (busy_samples_.size() < min_samples) return {};
  const double asleep =
      static_cast<double>(std::ranges::count(busy_samples_, true, &Sample::is_asleep)) /
      static_cast<double>(busy_samples_.size());
  if (asleep > max_share_asleep) return {};

  // One pause of the machine counts for no more than any replay costs, so it evicts nobody.
  Seconds used{};
  Seconds wanted{};
  for (const Sample& sample : busy_samples_) {
    used += sample.used;
    wanted +=
        std::min(sample.elapsed, Timeouts::replay_cost(0)) * sample.cores_wanted * (1 - asleep);
  }
  const double busy = static_cast<double>(std::ranges::count(was_busy_, true)) /
                      static_cast<double>(was_busy_.size());
  return {.share = static_cast<float>(std::min(used / wanted, 1.0)),
          .is_busy = busy >= min_share_of_ticks_to_be_busy};
}

}  // namespace bw
