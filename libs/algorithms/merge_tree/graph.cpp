#include "graph.hpp"

#include <numeric>
#include <unordered_map>

namespace bw::merge_tree {
namespace {

// Turns each pair of ports that belong together into an arc, and sorts what remains by level.
void connect_ports(Graph& graph) {
  std::ranges::sort(graph.ports, {},
                    [](const Port& port) { return std::tie(port.level, port.edge); });
  std::vector<Port> unmatched;
  for (const Port& port : graph.ports) {
    if (unmatched.empty() || unmatched.back().edge != port.edge) {
      unmatched.push_back(port);
      continue;
    }
    graph.arcs.push_back(
        {port.level, static_cast<Node>(port.node), static_cast<Node>(unmatched.back().node)});
    unmatched.pop_back();
  }
  graph.ports = std::move(unmatched);
  std::ranges::sort(graph.arcs, {}, &Arc::level);
}

}  // namespace

void Graph::append(const Graph& other) {
  if (births.size() + other.births.size() >= no_node) {
    throw std::length_error("over 4 billion extrema lie on the faces of one group of blocks");
  }
  const auto first = static_cast<Node>(births.size());
  births.insert(births.end(), other.births.begin(), other.births.end());
  for (const Arc& arc : other.arcs) arcs.push_back({arc.level, arc.a + first, arc.b + first});
  for (const Port& port : other.ports) ports.push_back({port.level, port.edge, port.node + first});
}

// Kruskal's algorithm, in which the oldest node of a component is its root.
class Stage::Contraction {
 public:
  Contraction(std::span<const Level> births, Stage& stage)
      : stage_(stage), roots_(births.size()), open_number_(births.size(), no_node) {
    std::iota(roots_.begin(), roots_.end(), 0);
    stage_.node_count_ = static_cast<Node>(births.size());
    stage_.branches_.reserve(births.size());
    for (const Level& birth : births) stage_.branches_.push_back({birth});
  }

  void join(const Arc& arc) {
    Node older = find_root(roots_, arc.a);
    Node younger = find_root(roots_, arc.b);
    if (older == younger) return;
    if (stage_.branches_[younger].birth < stage_.branches_[older].birth) std::swap(older, younger);
    roots_[younger] = older;
    dying_.push_back(younger);
  }

  // A saddle may join more than two components, so the survivor is known only after all its arcs.
  void end_level(const Level& level) {
    for (const Node node : dying_) {
      const Node survivor = find_root(roots_, node);
      if (open_number_[node] != no_node) {
        contracted_.arcs.push_back({level, open_number_[node], open(survivor)});
      } else {
        stage_.branches_[node].death = level;
        stage_.branches_[node].parent = survivor;
        stage_.closed_.push_back(node);
      }
    }
    dying_.clear();
  }

  void pass_on(const Port& port) {
    const Node root = find_root(roots_, static_cast<Node>(port.node));
    contracted_.ports.push_back({port.level, port.edge, open(root)});
  }

  Graph take_contracted() { return std::move(contracted_); }

 private:
  Node open(Node node) {
    if (open_number_[node] == no_node) {
      open_number_[node] = static_cast<Node>(stage_.open_.size());
      stage_.open_.push_back(node);
      contracted_.births.push_back(stage_.branches_[node].birth);
    }
    return open_number_[node];
  }

  Stage& stage_;
  std::vector<Node> roots_;
  std::vector<Node> open_number_;
  std::vector<Node> dying_;  // at the present level
  Graph contracted_;
};

Stage Stage::contract(Graph& graph) {
  connect_ports(graph);
  Stage stage;
  Contraction contraction(graph.births, stage);
  auto arc = graph.arcs.begin();
  auto port = graph.ports.begin();
  while (arc != graph.arcs.end() || port != graph.ports.end()) {
    const Level level = std::min(arc != graph.arcs.end() ? arc->level : never,
                                 port != graph.ports.end() ? port->level : never);
    for (; arc != graph.arcs.end() && arc->level == level; ++arc) contraction.join(*arc);
    contraction.end_level(level);
    for (; port != graph.ports.end() && port->level == level; ++port) contraction.pass_on(*port);
  }
  graph = contraction.take_contracted();
  return stage;
}

void Stage::resolve(std::span<const Branch> ancestry) {
  if (ancestry.size() < open_.size()) throw std::logic_error("a merge tree has an unmatched port");
  const auto number_here = [&](std::uint64_t number) -> std::uint64_t {
    if (number == no_node) return no_node;
    return number < open_.size() ? open_[number] : node_count_ + (number - open_.size());
  };
  branches_.resize(node_count_ + ancestry.size() - open_.size());
  for (std::size_t i = 0; i < ancestry.size(); ++i) {
    branches_[number_here(i)] = {ancestry[i].birth, ancestry[i].death,
                                 number_here(ancestry[i].parent)};
  }

  // The node that survived a saddle in this region may have died earlier in another, so the parent
  // is its first ancestor that is still alive. Deaths are handled in order, so a branch that is
  // skipped once would always be skipped, and the paths can be compressed.
  std::vector<Node> shortcuts(branches_.size());
  std::iota(shortcuts.begin(), shortcuts.end(), 0);
  for (const Node node : closed_) {
    Node parent = find_root(shortcuts, static_cast<Node>(branches_[node].parent));
    while (branches_[parent].death <= branches_[node].death) {
      shortcuts[parent] = static_cast<Node>(branches_[parent].parent);
      parent = find_root(shortcuts, parent);
    }
    branches_[node].parent = parent;
  }
}

std::vector<Branch> Stage::ancestry_of(Node first, Node count) const {
  std::vector<Branch> ancestry(branches_.begin() + first, branches_.begin() + first + count);
  std::unordered_map<std::uint64_t, std::uint64_t> number_of_ancestor;
  // NOLINTNEXTLINE(modernize-loop-convert): the list grows meanwhile
  for (std::size_t i = 0; i < ancestry.size(); ++i) {
    const std::uint64_t parent = ancestry[i].parent;
    if (parent == no_node) continue;
    if (parent >= first && parent - first < count) {
      ancestry[i].parent = parent - first;
      continue;
    }
    const auto [entry, is_new] = number_of_ancestor.try_emplace(parent, ancestry.size());
    ancestry[i].parent = entry->second;
    if (is_new) ancestry.push_back(branches_[parent]);
  }
  return ancestry;
}

}  // namespace bw::merge_tree
