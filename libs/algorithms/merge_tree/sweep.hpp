#pragma once

// From the cells of one block to its graph.

#include "graph.hpp"

namespace bw::merge_tree {

// As PersistenceOptions::breaks, in rising order.
using Breaks = std::array<std::vector<std::int64_t>, max_axes>;

// A layer of cells, one cell thick, in C order.
struct Face {
  Box box;
  std::vector<std::uint64_t> ranks;
  std::vector<Node> nodes;  // one that each cell is connected to at its own level; none if absent
};

// The graph of a box of cells, without ports.
class SweptBlock {
 public:
  // `values` covers `bounds`. It and `breaks` outlive this. `grid` is the box of all cells.
  SweptBlock(const Values& values, const Box& bounds, const Box& grid, const Breaks& breaks,
             Ranking ranking);

  // The layer of cells that has this coordinate along the axis, and the extent of `box` along the
  // others.
  Face face(const Box& box, int axis, std::int64_t coordinate) const;
  Graph take_graph() { return std::move(graph_); }

 private:
  class TileSweep;

  void join_to_earlier_tiles(const Box& tile);

  const Values& values_;
  Box bounds_;
  Box grid_;
  const Breaks& breaks_;
  Ranking ranking_;
  std::vector<Node> nodes_;  // for each cell
  Graph graph_;
};

// An edge between two faces that touch.
struct Crossing {
  Level level;         // that of its later cell, from which on it connects
  std::size_t offset;  // in both faces
  std::int64_t index;  // of its cell in the lower face
};

// The edges that the merge tree needs. An edge adds nothing if a parallel one next to it connects
// earlier, since its cells are then already joined through that one. Of a smooth field very few
// remain, and of noise a fifth.
std::vector<Crossing> needed_crossings(const Face& lower, const Face& upper, const Box& grid,
                                       const Breaks& breaks);

}  // namespace bw::merge_tree
