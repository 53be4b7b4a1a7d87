// Labelling without tracks. Blocks form boxes, those form larger boxes, and so on up to the whole
// grid. The collector of each box keeps the regions that are complete within it, and sends on only
// the components that lie on its surface. Labels, if they are wanted, come back down the same way.

#include "algorithms/block_groups.hpp"
#include "algorithms/components/exchanges.hpp"

namespace bw::components {
namespace {

// One level of the tree, whose groups are boxes of blocks. At level 0 each block is a group.
class Level {
 public:
  explicit Level(const Decomposition& decomposition)
      : decomposition_(decomposition),
        extent_(std::vector<std::int64_t>(decomposition.axes(), 1)) {}

  std::int64_t number() const { return number_; }
  bool is_top() const { return !thinnest_axis(); }

  // Groups grow along the axis on which they are thinnest, which takes away the most surface.
  Level parent(std::uint32_t ways) const {
    Level parent = *this;
    ++parent.number_;
    for (; ways >= 2 && !parent.is_top(); ways /= 2) parent.extent_[*parent.thinnest_axis()] *= 2;
    return parent;
  }

  // The positions of the blocks in the group of `block`.
  Box group_of(BlockId block) const {
    Box group{decomposition_.position(block), decomposition_.blocks()};
    for (int axis = 0; axis < extent_.size(); ++axis) {
      group.lower[axis] -= group.lower[axis] % extent_[axis];
      group.upper[axis] = std::min(group.upper[axis], group.lower[axis] + extent_[axis]);
    }
    return group;
  }

  // It is drawn from the group by a hash, so that collectors spread over the workers.
  BlockId collector_of(BlockId block) const {
    const Box group = group_of(block);
    Coords position = group.lower;
    std::uint64_t hash = detail::mix(number_, decomposition_.block_at(position).value);
    for (int axis = 0; axis < position.size(); ++axis) {
      hash = detail::mix(hash, axis);
      position[axis] += static_cast<std::int64_t>(hash % (group.upper[axis] - group.lower[axis]));
    }
    return decomposition_.block_at(position);
  }

  // The collectors of the groups that make up `box`, which is a group of a higher level.
  std::vector<BlockId> collectors_in(const Box& box) const {
    std::vector<BlockId> collectors = corners_of_groups(decomposition_, box, extent_);
    for (BlockId& block : collectors) block = collector_of(block);
    return collectors;
  }

 private:
  std::optional<int> thinnest_axis() const {
    const Coords& blocks = decomposition_.blocks();
    const auto cells = [&](int axis) {
      return decomposition_.grid().cells[axis] / blocks[axis] * extent_[axis];
    };
    std::optional<int> thinnest;
    for (int axis = 0; axis < extent_.size(); ++axis) {
      if (extent_[axis] >= blocks[axis]) continue;
      if (!thinnest || cells(axis) < cells(*thinnest)) thinnest = axis;
    }
    return thinnest;
  }

