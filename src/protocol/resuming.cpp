#include "protocol/resuming.hpp"

#include "protocol/launches.hpp"

namespace bw {
namespace {

// A ledger on a file system that is not mounted yet looks like that of a new job. Nodes would begin
// one, and delete their replicas of the commit as garbage.
bool lacks_seen_save(const LaunchFacts& facts) {
  const std::optional<Record>& seen = facts.shown;
  if (!seen || seen->fingerprint != facts.fingerprint) return false;
  if (!seen->has_saved_work() && !seen->is_done()) return false;
  if (facts.record) return facts.record->run == seen->run && !can_follow(*facts.record, *seen);
  // The same command on an empty ledger may ask for a new run, but a resume does not.
  return !seen->is_done() || (facts.is_resume && facts.is_node);
}

// Only a store's marks are sure to have outlasted a loss of power, so the copy of the record can
// say that the other run is over, but not that it had saved nothing. Until a result is delivered,
// the stores have its only copies.
bool may_hold_all_of_another_run(const LaunchFacts& facts, const LaunchFacts::Store& store) {
  if (!store.run || (facts.record && facts.record->run == store.run)) return false;
  const std::optional<Record>& copy = facts.copy;
  if (!copy || copy->run != store.run || !copy->outcome) return true;
  return copy->is_done() ? !facts.was_copy_delivered : copy->has_saved_work();
}

Course course_for(const Record& record, const LaunchFacts& facts) {
  if (record.fingerprint != facts.fingerprint) return Course::other_job;
  const bool has_failed = record.outcome && !record.is_done();
  const bool may_retry = facts.is_resume || (record.has_met_outage() && !facts.is_on_pool);
  if (has_failed && (!may_retry || facts.runs_again)) return Course::report_failure;
  const bool has_commit = record.commit && !record.start_over;
  // The gate. A job that other machines are running takes this one as a holder of replicas. A job
  // that has saved nothing begins again in this launch.
  const bool is_stranger = !facts.runs_again && !may_work_for(record.launch, facts.ticket);
  const bool has_work = record.is_done() || (record.has_saved_work() && !record.start_over);
  if (is_stranger && has_work && !facts.is_run_by_others) return Course::needs_word;
  if (record.outcome) return has_failed ? Course::retry : Course::reuse;
  return has_commit ? Course::go_on : Course::start;
}

}  // namespace

Course decide_course(const LaunchFacts& facts) {
  if (!facts.from_start) {
    if (lacks_seen_save(facts)) return Course::ledger_lacks_seen_save;
    for (const LaunchFacts::Store& store : facts.stores) {
      if (store.is_marked_beyond) return Course::ledger_lacks_marked_save;
      if (may_hold_all_of_another_run(facts, store)) return Course::stores_hold_another_run;
    }
  }
  return facts.record ? course_for(*facts.record, facts) : Course::start;
}

}  // namespace bw
