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

double Moments::sigma() const { return count > 0 ? std::sqrt(squares / count) : 0; }

}  // namespace census
