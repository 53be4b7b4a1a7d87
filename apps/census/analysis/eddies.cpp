#include "census/analysis/eddies.hpp"

#include <blockwork/algorithms/disjoint_sets.hpp>
#include <cmath>
#include <numbers>

#include "census/kernel.hpp"

namespace census {
namespace {

// On 1-D axes, a longitude is within half a turn of their middle, so in the file's own convention.
std::array<double, 2> mean_position(const Fragment& whole, const Axes& axes) {
  const double x = whole.x / whole.weight;
  const double cos = whole.cos / whole.weight;
  const double y = whole.y / whole.weight;
  if (!axes.spherical) {
    return axes.curvilinear ? axes.curvilinear->coordinates_of({x, y, 0}) : std::array{x, y};
  }
  const bool is_ring = x * x + cos * cos < 1e-13;  // an even one, around the globe
  if (axes.curvilinear) {
    const auto [longitude, latitude] = axes.curvilinear->coordinates_of({cos, x, y});
    return {is_ring ? undefined : longitude, latitude};
  }
  const double degrees = std::atan2(x, cos) * (180 / std::numbers::pi);
  const double middle = (axes.x.values.front() + axes.x.values.back()) / 2;
  return {is_ring ? undefined : degrees + 360 * std::round((middle - degrees) / 360), y};
}

Eddy describe(const Fragment& whole, const double* areas, const Geometry& geometry) {
  const Axes& axes = geometry.axes;
  const std::vector<double>& depths = axes.depth.values;
  const auto first = depths.begin() + whole.first_level;
  const auto [top, bottom] = std::minmax_element(first, depths.begin() + whole.end_level);
  double weight = 0;
  double depth = 0;
  double widest = 0;
  for (int k = whole.first_level; k < whole.end_level; ++k, ++areas) {
    weight += *areas * geometry.width_depth[k];
    depth += *areas * geometry.width_depth[k] * depths[k];
    widest = std::max(widest, *areas);
  }
  const auto [x, y] = mean_position(whole, axes);
  return {.first_cell = whole.first_cell,
          .cells = whole.cells,
          .rotation = whole.rotation,
          .top_level = static_cast<std::uint32_t>(top - depths.begin()),
          .bottom_level = static_cast<std::uint32_t>(bottom - depths.begin()),
          .x = static_cast<float>(x),
          .y = static_cast<float>(y),
          .depth = static_cast<float>(depth / weight),
          .min_w = whole.min_w,
          .mean_vorticity = static_cast<float>(whole.vorticity / whole.weight),
          .area = widest};
}

bw::DisjointSets::Numbering connect(const std::vector<BlockComponents>& blocks,
                                    bw::BlockId first_block,
                                    const std::vector<std::uint32_t>& starts) {
  bw::DisjointSets sets(starts.back());
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    for (const Join& join : blocks[block].joins) {
      sets.join(starts[block] + join.ours,
                starts[join.block.value - first_block.value] + join.theirs);
    }
  }
  return std::move(sets).number();
}

// Each set's fragments added up, and its area at each of its levels.
struct Totals {
  std::vector<Fragment> wholes;
  std::vector<std::size_t> area_starts;
  std::vector<double> areas;
};

Totals add_up(const std::vector<BlockComponents>& blocks,
              const bw::DisjointSets::Numbering& numbering) {
  Totals totals{std::vector<Fragment>(numbering.sets), {0}};
  auto set = numbering.set_of.begin();
  for (const BlockComponents& block : blocks) {
    for (const Fragment& fragment : block.fragments) totals.wholes[*set++].add(fragment);
  }
  for (const Fragment& whole : totals.wholes) {
    totals.area_starts.push_back(totals.area_starts.back() + whole.end_level - whole.first_level);
  }
  totals.areas.resize(totals.area_starts.back());
  set = numbering.set_of.begin();
  for (const BlockComponents& block : blocks) {
    auto area = block.areas.begin();
    for (const Fragment& fragment : block.fragments) {
      const std::size_t level_zero = totals.area_starts[*set] - totals.wholes[*set].first_level;
      for (int k = fragment.first_level; k < fragment.end_level; ++k) {
        totals.areas[level_zero + k] += *area++;
      }
      ++set;
    }
  }
  return totals;
}

}  // namespace

Collected collect_eddies(std::vector<BlockComponents> blocks, bw::BlockId first_block,
                         const Geometry& geometry, std::int64_t min_cells) {
  Collected result{.lookup = {.snapshot = blocks[0].snapshot, .block_starts = {0}}};
  std::vector<std::uint32_t>& starts = result.lookup.block_starts;
  for (BlockComponents& block : blocks) {
    starts.push_back(starts.back() + block.fragments.size());
    result.overlaps.push_back(std::move(block.overlaps));
  }
  const bw::DisjointSets::Numbering numbering = connect(blocks, first_block, starts);
  const Totals totals = add_up(blocks, numbering);

  std::vector<std::pair<std::int64_t, std::uint32_t>> kept;  // first cell, and set
  for (std::uint32_t set = 0; set < numbering.sets; ++set) {
    if (totals.wholes[set].cells >= min_cells)
      kept.emplace_back(totals.wholes[set].first_cell, set);
  }
  std::ranges::sort(kept);
  std::vector<std::uint32_t> eddy_of_set(numbering.sets, no_eddy);
  result.eddies.reserve(kept.size());
  for (const auto& [first_cell, set] : kept) {
    eddy_of_set[set] = result.eddies.size();
    result.eddies.push_back(
        describe(totals.wholes[set], &totals.areas[totals.area_starts[set]], geometry));
  }
  for (const std::uint32_t set : numbering.set_of)
    result.lookup.eddy_of.push_back(eddy_of_set[set]);
  return result;
}

void link_eddies(const EddyLookup& before, Collected& now) {
  std::vector<Overlap> overlaps;
  for (std::size_t block = 0; block < now.overlaps.size(); ++block) {
    for (const auto& [theirs, ours, cells] : now.overlaps[block]) {
      const Overlap overlap{before.eddy(block, theirs), now.lookup.eddy(block, ours), cells};
      if (overlap.theirs != no_eddy && overlap.ours != no_eddy) overlaps.push_back(overlap);
    }
  }
  now.overlaps = {};
  sum_overlaps(overlaps);

  // Each eddy meets its partners in the order of their ids, so a tie stays with the lowest.
  std::vector<Overlap> best_of_theirs(before.eddy_of.size());
  std::vector<Overlap> best_of_ours(now.eddies.size());
  for (const Overlap& overlap : overlaps) {
    for (Overlap* best : {&best_of_theirs[overlap.theirs], &best_of_ours[overlap.ours]}) {
      if (overlap.cells > best->cells) *best = overlap;
    }
  }
  for (const Overlap& best : best_of_ours) {
    if (best.cells > 0 && best_of_theirs[best.theirs].ours == best.ours) {
      now.eddies[best.ours].previous = best.theirs;
    }
  }
}

}  // namespace census
