// The rounds of merges and scans. Between rounds, a block carries its share of the partial values.

#include <algorithm>
#include <blockwork/detail/callbacks.hpp>

#include "core/require.hpp"
#include "protocol/worker/pattern.hpp"
#include "protocol/worker/radix_round.hpp"

namespace bw {
namespace {

// The block at every `stride`-th position speaks for the `stride` blocks from there on. Those
// within one `span` are a group, and the first of them leads it.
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

// Each group folds its values at its leader. A scan keeps them, under their fold, for the way down.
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

    // Each value must begin where the one before it ends.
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

// A scan's way down: each leader knows what comes before its group, and tells each follower what
// comes before that one. The root knows that from the start, and carries the total in its place.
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
  // Appends the prefix of each value, and returns their fold. A prefix takes in one left branch of
  // the fixed tree after another, however the tree was cut into levels.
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
  Patterns rounds;
  for (std::size_t i = 1; i < stages.size(); ++i) {
    if (stages[i - 1].is_whole() && stages[i].is_whole()) {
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

Bytes conclude(const detail::Merge& merge, const BlockOrder& order, BlockData& data,
               const Block& block) {
  const bool is_root = block.id() == order.root();
  const MergeKind kind = kind_of(merge);
  BW_REQUIRE(data.partial_values.size() == (is_root || kind == MergeKind::scan ? 1 : 0) ||
             (kind == MergeKind::scatter && data.partial_values.size() == 1));
  Bytes partial_values = data.partial_values.empty() ? Bytes() : data.take_last();
  if (kind == MergeKind::scatter) {
    const EvenSplit split{merge.array->count, order.size()};
    const std::uint64_t first = split.begin(order.position_of(block.id()));
    merge.array->keep(data.state.get(), first, partial_values, block);
    return {};
  }
  if (kind == MergeKind::scan) {
    merge.scan->receive(data.state.get(), is_root ? merge.scan->initial : partial_values, block);
  }
  return kind == MergeKind::array && is_root ? merge.array->finish(partial_values) : partial_values;
}

}  // namespace bw
