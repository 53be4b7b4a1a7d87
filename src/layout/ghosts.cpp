#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/detail/tile_map.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/ghosts.hpp>
#include <cstring>

#include "base/require.hpp"
#include "layout/axis.hpp"

namespace bw::detail {
namespace {

// Along one axis, consecutive cells of a block's ghost bounds that have one owner.
struct Stretch {
  std::int64_t owner = 0;   // its position
  std::int64_t lower = 0;   // the first cell, as the block sees it
  std::int64_t source = 0;  // the same cell as its owner sees it: another, across a periodic edge
  std::int64_t length = 0;
  bool ghost = false;
};

// Cells of one owner, and the ghost cells that mirror them.
struct Patch {
  Box source;
  Box ghost;
  const TilePatch* turn = nullptr;  // if the owner's tile lies another way round
};

std::vector<Stretch> stretches_of(const Grid& grid, int axis, std::int64_t position) {
  const Axis along(grid, axis);
  std::int64_t cell = along.lower(position) - grid.ghost[axis];
  const std::int64_t end = along.upper(position) + grid.ghost[axis];
  if (!along.has(cell)) cell = 0;
  std::vector<Stretch> stretches;
  while (cell < end && along.has(cell)) {
    const std::int64_t source = wrap(cell, grid.cells[axis]);
    const std::int64_t owner = along.owner(source);
    const std::int64_t length = std::min(along.upper(owner) - source, end - cell);
    stretches.push_back({owner, cell, source, length, cell != along.lower(position)});
    cell += length;
  }
  return stretches;
}

// Calls `visit` with the address and size of each contiguous part of `box` in `array`.
void for_each_row(const Cells& array, const Box& box, const auto& visit) {
  // The box is padded in front to max_axes, and the axes that it spans fully are merged into one
  // long row.
  std::array<std::int64_t, max_axes - 1> counts{1, 1, 1};
  std::array<std::int64_t, max_axes - 1> strides{};
  auto stride = static_cast<std::int64_t>(array.cell_bytes);
  std::int64_t row_bytes = stride;
  std::int64_t first = 0;
  for (int axis = box.upper.size() - 1, loop = max_axes - 2; axis >= 0; --axis) {
    const std::int64_t count = box.upper[axis] - box.lower[axis];
    first += (box.lower[axis] - array.box.lower[axis]) * stride;
    if (row_bytes == stride) {
      row_bytes *= count;
    } else {
      counts[loop] = count;
      strides[loop--] = stride;
    }
    stride *= array.box.upper[axis] - array.box.lower[axis];
  }
  for (std::int64_t i = 0; i < counts[0]; ++i) {
    for (std::int64_t j = 0; j < counts[1]; ++j) {
      std::byte* rows = array.data + first + i * strides[0] + j * strides[1];
      for (std::int64_t k = 0; k < counts[2]; ++k) visit(rows + k * strides[2], row_bytes);
    }
  }
}

// Copies the cells of a patch, in the order of its ghost cells, and returns the end of the copy.
std::byte* copy_out(const Cells& array, const Patch& patch, std::byte* out) {
  const auto append = [&](const std::byte* cells, std::size_t bytes) {
    out = std::copy_n(cells, bytes, out);
  };
  if (patch.turn == nullptr) {
    for_each_row(array, patch.source, append);
    return out;
  }
  const int y = patch.ghost.lower.size() - 2;
  const Coords shape = array.box.shape();
  for_each_index(patch.ghost.shape(), [&](const Coords& index) {
    const auto cell = patch.turn->cell_at(patch.ghost.lower[y] + index[y],
                                          patch.ghost.lower[y + 1] + index[y + 1]);
    std::int64_t at = 0;
    for (int axis = 0; axis < shape.size(); ++axis) {
      const std::int64_t source =
          axis < y ? patch.source.lower[axis] + index[axis] : cell[axis - y];
      at = at * shape[axis] + source - array.box.lower[axis];
    }
    append(array.data + at * array.cell_bytes, array.cell_bytes);
  });
  return out;
}

// A block's own cells, and those at its sides and its corners. The kind of each patch is the number
// of the two axes along which it lies outside the block.
std::vector<TileRoutes::Wanted> ghosts_on_tiles(const TileMap& map, const Coords& ghost,
                                                const Box& own) {
  const auto edges = [&](int axis) {
    const std::int64_t width = ghost.end()[axis - 2];
    return std::array{own.lower[axis] - width, own.lower[axis], own.upper[axis],
                      own.upper[axis] + width};
  };
  const std::array rows = edges(0);
  const std::array columns = edges(1);
  const Box all{{rows.front(), columns.front()}, {rows.back(), columns.back()}};
  std::vector<TileRoutes::Wanted> wanted;
  for (const TilePatch& whole : map.unfold(map.tile_of(own.lower[0]), all).patches) {
    for_each_index({3, 3}, [&](const Coords& at) {
      TilePatch part = whole;
      part.points = whole.points.intersect(
          {{rows[at[0]], columns[at[1]]}, {rows[at[0] + 1], columns[at[1] + 1]}});
      const auto outside = static_cast<int>(2 - std::ranges::count(at, 1));
      if (part.points.cells() > 0) wanted.push_back({part, outside});
    });
  }
  return wanted;
}

std::uint64_t message_bytes(std::span<const Patch> patches, std::span<const Cells> arrays) {
  std::uint64_t bytes = 0;
  for (const Cells& array : arrays) {
    for (const Patch& patch : patches) bytes += patch.ghost.cells() * array.cell_bytes;
  }
  return bytes;
}

}  // namespace

// Which cells each block mirrors. Kept for each axis, so its size is that of the grid's edges.
class GhostSwap::Geometry {
 public:
  Geometry(Decomposition decomposition, Neighbors neighbors)
      : decomposition_(std::move(decomposition)), neighbors_(neighbors) {
    const Grid& grid = decomposition_.grid();
    if (grid.tiles)
      routes_.emplace(decomposition_, std::bind_front(ghosts_on_tiles, TileMap(grid), grid.ghost));
    for (int axis = 0; axis < decomposition_.axes(); ++axis) {
      const bool has_routes = routes_ && axis >= decomposition_.axes() - 2;
      const bool has_windows = grid.windows && grid.windows->axis == axis;
      if (has_windows && grid.ghost[axis] > 0) {
        throw BadInput(fmt::format(
            "ghosts cannot be swapped along axis {}, which goes by in windows: give it a ghost "
            "width of 0, and read the cells beyond a block from the input",
            axis));
      }
      for (std::int64_t position = 0; position < decomposition_.blocks()[axis]; ++position) {
        // Along the windows' axis the cells differ in each window, and patches() fills them in.
        // It does the same for the rows and columns of tiles.
        stretches_[axis].push_back(has_windows || has_routes
                                       ? std::vector{Stretch{.owner = position}}
                                       : stretches_of(grid, axis, position));
      }
    }
  }

