#pragma once

#include "protocol/coordinator.hpp"
#include "protocol/ledger_view.hpp"
#include "protocol/node/callback_timer.hpp"
#include "protocol/node/output_replica.hpp"
#include "protocol/node/piece_list.hpp"
#include "protocol/node/restorer.hpp"
#include "protocol/node/saver.hpp"
#include "protocol/node/succession.hpp"

namespace bw {

// One machine's part in a job: it looks after its workers and its copies, follows the coordinator,
// and becomes the coordinator when there is none. Runs no callbacks.
class Node {
 public:
  // `founder` makes the first record at once; the others give it a moment to.
  Node(const detail::Plan& plan, const Settings& settings, NodeInfo self, bool founder,
       NodeHost& host);

  void start();
  void tick();  // every pace::tick

  void on_message(NodeMessage message);
  void on_broken(const Address& node, Lane lane);

  void on_worker_message(std::uint16_t slot, FromWorker message);
  // A worker died or stopped. `crash` is set if it died inside a callback.
  void on_worker_lost(std::optional<Crash> crash);

  // Asks for one commit as soon as can be, because the job is about to be stopped.
  void save_soon();

  const Record& record() const { return ledger_.record(); }

 private:
  struct Outage {
    Time first;
    Time last;
  };

  void on_record(const Record& before);
  void on_directive(Directive directive);
  void on_blob(const BlobGiven& given);
  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void gauge_crowding();
  void begin_life();
  void give_orders();
  Report make_report() const;
  void report();

  NodeContext context_;
  LedgerView ledger_;
  Succession succession_;
  Keeper keeper_;
  Saver saver_;
  Restorer restorer_;
  PieceList pieces_{context_, keeper_};
  OutputReplica output_{context_, keeper_, [this] { report(); }};
  std::optional<Coordinator> coordinator_;

  std::shared_ptr<const Crew> crew_;
  bool admitted_ = false;
  Epoch workers_epoch_;             // the last that they were told of
  std::vector<Progress> progress_;  // by slot
  std::vector<Crash> crashes_;
  std::optional<Time> workers_split_at_;  // when one of them lost its connection to another
  CallbackTimer callback_timer_;

  std::pair<std::uint64_t, std::uint64_t> directive_seen_;  // its version and serial
  std::optional<Directive> early_directive_;                // it has overtaken its record
  Cut cut_;
  std::map<Address, Outage> outages_;  // of the bulk lane
  std::optional<std::uint64_t> save_after_commits_;
  Time lag_until_{};
  Time backed_up_until_{};
  Report reported_;
  Time reported_at_{};
};

}  // namespace bw
