#pragma once

// A region of the grid, reduced to what its merge tree depends on. journal/merge-trees.md has the
// reasoning.
//
// A merge tree visits the cells from the most extreme value to the least, and a *level* is a place
// in that order. A component is *born* at an extremum. It *dies* at the saddle where it meets an
// older component, which is its parent in the tree.
//
// The nodes are the region's extrema. Going through the levels in order, arcs join their
// components. A component is *open* once it has reached a port, where it may continue in another
// region. An extremum that dies before that is *closed*: its saddle is final, and it stays behind
// when the graph is joined with those of its neighbors.

#include "level.hpp"

namespace bw::merge_tree {

using Node = std::uint32_t;
inline constexpr Node no_node = UINT32_MAX;

// The components of two nodes are joined from this level on.
struct Arc {
  Level level;
  Node a = no_node;
  Node b = no_node;
};

// One end of an arc that crosses from one block to another. The other end has the same level and
// the same `edge`.
struct Port {
  Level level;
  std::int64_t edge = 0;
  std::uint64_t node = no_node;  // wide, so that a Port has no padding and is copied as it is
};

struct Graph {
  std::vector<Level> births;  // of each node
  std::vector<Arc> arcs;
  std::vector<Port> ports;

  void append(const Graph& other);
};

// An extremum in the tree.
struct Branch {
  Level birth;
  Level death = never;
  std::uint64_t parent = no_node;  // among the branches of the same list
};

// What is remembered of a graph while its open nodes are settled further up the hierarchy.
class Stage {
 public:
  // Settles the deaths of the closed nodes, and leaves in `graph` only the open ones.
  static Stage contract(Graph& graph);

  // Takes the final branches of the open nodes, as ancestry_of() gives them, and then finds the
  // parents of the closed ones.
  void resolve(std::span<const Branch> ancestry);

  // The branches of some consecutive nodes, followed by those of all their ancestors.
  std::vector<Branch> ancestry_of(Node first, Node count) const;

  // The graph's nodes come first. The rest are ancestors from other regions.
  std::span<const Branch> branches() const { return branches_; }
  Node node_count() const { return node_count_; }

  void serialize(auto& archive) { archive(branches_, node_count_, closed_, open_); }

 private:
  class Contraction;

  std::vector<Branch> branches_;
  Node node_count_ = 0;
  std::vector<Node> closed_;  // in the order of their deaths
  std::vector<Node> open_;    // by their numbers in the contracted graph
};

// The root of a node in a union-find forest, halving the path on the way.
inline Node find_root(std::span<Node> parents, Node node) {
  while (parents[node] != node) node = parents[node] = parents[parents[node]];
  return node;
}

}  // namespace bw::merge_tree
