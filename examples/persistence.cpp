// The persistence of a field's maxima, by merging the blocks' merge trees; checked against GUDHI.
//
// Lower a water level over the field. An island is born at a peak, and dies where it joins an
// island with a higher peak. An island that dies without having touched the edge of the region
// merged so far has met its final fate, and leaves the tree. So a tree is about as large as that
// edge.

#include <algorithm>
#include <blockwork/blockwork.hpp>
#include <cmath>
#include <cstdio>
#include <iostream>
#include <map>
#include <stdexcept>
#include <unordered_map>

// GUDHI 3.7 needs <iostream> before it.
#include <gudhi/Persistent_cohomology.h>
#include <gudhi/Simplex_tree.h>

namespace {

constexpr std::int64_t rows = 384;
constexpr std::int64_t columns = 512;

// Hills, roughened by noise, in steps so that there are ties.
float height_at(std::int64_t y, std::int64_t x) {
  const double noise = std::fmod(std::abs(std::sin(y * 37.7 + x * x * 0.61)) * 9973, 1);
  const double hills = std::sin(x * 0.05 + 2 * std::sin(y * 0.03)) * std::cos(y * 0.07 + x * 0.01);
  return std::round(1000 * hills + 60 * noise);
}

using Cell = std::int64_t;                             // y * columns + x
using Diagram = std::vector<std::pair<float, float>>;  // the birth and death of each island

struct Node {
  float height;
  int sharers;   // how many blocks see this cell: those on either side of a cut
  int seen = 1;  // and how many of them are in this tree
};

struct Join {
  float height;  // at and below which the two are connected
  Cell rank;     // breaks ties, so that a tree does not depend on how its blocks were grouped
  Cell a, b;
};

struct Tree {
  std::map<Cell, Node> nodes;
  std::vector<Join> joins;
  Diagram finished;  // sorted
};

// Union-find over the nodes of a tree, in which an island is named by its peak.
class Islands {
 public:
  struct Island {
    Cell peak;
    bool touches_edge;
  };

  explicit Islands(const Tree& tree) {
    for (const auto& [cell, node] : tree.nodes) of_[cell] = {cell, node.seen < node.sharers};
  }

  Island& of(Cell cell) {
    while (of_[cell].peak != cell) cell = of_[cell].peak = of_[of_[cell].peak].peak;
    return of_[cell];
  }

 private:
  std::unordered_map<Cell, Island> of_;
};

// Keeps the cells on the edge, the peaks whose fate depends on them, and a join for each.
Tree prune(Tree tree) {
  Islands islands(tree);
  std::vector<Join> joins = std::exchange(tree.joins, {});
  std::ranges::sort(joins, std::greater(), [](Join j) { return std::pair(j.height, j.rank); });
  const auto rank = [&](Cell cell) { return std::pair(tree.nodes.at(cell).height, cell); };
  for (const Join& join : joins) {
    Islands::Island* elder = &islands.of(join.a);
    Islands::Island* younger = &islands.of(join.b);
    if (elder == younger) continue;
    if (rank(elder->peak) < rank(younger->peak)) std::swap(elder, younger);
    if (younger->touches_edge) {
      tree.joins.push_back({join.height, join.rank, younger->peak, elder->peak});
      elder->touches_edge = true;
    } else {
      const float birth = tree.nodes.extract(younger->peak).mapped().height;
      if (birth > join.height) tree.finished.emplace_back(birth, join.height);
    }
    younger->peak = elder->peak;
  }
  std::ranges::sort(tree.finished);
  if (tree.nodes.size() >= 2 * (rows + columns)) throw std::logic_error("a tree outgrew its edge");
  return tree;
}

struct Tile {
  bw::Array<float> height;
};

Tile load(const bw::Block& block) {
  Tile tile{bw::Array<float>(block.ghost_bounds())};
  const auto [lower, upper] = block.bounds();
  for (auto y = lower[0]; y < upper[0]; ++y) {
    for (auto x = lower[1]; x < upper[1]; ++x) tile.height(y, x) = height_at(y, x);
  }
  return tile;
}

// Of the block's own cells and the first row and column of the next blocks, where trees are glued.
Tree tree_of(const Tile& tile, const bw::Block& block) {
  const bw::Box box = block.bounds();
  const auto sharers = [&](int axis, std::int64_t at) {
    return at == box.upper[axis] || (at == box.lower[axis] && at > 0) ? 2 : 1;
  };
  Tree tree;
  for (auto y = box.lower[0]; y <= std::min(box.upper[0], rows - 1); ++y) {
    for (auto x = box.lower[1]; x <= std::min(box.upper[1], columns - 1); ++x) {
      const Cell cell = y * columns + x;
      const float height = tile.height(y, x);
      tree.nodes[cell] = {height, sharers(0, y) * sharers(1, x)};
      if (y > box.lower[0]) {
        tree.joins.push_back(
            {std::min(height, tile.height(y - 1, x)), 2 * cell, cell, cell - columns});
      }
      if (x > box.lower[1]) {
        tree.joins.push_back(
            {std::min(height, tile.height(y, x - 1)), 2 * cell + 1, cell, cell - 1});
      }
    }
  }
  return prune(std::move(tree));
}

Tree glue(Tree tree, const Tree& other) {
  for (const auto& [cell, node] : other.nodes) {
    const auto [here, is_new] = tree.nodes.emplace(cell, node);
    if (!is_new) here->second.seen += node.seen;
  }
  tree.joins.insert(tree.joins.end(), other.joins.begin(), other.joins.end());
  tree.finished.insert(tree.finished.end(), other.finished.begin(), other.finished.end());
  return prune(std::move(tree));
}

// GUDHI raises the level, and so is given the whole field upside down.
Diagram diagram_by_gudhi() {
  Gudhi::Simplex_tree<> complex;
  const auto depth = [](int cell) { return -height_at(cell / columns, cell % columns); };
  const auto connect = [&](int a, int b) {
    complex.insert_simplex({a, b}, std::max(depth(a), depth(b)));
  };
  for (int cell = 0; cell < rows * columns; ++cell) {
    complex.insert_simplex({cell}, depth(cell));
    if (cell >= columns) connect(cell - columns, cell);
    if (cell % columns > 0) connect(cell - 1, cell);
  }
  namespace cohomology = Gudhi::persistent_cohomology;
  cohomology::Persistent_cohomology<Gudhi::Simplex_tree<>, cohomology::Field_Zp> pairs(complex);
  pairs.init_coefficients(2);
  pairs.compute_persistent_cohomology();
  Diagram diagram;
  for (const auto& [birth, death] : pairs.intervals_in_dimension(0)) {
    diagram.emplace_back(-birth, -death);
  }
  return diagram;
}

}  // namespace

int main(int argc, char** argv) {
  bw::Job<Tile> job(argc, argv, {.cells = {rows, columns}, .blocks = {8, 8}, .ghost = 1});
  job.name("persistence");
  job.order(bw::morton_order(job.decomposition()));  // runs of blocks are squares, with short edges
  job.load(load, bw::Rereadable{});
  job.swap_ghosts(&Tile::height);
  const auto merged = job.merge(tree_of, glue);
  Tree tree = job.run().get(merged);

  // Once there is no edge, only the highest peak is left, and it never dies.
  for (const auto& [cell, node] : tree.nodes) tree.finished.emplace_back(node.height, -INFINITY);
  Diagram expected = diagram_by_gudhi();
  std::ranges::sort(tree.finished);
  std::ranges::sort(expected);
  std::printf("%zu maxima, and GUDHI finds %zu\n", tree.finished.size(), expected.size());
  return tree.finished == expected ? 0 : 1;
}
