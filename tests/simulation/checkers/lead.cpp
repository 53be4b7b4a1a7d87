// Memory is bounded: no block finishes an exchange before all that are linked to it, either way,
// have begun it. So a block that is d links from a held one gets at most d rounds ahead.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Lead : public Checker {
 public:
  explicit Lead(const Truth& truth) : Checker(truth, "lead") {}

 private:
  void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
    const BlockId block = call.block.id();
    const Round round = call.block.round();
    std::vector<Round>& begun = begun_[truth_.job.plan.slide ? call.block.window() : 0];
    begun.resize(truth_.job.plan.decomposition.block_count());
    if (call.kind == Call::Kind::send) begun[block.value] = std::max(begun[block.value], round);
    if (call.kind != Call::Kind::receive) return;

    const auto* exchange = std::get_if<detail::Exchange>(&truth_.job.plan.steps[call.step]);
    if (exchange == nullptr) return;
    for (const BlockId partner : exchange->links.partners(block)) {
      expect(begun[partner.value] >= round, "block {} finished round {} before block {} began it",
             block.value, round.value, partner.value);
    }
  }

  // The furthest exchange of each block, in any epoch. Each window that slides has its own.
  std::map<std::int64_t, std::vector<Round>> begun_;
};

}  // namespace

std::unique_ptr<Checker> check_lead(const Truth& truth) { return std::make_unique<Lead>(truth); }

}  // namespace bw::sim