  // Without tiles these two are the same, since a layer is equally wide on all sides.
  std::vector<BlockId> owners(BlockId block) const {
    return routes_ ? linked_by(routes_->to(block), &Route::from, block) : along_axes(block, 0);
  }
  std::vector<BlockId> mirrors(BlockId block) const {
    return routes_ ? linked_by(routes_->from(block), &Route::to, block) : along_axes(block, 0);
  }
  bool has_tiles() const { return routes_.has_value(); }

  // Both ends compute the same patches in the same order, so a message holds only cells.
  std::vector<Patch> patches(const Decomposition& window, BlockId from, BlockId to) const {
    if (!routes_) return patches_along_axes(window, from, to, 0);
    const BlockId in_place = routes_->block_at(routes_->place_of(to), from);
    std::vector<Patch> patches;
    for (const Route& route : routes_->to(to)) {
      if (route.from != routes_->place_of(from)) continue;
      const TilePatch& plane = route.patch;
      for (const Patch& patch : patches_along_axes(window, in_place, to, route.kind)) {
        patches.push_back({with_plane(patch.source, plane.cells()),
                           with_plane(patch.ghost, plane.points),
                           plane.is_turned() ? &plane : nullptr});
      }
    }
    return patches;
  }

  static void check_covered(const Block& block, std::span<const Cells> arrays) {
    const Box needed = block.ghost_bounds();
    for (const Cells& array : arrays) {
      if (array.box.upper.size() == needed.upper.size() && needed.intersect(array.box) == needed) {
        continue;
      }
      throw std::invalid_argument(fmt::format(
          "it swapped the ghosts of an array from {} to {}: make it over Block::ghost_bounds()",
          fmt::join(array.box.lower, ","), fmt::join(array.box.upper, ",")));
    }
  }

 private:
  using Choices = std::array<std::span<const Stretch>, max_axes>;

  using Route = TileRoutes::Route;

  // On tiles, these three leave out the rows and columns, and the patch lies `outside` the block
  // along so many of those two.
  std::vector<BlockId> along_axes(BlockId block, int outside) const {
    std::vector<BlockId> owners;
    const Coords position = decomposition_.position(block);
    Choices all;
    for (int axis = 0; axis < position.size(); ++axis) all[axis] = stretches_[axis][position[axis]];
    for_each_patch(all, outside, [&](const Coords& index) {
      Coords owner = position;
      for (int axis = 0; axis < owner.size(); ++axis) owner[axis] = all[axis][index[axis]].owner;
      owners.push_back(decomposition_.block_at(owner));
    });
    return owners;
  }

