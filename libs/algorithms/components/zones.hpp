#pragma once

// The breaks of ComponentOptions cut a box into zones. Within the box, only cells of the same zone
// connect. Zones are never compared between boxes, since the seam of a periodic axis may join the
// two sides of a break the long way round.

#include "algorithms/components/settings.hpp"

namespace bw::components {

class Zones {
 public:
  Zones(const RunLayout& layout, const Settings& settings);

  // Whether no break lies inside the box, which is usual.
  bool is_single() const { return is_single_; }

  // Splits the runs that cross a break.
  void split(std::vector<LabelRun>& runs) const;

  // The zone of each of the `count` components that the runs belong to, or nothing if there is only
  // one zone. No component may cross a break.
  std::vector<std::uint32_t> of_components(Runs runs, std::size_t count) const;

 private:
  RunLayout layout_;
  std::array<std::span<const std::int64_t>, max_axes> breaks_;  // those inside the box
  bool is_single_ = true;
};

}  // namespace bw::components
