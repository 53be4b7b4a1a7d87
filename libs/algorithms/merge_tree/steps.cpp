// The rounds of a merge tree. Each block sweeps its cells and swaps faces with its neighbors. Then
// the contracted graphs go up a hierarchy of groups, and the final branches come down again.

#include <blockwork/detail/tile_map.hpp>

#include "algorithms/block_groups.hpp"
#include "sweep.hpp"

namespace bw {
namespace {

using namespace merge_tree;

constexpr int doublings_per_level = 3;  // a group joins up to eight of the level below

struct Side {
  int axis = 0;
  bool is_upper = false;

  friend bool operator==(const Side&, const Side&) = default;
};

struct BlockFace {
  Side side;
  DataType type{};
  Face face;
};

// A stage, and how many of its nodes came from each member of the group, in order.
struct GroupStage {
  Stage stage;
  std::vector<Node> node_counts;
};

std::vector<std::pair<Side, BlockId>> neighbors_of(const Decomposition& blocks, BlockId block,
                                                   const Breaks& breaks) {
  const Box bounds = blocks.bounds(block);
  std::vector<std::pair<Side, BlockId>> neighbors;
  for (int axis = 0; axis < blocks.axes(); ++axis) {
    for (const bool is_upper : {false, true}) {
      Coords position = blocks.position(block);
      position[axis] += is_upper ? 1 : -1;
      const bool is_inside = position[axis] >= 0 && position[axis] < blocks.blocks()[axis];
      const std::int64_t edge = (is_upper ? bounds.upper : bounds.lower)[axis];
      if ((is_inside || blocks.grid().periodic[axis]) &&
          !std::ranges::binary_search(breaks[axis], edge % blocks.grid().cells[axis])) {
        neighbors.emplace_back(Side{axis, is_upper}, blocks.block_at(position));
      }
    }
  }
  return neighbors;
}

Box all_cells(const Decomposition& blocks) {
  Box box{blocks.grid().cells, blocks.grid().cells};
  for (int axis = 0; axis < blocks.axes(); ++axis) box.lower[axis] = 0;
  return box;
}

// Groups grow first along the axis on which they are thinnest, which removes their largest faces.
std::vector<Coords> choose_group_shapes(const Decomposition& blocks) {
  Coords shape = blocks.blocks();
  for (int axis = 0; axis < blocks.axes(); ++axis) shape[axis] = 1;
  const auto thinnest_axis = [&] {
    std::optional<int> thinnest;
    const auto thickness = [&](int axis) {
      return shape[axis] * blocks.grid().cells[axis] / blocks.blocks()[axis];
    };
    for (int axis = 0; axis < blocks.axes(); ++axis) {
      if (shape[axis] >= blocks.blocks()[axis]) continue;
      if (!thinnest || thickness(axis) < thickness(*thinnest)) thinnest = axis;
    }
    return thinnest;
  };
  std::vector<Coords> shapes = {shape};
  while (thinnest_axis()) {
    for (int i = 0; i < doublings_per_level; ++i) {
      if (const std::optional<int> axis = thinnest_axis()) shape[*axis] *= 2;
    }
    shapes.push_back(shape);
  }
  return shapes;
}

// Takes the block's stage for the largest group, and resolves it with the branches that the level
// above has sent. The top level has no open nodes, and needs none.
GroupStage resolve_highest(std::vector<Bytes>& stages, Bytes& ancestry) {
  auto group = from_bytes<GroupStage>(stages.back());
  stages.pop_back();
  group.stage.resolve(detail::elements_in<const Branch>(ancestry));
  ancestry = {};
  return group;
}

template <class T>
Bytes packed(const std::vector<T>& elements) {
  return Bytes::copy_of(
      {reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(T)});
}

}  // namespace

MergeTreeSteps::MergeTreeSteps(const Decomposition& decomposition, PersistenceOptions options)
    : decomposition_(decomposition),
      options_(std::move(options)),
      group_shapes_(choose_group_shapes(decomposition)) {
  detail::refuse_tiles(decomposition.grid(), "a merge tree");
  if (decomposition.grid().windows) {
    throw BadInput("a merge tree spans the whole grid, so the grid cannot have windows");
  }
  if (!(options_.min_persistence >= 0)) throw BadInput("min_persistence must be 0 or more");
  for (std::vector<std::int64_t>& along : options_.breaks) std::ranges::sort(along);
}

Links MergeTreeSteps::face_links() const {
  const auto targets_of = [blocks = decomposition_, breaks = options_.breaks](BlockId block) {
    std::vector<BlockId> targets;
    for (const auto& [side, neighbor] : neighbors_of(blocks, block, breaks))
      targets.push_back(neighbor);
    return targets;
  };
  return Links::by_rule(
      decomposition_.block_count(),
      {to_bytes(std::string("faces"), decomposition_.grid(), options_.breaks), targets_of});
}

void MergeTreeSteps::sweep(MergeTree& tree, const Values& values, const Block& block,
                           Outbox<Bytes>& outbox) const {
  // Blocks may mix float and double, which have the same ranks.
  tree.type_ = values.type() == data_type_of<float>() ? data_type_of<double>() : values.type();
  const Box bounds = block.bounds();
  SweptBlock swept(values, bounds, all_cells(decomposition_), options_.breaks,
                   Ranking(tree.type_, options_.of));
  std::vector<Bytes> faces;
  for (const auto& [side, neighbor] : neighbors_of(decomposition_, block.id(), options_.breaks)) {
    const std::int64_t at = side.is_upper ? bounds.upper[side.axis] - 1 : bounds.lower[side.axis];
    faces.push_back(to_bytes(BlockFace{side, tree.type_, swept.face(bounds, side.axis, at)}));
    outbox.send(neighbor, faces.back());
  }
  tree.faces_ = to_bytes(faces);
  tree.graph_ = to_bytes(swept.take_graph());
  tree.pairs_ = {};
}

void MergeTreeSteps::join_faces(MergeTree& tree, Inbox<Bytes>& inbox) const {
  std::vector<BlockFace> faces;
  for (const Bytes& face : from_bytes<std::vector<Bytes>>(std::exchange(tree.faces_, {}))) {
    faces.push_back(from_bytes<BlockFace>(face));
  }
  auto graph = from_bytes<Graph>(std::exchange(tree.graph_, {}));
  for (const auto& [from, message] : inbox) {
    const auto theirs = from_bytes<BlockFace>(message);
    if (theirs.type != tree.type_)
      throw BadInput("the blocks of a merge tree hold different types of number");
    const Side side{theirs.side.axis, !theirs.side.is_upper};
    const Face& ours = std::ranges::find(faces, side, &BlockFace::side)->face;
    const Face& lower = side.is_upper ? ours : theirs.face;
    const Face& upper = side.is_upper ? theirs.face : ours;
    for (const Crossing& crossing :
         needed_crossings(lower, upper, all_cells(decomposition_), options_.breaks)) {
      graph.ports.push_back(
          {crossing.level, crossing.index * max_axes + side.axis, ours.nodes[crossing.offset]});
    }
  }
  tree.stages_ = {to_bytes(GroupStage{Stage::contract(graph)})};
  tree.graph_ = to_bytes(graph);
}

// The first block of the group that `block` belongs to at this level.
BlockId MergeTreeSteps::leader_of(BlockId block, std::size_t level) const {
  Coords position = decomposition_.position(block);
  for (int axis = 0; axis < position.size(); ++axis)
    position[axis] -= position[axis] % group_shapes_[level][axis];
  return decomposition_.block_at(position);
}

Links::Rule MergeTreeSteps::to_leaders(std::size_t level) const {
  using Blocks = std::vector<BlockId>;
  const auto targets_of = [*this, level](BlockId block) {
    return leader_of(block, level) == block ? Blocks{leader_of(block, level + 1)} : Blocks();
  };
  const auto sources_of = [*this, level](BlockId block) {
    if (leader_of(block, level + 1) != block) return Blocks();
    Box group{decomposition_.position(block), group_shapes_[level + 1]};
    for (int axis = 0; axis < group.lower.size(); ++axis) group.upper[axis] += group.lower[axis];
    return corners_of_groups(decomposition_, group, group_shapes_[level]);
  };
  return {to_bytes(std::string("to leaders"), decomposition_.grid(), level), targets_of,
          sources_of};
}

Links MergeTreeSteps::links_up(std::size_t level) const {
  return Links::by_rule(decomposition_.block_count(), to_leaders(level));
}

Links MergeTreeSteps::links_down(std::size_t level) const {
  return Links::by_rule(decomposition_.block_count(), to_leaders(level).reversed());
}

void MergeTreeSteps::send_up(MergeTree& tree, Outbox<Bytes>& outbox) {
  for (const BlockId leader : outbox.links()) outbox.send(leader, std::exchange(tree.graph_, {}));
}

void MergeTreeSteps::receive_up(MergeTree& tree, Inbox<Bytes>& inbox) {
  if (inbox.empty()) return;
  Graph joined;
  std::vector<Node> node_counts;
  for (const auto& [from, message] : inbox) {
    const auto graph = from_bytes<Graph>(message);
    node_counts.push_back(static_cast<Node>(graph.births.size()));
    joined.append(graph);
  }
  tree.stages_.push_back(to_bytes(GroupStage{Stage::contract(joined), node_counts}));
  tree.graph_ = to_bytes(joined);
}

void MergeTreeSteps::send_down(MergeTree& tree, Outbox<Bytes>& outbox) {
  if (outbox.links().empty()) return;
  const GroupStage group = resolve_highest(tree.stages_, tree.ancestry_);
  Node first = 0;
  for (std::size_t member = 0; member < group.node_counts.size(); ++member) {
    outbox.send(outbox.links()[member],
                packed(group.stage.ancestry_of(first, group.node_counts[member])));
    first += group.node_counts[member];
  }
}

void MergeTreeSteps::receive_down(MergeTree& tree, Inbox<Bytes>& inbox) {
  for (const auto& [from, message] : inbox) tree.ancestry_ = message;
}

void MergeTreeSteps::list_pairs(MergeTree& tree) const {
  const Stage stage = resolve_highest(tree.stages_, tree.ancestry_).stage;
  const Ranking ranking(tree.type_, options_.of);
  std::vector<PersistencePair> pairs;
  for (const Branch& branch : stage.branches().first(stage.node_count())) {
    const double birth = ranking.value_of(branch.birth.rank);
    if (branch.death == never) {
      pairs.push_back({branch.birth.index, birth, ranking.end()});
    } else if (ranking.distance(branch.birth.rank, branch.death.rank) > options_.min_persistence) {
      // A cell on a tile's edge may be an extremum only within its tile. It dies at its own level,
      // so this test leaves it out too.
      pairs.push_back({branch.birth.index, birth, ranking.value_of(branch.death.rank),
                       branch.death.index, stage.branches()[branch.parent].birth.index});
    }
  }
  std::ranges::sort(pairs, {}, &PersistencePair::id);
  tree.pairs_ = packed(pairs);
  tree.graph_ = {};
}

}  // namespace bw
