#include "sweep.hpp"

#include <numeric>

namespace bw::merge_tree {
namespace {

// A tile is swept in an order that jumps all over it, so it should fit in a processor's cache.
constexpr std::int64_t max_tile_cells = 1 << 15;

Coords tile_shape(const Box& bounds) {
  Coords shape = bounds.shape();
  while (shape.product() > max_tile_cells) {
    const auto longest = static_cast<int>(std::ranges::max_element(shape) - shape.begin());
    shape[longest] = (shape[longest] + 1) / 2;
  }
  return shape;
}

// Moves `cell` on by `step` in the C order of a box. False if it was the last.
bool advance(Coords& cell, const Box& box, const Coords& step) {
  for (int axis = cell.size() - 1; axis >= 0; --axis) {
    cell[axis] += step[axis];
    if (cell[axis] < box.upper[axis]) return true;
    cell[axis] = box.lower[axis];
  }
  return false;
}

struct RankedCell {
  std::uint64_t rank;
  std::uint32_t slot;  // in the padded tile
};

// A stable radix sort, over only those bits in which the ranks differ.
void sort_by_rank(std::vector<RankedCell>& cells, std::vector<RankedCell>& spare) {
  constexpr int digit_bits = 12;
  constexpr std::size_t digits = 1 << digit_bits;
  if (cells.size() < digits / 8) {
    std::ranges::stable_sort(cells, {}, &RankedCell::rank);
    return;
  }
  std::uint64_t varying = 0;
  for (const RankedCell& cell : cells) varying |= cell.rank ^ cells.front().rank;
  spare.resize(cells.size());
  while (varying != 0) {
    const int shift = std::countr_zero(varying);
    varying &= ~(std::uint64_t{digits - 1} << shift);
    const auto digit = [shift](const RankedCell& cell) { return (cell.rank >> shift) % digits; };
    std::array<std::uint32_t, digits> starts{};
    for (const RankedCell& cell : cells) ++starts[digit(cell)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const RankedCell& cell : cells) spare[starts[digit(cell)]++] = cell;
    cells.swap(spare);
  }
}

}  // namespace

// Visits the cells of one tile after another by level, and adds their extrema and saddles to the
// block's graph. A tile is padded with absent cells, so that no neighbor is out of bounds.
class SweptBlock::TileSweep {
 public:
  explicit TileSweep(SweptBlock& block) : block_(block) {}

  void sweep(const Box& tile) {
    pad(tile);
    rank_cells(tile);
    sort_by_rank(cells_, spare_);
    first_node_ = static_cast<Node>(block_.graph_.births.size());
    roots_.clear();
    for (const RankedCell& cell : cells_) visit(cell);
    block_.values_.for_each_row(tile, [&](const Coords& first, auto row) {
      const auto components =
          std::span(components_).subspan(Values::offset_in(padded_, first), row.size());
      std::ranges::transform(
          components, &block_.nodes_[Values::offset_in(block_.bounds_, first)],
          [&](Node one) { return one == no_node ? no_node : first_node_ + one; });
    });
  }

 private:
  void pad(const Box& tile) {
    padded_ = tile;
    strides_.clear();
    std::int64_t stride = 1;
    for (int axis = tile.lower.size() - 1; axis >= 0; --axis) {
      if (tile.shape()[axis] == 1) continue;
      --padded_.lower[axis];
      ++padded_.upper[axis];
      strides_.insert(strides_.end(), {stride, -stride});
      stride *= padded_.shape()[axis];
    }
    components_.assign(padded_.cells(), no_node);
    indices_.resize(padded_.cells());
  }

  void rank_cells(const Box& tile) {
    cells_.clear();
    block_.values_.for_each_row(tile, [&](const Coords& first, auto row) {
      auto slot = static_cast<std::uint32_t>(Values::offset_in(padded_, first));
      std::int64_t index = Values::offset_in(block_.grid_, first);
      for (const auto value : row) {
        if (!std::isnan(value)) cells_.push_back({block_.ranking_.rank_of(value), slot});
        indices_[slot++] = index++;
      }
    });
  }

  // Nodes are numbered as they are born, so the lowest root is the oldest.
  void visit(const RankedCell& cell) {
    Node oldest = no_node;
    for (const std::int64_t stride : strides_) {
      const Node neighbor = components_[cell.slot + stride];
      if (neighbor == no_node || neighbor == oldest) continue;
      const Node root = find_root(roots_, neighbor);
      if (oldest != no_node && root != oldest) {
        roots_[std::max(root, oldest)] = std::min(root, oldest);
        block_.graph_.arcs.push_back({level_of(cell), first_node_ + root, first_node_ + oldest});
      }
      oldest = std::min(oldest, root);
    }
    if (oldest == no_node) {
      oldest = roots_.emplace_back(static_cast<Node>(roots_.size()));
      block_.graph_.births.push_back(level_of(cell));
    }
    components_[cell.slot] = oldest;
  }

  Level level_of(const RankedCell& cell) const { return {cell.rank, indices_[cell.slot]}; }

