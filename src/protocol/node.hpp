#pragma once

#include "protocol/coordinator.hpp"
#include "protocol/lasting/lasting_client.hpp"
#include "protocol/ledger_view.hpp"
#include "protocol/node/holder_sign.hpp"
#include "protocol/node/leader_election.hpp"
#include "protocol/node/link_trackers.hpp"
#include "protocol/node/output_replicas.hpp"
#include "protocol/node/piece_list.hpp"
#include "protocol/node/restorer.hpp"
#include "protocol/node/saver.hpp"
#include "protocol/node/set_aside_replicas.hpp"
#include "protocol/node/speed_checks.hpp"
#include "protocol/node/worker_watch.hpp"
#include "protocol/relay.hpp"
#include "protocol/segments/keeper.hpp"

namespace bw {

// One machine's part in a job. It supervises the machine's workers and keeps its replicas, follows
// the coordinator, and becomes the coordinator when there is none. It runs no callbacks.
class Node {
 public:
  // The bootstrap node writes the job's first record at once. The others give it a moment to do so.
  Node(const detail::Plan& plan, const Settings& settings, NodeInfo self, bool is_bootstrap_node,
       NodeHost& host);

  // `known` is a record that the ledger has held, however long ago. It saves reading the ledger.
  // `peer` is the node that it came from, if one did.
  void start(std::optional<Record> known = {}, std::optional<Address> peer = {});
  // Returns the time until the next call, which is Timeouts::tick unless the node rests.
  Duration tick();

  void on_message(NodeMessage message);
  // A datagram, which the host has answered if it asks. The host keeps these until just before the
  // next tick, which saves waking the node for each. `age` says for how long it has kept this one.
  void on_probe(const Probe& probe, Duration age);
  void on_broken(const Address& node, Lane lane);

  void on_worker_message(std::uint16_t slot, FromWorker message);
  // A worker died. `crash` is set unless it was killed from outside, between callbacks.
  void on_worker_lost(std::optional<Crash> crash);

  // Asks for one commit as soon as possible, because the job is about to be stopped.
  void save_soon();
  // This machine is to be taken away. It may go once the record says that it has left or may stop.
  void on_notice();

  const Record& record() const { return ledger_.record(); }

 private:
  void on_record(const Record& before);
  void on_message_after_end(const NodeMessage& message);
  void on_reply(HeartbeatReply reply);
  void on_tcp_probe(const TcpProbe& message);
  void on_blob(const BlobGiven& given);
  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void measure_congestion();
  bool is_idle() const;
  bool has_work() const;
  bool is_quiet();
  void stir();
  bool wants_commit() const;
  void begin_incarnation();
  void configure_workers();
  void tell_slowest(Round round);
  Heartbeat make_heartbeat() const;
  void send_heartbeat();

  NodeContext context_;
  LedgerView ledger_;
  Prober prober_{context_};
  Relay relay_{context_};
  LeaderElection election_;
  HolderSign holder_sign_{context_, ledger_};
  ReplicaManager replica_manager_;
  PieceList pieces_{context_, replica_manager_};
  SetAsideReplicas set_aside_{context_, replica_manager_};
  SpeedChecks speeds_{context_, ledger_, replica_manager_};
  Saver saver_;
  Restorer restorer_;
  OutputReplicas output_{context_, replica_manager_, [this] { send_heartbeat(); }};
  LastingClient lasting_{context_, replica_manager_,
                         [this](const auto& visit) { for_each_transfer(visit); },
                         [this] { send_heartbeat(); }};
  std::optional<Keeper> keeper_;  // in a job that slides
  std::optional<Coordinator> coordinator_;

  std::shared_ptr<const WorkerGroup> worker_group_;
  bool admitted_ = false;
  Epoch workers_epoch_;             // the last epoch that the workers were told of
  Round workers_slowest_;           // and the job's slowest round
  std::vector<Progress> progress_;  // by slot
  Generation rolled_back_in_;
  std::vector<Crash> crashes_;
  // When one of this machine's workers lost its connection to another of them.
  std::optional<Time> workers_split_at_;
  WorkerWatch watch_{context_.host, context_.settings.timeouts};

  std::pair<std::uint64_t, std::uint64_t> reply_seen_;  // the version and serial of the last reply
  // A reply that arrived before the record that it belongs to.
  std::optional<HeartbeatReply> early_reply_;
  Time behind_since_{};  // when the first of those came, since the last record
  Checkpoint checkpoint_;
  OutageTracker outages_;
  std::optional<std::uint64_t> save_after_commits_;
  struct Notice {
    Time at;         // on the host's clock
    Round finished;  // what this machine had finished by then, which a commit is to cover
  };
  std::optional<Notice> notice_;
  CongestionTracker congestion_;
  Time worked_at_{};   // when the workers last ran a callback or reported, or bulk data last came
  Time stirred_at_{};  // when anything but probes, heartbeats and their replies last happened
  Duration rest_{};    // by how much the next tick has been put off
  Heartbeat sent_;     // the last heartbeat
  Time sent_at_{};
  bool is_published_ = false;
};

}  // namespace bw
