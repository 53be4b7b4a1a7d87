#pragma once

namespace census {

// The defined values of W in some part of a slice.
struct Moments {
  double count = 0;
  double mean = 0;
  double squares = 0;  // of the deviations from the mean, summed

  void add(const Moments& other);

  // Step 3 of census.md, once these are the moments of a whole slice.
  double sigma() const;  // It is not finite if W has overflowed.
  float threshold(double sigmas) const { return static_cast<float>(-sigmas * sigma()); }
};

}  // namespace census
