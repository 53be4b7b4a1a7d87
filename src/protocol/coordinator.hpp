#pragma once

#include "protocol/coordinator/commit_planner.hpp"
#include "protocol/coordinator/departures.hpp"
#include "protocol/coordinator/holder_prober.hpp"
#include "protocol/coordinator/membership_policy.hpp"
#include "protocol/coordinator/move_planner.hpp"
#include "protocol/coordinator/recovery_planner.hpp"
#include "protocol/coordinator/reply_sender.hpp"
#include "protocol/coordinator/result_collector.hpp"
#include "protocol/coordinator/schedule_chooser.hpp"
#include "protocol/coordinator/speed_judge.hpp"
#include "protocol/coordinator/status_publisher.hpp"
#include "protocol/ledger_view.hpp"
#include "protocol/segments/dealer.hpp"

namespace bw {

// The role that decides membership, placement and commits. This class only takes a ClusterSnapshot,
// asks its policies in a fixed order whether the record should change, and proposes the first such
// change to the ledger. A decision counts only once the ledger has it, and safety rests on nothing
// that the policies remember, so any node can take over with new ones.
class Coordinator {
 public:
  Coordinator(NodeContext& context, LedgerView& ledger, const PreviousCoordinator& previous);

  void on_record(const Record& before);
  void on_heartbeats(std::span<Heartbeat> heartbeats, const std::optional<Address>& relay);
  void on_suspicion(const Suspicion& suspicion);
  void on_answer(NodeInstanceId from) { failure_detector_.on_answer(from); }
  void on_datagram_answer(NodeInstanceId from) { holder_prober_.on_answer(from); }
  void on_broken(const Address& node) { failure_detector_.on_broken(node); }
  void on_pong(const Pong& pong);
  void tick();

  // Whether it has proposed to pass its role to that node.
  bool has_named(NodeInstanceId successor) const { return successor_ == successor; }

 private:
  void decide();
  void observe_losses(const ClusterSnapshot& cluster);
  void deal(const ClusterSnapshot& cluster);
  std::optional<Record> next_record(const ClusterSnapshot& cluster);
  std::optional<Record> commit(const ClusterSnapshot& cluster);
  std::optional<Record> change_epoch(const ClusterSnapshot& cluster);
  std::optional<Record> place_better(const ClusterSnapshot& cluster);
  Departures departures(const ClusterSnapshot& cluster) const;
  Burdens burdens_after(const ClusterSnapshot& cluster, const EpochChange& change) const;
  void publish_status(const ClusterSnapshot& cluster);

  const Record& record() const { return ledger_.record(); }
  bool is_small() const { return failure_detector_.peers().size() <= Settings().relay_width; }
  bool ledger_works() const { return !ledger_.unreachable() && !ledger_.refuses_writes(); }
  bool is_saving() const;
  bool is_running() const { return record().view->started() && !recovery_.is_paused(); }

  NodeContext& context_;
  LedgerView& ledger_;
  RecordVersions versions_;
  bool has_news_ = false;  // news has come since the last decision
  Time decided_at_{};
  std::optional<NodeInstanceId> successor_;

  FailureDetector failure_detector_;
  LinkMonitor links_;
  Standings standings_;
  SpeedJudge link_speeds_{context_, standings_, &SpeedReports::link};
  SpeedJudge disk_speeds_{context_, standings_, &SpeedReports::disk};
  HealthMonitor health_;
  MembershipPolicy membership_;
  LossPolicy losses_;
  HolderProber holder_prober_{context_};
  RecoveryPlanner recovery_;
  ReplicaPlanner replicas_;
  OutputDriver output_;
  CheckpointDriver checkpoints_;
  CommitPlanner commits_;
  CopyPlanner copies_{context_, record()};
  MovePlanner moves_;
  ScheduleChooser schedules_;
  ResultCollector result_;
  ReplySender replies_;
  StatusPublisher status_;
  std::optional<Dealer> dealer_;  // in a job that slides, in the place of `commits_` and `moves_`
};

}  // namespace bw
