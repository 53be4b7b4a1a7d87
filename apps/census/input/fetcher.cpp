#include "census/input/fetcher.hpp"

#include <algorithm>

namespace census {
namespace {

// A fetch that finds no cut between grains ends after this many, and the next reads one again.
constexpr std::int64_t grains_enough = 8;

}  // namespace

Fetcher::Fetcher(Source& source, const bw::Decomposition& decomposition)
    : source_(source), decomposition_(decomposition) {
  for (const Axis axis : {x_axis, y_axis, depth_axis, time_axis}) {
    const std::int64_t grain = source.grain()[axis];
    const auto splits = [&](std::int64_t cut) { return cut % grain != 0; };
    if (std::ranges::any_of(decomposition.grid().cuts[axis], splits)) split_axis_ = axis;
  }
}

std::uint32_t Fetcher::sharers(const bw::Block& block) const {
  if (!split_axis_) return 1;
  const Axis axis = *split_axis_;
  const bw::Grid& grid = decomposition_.grid();
  const std::int64_t grain = source_.grain()[axis];
  const std::int64_t far_enough = block.bounds().lower[axis] + grains_enough * grain;
  const std::vector<std::int64_t>& cuts = grid.cuts[axis];

  bw::Coords last = block.position();
  for (; last[axis] < std::ssize(cuts); ++last[axis]) {
    if (cuts[last[axis]] % grain == 0 || cuts[last[axis]] >= far_enough) break;
  }
  for (int faster = axis + 1; faster < bw::max_axes; ++faster) {
    last[faster] = grid.blocks[faster] - 1;
  }
  return decomposition_.block_at(last).value - block.id().value + 1;
}

std::vector<Velocities> Fetcher::fetch(const bw::Block& block) {
  if (!ahead_.contains(block.id())) {
    const std::uint32_t count = std::min(sharers(block), block.loads_ahead() + 1);
    std::vector<bw::Box> boxes;
    for (std::uint32_t i = 0; i < count; ++i) {
      boxes.push_back(decomposition_.bounds(block.id() + i));
    }
    std::vector<std::vector<Velocities>> fetched = source_.fetch(boxes);
    ahead_.clear();  // any that are left have gone to another worker
    for (std::uint32_t i = 0; i < count; ++i) ahead_[block.id() + i] = std::move(fetched[i]);
  }
  return std::move(ahead_.extract(block.id()).mapped());
}

}  // namespace census
