#pragma once

// Takes the coordinator's place when it is gone. Taking over is always safe, because it is a
// compare-and-swap in the ledger. The rules here are for doing it soon, only once, and not back and
// forth across a partition.
//
// The first few members in line are the coordinator's successors. They probe it, and normally they
// alone read the ledger. Any other node does so once its replies have ceased for a good while.

#include <map>

#include "protocol/ledger_view.hpp"
#include "protocol/node/prober.hpp"

namespace bw {

class LeaderElection {
 public:
  LeaderElection(NodeContext& context, LedgerView& ledger, Prober& prober, bool is_bootstrap_node)
      : context_(context),
        ledger_(ledger),
        prober_(prober),
        is_bootstrap_node_(is_bootstrap_node) {}

  void on_record();
  void on_new_coordinator(bool is_another_machine);
  void on_coordinator_heard(const HeartbeatReply& reply);
  void on_coordinator_broken() { broken_ = true; }
  void on_answer(const TcpProbe& answer);
  void tick();

  bool is_successor() const;
  // The coordinator has answered lately, and can do its work.
  bool is_content() const {
    return !broken_ && !is_paused_ &&
           context_.now - effective_at_ < context_.heartbeat_timeout() / 3;
  }
  Duration time_since_heard() const { return context_.now - heard_at_; }
  // How much of its failure timeout the coordinator has used up.
  Duration coordinator_silence() const {
    return broken_ ? context_.scaled_failure_timeout() : time_since_heard();
  }
  bool misses_coordinator() const {
    return is_unheard_ || time_since_heard() > context_.heartbeat_timeout() / 2;
  }
  bool coordinator_unreachable() const { return time_since_heard() > context_.heartbeat_timeout(); }

 private:
  struct Answer {
    Time at{};
    std::vector<Hash> lost;  // as in TcpProbe
  };

  void bootstrap();
  void watch_coordinator();
  Duration extra_patience() const;
  void challenge_other_side(Duration wait);
  void report_absence(Duration wait);
  bool is_here(const NodeInfo& node) const;
  bool is_outsider() const;
  bool is_coordinator_in_minority() const;
  void make_address_known();
  std::optional<std::uint32_t> outvote_coordinator();  // the size of this side, if it is the larger
  bool has_side_every_replica();
  bool is_holder_on_side(MachineId holder, const Shard& shard);
  void end_pause();
  void take_over_for_replicas(bool has_them);
  const NodeInfo& latest(const Member& member) const;
  std::size_t count_who_miss_coordinator(const std::vector<const NodeInfo*>& nodes);
  void take_over(Event event, std::string_view why, std::uint32_t votes = 0);

  NodeContext& context_;
  LedgerView& ledger_;
  Prober& prober_;
  bool is_bootstrap_node_;
  std::size_t rank_ = 0;  // how many nodes are before this one in line
  bool is_in_sample_ = false;
  Time heard_at_{};
  Time effective_at_{};  // when the coordinator was last heard and could reach the ledger
  bool broken_ = false;
  bool is_paused_ = false;
  bool is_unheard_ = false;       // the coordinator's replies say that it does not hear this node
  bool lacked_replicas_ = false;  // so said the last coordinator that has heard this node
  std::uint32_t takeovers_in_a_row_ = 0;
  Time coordinator_since_{};
  std::map<Address, Time> polled_at_;
  std::map<Address, Answer> missing_coordinator_;  // the nodes that have answered so
  // The first and the latest time in a row that this node reached holders which would end a pause.
  Time holders_since_{};
  std::optional<Time> holders_at_;
  // How often this node has tried to end a pause, by the coordinator and the commit of that time.
  std::map<std::pair<NodeInstanceId, Generation>, std::uint32_t> took_over_from_;
};

}  // namespace bw
