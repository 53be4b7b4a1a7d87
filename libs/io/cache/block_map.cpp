#include "io/cache/block_map.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace bw::io {
namespace {

Box whole(const Coords& shape) {
  Box box{shape, shape};
  for (int axis = 0; axis < shape.size(); ++axis) box.lower[axis] = 0;
  return box;
}

void take_in(std::optional<Box>& hull, const Box& box) {
  if (box.cells() == 0) return;
  if (!hull) hull = box;
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    hull->lower[axis] = std::min(hull->lower[axis], box.lower[axis]);
    hull->upper[axis] = std::max(hull->upper[axis], box.upper[axis]);
  }
}

// From the box's first cell to its last, in the C order of the chunk.
std::int64_t cells_spanned(const Box& box, const Box& chunk) {
  std::int64_t cells = 0;
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    cells = cells * chunk.shape()[axis] + box.shape()[axis] - 1;
  }
  return cells + 1;
}

// What the blocks of one machine read of a chunk.
struct Share {
  std::int64_t own_cells = 0;
  std::int64_t cells_read = 0;
  // If another machine reads it. This leaves out blocks that reach it only across a seam.
  std::int64_t cells_fetched = 0;
  std::optional<Box> hull;
};

// The machines that own much of the chunk take turns as its reader. One that owns only an edge is
// left out, since it would have to send nearly all that it read.
std::optional<std::uint16_t> pick_reader(const std::map<std::uint16_t, Share>& shares,
                                         std::uint64_t turn) {
  std::int64_t largest = 0;
  for (const auto& [machine, share] : shares) largest = std::max(largest, share.own_cells);
  std::vector<std::uint16_t> candidates;
  for (const auto& [machine, share] : shares) {
    if (share.own_cells > largest / 3) candidates.push_back(machine);
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[turn % candidates.size()];
}

}  // namespace

bool BlockMap::fits(const Coords& shape, const Decomposition& decomposition) {
  return std::ranges::equal(shape, decomposition.grid().cells, [](std::int64_t a, std::int64_t b) {
    return a == b || (std::abs(a - b) == 1 && std::min(a, b) > 1);
  });
}

BlockMap::BlockMap(const Coords& shape, const Decomposition& decomposition)
    : variable_(whole(shape)),
      covered_(variable_.intersect(whole(decomposition.grid().cells))),
      decomposition_(decomposition),
      margin_(variable_.lower) {}

std::optional<Box> BlockMap::bounds_meeting(BlockId block, const Box& box) const {
  const Box inside = box.intersect(covered_);
  if (inside.cells() == 0) return std::nullopt;
  for (auto window = decomposition_.window_of(inside.lower); window <= last_window(inside);
       ++window) {
    const Box bounds = decomposition_.in_window(window).bounds(block);
    if (bounds.intersect(inside).cells() > 0) return bounds;
  }
  return std::nullopt;
}

std::int64_t BlockMap::first_window(const Box& box) const {
  Box corner = box;
  for (int axis = 0; axis < box.lower.size(); ++axis) corner.upper[axis] = box.lower[axis] + 1;
  return last_window(corner);
}

std::int64_t BlockMap::last_window(const Box& box) const {
  Coords last = box.upper;
  for (int axis = 0; axis < last.size(); ++axis) {
    last[axis] = std::clamp<std::int64_t>(last[axis], 1, covered_.upper[axis]) - 1;
  }
  return decomposition_.window_of(last);
}

bool BlockMap::learn_margin(const Box& bounds, const Box& box) {
  const Coords before = margin_;
  for (int axis = 0; axis < margin_.size(); ++axis) {
    margin_[axis] = std::max({margin_[axis], bounds.lower[axis] - box.lower[axis],
                              box.upper[axis] - bounds.upper[axis]});
  }
  return margin_ != before;
}

std::vector<Box> BlockMap::with_margin(const Box& bounds, const Box& box) const {
  const Box inside = bounds.intersect(variable_);
  Box part = inside.intersect(box);
  if (part.cells() == 0) return {};
  for (int axis = 0; axis < margin_.size(); ++axis) {
    if (part.lower[axis] == inside.lower[axis]) part.lower[axis] -= margin_[axis];
    if (part.upper[axis] == inside.upper[axis]) part.upper[axis] += margin_[axis];
  }
  return wrapped(part);
}

