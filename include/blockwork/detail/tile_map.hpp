#pragma once

// What lies around the cells of a grid of tiles. All cells and boxes here are of (row, column), and
// count rows through all tiles.

#include <blockwork/grid.hpp>
#include <functional>
#include <string_view>

namespace bw::detail {

// Some cells of one tile, as they lie when that tile is laid beside another. A point is a place in
// the plane of that other tile, and may lie beyond its sides.
struct TilePatch {
  Box points;
  // The cell at point p is `origin + p[0] * down + p[1] * along`.
  std::array<std::int64_t, 2> origin{0, 0};
  std::array<std::int64_t, 2> down{1, 0};
  std::array<std::int64_t, 2> along{0, 1};

  std::array<std::int64_t, 2> cell_at(std::int64_t row, std::int64_t column) const {
    return {origin[0] + row * down[0] + column * along[0],
            origin[1] + row * down[1] + column * along[1]};
  }
  std::array<std::int64_t, 2> point_of(std::int64_t row, std::int64_t column) const {
    return {(row - origin[0]) * down[0] + (column - origin[1]) * down[1],
            (row - origin[0]) * along[0] + (column - origin[1]) * along[1]};
  }
  Box cells() const;
  // Whether its cells, in C order, are not those of its points in C order.
  bool is_turned() const { return down[0] != 1 || along[1] != 1; }
  bool is_in_place() const { return *this == TilePatch{points}; }  // each point is its own cell
  TilePatch with_cells(const Box& wanted) const;  // the part that shows any of those

  bool operator==(const TilePatch&) const = default;
};

// The last two axes of a box.
Box plane_of(const Box& box);
// The box with other bounds along its last two axes.
Box with_plane(Box box, const Box& plane);

// Immutable, and cheap to copy.
class TileMap {
 public:
  // `rows` are those of all tiles together. Throws BadInput if the joins do not fit the tiles.
  TileMap(const Tiles& tiles, std::int64_t rows, std::int64_t columns);
  explicit TileMap(const Grid& grid);  // which has tiles

  const Tiles& tiles() const { return shared_->tiles; }
  std::int64_t rows() const { return rows_; }  // of one tile
  std::int64_t columns() const { return columns_; }
  std::int64_t tile_of(std::int64_t row) const { return row / rows_; }
  Box bounds(std::int64_t tile) const {
    return {{tile * rows_, 0}, {(tile + 1) * rows_, columns_}};
  }
  // The parts of a box that lie in each tile. It may have more axes before the rows.
  std::vector<Box> split(const Box& box) const;

  // The join of a side, as seen from that side. Null if it is open.
  const TileJoin* join_at(std::int64_t tile, TileSide side) const;
  // The outermost cells at one side of a box, and the points just beyond those.
  static Box edge_of(const Box& box, TileSide side);
  static Box beyond(const Box& box, TileSide side);
  // The cells that face a box, which lies in one tile, across one of its own sides. Nothing if it
  // does not reach that side of the tile, or if the side is open.
  std::optional<TilePatch> across(const Box& box, TileSide side) const;
  // The cell one step toward that side of its tile. Nothing beyond an open side.
  std::optional<std::array<std::int64_t, 2>> neighbor(std::array<std::int64_t, 2> cell,
                                                      TileSide side) const;

  struct Unfolded {
    std::vector<TilePatch> patches;  // one for each tile that is seen, the first for `tile` itself
    // Lines of points whose cells have another neighbor than the plane shows, as beside a corner
    // where three tiles meet.
    std::vector<Box> tears;
  };
  // Lays the tiles around `tile` into its plane, as far as they reach into `points`. Beyond a
  // corner, a place stays empty if the two ways to it disagree.
  Unfolded unfold(std::int64_t tile, const Box& points) const;
  // What a box shows. If it has several whole tiles, that is each of them. Any other lies in the
  // plane of the tile that has its middle row, as a block's ghost bounds do.
  std::vector<TilePatch> patches_in(const Box& points) const;
  bool has_whole_tiles(const Box& points) const {
    return points.shape()[0] > rows_ && points.lower[0] % rows_ == 0 &&
           points.upper[0] % rows_ == 0 && points.lower[1] >= 0 && points.upper[1] <= columns_;
  }

 private:
  struct Shared {
    Tiles tiles;
    std::vector<std::optional<TileJoin>> by_side;
  };

  // The tile that lies beside a whole one, toward that side of the plane.
  std::optional<TilePatch> next_to(const TilePatch& whole, TileSide toward) const;

  std::int64_t rows_ = 0;
  std::int64_t columns_ = 0;
  std::shared_ptr<const Shared> shared_;
};

// Which blocks of a grid of tiles need which cells of the others. Blocks that differ only along the
// axes before the rows have the same patches, so it keeps those once for each place in the plane.
class TileRoutes {
 public:
  struct Route {
    std::uint32_t from = 0;  // places in the plane of blocks, in C order
    std::uint32_t to = 0;
    TilePatch patch;  // `from` owns its cells, and its points are in the plane of `to`
    int kind = 0;
  };
  struct Wanted {
    TilePatch patch;
    int kind = 0;  // which means what the caller wants it to
  };

  // `wanted_by` is called right away with the rows and columns of each block.
  TileRoutes(const Decomposition& decomposition,
             const std::function<std::vector<Wanted>(const Box&)>& wanted_by);

  std::uint32_t place_of(BlockId block) const { return block.value % places_; }
  // The block that differs from `like` only in its place.
  BlockId block_at(std::uint32_t place, BlockId like) const {
    return BlockId(like.value - place_of(like) + place);
  }

  // Two blocks find the routes between them in the same order.
  std::span<const Route> to(BlockId block) const { return to_[place_of(block)]; }
  std::span<const Route> from(BlockId block) const { return from_[place_of(block)]; }
  // The blocks at the other ends of those routes, with repeats.
  std::vector<BlockId> sources_of(BlockId block) const;
  std::vector<BlockId> targets_of(BlockId block) const;

 private:
  std::uint32_t places_;
  std::vector<std::vector<Route>> to_;
  std::vector<std::vector<Route>> from_;
};

// For a call that cannot cross a join. Throws BadInput, naming it, if the grid has tiles.
void refuse_tiles(const Grid& grid, std::string_view call);

}  // namespace bw::detail
