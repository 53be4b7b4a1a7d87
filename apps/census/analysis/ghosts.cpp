#include "census/analysis/ghosts.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

// Cells of one block, and the columns to add to find them in the ghost layer of another.
struct Strip {
  bw::Box box;
  std::int64_t shift = 0;
};

// A wide ghost layer may go around a periodic axis several times.
std::vector<Strip> strips(const bw::Decomposition& decomposition, bw::BlockId from,
                          bw::BlockId to) {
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
    if (common.cells() > 0 && (from != to || shift != 0)) result.push_back({common, shift});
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

std::byte* copy_strip(const bw::Bytes& cells, const bw::Box& bounds, const bw::Box& strip,
                      std::int64_t cell_bytes, std::byte* out) {
  const bw::Coords shape = bounds.shape();
  const std::int64_t row_bytes = strip.shape()[x_axis] * cell_bytes;
  const std::int64_t column = strip.lower[x_axis] - bounds.lower[x_axis];
  for (std::int64_t k = 0; k < shape[depth_axis]; ++k) {
    for (std::int64_t j = strip.lower[y_axis]; j < strip.upper[y_axis]; ++j, out += row_bytes) {
      const std::int64_t row = k * shape[y_axis] + j - bounds.lower[y_axis];
      std::memcpy(out, cells.data() + (row * shape[x_axis] + column) * cell_bytes, row_bytes);
    }
  }
  return out;
}

Patch patch_of(const Strip& strip, const bw::Box& bounds) {
  return {.first_row = strip.box.lower[y_axis] - bounds.lower[y_axis],
          .first_column = strip.box.lower[x_axis] + strip.shift - bounds.lower[x_axis],
          .rows = strip.box.shape()[y_axis],
          .columns = strip.box.shape()[x_axis]};
}

}  // namespace

bw::Links ghost_links(const bw::Decomposition& decomposition) {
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
            return targets;
          }};
}

// A message holds strip after strip, each with u and v of one snapshot after another.
void send_ghosts(const std::vector<Velocities>& own, const Source& source, const bw::Block& block,
                 bw::Outbox<GhostCells>& outbox) {
  const bw::Box bounds = block.bounds();
  const std::int64_t columns = bounds.shape()[y_axis] * bounds.shape()[x_axis];
  std::size_t column_bytes = 0;  // through all snapshots and levels
  for (const auto& [u, v] : own) column_bytes += (u.size() + v.size()) / columns;

  for (const bw::BlockId to : outbox.links()) {
    const std::vector<Strip> parts = strips(block.decomposition(), block.id(), to);
    std::size_t bytes = 0;
    for (const Strip& strip : parts) {
      bytes += strip.box.shape()[y_axis] * strip.box.shape()[x_axis] * column_bytes;
    }
    if (bytes == 0) continue;
    std::byte* out = outbox.make(to, bytes).data();
    for (const Strip& strip : parts) {
      for (std::int64_t t = 0; t < std::ssize(own); ++t) {
        const Components<Encoding>& encodings = source.encodings(bounds.lower[time_axis] + t);
        for (const int c : {0, 1}) {
          out = copy_strip(own[t][c], bounds, strip.box, encodings[c].cell_bytes(), out);
        }
      }
    }
  }
}

std::vector<std::vector<Patch>> receive_ghosts(const std::vector<Velocities>& own,
                                               const Source& source, const bw::Block& block,
                                               const bw::Inbox<GhostCells>& inbox) {
  const bw::Box bounds = block.bounds();
  std::vector<std::vector<Patch>> patches;
  for (const auto& [u, v] : own) {
    patches.push_back({patch_of({bounds}, bounds)});
    patches.back()[0].cells = {u.data(), v.data()};
  }
  for (const auto [from, message] : inbox) {
    const std::byte* next = message.data();
    for (const Strip& strip : strips(block.decomposition(), from, block.id())) {
      const std::int64_t cells = strip.box.cells() / std::ssize(own);
      for (std::int64_t t = 0; t < std::ssize(own); ++t) {
        Patch& patch = patches[t].emplace_back(patch_of(strip, bounds));
        for (const int c : {0, 1}) {
          patch.cells[c] = next;
          next += cells * source.encodings(bounds.lower[time_axis] + t)[c].cell_bytes();
        }
      }
    }
    if (next != message.data() + message.size()) throw bw::Malformed("ghosts of the wrong size");
  }
  return patches;
}

}  // namespace census
