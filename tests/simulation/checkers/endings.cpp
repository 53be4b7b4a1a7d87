// Promise 4: a job ends once, in the ledger, and fails only if a callback of its own does.

#include "checkers/checker.hpp"
#include "jobs/watch.hpp"

namespace bw::sim {
namespace {

class Endings : public Checker {
 public:
  explicit Endings(const Truth& truth) : Checker(truth, "endings") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    if (before != nullptr && before->ending) {
      expect(to_bytes(before->ending) == to_bytes(after.ending), "the ending was changed");
    } else if (after.ending) {
      judge(*after.ending);
      expect(after.ending->verdict != Verdict::done || !after.commit ||
                 after.ending->round >= after.commit->round,
             "the job ends before its last commit");
    }
  }

  void judge(const Ending& ending) {
    const Flaw flaw = truth_.scenario.job.flaw;
    if (flaw != Flaw::throws && flaw != Flaw::crashes_always) {
      expect(ending.verdict == Verdict::done, "a sound job failed: {}", ending.reason);
      return;
    }
    const auto says = [&](std::string_view text) {
      return ending.reason.find(text) != std::string::npos;
    };
    expect(ending.verdict == Verdict::failed, "a job whose callback fails did not fail");
    expect(says(fmt::format("block {}", truth_.scenario.job.culprit.value)) &&
               (flaw != Flaw::throws || says(RealMischief::complaint)),
           "the failure does not name its cause: {}", ending.reason);
  }

  void on_ended(const Machine& machine, const Record& record) override {
    const Record* real = world_.ledger.record();
    expect(real != nullptr && real->ending && to_bytes(real->ending) == to_bytes(record.ending),
           "{} reports an ending that is not in the ledger", machine.name);
  }
};

}  // namespace

std::unique_ptr<Checker> check_endings(const Truth& truth) {
  return std::make_unique<Endings>(truth);
}

}  // namespace bw::sim
