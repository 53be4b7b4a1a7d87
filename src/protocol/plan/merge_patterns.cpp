// The rounds of merges and scans. Between rounds, what has been folded so far is in the blocks'
// partial values.

#include <algorithm>
#include <blockwork/detail/callbacks.hpp>

#include "base/require.hpp"
#include "protocol/plan/pattern.hpp"
#include "protocol/plan/radix_round.hpp"
#include "protocol/plan/swap_round.hpp"

namespace bw {
namespace {

// A level of a merge's tree. Before it, every `stride`-th block of a group of the order holds the
// value of the `stride` blocks from there on. Those holders that lie within one `span` are folded
// together: the first of them is their leader, and the others are its followers.
class TreeRound : public Pattern {
 public:
  TreeRound(const detail::Merge& merge, const BlockOrder& order, std::uint64_t stride,
            std::uint64_t span)
      : merge_(merge), order_(order), stride_(stride), span_(span) {}

 protected:
  std::uint32_t rank_of(BlockId block) const {
    return order_.position_of(block) % order_.group_size();
  }
  bool follows(BlockId block) const {
    const std::uint64_t rank = rank_of(block);
    return rank % stride_ == 0 && rank % span_ != 0;
  }
  std::size_t count_followers(BlockId block) const {
    const std::uint64_t rank = rank_of(block);
    if (rank % span_ != 0) return 0;
    return (std::min<std::uint64_t>(span_, order_.group_size() - rank) - 1) / stride_;
  }
  BlockId leader_of(BlockId block) const {
    return order_.at(order_.position_of(block) - rank_of(block) % span_);
  }
  // They are numbered from 1.
  BlockId follower_of(BlockId leader, std::size_t number) const {
    return order_.at(order_.position_of(leader) + number * stride_);
  }

  const detail::Merge& merge_;
  const BlockOrder& order_;
  std::uint64_t stride_;
  std::uint64_t span_;
};

// Each leader folds its followers' values into its own. In a scan it also keeps the single values,
// below their fold on its stack of partial values, since the way down needs them.
class FoldRound : public TreeRound {
 public:
  using TreeRound::TreeRound;

  std::size_t expects(BlockId block) const override { return count_followers(block); }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    if (data.partial_values.empty() || !follows(block.id())) return;
    out.push_back({block.round(), block.id(), leader_of(block.id()), data.take_last()});
  }

  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override {
    if (envelopes.empty()) return;
    BW_REQUIRE(merge_.scan ? !data.partial_values.empty() : data.partial_values.size() == 1);
    data.partial_values.resize(data.partial_values.size() + envelopes.size());
    const std::span<Bytes> values = std::span(data.partial_values).last(envelopes.size() + 1);

    // Put the values in the declared order, whatever the order in which they arrived.
    const std::uint64_t first = order_.position_of(block.id());
    std::vector<bool> taken(values.size());
    for (Envelope& envelope : envelopes) {
      const std::uint64_t member = (order_.position_of(envelope.from) - first) / stride_;
      check_envelopes(follows(envelope.from) && member < values.size() && !taken[member]);
      taken[member] = true;
      values[member] = std::move(envelope.body);
    }
    Bytes folded = merge_.fold(values);
    if (!merge_.scan) data.partial_values.clear();
    data.partial_values.push_back(std::move(folded));
  }
};

// A level of a scan's way down. Each leader knows the fold of all that comes before itself, and
// sends each follower the fold of all that comes before that follower. For the root this is the
// scan's initial value, so the root holds the total instead.
class PrefixRound final : public TreeRound {
 public:
  using TreeRound::TreeRound;

  std::size_t expects(BlockId block) const override { return follows(block) ? 1 : 0; }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    const std::size_t members = count_followers(block.id()) + 1;
    if (members == 1) return;
    BW_REQUIRE(data.partial_values.size() > members);
    Bytes own = data.take_last();
    std::vector<Bytes> prefixes;
    descend(block.id() == order_.root() ? merge_.scan->initial : own,
            std::span(data.partial_values).last(members), prefixes);
    for (std::size_t member = 1; member < members; ++member) {
      out.push_back({block.round(), block.id(), follower_of(block.id(), member),
                     std::move(prefixes[member])});
    }
    data.partial_values.resize(data.partial_values.size() - members);
    data.partial_values.push_back(std::move(own));
  }

  void receive(BlockData& data, const Block& /*block*/,
               std::span<Envelope> envelopes) const override {
    for (Envelope& envelope : envelopes) data.partial_values.push_back(std::move(envelope.body));
  }

 private:
  // Appends the prefix of each value, and returns the fold of the values. Prefixes are built along
  // the fixed binary tree, so that they have the same bits for every schedule of powers of two.
  Bytes descend(const Bytes& prefix, std::span<const Bytes> values,
                std::vector<Bytes>& prefixes) const {
    if (values.size() == 1) {
      prefixes.push_back(prefix);
      return values[0];
    }
    const std::size_t half = detail::left_branch(values.size());
    const Bytes left = descend(prefix, values.first(half), prefixes);
    const Bytes right =
        descend(merge_.fold(std::array{prefix, left}), values.subspan(half), prefixes);
    return merge_.fold(std::array{left, right});
  }
};