  Decomposition decomposition_;
  Coords extent_;  // of a group, in blocks
  std::int64_t number_ = 0;
};

// From each collector of one level to that of its group in the next.
Links::Rule to_parents(const Level& below, const Level& above, const Settings& settings) {
  using Blocks = std::vector<BlockId>;
  return {settings.identity_of("to level " + std::to_string(above.number())),
          [=](BlockId block) {
            return below.collector_of(block) == block ? Blocks{above.collector_of(block)}
                                                      : Blocks();
          },
          [=](BlockId block) {
            return above.collector_of(block) == block ? below.collectors_in(above.group_of(block))
                                                      : Blocks();
          }};
}

// Passes the labels of the open components down from the join at level 0 to the block's own.
void finish_labels(BlockState& state) {
  Collected& own = state.collected.at(0);
  state.labelled.at(0).labels =
      labels_of_part(std::exchange(own.renumbering, {}), 0, own.table.regions,
                     std::exchange(state.open_labels, {}));
}

void collect(BlockState& state, std::vector<Part> parts, std::vector<BlockId> senders,
             const Level& level, BlockId block, const Settings& settings) {
  const Box group = level.group_of(block);
  const auto inside = [&](BlockId other) {
    return group.contains(settings.decomposition.position(other));
  };
  Joined joined =
      join_parts(std::move(parts), inside, settings.options.min_cells, settings.regroup);
  state.open = std::move(joined.open);
  Collected& collected = state.collected[level.number()] = {std::move(joined.complete)};
  if (!settings.options.keep_labels) return;
  collected.senders = std::move(senders);
  collected.renumbering = std::move(joined.renumbering);
}

// After the borders have been compared, each block is the collector of its own components.
Labeller::Exchange with_own_join(Labeller::Exchange borders, const SharedSettings& settings) {
  borders.receive = [settings, receive = borders.receive, level = Level(settings->decomposition)](
                        Labelling& labelling, Inbox<Bytes>& inbox, const Block& block) {
    receive(labelling, inbox, block);
    BlockState& state = labelling.state();
    std::vector<Part> parts;
    parts.push_back(std::move(std::exchange(state.snapshots, {}).at(0).local.part));
    collect(state, std::move(parts), {}, level, block.id(), *settings);
    if (settings->options.keep_labels && level.is_top()) finish_labels(state);
  };
  return borders;
}

Labeller::Exchange upward(Links links, const Level& level, const SharedSettings& settings) {
  return {std::move(links),
          [](Labelling& labelling, Outbox<Bytes>& outbox, const Block& /*block*/) {
            for (const BlockId parent : outbox.links()) {
              outbox.send(parent, to_bytes(std::exchange(labelling.state().open, {})));
            }
          },
          [level, settings](Labelling& labelling, Inbox<Bytes>& inbox, const Block& block) {
            if (inbox.empty()) return;
            std::vector<Part> parts;
            std::vector<BlockId> senders;
            for (const auto [from, bytes] : inbox) {
              parts.push_back(from_bytes<Part>(bytes));
              senders.push_back(from);
            }
            collect(labelling.state(), std::move(parts), std::move(senders), level, block.id(),
                    *settings);
          }};
}

Labeller::Exchange downward(Links links, std::int64_t level) {
  return {std::move(links),
          [level](Labelling& labelling, Outbox<Bytes>& outbox, const Block& /*block*/) {
            if (outbox.links().empty()) return;
            BlockState& state = labelling.state();
            Collected& collected = state.collected.at(level);
            const Renumbering renumbering = std::exchange(collected.renumbering, {});
            const std::vector<std::int64_t> open_labels = std::exchange(state.open_labels, {});
            for (std::size_t part = 0; part < collected.senders.size(); ++part) {
              outbox.send(collected.senders[part],
                          to_bytes(labels_of_part(renumbering, part, collected.table.regions,
                                                  open_labels)));
            }
          },
          [level](Labelling& labelling, Inbox<Bytes>& inbox, const Block& /*block*/) {
            for (const auto [from, bytes] : inbox) {
              labelling.state().open_labels = from_bytes<std::vector<std::int64_t>>(bytes);
            }
            if (level == 1) finish_labels(labelling.state());
          }};
}

}  // namespace

Exchanges tree_exchanges(const SharedSettings& settings) {
  const std::uint32_t block_count = settings->decomposition.block_count();
  Exchanges up{with_own_join(border_exchange(settings), settings)};
  Exchanges down;
  for (Level level(settings->decomposition); !level.is_top();) {
    const Level below = std::exchange(level, level.parent(settings->options.ways));
    const Links::Rule rule = to_parents(below, level, *settings);
    up.push_back(upward(Links::by_rule(block_count, rule), level, settings));
    if (settings->options.keep_labels)
      down.push_back(downward(Links::by_rule(block_count, rule.reversed()), level.number()));
  }
  up.insert(up.end(), down.rbegin(), down.rend());
  return up;
}

}  // namespace bw::components
