#pragma once

#include "checkers/truth.hpp"
#include "world/describe.hpp"

namespace bw::sim {

// Holds the protocol to one promise.
class Checker : public Observer {
 public:
  Checker(const Truth& truth, std::string name)
      : truth_(truth), world_(truth.world), name_(std::move(name)) {}

 protected:
  template <class... Arguments>
  bool expect(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!holds) world_.fail({name_, fmt::format(format, std::forward<Arguments>(arguments)...)});
    return holds;
  }

  const Truth& truth_;
  World& world_;

 private:
  std::string name_;
};

inline bool is_new_lineage(const Record* before, const Record& after) {
  return before != nullptr && before->lineage.number != after.lineage.number;
}

inline bool is_new_commit(const Record* before, const Record& after) {
  return after.commit && !is_new_lineage(before, after) &&
         (!before || !before->commit || before->commit->generation != after.commit->generation);
}

// In a job that slides, each window counts as one round.
inline Round round_of(const Call& call, const detail::Plan& plan) {
  return plan.slide ? round_of_window(call.block.window()) : call.block.round();
}

inline bool is_new_answer(const Record* before, const Record& after) {
  return after.outcome && after.outcome->kind == OutcomeKind::done && !(before && before->outcome);
}

// Each is in the file of its name.
std::unique_ptr<Checker> check_merges(const Truth& truth);    // promise 1
std::unique_ptr<Checker> check_replicas(const Truth& truth);  // promise 2: where a commit is
std::unique_ptr<Checker> check_commits(const Truth& truth);   // promise 2: what it holds
std::unique_ptr<Checker> check_marks(const Truth& truth);     // promise 2: who remembers it
std::unique_ptr<Checker> check_lasting(const Truth& truth);   // a commit outlasts all machines
std::unique_ptr<Checker> check_rounds(const Truth& truth);    // promise 3
std::unique_ptr<Checker> check_pauses(const Truth& truth);    // promise 4: when it waits
std::unique_ptr<Checker> check_lineages(const Truth& truth);  // promise 4: when it goes back
std::unique_ptr<Checker> check_outcomes(const Truth& truth);  // promise 4: when it ends
std::unique_ptr<Checker> check_lead(const Truth& truth);      // bounded memory: envelopes
std::unique_ptr<Checker> check_restores(const Truth& truth);  // bounded memory: saved states
std::unique_ptr<Checker> check_garbage(const Truth& truth);   // bounded disks
std::unique_ptr<Checker> check_staging(const Truth& truth);   // the same, beside the outputs
std::unique_ptr<Checker> check_recovery(const Truth& truth);  // faults cost no more than they must
std::unique_ptr<Checker> check_pace(const Truth& truth);      // in time, too
std::unique_ptr<Checker> check_notices(const Truth& truth);   // and notices cost nothing
std::unique_ptr<Checker> check_notes(const Truth& truth);     // the log is true
std::unique_ptr<Checker> check_launches(const Truth& truth);  // no work of two launches is mixed
std::unique_ptr<Checker> check_segments(const Truth& truth);  // each window that slides counts once
std::unique_ptr<Checker> check_seams(const Truth& truth);     // and meets the attempt that counts
std::unique_ptr<Checker> check_liveness(const Truth& truth);

inline std::vector<std::unique_ptr<Checker>> make_checkers(const Truth& truth) {
  std::vector<std::unique_ptr<Checker>> checkers;
  checkers.push_back(check_lineages(truth));
  checkers.push_back(check_notices(truth));
  if (truth.scenario.is_timed) checkers.push_back(check_pace(truth));
  if (truth.job.plan.slide) {
    for (const auto make : {check_seams, check_segments}) checkers.push_back(make(truth));
  }
  for (const auto make :
       {check_merges, check_replicas, check_commits, check_rounds, check_pauses, check_outcomes,
        check_lead, check_restores, check_garbage, check_staging, check_recovery, check_launches,
        check_liveness, check_marks, check_lasting, check_notes}) {
    checkers.push_back(make(truth));
  }
  return checkers;
}

}  // namespace bw::sim
