#include "protocol/plan/pattern.hpp"

#include <algorithm>

namespace bw {
namespace {

// A binary search without branches, since the processor cannot predict the order of the envelopes.
std::size_t place_among(std::span<const BlockId> rising, BlockId block) {
  std::size_t place = 0;
  for (std::size_t left = rising.size(); left > 1; left -= left / 2) {
    place += rising[place + left / 2].value <= block.value ? left / 2 : 0;
  }
  return place;
}

class ExchangeRound final : public Pattern {
 public:
  explicit ExchangeRound(const detail::Exchange& exchange) : exchange_(exchange) {}

  std::size_t expects(BlockId block) const override {
    return exchange_.links.partners(block).size();
  }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    const std::span<const BlockId> targets = exchange_.links.targets(block.id());
    if (bodies_.size() < targets.size()) bodies_.resize(targets.size());
    Bytes* body = bodies_.data();
    detail::OutboxBuffers buffers(targets, {body, targets.size()});
    exchange_.send(data.state.get(), buffers, block);

    auto target = targets.begin();
    for (const BlockId partner : exchange_.links.partners(block.id())) {
      Envelope& envelope = out.emplace_back(block.round(), block.id(), partner);
      if (target == targets.end() || *target != partner) continue;
      envelope.body = std::move(*body++);
      ++target;
    }
  }

  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override {
    const std::span<const BlockId> partners = exchange_.links.partners(block.id());
    if (ordered_.size() < partners.size()) ordered_.resize(partners.size());
    const std::span<Envelope> ordered(ordered_.data(), partners.size());
    for (Envelope& envelope : envelopes) {
      const std::size_t place = place_among(partners, envelope.from);
      check_envelopes(partners[place] == envelope.from && ordered[place].round == Round());
      ordered[place] = std::move(envelope);
    }
    exchange_.receive(data.state.get(), ordered, block);
    for (Envelope& envelope : ordered) {
      envelope.round = {};
      envelope.body = {};
    }
  }

 private:
  const detail::Exchange& exchange_;
  // Scratch space, whose elements are empty between calls. A callback that throws may leave some
  // filled, but that halts the worker, and its next execution makes new patterns.
  mutable std::vector<Bytes> bodies_;
  mutable std::vector<Envelope> ordered_;
};

}  // namespace

void check_envelopes(bool as_expected) {
  if (!as_expected)
    throw Malformed(
        "it received messages that belong to another round; check that the callbacks are "
        "deterministic, with --check");
}

Patterns rounds_of(const detail::Exchange& exchange) {
  Patterns rounds;
  rounds.push_back(std::make_unique<ExchangeRound>(exchange));
  return rounds;
}

}  // namespace bw