  SweptBlock& block_;
  Box padded_;
  std::vector<std::int64_t> strides_;  // from a slot to those of its neighbors
  std::vector<RankedCell> cells_;
  std::vector<RankedCell> spare_;
  std::vector<std::int64_t> indices_;  // by slot
  std::vector<Node> components_;       // by slot; none until the cell has been visited
  std::vector<Node> roots_;            // nodes are numbered from 0 in each tile
  Node first_node_ = 0;
};

SweptBlock::SweptBlock(const Values& values, const Box& bounds, const Box& grid,
                       const Breaks& breaks, Ranking ranking)
    : values_(values), bounds_(bounds), grid_(grid), breaks_(breaks), ranking_(ranking) {
  if (bounds.cells() >= no_node)
    throw BadInput("a block of a merge tree has over 4 billion cells: use more blocks");
  nodes_.resize(bounds.cells());
  const Coords shape = tile_shape(bounds);
  TileSweep tiles(*this);
  Coords corner = bounds.lower;
  Box tile;
  do {
    tile = {corner, corner};
    for (int axis = 0; axis < shape.size(); ++axis) {  // no tile has a break inside it
      tile.upper[axis] += shape[axis];
      const auto next = std::ranges::upper_bound(breaks[axis], corner[axis]);
      if (next != breaks[axis].end()) tile.upper[axis] = std::min(tile.upper[axis], *next);
    }
    tile = tile.intersect(bounds);
    tiles.sweep(tile);
    join_to_earlier_tiles(tile);
  } while (advance(corner, bounds, tile.shape()));
}

// One tile's face at a time. On a face that spanned several tiles, two edges at a corner could each
// be dropped in favor of a path through the other.
void SweptBlock::join_to_earlier_tiles(const Box& tile) {
  for (int axis = 0; axis < tile.lower.size(); ++axis) {
    if (tile.lower[axis] == bounds_.lower[axis] ||
        std::ranges::binary_search(breaks_[axis], tile.lower[axis]))
      continue;
    const Face lower = face(tile, axis, tile.lower[axis] - 1);
    const Face upper = face(tile, axis, tile.lower[axis]);
    for (const Crossing& crossing : needed_crossings(lower, upper, grid_, breaks_)) {
      graph_.arcs.push_back(
          {crossing.level, lower.nodes[crossing.offset], upper.nodes[crossing.offset]});
    }
  }
}

Face SweptBlock::face(const Box& box, int axis, std::int64_t coordinate) const {
  Face face{box};
  face.box.lower[axis] = coordinate;
  face.box.upper[axis] = coordinate + 1;
  face.ranks.reserve(face.box.cells());
  face.nodes.reserve(face.box.cells());
  values_.for_each_row(face.box, [&](const Coords& first, auto row) {
    const auto nodes = std::span(nodes_).subspan(Values::offset_in(bounds_, first), row.size());
    face.nodes.insert(face.nodes.end(), nodes.begin(), nodes.end());
    for (const auto value : row) face.ranks.push_back(ranking_.rank_of(value));
  });
  return face;
}

std::vector<Crossing> needed_crossings(const Face& lower, const Face& upper, const Box& grid,
                                       const Breaks& breaks) {
  const Coords shape = lower.box.shape();
  const std::int64_t upper_shift =
      Values::offset_in(grid, upper.box.lower) - Values::offset_in(grid, lower.box.lower);
  Coords step = shape;
  for (int axis = 0; axis < step.size(); ++axis) step[axis] = 1;

  std::vector<Level> levels(lower.ranks.size(), never);
  std::vector<std::int64_t> indices(levels.size());
  Coords cell = lower.box.lower;
  for (std::size_t i = 0; i < levels.size(); ++i, advance(cell, lower.box, step)) {
    if (lower.nodes[i] == no_node || upper.nodes[i] == no_node) continue;
    indices[i] = Values::offset_in(grid, cell);
    levels[i] = std::max(Level{lower.ranks[i], indices[i]},
                         Level{upper.ranks[i], indices[i] + upper_shift});
  }

  std::vector<std::uint8_t> is_redundant(levels.size());
  std::size_t stride = 1;
  for (int axis = shape.size() - 1; axis >= 0; stride *= shape[axis--]) {
    const std::size_t line = stride * shape[axis];
    for (std::size_t first = 0; first < levels.size(); first += line) {
      // Edges on the two sides of a break are not next to each other.
      auto next = std::ranges::upper_bound(breaks[axis], lower.box.lower[axis]);
      for (std::size_t begin = first, end = 0; begin < first + line; begin = end) {
        std::int64_t stop = lower.box.upper[axis];
        if (next != breaks[axis].end()) stop = std::min(stop, *next++);
        end = first + (stop - lower.box.lower[axis]) * stride;
        for (std::size_t i = begin; i + stride < end; ++i) {
          is_redundant[levels[i] < levels[i + stride] ? i + stride : i] = 1;
        }
      }
    }
  }

  std::vector<Crossing> needed;
  for (std::size_t i = 0; i < levels.size(); ++i) {
    if (is_redundant[i] == 0 && levels[i] != never) needed.push_back({levels[i], i, indices[i]});
  }
  return needed;
}

}  // namespace bw::merge_tree
