#include "protocol/worker/pattern.hpp"

#include <algorithm>

#include "core/require.hpp"

namespace bw {
namespace {

class ExchangeRound final : public Pattern {
 public:
  explicit ExchangeRound(const detail::Exchange& exchange) : exchange_(exchange) {}

  std::size_t expects(BlockId block) const override {
    return exchange_.links.partners(block).size();
  }

  void send(BlockData& data, const Block& block, std::vector<Letter>& out) const override {
    const std::span<const BlockId> targets = exchange_.links.targets(block.id());
    bodies_.clear();
    bodies_.resize(targets.size());
    detail::Drafts drafts(targets, bodies_);
    exchange_.send(data.state.get(), drafts, block);

    std::size_t target = 0;
    for (const BlockId partner : exchange_.links.partners(block.id())) {
      const bool drafted = target < targets.size() && targets[target] == partner;
      out.push_back(
          {block.round(), block.id(), partner, drafted ? std::move(bodies_[target++]) : Bytes()});
    }
  }

  void receive(BlockData& data, const Block& block, std::span<Letter> letters) const override {
    check_letters(
        std::ranges::equal(letters, exchange_.links.partners(block.id()), {}, &Letter::from));
    exchange_.receive(data.state.get(), letters, block);
  }

 private:
  const detail::Exchange& exchange_;
  mutable std::vector<Bytes> bodies_;  // kept only for its capacity
};

// The block at every `stride`-th position carries the value of the `stride` blocks from there on.
// Each group of `size` such blocks folds its values at the first of them.
class MergeLevel final : public Pattern {
 public:
  MergeLevel(const detail::Merge& merge, const BlockOrder& order, std::uint64_t stride,
             std::uint64_t size)
      : merge_(merge), order_(order), stride_(stride), span_(stride * size) {}

  std::size_t expects(BlockId block) const override {
    const std::uint64_t position = order_.position_of(block);
    if (position % span_ != 0) return 0;
    return (std::min<std::uint64_t>(span_, order_.size() - position) - 1) / stride_;
  }

  void send(BlockData& data, const Block& block, std::vector<Letter>& out) const override {
    if (data.carried.empty()) return;
    const std::uint64_t position = order_.position_of(block.id());
    if (position % span_ == 0) return;
    const BlockId leader = order_.at(position - position % span_);
    out.push_back({block.round(), block.id(), leader, std::move(data.carried.front())});
    data.carried.clear();
  }

  void receive(BlockData& data, const Block& block, std::span<Letter> letters) const override {
    if (letters.empty()) return;
    const auto position = [&](const Letter& letter) { return order_.position_of(letter.from); };
    std::ranges::sort(letters, {}, position);

    // Each value must begin where the one before it ends.
    std::uint64_t covered = order_.position_of(block.id());
    BW_REQUIRE(data.carried.size() == 1);
    for (Letter& letter : letters) {
      covered += stride_;
      check_letters(position(letter) == covered);
      data.carried.push_back(std::move(letter.body));
    }
    data.carried = {merge_.fold(data.carried)};
  }

 private:
  const detail::Merge& merge_;
  const BlockOrder& order_;
  std::uint64_t stride_;
  std::uint64_t span_;
};

}  // namespace

void check_letters(bool as_expected) {
  if (!as_expected) throw Malformed("it got letters that do not belong to this round");
}

BlockOrder::BlockOrder(const detail::Plan& plan)
    : size_(plan.decomposition.block_count()), blocks_(plan.order), positions_(plan.order.size()) {
  for (std::uint32_t position = 0; position < blocks_.size(); ++position) {
    positions_[blocks_[position].value] = position;
  }
}

Patterns rounds_of(const detail::Exchange& exchange) {
  Patterns rounds;
  rounds.push_back(std::make_unique<ExchangeRound>(exchange));
  return rounds;
}

Patterns rounds_of(const detail::Merge& merge, const Schedule& schedule, const BlockOrder& order) {
  Patterns rounds;
  std::uint64_t stride = 1;
  for (const std::uint32_t size : schedule) {
    rounds.push_back(std::make_unique<MergeLevel>(merge, order, stride, size));
    stride *= size;
  }
  BW_REQUIRE(stride >= order.size());
  return rounds;
}

}  // namespace bw
