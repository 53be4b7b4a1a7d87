// A merge along axes. Within each group, values are folded up a k-ary tree to the first member, and
// the result is broadcast down the same tree. The way down is taken even if only the first member
// wants the result, with empty envelopes, so that in a loop no block can run far ahead of its
// group.

#include <algorithm>

#include "protocol/block_groups.hpp"
#include "protocol/plan/pattern.hpp"

namespace bw {
namespace {

// One level of the tree, whose members are those with a rank that is a multiple of `stride`.
class TreeLevel : public Pattern {
 public:
  TreeLevel(const detail::GroupMerge& step, std::shared_ptr<const BlockGroups> groups,
            std::uint64_t stride)
      : step_(step), groups_(std::move(groups)), stride_(stride) {}

 protected:
  bool is_lowest() const { return stride_ == 1; }
  bool is_parent(BlockId block) const { return groups_->rank_of(block) % span() == 0; }
  bool is_child(BlockId block) const {
    return groups_->rank_of(block) % stride_ == 0 && !is_parent(block);
  }
  BlockId parent_of(BlockId child) const {
    return groups_->group_of(child)[groups_->rank_of(child) / span() * span()];
  }
  std::size_t count_children(BlockId block) const {
    if (!is_parent(block)) return 0;
    const std::uint64_t later = groups_->group_size() - 1 - groups_->rank_of(block);
    return std::min<std::uint64_t>(later / stride_, step_.options.ways - 1);
  }
  BlockId child_of(BlockId parent, std::size_t index) const {
    return groups_->group_of(parent)[groups_->rank_of(parent) + (index + 1) * stride_];
  }
  std::uint32_t rank_of(BlockId block) const { return groups_->rank_of(block); }
  const detail::GroupMerge& step() const { return step_; }

 private:
  std::uint64_t span() const { return stride_ * step_.options.ways; }

  const detail::GroupMerge& step_;
  std::shared_ptr<const BlockGroups> groups_;
  std::uint64_t stride_;
};

class ReduceLevel final : public TreeLevel {
 public:
  using TreeLevel::TreeLevel;

  std::size_t expects(BlockId block) const override { return count_children(block); }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    if (is_lowest()) data.partial_values.push_back(step().merge.value_of(data.state.get(), block));
    if (!is_child(block.id())) return;
    out.push_back({block.round(), block.id(), parent_of(block.id()), data.take_last()});
  }

  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override {
    if (envelopes.empty()) return;
    std::ranges::sort(envelopes, {},
                      [&](const Envelope& envelope) { return rank_of(envelope.from); });
    std::vector<Bytes> values{data.take_last()};
    for (Envelope& envelope : envelopes) {
      check_envelopes(envelope.from == child_of(block.id(), values.size() - 1));
      values.push_back(std::move(envelope.body));
    }
    data.partial_values.push_back(step().merge.fold(values));
  }
};

class BroadcastLevel final : public TreeLevel {
 public:
  using TreeLevel::TreeLevel;

  std::size_t expects(BlockId block) const override { return is_child(block) ? 1 : 0; }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    for (std::size_t index = 0; index < count_children(block.id()); ++index) {
      out.push_back({block.round(), block.id(), child_of(block.id(), index),
                     is_for_all() ? data.partial_values.back() : Bytes()});
    }
  }

  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override {
    for (Envelope& envelope : envelopes) {
      check_envelopes(envelope.from == parent_of(block.id()));
      data.partial_values.push_back(std::move(envelope.body));
    }
    if (!is_lowest()) return;
    const Bytes result = data.take_last();
    if (is_for_all() || rank_of(block.id()) == 0) step().receive(data.state.get(), result, block);
  }

 private:
  bool is_for_all() const { return step().options.receivers == Receivers::all; }
};

}  // namespace

Patterns rounds_of(const detail::GroupMerge& merge, const Decomposition& decomposition,
                   const BlockOrder& order) {
  const auto groups = std::make_shared<const BlockGroups>(decomposition, merge.axes, order);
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

}  // namespace bw