  std::vector<Patch> patches_along_axes(const Decomposition& window, BlockId from, BlockId to,
                                        int outside) const {
    const Coords owner = decomposition_.position(from);
    const Coords position = decomposition_.position(to);
    std::array<std::vector<Stretch>, max_axes> owned;
    for (int axis = 0; axis < position.size(); ++axis) {
      std::ranges::copy_if(stretches_[axis][position[axis]], std::back_inserter(owned[axis]),
                           [&](const Stretch& stretch) { return stretch.owner == owner[axis]; });
    }
    if (const auto& windows = window.grid().windows) {
      const Box bounds = window.bounds(to);
      Stretch& stretch = owned[windows->axis].at(0);
      stretch.lower = stretch.source = bounds.lower[windows->axis];
      stretch.length = bounds.shape()[windows->axis];
    }
    std::vector<Patch> patches;
    for_each_patch({owned[0], owned[1], owned[2], owned[3]}, outside, [&](const Coords& index) {
      Patch& patch = patches.emplace_back(Patch{{index, index}, {index, index}});
      for (int axis = 0; axis < index.size(); ++axis) {
        const Stretch& stretch = owned[axis][index[axis]];
        patch.source.lower[axis] = stretch.source;
        patch.source.upper[axis] = stretch.source + stretch.length;
        patch.ghost.lower[axis] = stretch.lower;
        patch.ghost.upper[axis] = stretch.lower + stretch.length;
      }
    });
    return patches;
  }

  // A patch is one stretch from each axis. Calls `visit` with the index of each.
  void for_each_patch(const Choices& choices, int outside_of_tiles, const auto& visit) const {
    Coords counts = decomposition_.blocks();
    for (int axis = 0; axis < counts.size(); ++axis) counts[axis] = std::ssize(choices[axis]);
    for_each_index(counts, [&](const Coords& index) {
      int outside = outside_of_tiles;
      for (int axis = 0; axis < index.size(); ++axis) outside += choices[axis][index[axis]].ghost;
      if (outside == 1 || (outside > 1 && neighbors_ == Neighbors::all)) visit(index);
    });
  }

  std::vector<BlockId> linked_by(std::span<const Route> routes, std::uint32_t Route::*other_end,
                                 BlockId block) const {
    std::vector<BlockId> linked;
    for (const Route& route : routes) {
      for (const BlockId like : along_axes(block, route.kind))
        linked.push_back(routes_->block_at(route.*other_end, like));
    }
    std::ranges::sort(linked);
    linked.erase(std::unique(linked.begin(), linked.end()), linked.end());
    return linked;
  }

  Decomposition decomposition_;
  Neighbors neighbors_;
  std::optional<TileRoutes> routes_;
  std::array<std::vector<std::vector<Stretch>>, max_axes> stretches_;  // by axis, then position
};

GhostSwap::GhostSwap(const Decomposition& decomposition, Neighbors neighbors)
    : geometry_(std::make_shared<const Geometry>(decomposition, neighbors)),
      links_(Links::by_rule(decomposition.block_count(),
                            {to_bytes(std::string("ghosts"), decomposition.grid(), neighbors),
                             std::bind_front(&Geometry::mirrors, geometry_),
                             geometry_->has_tiles() ? std::bind_front(&Geometry::owners, geometry_)
                                                    : Links::TargetsOf()})) {}

void GhostSwap::send(const Block& block, std::span<const Cells> arrays,
                     OutboxBuffers& buffers) const {
  if (block.bounds().cells() == 0) return;  // and so are its neighbors, past the last window's end
  Geometry::check_covered(block, arrays);
  for (const BlockId to : links_.targets(block.id())) {
    const std::vector<Patch> patches = geometry_->patches(block.decomposition(), block.id(), to);
    std::byte* out = buffers.append(to, message_bytes(patches, arrays));
    for (const Cells& array : arrays) {
      for (const Patch& patch : patches) out = copy_out(array, patch, out);
    }
  }
}

void GhostSwap::receive(const Block& block, std::span<const Cells> arrays,
                        std::span<const Envelope> envelopes) const {
  if (block.bounds().cells() == 0) return;
  Geometry::check_covered(block, arrays);
  std::size_t received = 0;
  for (const auto [from, message] : Inbox<std::span<const std::byte>>(envelopes)) {
    const std::vector<Patch> patches = geometry_->patches(block.decomposition(), from, block.id());
    BW_REQUIRE(message.size() == message_bytes(patches, arrays));
    const std::byte* in = message.data();
    for (const Cells& array : arrays) {
      for (const Patch& patch : patches) {
        for_each_row(array, patch.ghost, [&](std::byte* row, std::size_t bytes) {
          std::memcpy(row, in, bytes);
          in += bytes;
        });
      }
    }
    ++received;
  }
  BW_REQUIRE(received == (geometry_->has_tiles() ? geometry_->owners(block.id()).size()
                                                 : links_.targets(block.id()).size()));
}

}  // namespace bw::detail
