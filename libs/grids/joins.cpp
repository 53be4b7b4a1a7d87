// Finds which sides of tiles meet, from the positions of their cells: "Joins" in
// docs/spec/tiles.md.

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/grids/curvilinear.hpp>
#include <cmath>

#include "io/maps/cell_positions.hpp"

namespace bw {
namespace {

using detail::TileMap;
using grids::difference;
using grids::dot;

constexpr std::int64_t min_side = 8;

// Where one side of a tile runs, half a cell beyond its outermost centres.
struct Edge {
  std::int64_t tile = 0;
  TileSide side = TileSide::west;
  std::vector<Position> points{};
  std::vector<double> squared_steps{};  // from the next cell inward
  // A box that holds every point of another side that could meet one of these.
  Position least{INFINITY, INFINITY, INFINITY};
  Position greatest{-INFINITY, -INFINITY, -INFINITY};
};

Edge edge_of(const Coordinates2D& points, const TileMap& map, std::int64_t tile, TileSide side) {
  const Box outermost = TileMap::edge_of(map.bounds(tile), side);
  const auto opposite = static_cast<TileSide>(static_cast<int>(side) ^ 1);
  const std::vector<Position> outer = points.positions(outermost);
  const std::vector<Position> inner = points.positions(TileMap::beyond(outermost, opposite));
  Edge edge{tile, side};
  for (std::size_t at = 0; at < outer.size(); ++at) {
    const Position step = difference(outer[at], inner[at]);
    const double reach = std::sqrt(edge.squared_steps.emplace_back(dot(step, step)));
    Position& point = edge.points.emplace_back();
    for (int k = 0; k < 3; ++k) {
      point[k] = outer[at][k] + 0.5 * step[k];
      edge.least[k] = std::fmin(edge.least[k], point[k] - reach);
      edge.greatest[k] = std::fmax(edge.greatest[k], point[k] + reach);
    }
  }
  return edge;
}

bool meet(const Edge& one, const Edge& other, bool is_reversed) {
  const std::size_t length = one.points.size();
  for (int k = 0; k < 3; ++k) {
    if (one.least[k] > other.greatest[k] || other.least[k] > one.greatest[k]) return false;
  }
  if (other.points.size() != length) return false;
  std::int64_t known = 0;
  std::int64_t meeting = 0;
  for (std::size_t at = 0; at < length; ++at) {
    const std::size_t facing = is_reversed ? length - 1 - at : at;
    const Position gap = difference(one.points[at], other.points[facing]);
    const double size = 16 * dot(gap, gap);
    known += std::isfinite(size) ? 1 : 0;
    meeting += size < one.squared_steps[at] && size < other.squared_steps[facing] ? 1 : 0;
  }
  return meeting >= 2 && 2 * meeting > known;
}

bool turns_back(const std::vector<Position>& line) {
  std::int64_t known = 0;
  std::int64_t turning = 0;
  for (std::size_t at = 1; at + 1 < line.size(); ++at) {
    const double turn = dot(difference(line[at + 1], line[at]), difference(line[at], line[at - 1]));
    known += std::isfinite(turn) ? 1 : 0;
    turning += turn < 0 ? 1 : 0;
  }
  return 4 * turning > known;
}

void check_is_one_piece(const Coordinates2D& points, const TileMap& map, std::int64_t tile) {
  const Box all = map.bounds(tile);
  const std::int64_t row = all.lower[0] + map.rows() / 2;
  const std::int64_t column = map.columns() / 2;
  if (!turns_back(points.positions({{row, 0}, {row + 1, map.columns()}})) &&
      !turns_back(points.positions({{all.lower[0], column}, {all.upper[0], column + 1}}))) {
    return;
  }
  throw BadInput(fmt::format(
      "the rows or columns of tile {} are no neighbors, as when a raw level of MITgcm has been "
      "reshaped straight to (13, n, n); give the raw files themselves, or read them with xmitgcm",
      tile));
}

}  // namespace

Tiles find_tiles(const Coordinates2D& points) {
  if (points.metres) throw BadInput("tiles must lie on the sphere; give longitudes and latitudes");
  if (std::min(points.tile_rows, points.columns) < min_side) {
    throw BadInput(
        fmt::format("a tile needs {} or more cells along each side, but has {} by {}; "
                    "join the tiles into larger ones",
                    min_side, points.tile_rows, points.columns));
  }
  Tiles tiles{points.rows / points.tile_rows};
  const TileMap map(tiles, points.rows, points.columns);
  std::vector<Edge> edges;
  for (std::int64_t tile = 0; tile < tiles.count; ++tile) {
    check_is_one_piece(points, map, tile);
    for (const TileSide side : tile_sides) edges.push_back(edge_of(points, map, tile, side));
  }
  std::vector<bool> is_joined(edges.size());
  for (std::size_t one = 0; one < edges.size(); ++one) {
    for (std::size_t other = one + 1; other < edges.size(); ++other) {
      for (const bool is_reversed : {false, true}) {
        if (!meet(edges[one], edges[other], is_reversed)) continue;
        if (is_joined[one] || is_joined[other]) {
          throw BadInput(
              fmt::format("a side of tile {} meets several others, as when a tile is given twice; "
                          "give each once",
                          edges[is_joined[one] ? one : other].tile));
        }
        is_joined[one] = is_joined[other] = true;
        tiles.joins.push_back(
            {edges[one].tile, edges[one].side, edges[other].tile, edges[other].side, is_reversed});
      }
    }
  }
  return tiles;
}

}  // namespace bw