Box BlockMap::widened(const Box& bounds) const { return grown(bounds).intersect(variable_); }

std::int64_t BlockMap::cells_read(const Box& bounds, const Box& chunk) const {
  std::int64_t cells = 0;
  for (const Box& part : with_margin(bounds, bounds)) cells += part.intersect(chunk).cells();
  return cells;
}

ChunkPlan BlockMap::plan(const Box& chunk, std::optional<std::uint64_t> turn, std::uint16_t self,
                         const MachineOf& machine_of) const {
  std::map<std::uint16_t, Share> shares;
  std::set<std::pair<BlockId, std::int64_t>> counted;  // with its window
  const std::vector<Box> parts = wrapped(grown(chunk));
  for (const Box& part : parts) {
    for (const auto& [id, bounds] : blocks_meeting(part)) {
      if (parts.size() > 1 && !counted.emplace(id, last_window(bounds)).second) continue;
      const std::int64_t own = bounds.intersect(chunk).cells();
      std::int64_t read = 0;
      Share& share = shares[machine_of(id)];
      for (const Box& cells : with_margin(bounds, bounds)) {
        const Box inside = cells.intersect(chunk);
        take_in(share.hull, inside);
        read += inside.cells();
      }
      share.own_cells += own;
      share.cells_read += read;
      share.cells_fetched += own > 0 ? read : widened(bounds).intersect(chunk).cells();
    }
  }
  ChunkPlan plan{.reader = turn ? pick_reader(shares, *turn) : std::nullopt};
  std::int64_t spanned = 0;
  for (const auto& [machine, share] : shares) {
    if (machine == self) {
      plan.cells_here = share.cells_read;
      plan.box_here = share.hull;
    }
    if (share.hull) spanned += cells_spanned(*share.hull, chunk);
    plan.cells_at_reader += machine == plan.reader ? share.cells_read : share.cells_fetched;
  }
  plan.reads_per_cell = static_cast<double>(spanned) / static_cast<double>(chunk.cells());
  return plan;
}

// Steps through the box in C order, from the end of one block to the next.
std::vector<BlockMap::PlacedBlock> BlockMap::blocks_meeting(const Box& box) const {
  const Box inside = box.intersect(covered_);
  std::vector<PlacedBlock> blocks;
  if (inside.cells() == 0) return blocks;
  for (Coords cell = inside.lower;;) {
    const BlockId id = decomposition_.owner(cell);
    const Box bounds = decomposition_.in_window(decomposition_.window_of(cell)).bounds(id);
    blocks.push_back({id, bounds});
    int axis = cell.size() - 1;
    for (; axis >= 0 && bounds.upper[axis] >= inside.upper[axis]; --axis) {
      cell[axis] = inside.lower[axis];
    }
    if (axis < 0) return blocks;
    cell[axis] = bounds.upper[axis];
  }
}

// The parts of the box within the variable, with those beyond the ends of periodic axes moved in.
std::vector<Box> BlockMap::wrapped(const Box& box) const {
  std::vector<Box> parts{box};
  for (int axis = 0; axis < margin_.size(); ++axis) {
    if (!decomposition_.grid().periodic[axis] || margin_[axis] == 0) continue;
    const std::int64_t period = decomposition_.grid().cells[axis];
    for (const Box& part : std::vector(parts)) {
      for (const std::int64_t shift : {-period, period}) {
        Box& moved = parts.emplace_back(part);
        moved.lower[axis] += shift;
        moved.upper[axis] += shift;
      }
    }
  }
  for (Box& part : parts) part = part.intersect(variable_);
  std::erase_if(parts, [](const Box& part) { return part.cells() == 0; });
  return parts;
}

Box BlockMap::grown(Box box) const {
  for (int axis = 0; axis < margin_.size(); ++axis) {
    box.lower[axis] -= margin_[axis];
    box.upper[axis] += margin_[axis];
  }
  return box;
}

}  // namespace bw::io
