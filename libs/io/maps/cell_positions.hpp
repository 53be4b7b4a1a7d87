#pragma once

#include <blockwork/grids/curvilinear.hpp>

namespace bw::grids {

inline double dot(const Position& a, const Position& b) {
  return (a[0] * b[0] + a[1] * b[1]) + a[2] * b[2];
}
inline Position difference(const Position& a, const Position& b) {
  return {a[0] - b[0], a[1] - b[1], a[2] - b[2]};
}
inline bool is_usable(const Position& p) {
  constexpr double sin_of_89_degrees = 0.99985;  // nearer to a pole, east turns too fast
  return std::abs(p[2]) < sin_of_89_degrees;
}

// Which of a model's columns are cells, and where each cell lies: steps 2 and 3 of the geometry in
// docs/spec/grids.md. It keeps no positions, but computes them whenever it is asked.
class CellPositions {
 public:
  CellPositions(Coordinates2D points, Stagger stagger, std::int64_t columns);
  CellPositions(Coordinates2D points, const Tiles& tiles);
  // Only this looks for a fold.
  CellPositions with_any_fold() &&;

  const Coordinates2D& points() const { return points_; }
  std::int64_t columns() const { return columns_; }
  std::int64_t first_column() const { return first_column_; }
  bool periodic() const { return periodic_; }
  const std::optional<Fold>& fold() const { return fold_; }
  bool has_fold_as_edge() const;
  const detail::TileMap* tile_map() const { return tiles_ ? &*tiles_ : nullptr; }

  // In C order. Outside the grid, columns wrap if it is periodic. A point that repeats a cell
  // across the fold has its position. So has one beyond a joined side of a tile, as in
  // TileMap::patches_in. All else outside is missing.
  std::vector<Position> of(const Box& cells) const;

 private:
  void find_seam();
  std::vector<Position> as_stored(const Box& cells) const;
  std::vector<Position> wrapped_points(const Box& box) const;

  Coordinates2D points_;
  Stagger stagger_;
  std::int64_t columns_;
  std::int64_t first_column_ = 0;
  bool periodic_ = false;
  std::optional<Fold> fold_;
  std::optional<detail::TileMap> tiles_;
};

}  // namespace bw::grids