// A merge along axes folds each group's values up the tree to its first block, and broadcasts the
// result down again. The way down is taken even if only that block wants the result, with empty
// envelopes, so that in a loop no block can run far ahead of its group.
template <class Level>
class AlongAxes : public Level {
 public:
  AlongAxes(const detail::GroupMerge& step, std::shared_ptr<const BlockOrder> groups,
            std::uint64_t stride)
      : Level(step.merge, *groups, stride, stride * step.options.ways),
        step_(step),
        groups_(std::move(groups)) {}

 protected:
  const detail::GroupMerge& step_;
  std::shared_ptr<const BlockOrder> groups_;
};

class ReduceLevel final : public AlongAxes<FoldRound> {
 public:
  using AlongAxes::AlongAxes;

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    if (stride_ == 1) data.partial_values.push_back(merge_.value_of(data.state.get(), block));
    FoldRound::send(data, block, out);
  }
};

class BroadcastLevel final : public AlongAxes<TreeRound> {
 public:
  using AlongAxes::AlongAxes;

  std::size_t expects(BlockId block) const override { return follows(block) ? 1 : 0; }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    for (std::size_t number = 1; number <= count_followers(block.id()); ++number) {
      out.push_back({block.round(), block.id(), follower_of(block.id(), number),
                     is_for_all() ? data.partial_values.back() : Bytes()});
    }
  }

  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override {
    for (Envelope& envelope : envelopes) {
      check_envelopes(envelope.from == leader_of(block.id()));
      data.partial_values.push_back(std::move(envelope.body));
    }
    if (stride_ > 1) return;
    const Bytes result = data.take_last();
    if (is_for_all() || rank_of(block.id()) == 0) step_.receive(data.state.get(), result, block);
  }

 private:
  bool is_for_all() const { return step_.options.receivers == Receivers::all; }
};

}  // namespace

Patterns rounds_of(const detail::GroupMerge& merge, const Decomposition& decomposition,
                   const BlockOrder& order) {
  const auto groups = std::make_shared<const BlockOrder>(order.grouped(decomposition, merge.axes));
  Patterns rounds;
  std::uint64_t stride = 1;
  do {
    rounds.push_back(std::make_unique<ReduceLevel>(merge, groups, stride));
    stride *= merge.options.ways;
  } while (stride < groups->group_size());
  while (stride > 1) {
    stride /= merge.options.ways;
    rounds.push_back(std::make_unique<BroadcastLevel>(merge, groups, stride));
  }
  return rounds;
}

Patterns rounds_of(const detail::Merge& merge, const MergeChoice& choice, const BlockOrder& order) {
  const std::vector<Stage> stages = stages_of(choice, kind_of(merge), order.size());
  BW_REQUIRE(stages.back().span >= order.size());
  BW_REQUIRE(choice.swap_levels == 0 || (choice.split_levels == 0 && can_swap(kind_of(merge))));
  Patterns rounds;
  for (std::size_t i = 1; i < stages.size(); ++i) {
    if (i + choice.swap_levels >= stages.size()) {
      rounds.push_back(std::make_unique<SwapRound>(merge, order, result_stride(choice),
                                                   stages[i - 1].span, stages[i].span));
    } else if (stages[i - 1].is_whole() && stages[i].is_whole()) {
      rounds.push_back(
          std::make_unique<FoldRound>(merge, order, stages[i - 1].span, stages[i].span));
    } else {
      rounds.push_back(std::make_unique<RadixRound>(merge, order, stages[i - 1], stages[i]));
    }
  }
  for (std::size_t i = stages.size() - 1; merge.scan && i > 0; --i) {
    rounds.push_back(
        std::make_unique<PrefixRound>(merge, order, stages[i - 1].span, stages[i].span));
  }
  return rounds;
}

Bytes conclude(const detail::Merge& merge, const BlockOrder& order, bool has_result,
               BlockData& data, const Block& block) {
  const bool is_root = block.id() == order.root();
  const MergeKind kind = kind_of(merge);
  BW_REQUIRE(data.partial_values.size() == (has_result || kind == MergeKind::scan ? 1 : 0) ||
             (kind == MergeKind::scatter && data.partial_values.size() == 1));
  Bytes value = data.partial_values.empty() ? Bytes() : data.take_last();
  if (kind == MergeKind::scatter) {
    const EvenSplit split{merge.array->count, order.size()};
    const std::uint64_t first = split.begin(order.position_of(block.id()));
    merge.array->keep(data.state.get(), first, value, block);
    return {};
  }
  if (kind == MergeKind::scan) {
    merge.scan->receive(data.state.get(), is_root ? merge.scan->initial : value, block);
  }
  return kind == MergeKind::array && has_result ? merge.array->finish(value) : value;
}

}  // namespace bw
