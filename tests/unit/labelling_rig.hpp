#pragma once

#include <blockwork/algorithms/connected_components.hpp>

namespace bw {

// Runs the steps of a labelling in one process, with no engine. Every state is saved and restored
// before each callback, as a spill or a checkpoint may do.
class LabellingRig {
 public:
  explicit LabellingRig(Decomposition decomposition)
      : decomposition_(std::move(decomposition)), states_(decomposition_.block_count()) {}

  void enter_window(std::int64_t window) { decomposition_ = decomposition_.in_window(window); }

  // The most that any block has held, or has received in one round.
  std::size_t peak_bytes() const { return peak_bytes_; }

  void each(const auto& work) {
    for (BlockId id; id.value < states_.size(); ++id.value) {
      Labelling& state = states_[id.value];
      const Bytes saved = to_bytes(state);
      peak_bytes_ = std::max(peak_bytes_, saved.size());
      state = from_bytes<Labelling>(saved);
      work(state, Block(decomposition_, id, Round(), PlanContext(values_, 0)));
    }
  }

  void run(const std::vector<Labeller::Exchange>& exchanges) {
    for (const Labeller::Exchange& exchange : exchanges) {
      std::vector<std::vector<detail::Envelope>> mail(states_.size());
      each([&](Labelling& state, const Block& block) {
        const std::span<const BlockId> targets = exchange.links.targets(block.id());
        std::vector<Bytes> bodies(targets.size());
        detail::OutboxBuffers buffers(targets, bodies);
        Outbox<Bytes> outbox(buffers);
        exchange.send(state, outbox, block);
        for (std::size_t i = 0; i < targets.size(); ++i) {
          mail[targets[i].value].push_back({Round(), block.id(), targets[i], bodies[i]});
        }
      });
      each([&](Labelling& state, const Block& block) {
        std::size_t bytes = 0;
        for (const detail::Envelope& envelope : mail[block.id().value]) {
          bytes += envelope.body.size();
        }
        peak_bytes_ = std::max(peak_bytes_, bytes);
        Inbox<Bytes> inbox(mail[block.id().value]);
        exchange.receive(state, inbox, block);
      });
    }
  }

 private:
  Decomposition decomposition_;
  std::vector<Labelling> states_;
  MergedValues values_;
  std::size_t peak_bytes_ = 0;
};

}  // namespace bw
