#pragma once

#include "jobs/model.hpp"
#include "jobs/trail.hpp"
#include "operator.hpp"
#include "scenario.hpp"

namespace bw::sim {

// What checkers judge by: the model's history, and the disks as they really are.
class Truth : public Observer {
 public:
  Truth(const Scenario& scenario, World& world, const Faults& faults, const Operator& person,
        const DeclaredJob& job);

  const Scenario& scenario;
  World& world;
  const Faults& faults;
  const Operator& person;
  const DeclaredJob& job;
  const History history;  // if the job rolls dice, only one of those that it may have

  bool deterministic() const { return scenario.job.flaw != Flaw::rolls_dice; }
  bool may_redo() const { return world.settings.on_loss == OnLoss::redo && job.plan.rereadable; }
  // A restart does, unless it only ends the wait for a redo within the same launch.
  bool drops_saved_work(const Record& before, const Record& after) const {
    return before.start_over && !(before.start_over == StartOver::on_machines_left &&
                                  before.commit && may_redo() && before.launch == after.launch);
  }
  Duration cost_of_callback() const;  // at most
  History history_with(const Rolls& rolls) const;
  std::vector<Round> rounds_of(const History& history) const;

  // The phases that a call could belong to, judging by its round, step and iteration.
  std::vector<const Phase*> phases_of(const Call& call) const;

  // Null if no disk has ever had it.
  const Bytes* blob(Hash hash) const;
  ReadBlob reader() const;
  bool is_log(const Shard& shard) const { return log_heads_.contains(shard.manifest); }
  Manifest manifest(const Shard& shard) const;  // empty if no disk has ever had it
  // The manifest itself, and all that it names.
  std::vector<Hash> blobs_of(const Shard& shard) const;

  // The commit's shards, and each of its output logs as one more. No block can go on
  // without a log, so that is given the id of the plan state.
  std::vector<Shard> shards_of(const Commit& commit) const;
  std::optional<OutputLog> read_log(Hash head) const;  // nothing if a segment was never written
  // Whether the log with this head holds exactly what these phases emit, in order.
  bool is_log_of(Hash head, std::span<const Phase> phases) const;

  // For a job that slides. The last two are of the record's answer, or else of its commit.
  SavedEdge edge_of(const Commit& commit) const;
  Trail trail_of(const Record& record) const;  // empty if its windows do not meet
  bool has_output_of(const Record& record, std::span<const Phase> phases) const;

 private:
  void on_record(const Record* before, const Record& after) override;

  std::vector<Round> rounds_;  // of `history`
  std::set<Hash> log_heads_;   // that the ledger has named
};

}  // namespace bw::sim
