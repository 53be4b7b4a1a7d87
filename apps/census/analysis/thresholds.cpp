#include "census/analysis/thresholds.hpp"

#include <cmath>

namespace census {

// Chan's update, which does not cancel when the mean is far greater than sigma.
void Moments::add(const Moments& other) {
  if (other.count == 0) return;
  const double step = other.mean - mean;
  const double share = other.count / (count + other.count);
  squares += other.squares + step * step * count * share;
  mean += step * share;
  count += other.count;
}

Thresholds::Thresholds(const Rule& rule, std::uint32_t block, std::vector<Moments> slices) {
  settle(rule, slabs_.emplace_back(Slab{block / rule.blocks_per_slab, 1, std::move(slices)}));
}

void Thresholds::append(const Rule& rule, Thresholds later) {
  for (Slab& slab : later.slabs_) {
    if (slabs_.empty() || slabs_.back().index != slab.index) {
      slabs_.push_back(std::move(slab));
      continue;
    }
    Slab& last = slabs_.back();
    last.blocks += slab.blocks;
    last.moments.insert(last.moments.end(), slab.moments.begin(), slab.moments.end());
    settle(rule, last);
  }
}

void Thresholds::settle(const Rule& rule, Slab& slab) {
  if (slab.blocks < rule.blocks_per_slab) return;
  std::vector<Moments> slices(slab.moments.size() / slab.blocks);
  for (std::size_t i = 0; i < slab.moments.size(); ++i) {
    slices[i % slices.size()].add(slab.moments[i]);
  }
  for (const Moments& slice : slices) {
    // Where W overflowed sigma is NaN, and no cell is a core.
    const double sigma = slice.count > 0 ? std::sqrt(slice.squares / slice.count) : 0;
    slab.thresholds.push_back(std::isnan(sigma) ? -INFINITY
                                                : static_cast<float>(-rule.sigmas * sigma));
  }
  slab.moments.clear();
}

}  // namespace census
