#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/io/adjacency.hpp>
#include <blockwork/io/grid_like.hpp>
#include <blockwork/io/map_layout.hpp>
#include <cmath>
#include <set>

#include "base/arithmetic.hpp"

namespace bw {
namespace {

using Boundaries = std::vector<std::vector<std::int64_t>>;

// Several blocks for each worker even out the load, and let survivors share a dead machine's.
constexpr std::int64_t blocks_for_each_worker = 4;
// In a smaller block the cost of a callback shows, and a larger one is slow to save or to move.
constexpr std::int64_t min_block_cells = 1 << 16;
constexpr std::int64_t max_block_cells = 1 << 24;
// A callback needs room for temporary arrays: this allows for sixteen of float64.
constexpr std::int64_t memory_bytes_for_each_cell = 128;

// A window's blocks wait for their turn with their input, and the chunks that it came from.
constexpr std::int64_t window_bytes_for_each_cell = 32;
constexpr std::int64_t min_windows = 4;

std::int64_t max_window_cells(const Resources& resources) {
  return static_cast<std::int64_t>(resources.memory_bytes / window_bytes_for_each_cell) *
         std::max(resources.machines, 1);
}

// `cells` are those that the workers hold at one time.
std::int64_t wanted_block_cells(std::int64_t cells, const Resources& resources) {
  const std::int64_t workers = std::max(resources.workers, 1);
  const std::int64_t even =
      divide_up(cells, blocks_for_each_worker * workers * std::max(resources.machines, 1));
  return std::min(std::clamp(even, min_block_cells, max_block_cells),
                  affordable_block_cells(resources));
}

// The boundaries along one axis, which get finer step by step.
class AxisBoundaries {
 public:
  AxisBoundaries(std::int64_t cells, const std::vector<std::int64_t>* chunk_boundaries)
      : cells_(cells), chunk_boundaries_(chunk_boundaries) {}

  const std::vector<std::int64_t>& boundaries() const { return boundaries_; }
  std::int64_t blocks() const { return std::ssize(boundaries_) + 1; }
  bool splits_chunks() const { return chunk_boundaries_ != nullptr && blocks() > chunks(); }

  std::int64_t longest() const {
    std::int64_t longest = 0;
    std::int64_t first = 0;
    for (const std::int64_t boundary : boundaries_)
      longest = std::max(longest, boundary - std::exchange(first, boundary));
    return std::max(longest, cells_ - first);
  }

  // About twice as many blocks: of whole chunks, and then of even parts of chunks.
  AxisBoundaries finer() const {
    AxisBoundaries next(cells_, chunk_boundaries_);
    if (chunk_boundaries_ != nullptr && blocks() < chunks()) {
      const std::int64_t count = 3 * blocks() > chunks() ? chunks() : 2 * blocks();
      for (std::int64_t i = 1; i < count; ++i) {
        next.boundaries_.push_back((*chunk_boundaries_)[chunks() * i / count - 1]);
      }
      return next;
    }
    const std::int64_t limit = divide_up(longest(), 2);
    std::vector<std::int64_t> ends =
        chunk_boundaries_ != nullptr ? *chunk_boundaries_ : std::vector<std::int64_t>();
    ends.push_back(cells_);
    std::int64_t first = 0;
    for (const std::int64_t end : ends) {
      const std::int64_t count = divide_up(end - first, limit);
      for (std::int64_t i = 1; i <= count; ++i)
        next.boundaries_.push_back(first + (end - first) * i / count);
      first = end;
    }
    next.boundaries_.pop_back();
    return next;
  }

 private:
  std::int64_t chunks() const { return std::ssize(*chunk_boundaries_) + 1; }

