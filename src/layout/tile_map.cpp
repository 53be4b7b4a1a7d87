#include <fmt/format.h>

#include <algorithm>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/errors.hpp>
#include <map>
#include <utility>

namespace bw::detail {
namespace {

using Pair = std::array<std::int64_t, 2>;
using enum TileSide;

constexpr std::array<Pair, 4> outward{{{0, -1}, {0, 1}, {-1, 0}, {1, 0}}};

Pair step_toward(TileSide side) { return outward.at(static_cast<std::size_t>(side)); }
Pair step_along(TileSide side) { return side <= east ? Pair{1, 0} : Pair{0, 1}; }
std::int64_t dot(const Pair& a, const Pair& b) { return a[0] * b[0] + a[1] * b[1]; }

std::size_t index_of(std::int64_t tile, TileSide side) {
  return 4 * tile + static_cast<std::size_t>(side);
}

Box box_around(const Pair& one, const Pair& other) {
  return {{std::min(one[0], other[0]), std::min(one[1], other[1])},
          {std::max(one[0], other[0]) + 1, std::max(one[1], other[1]) + 1}};
}

Box moved(Box box, const Pair& by) {
  for (const int axis : {0, 1}) {
    box.lower[axis] += by[axis];
    box.upper[axis] += by[axis];
  }
  return box;
}

std::int64_t divide_down(std::int64_t value, std::int64_t divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}

// The whole numbers from `first` to `last`, by their distance from 0, which is always among them.
std::vector<std::int64_t> from_zero_outward(std::int64_t first, std::int64_t last) {
  std::vector<std::int64_t> numbers{0};
  for (std::int64_t number = 1; number <= last; ++number) numbers.push_back(number);
  for (std::int64_t number = -1; number >= first; --number) numbers.push_back(number);
  return numbers;
}

}  // namespace

Box TilePatch::cells() const {
  return box_around(cell_at(points.lower[0], points.lower[1]),
                    cell_at(points.upper[0] - 1, points.upper[1] - 1));
}

TilePatch TilePatch::with_cells(const Box& wanted) const {
  TilePatch part = *this;
  part.points = points.intersect(box_around(point_of(wanted.lower[0], wanted.lower[1]),
                                            point_of(wanted.upper[0] - 1, wanted.upper[1] - 1)));
  return part;
}

Box plane_of(const Box& box) {
  const int y = box.lower.size() - 2;
  return {{box.lower[y], box.lower[y + 1]}, {box.upper[y], box.upper[y + 1]}};
}

Box with_plane(Box box, const Box& plane) {
  for (const int axis : {0, 1}) {
    box.lower[box.lower.size() - 2 + axis] = plane.lower[axis];
    box.upper[box.lower.size() - 2 + axis] = plane.upper[axis];
  }
  return box;
}

TileMap::TileMap(const Tiles& tiles, std::int64_t rows, std::int64_t columns) : columns_(columns) {
  if (tiles.count < 1 || rows < tiles.count || rows % tiles.count != 0) {
    throw BadInput(
        fmt::format("{} rows cannot be divided into {} tiles of one shape", rows, tiles.count));
  }
  rows_ = rows / tiles.count;
  Shared shared{tiles, std::vector<std::optional<TileJoin>>(4 * tiles.count)};
  const auto add = [&](const TileJoin& join) {
    if (join.tile < 0 || join.tile >= tiles.count || join.side > north) {
      throw BadInput(fmt::format("a join names a side that tile {} lacks: the tiles are 0 to {}",
                                 join.tile, tiles.count - 1));
    }
    if (std::exchange(shared.by_side[index_of(join.tile, join.side)], join)) {
      throw BadInput(fmt::format(
          "a side of tile {} has two joins: give each join once, and between two different sides",
          join.tile));
    }
  };
  for (const TileJoin& join : tiles.joins) {
    add(join);
    add({join.other_tile, join.other_side, join.tile, join.side, join.is_reversed});
    if (rows_ == columns_ || step_along(join.side) == step_along(join.other_side)) continue;
    throw BadInput(fmt::format("tiles {} and {} are joined by sides of different lengths",
                               join.tile, join.other_tile));
  }
  shared_ = std::make_shared<const Shared>(std::move(shared));
}

TileMap::TileMap(const Grid& grid)
    : TileMap(grid.tiles.value(), grid.cells.end()[-2], grid.cells.end()[-1]) {}

std::vector<Box> TileMap::split(const Box& box) const {
  const Box plane = plane_of(box).intersect({{0, 0}, {rows_ * tiles().count, columns_}});
  std::vector<Box> parts;
  if (box.cells() == 0 || plane.cells() == 0) return parts;
  for (std::int64_t tile = tile_of(plane.lower[0]); tile * rows_ < plane.upper[0]; ++tile)
    parts.push_back(with_plane(box, plane.intersect(bounds(tile))));
  return parts;
}

const TileJoin* TileMap::join_at(std::int64_t tile, TileSide side) const {
  const std::optional<TileJoin>& join = shared_->by_side.at(index_of(tile, side));
  return join ? &*join : nullptr;
}

Box TileMap::edge_of(const Box& box, TileSide side) {
  const Pair out = step_toward(side);
  return moved(beyond(box, side), {-out[0], -out[1]});
}

Box TileMap::beyond(const Box& box, TileSide side) {
  const int axis = side <= east ? 1 : 0;
  Box line = box;
  line.lower[axis] = step_toward(side)[axis] < 0 ? box.lower[axis] - 1 : box.upper[axis];
  line.upper[axis] = line.lower[axis] + 1;
  return line;
}

std::optional<TilePatch> TileMap::next_to(const TilePatch& whole, TileSide toward) const {
  const Pair in_plane = step_toward(toward);
  const TilePatch only_turn{.down = whole.down, .along = whole.along};
  const Pair out = only_turn.cell_at(in_plane[0], in_plane[1]);
  const auto side = static_cast<TileSide>(std::ranges::find(outward, out) - outward.begin());
  const TileJoin* const join = join_at(tile_of(whole.cells().lower[0]), side);
  if (join == nullptr) return std::nullopt;

  // A step out of one tile is a step into the other, and one along the side stays along it.
  const Pair their_out = step_toward(join->other_side);
  const Pair their_along = step_along(join->other_side);
  const auto turned = [&](const Pair& step) {
    const std::int64_t inward = dot(step, out);
    const std::int64_t sideways = dot(step, step_along(side)) * (join->is_reversed ? -1 : 1);
    return Pair{sideways * their_along[0] - inward * their_out[0],
                sideways * their_along[1] - inward * their_out[1]};
  };
  const Coords first_beyond = beyond(bounds(join->tile), side).lower;
  const Box theirs = edge_of(bounds(join->other_tile), join->other_side);
  const Pair shift = turned({whole.origin[0] - first_beyond[0], whole.origin[1] - first_beyond[1]});
  const auto origin = [&](int axis) {
    return shift[axis] + (join->is_reversed ? theirs.upper[axis] - 1 : theirs.lower[axis]);
  };
  return TilePatch{moved(whole.points, {in_plane[0] * rows_, in_plane[1] * columns_}),
                   {origin(0), origin(1)},
                   turned(whole.down),
                   turned(whole.along)};
}

std::optional<TilePatch> TileMap::across(const Box& box, TileSide side) const {
  std::optional<TilePatch> patch = next_to({bounds(tile_of(box.lower[0]))}, side);
  if (patch) patch->points = patch->points.intersect(beyond(box, side));
  return patch && patch->points.cells() > 0 ? patch : std::nullopt;
}

std::optional<Pair> TileMap::neighbor(Pair cell, TileSide side) const {
  const Pair next{cell[0] + step_toward(side)[0], cell[1] + step_toward(side)[1]};
  if (bounds(tile_of(cell[0])).contains({next[0], next[1]})) return next;
  const std::optional<TilePatch> patch = across(box_around(cell, cell), side);
  return patch ? std::optional(patch->cell_at(next[0], next[1])) : std::nullopt;
}

TileMap::Unfolded TileMap::unfold(std::int64_t tile, const Box& points) const {
  const Box own = bounds(tile);
  const auto places_along = [&](int axis) {
    const std::int64_t length = own.shape()[axis];
    return from_zero_outward(divide_down(points.lower[axis] - own.lower[axis], length),
                             divide_down(points.upper[axis] - 1 - own.lower[axis], length));
  };
  std::map<Pair, TilePatch> laid{{{0, 0}, {own}}};
  std::vector<Pair> order{{0, 0}};
  for (const std::int64_t down : places_along(0)) {
    for (const std::int64_t along : places_along(1)) {
      std::vector<std::optional<TilePatch>> ways;
      for (const TileSide toward : tile_sides) {
        const Pair step = step_toward(toward);
        const auto nearer = laid.find({down - step[0], along - step[1]});
        if (dot(step, {down, along}) > 0 && nearer != laid.end())
          ways.push_back(next_to(nearer->second, toward));
      }
      if (ways.empty() || !ways.front() || ways.front() != ways.back()) continue;
      laid[order.emplace_back(Pair{down, along})] = *ways.front();
    }
  }
  Unfolded unfolded;
  for (const Pair& place : order) {
    TilePatch patch = laid.at(place);
    for (const TileSide toward : tile_sides) {
      const Pair step = step_toward(toward);
      const auto shown = laid.find({place[0] + step[0], place[1] + step[1]});
      const std::optional<TilePatch> joined = next_to(patch, toward);
      const bool is_true = shown == laid.end() ? !joined : joined == shown->second;
      if (is_true || beyond(patch.points, toward).intersect(points).cells() == 0) continue;
      const Box tear = edge_of(patch.points, toward).intersect(points);
      if (tear.cells() > 0) unfolded.tears.push_back(tear);
    }
    patch.points = patch.points.intersect(points);
    if (patch.points.cells() > 0) unfolded.patches.push_back(patch);
  }
  return unfolded;
}

std::vector<TilePatch> TileMap::patches_in(const Box& points) const {
  if (points.cells() == 0) return {};
  if (has_whole_tiles(points)) {
    std::vector<TilePatch> patches;
    for (const Box& part : split(points)) patches.push_back({part});
    return patches;
  }
  const std::int64_t middle = (points.lower[0] + points.upper[0] - 1) / 2;
  return unfold(std::clamp<std::int64_t>(tile_of(middle), 0, tiles().count - 1), points).patches;
}

void refuse_tiles(const Grid& grid, std::string_view call) {
  if (!grid.tiles) return;
  throw BadInput(fmt::format(
      "{} cannot cross the joins of a grid of tiles: give it a grid of one tile at a time", call));
}

}  // namespace bw::detail
