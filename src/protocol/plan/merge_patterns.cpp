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

// A level of a merge. Before it, the block at every `stride`-th position holds the value of the
// `stride` blocks from there on. Those holders that lie within one `span` form a group, and the
// first of them is its leader.
class GroupRound : public Pattern {
 public:
  GroupRound(const detail::Merge& merge, const BlockOrder& order, Stage from, Stage to)
      : merge_(merge), order_(order), stride_(from.span), span_(to.span) {}

 protected:
  bool follows(std::uint64_t position) const {
    return position % stride_ == 0 && position % span_ != 0;
  }
  std::size_t followers_of(std::uint64_t position) const {
    if (position % span_ != 0) return 0;
    return (std::min<std::uint64_t>(span_, order_.size() - position) - 1) / stride_;
  }

  const detail::Merge& merge_;
  const BlockOrder& order_;
  std::uint64_t stride_;
  std::uint64_t span_;
};

// Each group folds its values at its leader. In a scan the leader also keeps the single values,
// below their fold on its stack of partial values, since the way down needs them.
class FoldRound final : public GroupRound {
 public:
  using GroupRound::GroupRound;

  std::size_t expects(BlockId block) const override {
    return followers_of(order_.position_of(block));
  }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    if (data.partial_values.empty()) return;
    const std::uint64_t position = order_.position_of(block.id());
    if (!follows(position)) return;
    const BlockId leader = order_.at(position - position % span_);
    out.push_back({block.round(), block.id(), leader, data.take_last()});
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
      const std::uint64_t position = order_.position_of(envelope.from);
      const std::uint64_t member = (position - first) / stride_;
      check_envelopes(follows(position) && member < values.size() && !taken[member]);
      taken[member] = true;
      values[member] = std::move(envelope.body);
    }
    Bytes folded = merge_.fold(values);
    if (!merge_.scan) data.partial_values.clear();
    data.partial_values.push_back(std::move(folded));
  }
};

// A level of a scan's way down. Each leader knows the fold of all that comes before its group, and
// sends each follower the fold of all that comes before that follower. For the root this is the
// scan's initial value, so the root holds the total instead.
class PrefixRound final : public GroupRound {
 public:
  using GroupRound::GroupRound;

  std::size_t expects(BlockId block) const override {
    return follows(order_.position_of(block)) ? 1 : 0;
  }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    const std::uint64_t position = order_.position_of(block.id());
    const std::size_t members = followers_of(position) + 1;
    if (members == 1) return;
    BW_REQUIRE(data.partial_values.size() > members);
    Bytes own = data.take_last();
    std::vector<Bytes> prefixes;
    descend(position == 0 ? merge_.scan->initial : own,
            std::span(data.partial_values).last(members), prefixes);
    for (std::size_t member = 1; member < members; ++member) {
      out.push_back({block.round(), block.id(), order_.at(position + member * stride_),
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

}  // namespace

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
      rounds.push_back(std::make_unique<FoldRound>(merge, order, stages[i - 1], stages[i]));
    } else {
      rounds.push_back(std::make_unique<RadixRound>(merge, order, stages[i - 1], stages[i]));
    }
  }
  for (std::size_t i = stages.size() - 1; merge.scan && i > 0; --i) {
    rounds.push_back(std::make_unique<PrefixRound>(merge, order, stages[i - 1], stages[i]));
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
