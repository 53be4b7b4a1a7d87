#include "protocol/worker/pattern.hpp"

#include <algorithm>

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

    const std::span<const BlockId> partners = exchange_.links.partners(block.id());
    const std::span<const std::uint32_t> places = exchange_.links.places(block.id());
    for (std::size_t i = 0, target = 0; i < partners.size(); ++i) {
      const bool drafted = target < targets.size() && targets[target] == partners[i];
      out.emplace_back(block.round(), block.id(), partners[i],
                       drafted ? std::move(bodies_[target++]) : Bytes(), places[i]);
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

void BlockOrder::sort(std::span<Letter> letters) const {
  std::ranges::sort(letters, {}, [&](const Letter& letter) { return position_of(letter.from); });
}

Patterns rounds_of(const detail::Exchange& exchange) {
  Patterns rounds;
  rounds.push_back(std::make_unique<ExchangeRound>(exchange));
  return rounds;
}

}  // namespace bw
