#pragma once

#include "protocol/block_order.hpp"
#include "protocol/coordinator/checkpoint_driver.hpp"
#include "protocol/coordinator/copies.hpp"
#include "protocol/coordinator/full_stores.hpp"
#include "protocol/coordinator/hang_detector.hpp"
#include "protocol/coordinator/network_probe.hpp"
#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/quarantine.hpp"
#include "protocol/coordinator/rebalancer.hpp"
#include "protocol/ledger_view.hpp"

namespace bw {

// The role that decides membership, placement and commits. It remembers nothing that matters: each
// decision follows from the record and the latest reports, and counts only once the ledger has it.
class Coordinator {
 public:
  Coordinator(NodeContext& context, LedgerView& ledger, Deposed deposed);

  void on_record(const Record& before);
  void on_report(Report report);
  void on_broken(const Address& node) { roll_.on_broken(node); }
  void on_echo(const Echo& echo);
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

  using CurrentReport = OutputDriver::MemberReport;

  // coordinator/coordinator.cpp
  void decide();
  std::optional<Record> next_record();
  std::optional<Progress> total_progress() const;
  const Report* current_report(const Member& member) const;
  std::vector<CurrentReport> current_reports() const;
  void direct(Contact& contact);
  void bring_up_to_date(Contact& contact, bool is_member);

  // coordinator/pulse.cpp
  void beat();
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
  std::optional<Record> finish(Copies& copies, const std::optional<Progress>& total);
  bool is_worth_trying_for_replica(const std::string& machine, const Health& health) const;
  bool may_end_with(const std::vector<MachineId>& holders, Copies& copies,
                    std::span<const Share> shares, MachineId root);

  // coordinator/commits.cpp
  std::optional<Record> commit(Copies& copies, const std::optional<Progress>& total);
  void agree_on_cut(const Copies& copies, const Progress& total);
  std::optional<Commit> secure_cut(Copies& copies, std::size_t needed, const Progress& total);
  std::optional<Record> repair(Copies& copies);
  std::size_t copies_needed(std::size_t keepers) const;
  bool is_asked_to_save() const;
  CheckpointDriver::Situation checkpoint_situation(const Copies& copies) const;
  CheckpointPolicy::Size checkpoint_size() const;

  // coordinator/moves.cpp
  void observe_load(const Progress& total);
  bool move_pays() const;
  void move_blocks(Record& next);
  std::optional<Record> evict_straggler(const Copies& copies, const std::optional<Progress>& total);

  // coordinator/epochs.cpp
  std::optional<Record> change_epoch();
  Change survey(const std::vector<MachineId>& silent);
  void evict_troublemakers(Change& change);
  void admit_newcomers(Change& change) const;
  bool may_start() const;
  bool must_roll_back() const;
  bool is_cut_stuck() const;
  bool is_anyone_restoring() const;
  BlockRanges find_missing(const Copies& copies, const BlockRanges& to_restore) const;
  std::vector<Capacity> capacities(const View& view, const Health& health) const;
  Record begin_epoch(Change change, const BlockRanges& lost, const Copies& copies) const;

  bool has_outputs() const { return !context_.plan.outputs.empty(); }
  const Record& record() const { return ledger_.record(); }
  const View& view() const { return *record().view; }
  bool is_running() const { return view().started() && missing_.empty(); }
  const Cut& cut() const { return checkpoints_.cut(); }

  NodeContext& context_;
  LedgerView& ledger_;
  const BlockId root_block_ = BlockOrder(context_.plan).root();
  Roll roll_;
  QuarantineTimer quarantine_timer_;
  NetworkProbe probe_{context_};
  bool has_news_ = false;
  Time decided_at_{};

  CheckpointDriver checkpoints_;
  FullStores full_stores_;
  OutputDriver output_;
  Copies::Errands errands_;
  std::uint64_t serial_ = 0;      // of the last directive
  std::uint64_t view_version_;    // the first version with the present view
  std::uint64_t commit_version_;  // and with the present commit
  Time generation_began_at_;
  std::optional<Time> alone_since_;  // the result has had one holder, and no keeper for a second
  std::optional<Health> health_when_first_alone_;
  std::optional<MachineId> quickest_holder_;  // of the result
  bool has_noted_pieces_ = false;
  Time holders_updated_at_{};
  Rebalancer rebalancer_{context_.now};

  BlockRanges missing_;  // not empty while the job is paused
  Pulse pulse_;
  Time pulsed_at_{};
};

// `machines` is by id.
BlockRanges blocks_on(const Placement& placement, const std::vector<bool>& machines);

// The commit with its lists of holders brought up to date, or the same one if none has grown.
std::shared_ptr<const Commit> with_holders(const std::shared_ptr<const Commit>& commit,
                                           const Copies& copies);

}  // namespace bw
