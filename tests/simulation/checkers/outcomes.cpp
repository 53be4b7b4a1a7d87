// Promise 4: a job ends once, in the ledger, and fails only if a callback of its own does,
// on two machines or on the only one.

#include "checkers/checker.hpp"
#include "jobs/watch.hpp"
#include "protocol/launches.hpp"

namespace bw::sim {
namespace {

class Outcomes : public Checker {
 public:
  explicit Outcomes(const Truth& truth) : Checker(truth, "outcomes") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    if (before != nullptr && before->outcome) {
      expect(to_bytes(before->outcome) == to_bytes(after.outcome), "the outcome was changed");
    } else if (after.outcome) {
      check_outcome(*after.outcome, after);
      expect(after.outcome->kind != OutcomeKind::done || !after.commit ||
                 after.outcome->round >= after.commit->round,
             "the job ends before its last commit");
    }
  }

  void on_event(std::string_view event, Machine* machine) override {
    if (event == "call:defect") has_met_defect_ = true;
    if (event == "call:defect" || event == "call:throw" || event == "call:crash")
      failed_on_.insert(machine);
  }

  // Whether a failed callback could have been tried elsewhere. A machine that is partitioned from
  // the job, or whose disk fails, does not count. Nor does one that may only hold replicas.
  bool has_another_machine(const Record& record) const {
    const std::vector<std::string>& struck = truth_.faults.struck();
    const auto is_local = [](const std::string& kind) {
      return is_death(kind) || is_defect(kind) || kind == "worker-crash" || kind == "clock-jump" ||
             kind == "save-soon";
    };
    if (!std::ranges::all_of(struck, is_local)) return false;
    return std::ranges::any_of(record.view->members, [&](const Member& member) {
      Machine& machine = world_.machine_named(member.node.name);
      return !failed_on_.contains(&machine) && !truth_.faults.victims().contains(machine.index) &&
             may_work_for(record.launch, member.worker_group.ticket);
    });
  }

  void check_outcome(const Outcome& outcome, const Record& record) {
    if (outcome.kind != OutcomeKind::done && !failed_on_.empty()) {
      expect(failed_on_.size() > 1 || !has_another_machine(record),
             "the job is blamed for what failed on one machine: {}", outcome.reason);
      if (has_met_defect_) return;
    }
    const Flaw flaw = truth_.scenario.job.flaw;
    if (flaw != Flaw::throws && flaw != Flaw::crashes_always) {
      expect(outcome.kind == OutcomeKind::done, "a sound job failed: {}", outcome.reason);
      return;
    }
    const auto says = [&](std::string_view text) {
      return outcome.reason.find(text) != std::string::npos;
    };
    expect(outcome.kind == OutcomeKind::failed, "a job whose callback fails did not fail");
    const JobShape& job = truth_.scenario.job;
    expect(says(job.is_every_block_a_culprit ? "block "
                                             : fmt::format("block {}", job.culprit.value)) &&
               (flaw != Flaw::throws || says(RealMischief::error_text)),
           "the failure does not name its cause: {}", outcome.reason);
  }

  void on_ended(const Machine& machine, const Record& record) override {
    const Record* real = world_.ledger.record();
    expect(real != nullptr && real->outcome && to_bytes(real->outcome) == to_bytes(record.outcome),
           "{} reports an outcome that is not in the ledger", machine.name);
  }

  std::set<const Machine*> failed_on_;
  bool has_met_defect_ = false;
};

}  // namespace

std::unique_ptr<Checker> check_outcomes(const Truth& truth) {
  return std::make_unique<Outcomes>(truth);
}

}  // namespace bw::sim
