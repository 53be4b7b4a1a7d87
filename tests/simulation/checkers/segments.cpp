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
    expect(compared_through_ >= count, "the input of window {} was not compared", count - 1);

    const Trail trail = truth_.trail_of(after);
    const History history = truth_.deterministic() ? History() : truth_.history_with(trail.rolls);
    std::span phases(truth_.deterministic() ? truth_.history : history);
    phases = {phases.begin(), std::ranges::lower_bound(phases, count, {}, &Phase::window)};
    if (!expect(!phases.empty(), "no window is committed")) return;
    expect(!truth_.job.plan.slide->join || to_bytes(trail) == phases.back().carry,
           "the carry after {} windows is not the fold of one attempt at each", count);
    expect(truth_.has_output_of(after, phases), "the output of {} windows is wrong", count);
  }

  void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
    loaded_through_ = std::max(loaded_through_, call.block.window() + 1);
  }

  void on_input_compared() override { compared_through_ = loaded_through_; }

  std::int64_t loaded_through_ = 0;
  std::int64_t compared_through_ = 0;
};

}  // namespace

std::unique_ptr<Checker> check_segments(const Truth& truth) {
  return std::make_unique<Segments>(truth);
}

}  // namespace bw::sim
