#pragma once

#include <blockwork/algorithms/connected_components.hpp>
#include <map>

#include "link_checks.hpp"

namespace bw {

// One round. `each(work)` calls `work(state, block)` for every block.
void exchange_serially(const Links& links, const auto& each, const auto& send,
                       const auto& receive) {
  expect_partners_to_follow_from_targets(links);
  std::map<BlockId, std::vector<detail::Envelope>> mail;
  each([&](auto&& state, const Block& block) {
    const std::span<const BlockId> targets = links.targets(block.id());
    std::vector<Bytes> bodies(targets.size());
    detail::OutboxBuffers buffers(targets, bodies);
    send(state, buffers, block);
    for (std::size_t i = 0; i < targets.size(); ++i) {
      mail[targets[i]].push_back({Round(), block.id(), targets[i], bodies[i]});
    }
  });
  each([&](auto&& state, const Block& block) { receive(state, mail[block.id()], block); });
}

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
      const auto send = [&](Labelling& state, detail::OutboxBuffers& buffers, const Block& block) {
        Outbox<Bytes> outbox(buffers);
        exchange.send(state, outbox, block);
      };
      const auto receive = [&](Labelling& state, const auto& envelopes, const Block& block) {
        std::size_t bytes = 0;
        for (const detail::Envelope& envelope : envelopes) bytes += envelope.body.size();
        peak_bytes_ = std::max(peak_bytes_, bytes);
        Inbox<Bytes> inbox(envelopes);
        exchange.receive(state, inbox, block);
      };
      exchange_serially(
          exchange.links, [&](const auto& work) { each(work); }, send, receive);
    }
  }

 private:
  Decomposition decomposition_;
  std::vector<Labelling> states_;
  MergedValues values_;
  std::size_t peak_bytes_ = 0;
};

// The loop of detail/slide.hpp, for a plan of local steps and exchanges. Every state is saved and
// restored before each callback. Returns the initial carry, and then the value of each window.
inline std::vector<Bytes> slide_serially(const detail::Plan& plan) {
  const detail::Slide& slide = plan.slide.value();
  const MergedValues merged;
  std::vector<Bytes> values{slide.initial};
  Bytes carry = slide.initial;
  std::vector<Bytes> earlier_seam;
  for (std::int64_t index = 0; index < plan.decomposition.window_count(); ++index) {
    const Decomposition window = plan.decomposition.in_window(index);
    const auto block = [&](std::uint32_t id) {
      return Block(window, BlockId(id), Round(), PlanContext(merged, index));
    };
    std::vector<detail::State> states;
    while (states.size() < window.block_count()) states.push_back(plan.load(block(states.size())));
    const auto each = [&](const auto& work) {
      for (std::uint32_t id = 0; detail::State & state : states) {
        Writer measure;
        plan.save(state.get(), measure);
        const Bytes saved(measure.size());
        Writer out(saved.data());
        plan.save(state.get(), out);
        Reader in(saved);
        state = plan.restore(in);
        work(state.get(), block(id++));
      }
    };
    for (const detail::Step& step : plan.steps) {
      if (const auto* exchange = std::get_if<detail::Exchange>(&step)) {
        exchange_serially(exchange->links, each, exchange->send, exchange->receive);
      } else {
        each(std::get<detail::Work>(step).run);
      }
    }
    std::vector<Bytes> seam;
    std::vector<Bytes> kept;
    each([&](void* state, const Block& own) { seam.push_back(slide.seam_of(state, own)); });
    each([&](void* state, const Block& own) { kept.push_back(slide.kept_of(state, own)); });
    const detail::JoinedWindow joined = slide.join(kept, seam, earlier_seam, block(0));
    slide.finish(joined.state, carry, block(0));
    carry = slide.fold(std::array{carry, values.emplace_back(joined.value)});
    earlier_seam = std::move(seam);
  }
  return values;
}

}  // namespace bw
