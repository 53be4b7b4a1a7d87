// Promise 3: a block receives exactly what was sent to it for that round, and so every callback
// finds its block as the model has it.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Rounds : public Checker {
 public:
  explicit Rounds(const Truth& truth) : Checker(truth, "rounds") {}

 private:
  void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
    if (call.state == nullptr) return;  // a load, or a window's join or finish
    const auto block = call.block.id().value;
    const auto round = call.block.round().value;
    for (const Envelope& envelope : call.envelopes) {
      expect(envelope.round.value == round && envelope.to.value == block,
             "block {} in round {} got an envelope for block {} in round {}", block, round,
             envelope.to.value, envelope.round.value);
    }
    if (!truth_.deterministic()) return;

    const std::vector<const Phase*> phases = truth_.phases_of(call);
    if (!expect(!phases.empty(), "step {} is not in round {}", call.step, round)) return;
    if (call.kind == Call::Kind::receive) {
      expect(digest_envelopes(call.envelopes) == phases.front()->envelopes[block],
             "block {} got the wrong messages in round {}", block, round);
    }
    const std::uint64_t state = digest_state(truth_.job.plan, call.state);
    expect(std::ranges::any_of(phases,
                               [&](const Phase* phase) { return phase->states[block] == state; }),
           "block {} has the wrong state at step {} in round {}", block, call.step, round);
  }
};

}  // namespace

std::unique_ptr<Checker> check_rounds(const Truth& truth) {
  return std::make_unique<Rounds>(truth);
}

}  // namespace bw::sim
