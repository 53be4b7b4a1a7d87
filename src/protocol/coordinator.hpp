#pragma once

#include "protocol/block_order.hpp"
#include "protocol/coordinator/checkpoint_driver.hpp"
#include "protocol/coordinator/full_stores.hpp"
#include "protocol/coordinator/hang_detector.hpp"
#include "protocol/coordinator/network_probe.hpp"
#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/quarantine.hpp"
#include "protocol/coordinator/rebalancer.hpp"
#include "protocol/coordinator/replica_map.hpp"
#include "protocol/coordinator/straggler_detector.hpp"
#include "protocol/ledger_view.hpp"

namespace bw {

// The role that decides membership, placement and commits. It remembers nothing that matters: each
// decision follows from the record and the latest reports, and counts only once the ledger has it.
class Coordinator {
 public:
  Coordinator(NodeContext& context, LedgerView& ledger, const PreviousCoordinator& previous);

  void on_record(const Record& before);
  void on_heartbeat(Heartbeat heartbeat);
  void on_broken(const Address& node) { failure_detector_.on_broken(node); }
  void on_pong(const Pong& pong);
  void tick();

 private:
  // A candidate for the next epoch, before its blocks are placed.
  struct Change {
    View view;
    Health health;
    std::vector<bool> lost;  // by machine
    bool rollback = false;
    bool is_move = false;  // the only machine lost is a slow one, evicted by choice
    std::string why{};     // empty if nothing calls for a new epoch

    void evict(MachineId machine, std::string_view reason);
    void explain(std::string_view reason);
    // Whether some live member is out of quarantine, or has failed less often than `machine`.
    bool has_healthier_member_than(const std::string& machine) const;
  };

  using CurrentHeartbeat = OutputDriver::MemberHeartbeat;

  // coordinator/coordinator.cpp
  void decide();
  std::optional<Record> next_record();
  std::optional<Progress> total_progress() const;
  const Heartbeat* current_heartbeat(const Member& member) const;
  std::vector<CurrentHeartbeat> current_heartbeats() const;
  void direct(PeerState& peer);
  void bring_up_to_date(PeerState& peer, bool is_member);

  // coordinator/status.cpp
  void publish_status();
  JobState job_state(bool recovering) const;

  // coordinator/failures.cpp
  std::optional<Record> end_in_failure() const;
  std::optional<Incident> find_crash(const Member& member) const;
  std::optional<Incident> find_exception(const Member& member) const;
  std::vector<std::string> candidates_for_blocks() const;
  std::vector<LongCall> long_calls() const;
  void count_losses(Change& change) const;
  void evict_failing_machines(Change& change) const;
  void evict_full_machines(Change& change) const;
  std::optional<Record> release_machines() const;
  void note_quarantines(const Health& next) const;

  // coordinator/schedules.cpp
  std::optional<Record> choose_schedules();

  // coordinator/result.cpp
  std::optional<Record> finish(ReplicaMap& copies, const std::optional<Progress>& total);
  bool is_worth_trying_for_replica(const std::string& machine, const Health& health) const;
  bool may_end_with(const std::vector<MachineId>& holders, ReplicaMap& copies,
                    std::span<const ResultShard> result_shards, MachineId root);

  // coordinator/commits.cpp
  std::optional<Record> commit(ReplicaMap& copies, const std::optional<Progress>& total);
  void agree_on_checkpoint(const ReplicaMap& copies, const Progress& total);
  std::optional<Commit> replicate_checkpoint(ReplicaMap& copies, std::size_t needed,
                                             const Progress& total);
  std::optional<Record> repair(ReplicaMap& copies);
  std::size_t replicas_needed(std::size_t replica_targets) const;
  bool is_asked_to_save() const;
  CheckpointDriver::Situation checkpoint_situation(const ReplicaMap& copies) const;
  CheckpointPolicy::Size checkpoint_size() const;

  // coordinator/moves.cpp
  void observe_load(const Progress& total);
  bool move_pays() const;
  void move_blocks(Record& next);
  std::optional<Record> evict_straggler(const ReplicaMap& copies,
                                        const std::optional<Progress>& total);

  // coordinator/epochs.cpp
  std::optional<Record> change_epoch();
  Change assess_members(const std::vector<MachineId>& silent);
  void evict_unhealthy(Change& change);
  void admit_newcomers(Change& change) const;
  bool may_start() const;
  bool must_roll_back() const;
  bool is_checkpoint_stuck() const;
  bool is_anyone_restoring() const;
  BlockRanges find_missing(const ReplicaMap& copies, const BlockRanges& to_restore) const;
  std::vector<Capacity> capacities(const View& view, const Health& health) const;
  Record begin_epoch(Change change, const BlockRanges& lost, const ReplicaMap& copies) const;

  bool has_outputs() const { return !context_.plan.outputs.empty(); }
  const Record& record() const { return ledger_.record(); }
  const View& view() const { return *record().view; }
  bool is_running() const { return view().started() && missing_.empty(); }
  const Checkpoint& checkpoint() const { return checkpoints_.checkpoint(); }

  NodeContext& context_;
  LedgerView& ledger_;
  const BlockId root_block_ = BlockOrder(context_.plan).root();
  FailureDetector failure_detector_;
  QuarantineTimer quarantine_timer_;
  NetworkProbe probe_{context_};
  bool has_news_ = false;
  Time decided_at_{};

  CheckpointDriver checkpoints_;
  FullStores full_stores_;
  OutputDriver output_;
  ReplicaMap::ReplicateRequests replicate_requests_;
  std::uint64_t serial_ = 0;      // of the last heartbeat reply
  std::uint64_t view_version_;    // the first version with the present view
  std::uint64_t commit_version_;  // and with the present commit
  Time generation_began_at_;
  std::optional<Time> alone_since_;  // the result has had one holder, and no keeper for a second
  std::optional<Health> health_when_first_alone_;
  std::optional<MachineId> quickest_holder_;  // of the result
  bool has_noted_pieces_ = false;
  Time holders_updated_at_{};
  Rebalancer rebalancer_{context_.now};
  StragglerDetector stragglers_;

  BlockRanges missing_;  // not empty while the job is paused
  CoordinatorStatus status_;
  Time published_at_{};
};

// `machines` is by id.
BlockRanges blocks_on(const Placement& placement, const std::vector<bool>& machines);

// The commit with its lists of holders brought up to date, or the same one if none has grown.
std::shared_ptr<const Commit> with_holders(const std::shared_ptr<const Commit>& commit,
                                           const ReplicaMap& copies);

}  // namespace bw
