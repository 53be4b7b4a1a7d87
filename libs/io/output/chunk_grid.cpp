#include "io/output/chunk_grid.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cstring>
#include <numeric>
#include <set>

#include "base/arithmetic.hpp"

namespace bw::io {
namespace {

// The greatest length that divides every boundary between blocks along the axis; 0 if it has none.
std::int64_t common_length(const Decomposition& first_window, int axis) {
  const bool has_windows = first_window.grid().windows && first_window.grid().windows->axis == axis;
  std::int64_t length = 0;
  for (std::int64_t window = 0; window < (has_windows ? first_window.window_count() : 1);
       ++window) {
    const Decomposition decomposition = first_window.in_window(window);
    Coords position = decomposition.position(BlockId(0));
    for (; position[axis] < decomposition.blocks()[axis]; ++position[axis]) {
      const Box bounds = decomposition.bounds(decomposition.block_at(position));
      if (bounds.cells() > 0) length = std::gcd(length, bounds.lower[axis]);
    }
  }
  return length;
}

// A chunk of fewer cells costs far more than the cells in it.
constexpr std::int64_t min_chunk_cells = 1024;

// The divisor of `whole` that is next below `wanted`; or next above, if that would be too short.
std::int64_t divisor_near(std::int64_t whole, std::int64_t wanted, std::int64_t least) {
  std::int64_t length = wanted;
  while (whole % length != 0) --length;
  if (length >= least) return length;
  for (length = wanted; whole % length != 0;) ++length;
  return length;
}

// Calls `visit` with each cell of the box in C order, leaving the last `skipped_axes` as they
// begin.
void for_each_cell(const Box& box, int skipped_axes, const auto& visit) {
  if (box.cells() == 0) return;
  for (Coords cell = box.lower;;) {
    visit(cell);
    int axis = cell.size() - 1 - skipped_axes;
    for (; axis >= 0 && ++cell[axis] == box.upper[axis]; --axis) cell[axis] = box.lower[axis];
    if (axis < 0) return;
  }
}

std::int64_t offset_in(const Box& box, const Coords& cell) {
  std::int64_t offset = 0;
  for (int axis = 0; axis < cell.size(); ++axis) {
    offset = offset * (box.upper[axis] - box.lower[axis]) + cell[axis] - box.lower[axis];
  }
  return offset;
}

}  // namespace

ChunkGrid::ChunkGrid(Decomposition decomposition, std::int64_t max_chunk_cells,
                     bool keeps_axes_whole)
    : decomposition_(std::move(decomposition)) {
  const Grid& grid = decomposition_.grid();
  chunk_ = counts_ = grid.cells;
  std::array<bool, max_axes> must_divide{};
  for (int axis = 0; axis < chunk_.size(); ++axis) {
    const std::int64_t common = common_length(decomposition_, axis);
    if (common == 0) continue;
    // Chunks that fit the blocks need no exchange, but very thin ones would cost more than the
    // exchange that they save.
    const std::int64_t typical = divide_up(grid.cells[axis], grid.blocks[axis]);
    must_divide[axis] = 4 * common >= typical || (grid.windows && grid.windows->axis == axis);
    chunk_[axis] = must_divide[axis] ? common : typical;
    has_shared_chunks_ = has_shared_chunks_ || !must_divide[axis];
  }
  const std::int64_t least_cells = std::min(min_chunk_cells, max_chunk_cells / 256);
  // Large chunks are divided along the slowest axes, so that whole rows stay together.
  std::vector<int> axes(chunk_.size());
  std::iota(axes.begin(), axes.end(), 0);
  if (keeps_axes_whole) {
    std::ranges::stable_partition(axes, [&](int axis) { return chunk_[axis] < grid.cells[axis]; });
  }
  for (const int axis : axes) {
    const std::int64_t whole = chunk_[axis];
    const std::int64_t across = chunk_.product() / whole;
    std::int64_t length = std::clamp<std::int64_t>(max_chunk_cells / across, 1, whole);
    if (must_divide[axis]) length = divisor_near(whole, length, divide_up(least_cells, across));
    chunk_[axis] = divide_up(whole, divide_up(whole, length));
    counts_[axis] = divide_up(grid.cells[axis], chunk_[axis]);
  }
  // No chunk can reach into two windows, so uneven ones leave no choice.
  constexpr std::int64_t max_tiny_chunks = 500'000;
  if (!grid.windows || chunk_.product() >= 16 || chunk_count() <= max_tiny_chunks) return;
  const int axis = grid.windows->axis;
  if (counts_[axis] < 16 * grid.blocks[axis]) return;
  throw BadInput(
      fmt::format("the output would have {} chunks of {} cells, since the blocks along the axis of "
                  "windows have "
                  "no common length; give `boundaries` at the multiples of one length",
                  chunk_count(), chunk_.product()));
}

void ChunkGrid::join_chunks(std::int64_t max_chunk_cells) {
  const Grid& grid = decomposition_.grid();
  for (int axis = chunk_.size() - 1; axis >= 0; --axis) {
    const std::int64_t most = std::min(max_chunk_cells / chunk_.product(), counts_[axis]);
    if (most < 2 || (grid.windows && grid.windows->axis == axis)) continue;
    const std::int64_t joined = divide_up(counts_[axis], divide_up(counts_[axis], most));
    chunk_[axis] = std::min(chunk_[axis] * joined, grid.cells[axis]);
    counts_[axis] = divide_up(grid.cells[axis], chunk_[axis]);
    has_shared_chunks_ = has_shared_chunks_ || grid.blocks[axis] > 1;
  }
}

void ChunkGrid::set_chunk_shape(const Coords& shape) {
  chunk_ = shape;
  has_shared_chunks_ = false;
  for (int axis = 0; axis < chunk_.size(); ++axis) {
    counts_[axis] = divide_up(decomposition_.grid().cells[axis], chunk_[axis]);
    has_shared_chunks_ |= common_length(decomposition_, axis) % chunk_[axis] != 0;
  }
}

Coords ChunkGrid::position(std::int64_t chunk) const {
  Coords position = counts_;
  for (int axis = counts_.size() - 1; axis >= 0; chunk /= counts_[axis--]) {
    position[axis] = chunk % counts_[axis];
  }
  return position;
}

Box ChunkGrid::extent(std::int64_t chunk) const {
  Box box{position(chunk), chunk_};
  for (int axis = 0; axis < chunk_.size(); ++axis) {
    box.lower[axis] *= chunk_[axis];
    box.upper[axis] += box.lower[axis];
  }
  return box;
}

Box ChunkGrid::bounds(std::int64_t chunk) const {
  const Box whole = extent(chunk);
  return whole.intersect({whole.lower, decomposition_.grid().cells});
}

BlockId ChunkGrid::owner(std::int64_t chunk) const {
  auto [middle, upper] = bounds(chunk);
  for (int axis = 0; axis < middle.size(); ++axis) middle[axis] = (middle[axis] + upper[axis]) / 2;
  return decomposition_.owner(middle);
}

void ChunkGrid::for_each_chunk_in(const Box& box,
                                  const std::function<void(std::int64_t)>& visit) const {
  if (box.cells() == 0) return;
  Box positions = box;
  Box all{counts_, counts_};
  for (int axis = 0; axis < chunk_.size(); ++axis) {
    positions.lower[axis] /= chunk_[axis];
    positions.upper[axis] = divide_up(positions.upper[axis], chunk_[axis]);
    all.lower[axis] = 0;
  }
  for_each_cell(positions, 0, [&](const Coords& position) { visit(offset_in(all, position)); });
}

// The first window's links serve for all, since the windows differ only along their own axis.
std::optional<Links> ChunkGrid::links() const {
  if (!has_shared_chunks_) return std::nullopt;
  return Links(decomposition_.block_count(), [&](BlockId block) {
    std::set<BlockId> owners;
    for_each_chunk_in(decomposition_.bounds(block),
                      [&](std::int64_t chunk) { owners.insert(owner(chunk)); });
    return std::vector(owners.begin(), owners.end());
  });
}

void copy_cells(const Box& part, const Box& from_box, const std::byte* from, const Box& to_box,
                std::byte* to, std::size_t cell_bytes) {
  const int last = part.lower.size() - 1;
  const std::size_t row_bytes = (part.upper[last] - part.lower[last]) * cell_bytes;
  for_each_cell(part, 1, [&](const Coords& cell) {
    std::memcpy(to + offset_in(to_box, cell) * cell_bytes,
                from + offset_in(from_box, cell) * cell_bytes, row_bytes);
  });
}

}  // namespace bw::io
