#include "algorithms/components/zones.hpp"

namespace bw::components {

Zones::Zones(const RunLayout& layout, const Settings& settings) : layout_(layout) {
  const Box& box = layout.box();
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    const std::vector<std::int64_t>& all = settings.options.breaks[axis];
    const auto first = std::ranges::upper_bound(all, box.lower[axis]);
    breaks_[axis] = {first, std::lower_bound(first, all.end(), box.upper[axis])};
    is_single_ &= breaks_[axis].empty();
  }
}

void Zones::split(std::vector<LabelRun>& runs) const {
  const int axis = layout_.row_axis();
  const std::span<const std::int64_t> breaks = breaks_[axis];
  if (breaks.empty()) return;
  std::vector<LabelRun> pieces;
  pieces.reserve(runs.size());
  layout_.for_each_run(runs, [&](std::size_t index, const Coords& first) {
    const LabelRun& run = runs[index];
    pieces.push_back(run);
    for (auto next = std::ranges::upper_bound(breaks, first[axis]);
         next != breaks.end() && *next < first[axis] + run.cells(); ++next) {
      const auto cut = static_cast<std::uint32_t>(run.begin + (*next - first[axis]));
      pieces.back().end = cut;
      pieces.push_back({cut, run.end, run.kind, run.component});
    }
  });
  runs = std::move(pieces);
}

std::vector<std::uint32_t> Zones::of_components(Runs runs, std::size_t count) const {
  if (is_single_) return {};
  std::vector<std::uint32_t> zones(count);
  layout_.for_each_run(runs, [&](std::size_t index, const Coords& first) {
    std::uint32_t zone = 0;
    for (int axis = 0; axis < first.size(); ++axis) {
      const std::span<const std::int64_t> breaks = breaks_[axis];
      const auto passed = std::ranges::upper_bound(breaks, first[axis]) - breaks.begin();
      zone = zone * (breaks.size() + 1) + passed;
    }
    zones[runs[index].component] = zone;
  });
  return zones;
}

}  // namespace bw::components
