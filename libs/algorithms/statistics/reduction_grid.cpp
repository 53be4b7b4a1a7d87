// The blocks of a job that only reduces. Dividing a kept axis costs nothing unless it splits
// chunks, which several workers must then share. Dividing a reduced axis multiplies the partial
// results.

#include <blockwork/algorithms/reduce.hpp>

namespace bw {
namespace {

// Several blocks for each worker even out the load, and let survivors share a dead machine's.
constexpr std::int64_t blocks_per_worker = 4;
constexpr std::int64_t min_block_cells = 1 << 16;
constexpr std::int64_t min_row_cells = 512;  // of an input that can be divided anywhere

// Partial results are allocated, serialized and merged, which is worth it only if they are small
// beside the input. A worker may hold several at once.
constexpr std::int64_t min_cells_per_partial_byte = 12;
constexpr std::int64_t partials_in_a_workers_memory = 8;
// If they would be too large, this many workers share each chunk before all of them do.
constexpr std::int64_t few_sharers = 4;

// A median is quickest in blocks that hold all of their cells, twice over and perhaps as doubles.
// Blocks that follow the chunks may be larger than planned, so these are well below the limit.
constexpr std::int64_t usual_held_cells = Reduction::max_held_cells / 4;
constexpr std::int64_t room_for_each_held_cell = 8;

// Near equal parts, of whole chunks if there are enough of those.
std::vector<std::int64_t> boundaries_of(std::int64_t parts, std::int64_t cells,
                                        std::span<const std::int64_t> chunk_boundaries) {
  const std::int64_t chunks = std::ssize(chunk_boundaries) + 1;
  std::vector<std::int64_t> boundaries;
  for (std::int64_t i = 1; i < parts; ++i) {
    boundaries.push_back(parts <= chunks ? chunk_boundaries[chunks * i / parts - 1]
                                         : cells * i / parts);
  }
  return boundaries;
}

}  // namespace

Grid Reduction::choose_grid(const std::vector<std::vector<std::int64_t>>& chunk_boundaries,
                            const Resources& resources) const {
  const int rank = grid_shape_.size();
  const std::int64_t cells = grid_shape_.product();
  const std::int64_t workers = std::max(resources.workers, 1);
  const std::int64_t max_blocks = std::max<std::int64_t>(cells / min_block_cells, 1);
  const std::int64_t needed = std::min(workers * std::max(resources.machines, 1), max_blocks);
  const std::int64_t wanted = std::min(blocks_per_worker * needed, max_blocks);
  const auto room =
      static_cast<std::int64_t>(resources.memory_bytes / workers / partials_in_a_workers_memory);

  Coords chunks = grid_shape_;
  chunks[rank - 1] = std::max<std::int64_t>(chunks[rank - 1] / min_row_cells, 1);
  for (int axis = 0; axis < std::ssize(chunk_boundaries); ++axis) {
    chunks[axis] = std::ssize(chunk_boundaries[axis]) + 1;
  }

  const Coords one(std::vector<std::int64_t>(rank, 1));
  Coords blocks = one;
  // Makes up to `goal` blocks, by dividing the reduced or the kept axes up to `limits`.
  const auto divide = [&](bool reduced, const Coords& limits, std::int64_t goal) {
    for (int axis = 0; axis < rank; ++axis) {
      const std::int64_t others = blocks.product() / blocks[axis];
      if (reduces(axis) != reduced) continue;
      blocks[axis] = std::max(blocks[axis], std::min((goal + others - 1) / others, limits[axis]));
    }
  };
  std::int64_t to_fit = partial_bytes(one) / std::max<std::int64_t>(room, 1) + 1;
  std::int64_t series = 1;  // the cells that bear on one place in the result
  for (const int axis : axes_) series *= grid_shape_[axis];
  const std::int64_t max_held = std::min(max_held_cells, room / room_for_each_held_cell);
  const bool holds = has(Statistic::median) && series <= max_held && 2 * (cells / series) >= needed;
  if (holds) to_fit = std::max(to_fit, cells / std::min(max_held, usual_held_cells) + 1);
  divide(false, chunks, std::max(wanted, to_fit));
  divide(false, grid_shape_, to_fit);

  const Coords along_kept_axes = blocks;
  const auto max_partial_bytes =
      std::min<std::int64_t>(cells / min_cells_per_partial_byte, room * needed);
  for (std::int64_t goal = wanted; !holds && goal * few_sharers >= needed; goal /= 2) {
    divide(true, chunks, goal);
    if (partial_bytes(blocks) <= max_partial_bytes) break;
    blocks = along_kept_axes;
  }
  divide(false, grid_shape_, needed);
  if (!holds) divide(true, grid_shape_, needed);

  Grid grid{.cells = grid_shape_, .blocks = blocks};
  for (int axis = 0; axis < std::ssize(chunk_boundaries); ++axis) {
    grid.boundaries.push_back(
        boundaries_of(blocks[axis], grid_shape_[axis], chunk_boundaries[axis]));
  }
  return grid;
}

}  // namespace bw
