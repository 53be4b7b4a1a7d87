#include "census/analysis/ghosts.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

// Cells of one block that lie in another's ghost layer. Across the seam of a periodic axis, `shift`
// is added to their columns.
struct Strip {
  bw::Box box;
  std::int64_t shift = 0;
};

// A wide ghost layer may go around a periodic axis several times.
std::vector<Strip> strips(const bw::Decomposition& decomposition, bw::BlockId from, bw::BlockId to,
                          bool only_seam) {
  const bw::Grid& grid = decomposition.grid();
  const std::int64_t around = grid.cells[x_axis];
  const std::int64_t turns = grid.periodic[x_axis] ? divide_up(grid.ghost[x_axis], around) : 0;
  const bw::Box owned = decomposition.bounds(from);
  const bw::Box ghost_bounds = decomposition.ghost_bounds(to);
  std::vector<Strip> result;
  for (std::int64_t shift = -turns * around; shift <= turns * around; shift += around) {
    bw::Box wanted = ghost_bounds;
    wanted.lower[x_axis] -= shift;
    wanted.upper[x_axis] -= shift;
    const bw::Box common = owned.intersect(wanted);
    if (common.cells() > 0 && (shift != 0 || (from != to && !only_seam)))
      result.push_back({common, shift});
  }
  return result;
}

// The positions along `axis` of the blocks within the ghost layer of the one at `position`.
std::vector<std::int64_t> positions_near(const bw::Decomposition& decomposition, Axis axis,
                                         std::int64_t position) {
  const bw::Grid& grid = decomposition.grid();
  bw::Coords place{0, 0, 0, 0};
  place[axis] = position;
  const bw::Box wide = decomposition.ghost_bounds(decomposition.block_at(place));
  std::vector<std::int64_t> positions;
  for (std::int64_t i = wide.lower[axis]; i < wide.upper[axis]; ++i) {
    if (!grid.periodic[axis] && (i < 0 || i >= grid.cells[axis])) continue;
    place[axis] = i;
    const std::int64_t owner = decomposition.position(decomposition.owner(place))[axis];
    if (std::ranges::find(positions, owner) == positions.end()) positions.push_back(owner);
  }
  return positions;
}

}  // namespace

bw::Links ghost_links(const bw::Decomposition& decomposition, bool only_seam) {
  const bw::Grid& grid = decomposition.grid();
  std::array<std::vector<std::vector<std::int64_t>>, bw::max_axes> near;
  for (const Axis axis : {y_axis, x_axis}) {
    for (std::int64_t position = 0; position < grid.blocks[axis]; ++position) {
      near[axis].push_back(positions_near(decomposition, axis, position));
    }
  }
  return {decomposition.block_count(), [&](bw::BlockId block) {
            const bw::Coords at = decomposition.position(block);
            std::vector<bw::BlockId> targets;
            for (const std::int64_t j : near[y_axis][at[y_axis]]) {
              for (const std::int64_t i : near[x_axis][at[x_axis]]) {
                targets.push_back(decomposition.block_at({at[time_axis], at[depth_axis], j, i}));
              }
            }
            std::erase_if(targets, [&](bw::BlockId to) {
              return only_seam && strips(decomposition, block, to, only_seam).empty();
            });
            return targets;
          }};
}

BoundaryRects::BoundaryRects(const bw::Block& block, const bw::Links& links, bool only_seam) {
  for (const bw::BlockId to : links.targets(block.id())) {
    for (const Strip& strip : strips(block.decomposition(), block.id(), to, only_seam)) {
      Rect rect = rects_.emplace_back(Rect::of(strip.box));
      rect.first_column += strip.shift;
      destinations_.emplace_back(to, rect);
    }
  }
  // Reading any cell brings the block's level in from the disk. A block with no neighbors reads one
  // too, so that `read_seconds` counts that time.
  const bw::Coords corner = block.bounds().lower;
  if (rects_.empty()) rects_.push_back({corner[y_axis], corner[x_axis], 1, 1});
}

void BoundaryRects::copy(Reader& reader, const bw::Box& box, std::int64_t snapshot,
                         BoundaryCells& boundary_cells) const {
  std::vector<Velocities> cells = copy_rects(reader, box, rects_);
  for (std::size_t i = 0; i < destinations_.size(); ++i) {
    boundary_cells[destinations_[i].first].push_back(
        {snapshot, destinations_[i].second, std::move(cells[i])});
  }
}

BoundaryCells read_boundary_cells(Source& source, const bw::Box& box, const bw::Block& block,
                                  const bw::Links& links) {
  BoundaryCells boundary_cells;
  if (box.cells() == 0) return boundary_cells;
  const BoundaryRects rects(block, links, source.has_margin());
  for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
    rects.copy(*source.open(box, t), box, t, boundary_cells);
  }
  return boundary_cells;
}

}  // namespace census
