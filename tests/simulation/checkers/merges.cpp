// Promise 1: every merged value that a callback or the user sees is the model's.

#include "checkers/checker.hpp"
#include "protocol/outcome.hpp"

namespace bw::sim {
namespace {

class Merges : public Checker {
 public:
  explicit Merges(const Truth& truth) : Checker(truth, "merges") {}

 private:
  void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
    if (!truth_.deterministic() || call.kind == Call::Kind::load) return;
    const std::vector<const Phase*> phases = truth_.phases_of(call);
    if (!phases.empty()) compare(call.block, phases.front()->merged, "a callback");
  }

  // Whatever was rolled and rolled again, the answer is that of one run of the model.
  void on_record(const Record* before, const Record& after) override {
    if (!is_new_answer(before, after)) return;
    const Manifest manifest = truth_.manifest(after.ending->result);
    const Bytes* bookmark = manifest.size() == 1 ? truth_.blob(manifest[0].state) : nullptr;
    if (!expect(bookmark != nullptr, "the result was never written")) return;

    const Result result = result_of(truth_.job.plan, after, *bookmark);
    const MergedDigests expected =
        truth_.job.rolls ? truth_.history_with(result.get(*truth_.job.rolls)).back().merged
                         : truth_.history.back().merged;
    compare(Moment(result.values, 0), expected, "the answer");
  }

  void compare(const Moment& seen, const MergedDigests& expected, std::string_view where) const {
    for (const auto& [index, digest] : expected) {
      try {
        expect(truth_.job.merges.at(index)(seen) == digest, "merge {} is wrong in {}", index,
               where);
      } catch (const std::exception& error) {
        expect(false, "merge {} cannot be read in {}: {}", index, where, error.what());
      }
    }
  }
};

}  // namespace

std::unique_ptr<Checker> check_merges(const Truth& truth) {
  return std::make_unique<Merges>(truth);
}

}  // namespace bw::sim
