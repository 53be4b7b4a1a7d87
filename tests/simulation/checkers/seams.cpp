// In a job that slides, each window that counts was joined to the seam of the attempt that counts
// for the window before. A commit saves that seam of its last window.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Seams : public Checker {
 public:
  explicit Seams(const Truth& truth) : Checker(truth, "seams") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    if (!truth_.job.plan.slide->join) return;
    if (!is_new_answer(before, after) && !is_new_commit(before, after)) return;
    std::uint64_t seam = digest_of(to_bytes(std::vector<Bytes>()));
    for (const Trail::Window& window : truth_.trail_of(after).windows) {
      expect(std::exchange(seam, window.gave) == window.took,
             "window {} took the seam of an attempt that does not count", window.number);
    }
    expect(after.outcome || digest_of(truth_.edge_of(*after.commit).seam) == seam,
           "the commit has the seam of an attempt that does not count");
  }
};

}  // namespace

std::unique_ptr<Checker> check_seams(const Truth& truth) { return std::make_unique<Seams>(truth); }

}  // namespace bw::sim
