#include "census/input/fetcher.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {

// The slowest axis on which a cut splits a grain decides how far apart the sharers' ids are.
Fetcher::Fetcher(Source& source, const bw::Decomposition& decomposition) : source_(source) {
  const bw::Grid& grid = decomposition.grid();
  const bw::Coords grain = source.grain();
  std::int64_t id_step = 1;
  for (int axis = bw::max_axes - 1; axis >= 0; id_step *= grid.blocks[axis--]) {
    const auto splits = [&](std::int64_t cut) { return cut % grain[axis] != 0; };
    if (std::ranges::none_of(grid.cuts[axis], splits)) continue;
    const std::int64_t along = divide_up(grain[axis] * grid.blocks[axis], grid.cells[axis]);
    sharers_ = id_step * std::min(along, grid.blocks[axis]);
  }
}

std::vector<Velocities> Fetcher::fetch(const bw::Block& block) {
  if (!ahead_.contains(block.id())) {
    const std::uint32_t count =
        std::min(sharers_ - block.id().value % sharers_, block.loads_ahead() + 1);
    std::vector<bw::Box> boxes;
    for (std::uint32_t i = 0; i < count; ++i) {
      boxes.push_back(block.decomposition().bounds(block.id() + i));
    }
    std::vector<std::vector<Velocities>> fetched = source_.fetch(boxes);
    ahead_.clear();  // any that are left have gone to another worker
    for (std::uint32_t i = 0; i < count; ++i) ahead_[block.id() + i] = std::move(fetched[i]);
  }
  return std::move(ahead_.extract(block.id()).mapped());
}

}  // namespace census