  std::int64_t cells_;
  const std::vector<std::int64_t>* chunk_boundaries_;
  std::vector<std::int64_t> boundaries_;
};

// Roughly the share of extra work that these boundaries cause.
double cost_of(const AxisBoundaries& boundaries, std::int64_t ghost, bool is_last_axis) {
  constexpr double cost_of_sharing_chunks = 0.25;
  constexpr double cells_of_overhead_for_each_row = 32;
  const double overhead =
      2.0 * static_cast<double>(ghost) + (is_last_axis ? cells_of_overhead_for_each_row : 0);
  return overhead / static_cast<double>(boundaries.longest()) +
         (boundaries.splits_chunks() ? cost_of_sharing_chunks : 0);
}

// Refines the cheapest axis, the slowest of equals, until the blocks are small enough. Beside
// `whole` axes that could leave blocks that are mostly ghosts, so then it may stop earlier.
void choose_blocks(Grid& grid, const Boundaries& chunk_boundaries, const Resources& resources,
                   const std::set<int>& whole) {
  const int rank = grid.cells.size();
  std::vector<AxisBoundaries> axes;
  for (int axis = 0; axis < rank; ++axis) {
    axes.emplace_back(grid.cells[axis],
                      chunk_boundaries.empty() ? nullptr : &chunk_boundaries[axis]);
  }
  const auto largest_block = [&] {
    std::int64_t cells = 1;
    for (const AxisBoundaries& boundaries : axes) cells *= boundaries.longest();
    return cells;
  };
  std::int64_t held = grid.cells.product();
  if (grid.windows) {
    const std::int64_t across = held / grid.cells[grid.windows->axis];
    AxisBoundaries& along = axes[grid.windows->axis];
    held = std::min(held / min_windows, max_window_cells(resources));
    while (along.longest() > 1 && along.longest() * across > max_window_cells(resources)) {
      along = along.finer();
    }
    while (along.longest() * across > held && along.longest() > 1 &&
           !along.finer().splits_chunks()) {
      along = along.finer();
    }
  }
  const std::int64_t wanted = wanted_block_cells(held, resources);
  while (largest_block() > wanted) {
    std::pair<double, int> cheapest{std::numeric_limits<double>::infinity(), 0};
    for (int axis = 0; axis < rank; ++axis) {
      if (axes[axis].longest() == 1 || whole.contains(axis)) continue;
      if (!whole.empty() && axes[axis].finer().longest() < 2 * grid.ghost[axis]) continue;
      cheapest = std::min(cheapest,
                          {cost_of(axes[axis].finer(), grid.ghost[axis], axis == rank - 1), axis});
    }
    if (std::isinf(cheapest.first)) break;
    axes[cheapest.second] = axes[cheapest.second].finer();
  }
  for (int axis = 0; axis < rank; ++axis) {
    grid.blocks[axis] = axes[axis].blocks();
    grid.boundaries.push_back(axes[axis].boundaries());
  }
}

// The number of blocks along the axis of the windows that each of them gets.
std::int64_t window_length(const Grid& grid, const Boundaries& chunk_boundaries,
                           const Resources& resources) {
  const int axis = grid.windows->axis;
  const std::int64_t count = grid.blocks[axis];
  if (count < 1 || grid.blocks.product() < 1) return 1;  // Decomposition refuses it
  const std::int64_t slab_cells =
      grid.cells.product() / grid.cells[axis] * divide_up(grid.cells[axis], count);
  const std::int64_t longest = std::max<std::int64_t>(max_window_cells(resources) / slab_cells, 1);
  const std::int64_t wanted =
      divide_up(blocks_for_each_worker * resources.machines * resources.workers,
                grid.blocks.product() / count);
  const std::int64_t length = std::min({wanted, longest, count});
  if (chunk_boundaries.empty() || grid.boundaries.empty()) return length;
  // A chunk that reaches into two windows may be inflated twice.
  for (std::int64_t blocks = length; blocks <= std::min(longest, count); ++blocks) {
    if (blocks == count ||
        std::ranges::binary_search(chunk_boundaries[axis], grid.boundaries[axis][blocks - 1])) {
      return blocks;
    }
  }
  return length;
}

}  // namespace

std::int64_t affordable_block_cells(const Resources& resources) {
  const std::uint64_t worker_bytes = resources.memory_bytes / std::max(resources.workers, 1);
  return std::max(static_cast<std::int64_t>(worker_bytes / memory_bytes_for_each_cell),
                  min_block_cells);
}

Grid grid_like(const std::vector<std::string>& dimensions, const Coords& shape,
               const Boundaries& chunk_boundaries, const Resources& resources,
               const GridChoices& choices) {
  const auto rank = static_cast<std::size_t>(shape.size());
  if (dimensions.size() != rank || (!chunk_boundaries.empty() && chunk_boundaries.size() != rank)) {
    throw std::invalid_argument("grid_like needs a name and a list of boundaries for each axis");
  }
  if (rank == 0 || shape.product() == 0)
    throw BadInput("the input has no cells to divide into blocks");
  const auto axis_of = [&](const std::string& name) {
    const auto found = std::ranges::find(dimensions, name);
    if (found != dimensions.end()) return static_cast<int>(found - dimensions.begin());
    throw BadInput(fmt::format("the input has no dimension '{}'; choose from: {}", name,
                               fmt::join(dimensions, ", ")));
  };
  Grid grid{.cells = shape,
            .blocks = Coords(std::vector<std::int64_t>(rank, 1)),
            .ghost = Coords(std::vector<std::int64_t>(rank, 0)),
            .periodic = std::vector<bool>(rank)};
  for (const auto& [name, width] : choices.ghost) grid.ghost[axis_of(name)] = width;
  for (const std::string& name : choices.periodic) grid.periodic[axis_of(name)] = true;
  for (const auto& [name, count] : choices.blocks) grid.blocks[axis_of(name)] = count;
  if (!choices.windows.empty()) grid.windows = Windows{axis_of(choices.windows)};
  std::set<int> whole;
  for (const std::string& name : choices.whole) whole.insert(axis_of(name));
  if (choices.blocks.empty()) choose_blocks(grid, chunk_boundaries, resources, whole);
  if (grid.windows) grid.windows->blocks = window_length(grid, chunk_boundaries, resources);
  return grid;
}

Grid grid_like(const Variable& variable, const Resources& resources, const GridChoices& choices) {
  Boundaries chunk_boundaries;
  for (int axis = 0; variable.is_compressed() && axis < variable.shape().size(); ++axis) {
    chunk_boundaries.push_back(variable.chunk_boundaries(axis));
  }
  Grid grid =
      grid_like(variable.dimensions(), variable.shape(), chunk_boundaries, resources, choices);
  check_halo_fits(variable, grid, grid.ghost);
  if (fold_within_depth(variable, grid, grid.ghost, choices.fold_is_edge)) {
    throw BadInput(
        "swap_ghosts fills no ghost cells beyond this grid's north fold: read a block's cells with "
        "read_with_halo, or to take the fold for an edge, give `fold_is_edge`");
  }
  return grid;
}

}  // namespace bw
