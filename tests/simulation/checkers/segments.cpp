// In a job that slides, each window counts exactly once in a commit and in the answer, however
// often it was duplicated, dealt again, or finished by a machine that had stalled. Its rows are
// those of the attempt that counts, made with the carry that counts, and its input has been
// compared since.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Segments : public Checker {
 public:
  explicit Segments(const Truth& truth) : Checker(truth, "segments") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    const bool is_answer = is_new_answer(before, after);
    if (!is_answer && !is_new_commit(before, after)) return;
    const auto count =
        static_cast<std::int64_t>((is_answer ? after.outcome->round : after.commit->round).value);
    expect(!is_answer || count == truth_.job.plan.decomposition.window_count(),
           "the job ends after {} windows", count);
    for (const auto& [place, machines] : uncompared_) {
      expect(place.first >= count, "no machine that read window {} has compared its input since",
             place.first);
    }

    const Trail trail = truth_.trail_of(after);
    const History history = truth_.deterministic() ? History() : truth_.history_with(trail.rolls);
    std::span phases(truth_.deterministic() ? truth_.history : history);
    phases = {phases.begin(), std::ranges::lower_bound(phases, count, {}, &Phase::window)};
    if (!expect(!phases.empty(), "no window is committed")) return;
    expect(!truth_.job.plan.slide->join || to_bytes(trail) == phases.back().carry,
           "the carry after {} windows is not the fold of one attempt at each", count);
    expect(truth_.has_output_of(after, phases), "the output of {} windows is wrong", count);
  }

  void on_call(const WorkerProcess& worker, const Call& call) override {
    const Place place(call.block.window(), call.block.id());
    if (call.kind == Call::Kind::load && !compared_.contains(place))
      uncompared_[place].insert(worker.machine.index);
  }

  // Each machine may have a copy of its own, so it vouches only for what it has read.
  void on_input_compared(const Machine& machine) override {
    std::erase_if(uncompared_, [&](const auto& entry) {
      return entry.second.contains(machine.index) && compared_.insert(entry.first).second;
    });
  }

  using Place = std::pair<std::int64_t, BlockId>;      // a window, and a block of it
  std::map<Place, std::set<std::size_t>> uncompared_;  // and the machines that have read each
  std::set<Place> compared_;
};

}  // namespace

std::unique_ptr<Checker> check_segments(const Truth& truth) {
  return std::make_unique<Segments>(truth);
}

}  // namespace bw::sim
