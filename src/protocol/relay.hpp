#pragma once

// The tree that keeps the coordinator's load from growing with the job. The members of a large job
// form groups of consecutive ids, and the last live member of each is its relay. A relay passes its
// group's heartbeats up in batches, and replies and records down. Nothing rests on it: a node whose
// relay fails goes around it, and no machine is evicted for the lack of heartbeats.
//
// The coordinator replies by the way that a node's last heartbeat came. So each node may choose its
// own way. It begins with the peer that greeted it, until the path to its relay is open.

#include "protocol/context.hpp"

namespace bw {

// The live members of each group, apart from the coordinator. The groups follow from the ids, so a
// death changes the relay of one group at most, and the others keep their connections.
std::vector<std::vector<const NodeInfo*>> groups_of(const View& view, const Settings& settings);

class Relay {
 public:
  explicit Relay(NodeContext& context) : context_(context) {}

  void join_through(Address peer) { peer_ = std::move(peer); }
  // Sends `now` to this node's children in the tree, which are assumed to know `before`.
  void on_record(const Record& before, const Record& now);

  // Sends the word to this node's parent and children in the tree.
  void pass_on(const Published& word) const;

  // Sends this node's own heartbeat, and with it any that are waiting.
  void send(Heartbeat own, bool is_direct);
  void on_heartbeat(Heartbeat of_child);
  // The paths by which nodes join are warm, so the first placement is sent that way as well.
  void on_sender(const Address& node);
  // A record has come twice, so the path from the relay is open as well as that from the peer.
  void on_second_copy() { peer_.reset(); }
  void tick();

  // Sends to the coordinator itself, until a new path to the relay has had time to open.
  void go_around();
  void on_probe(const Address& from);
  void on_broken(const Address& node);

 private:
  void flush();

  NodeContext& context_;
  Address coordinator_;
  Address probed_by_;  // last, over a connection
  std::optional<Address> relay_;
  std::vector<Address> children_;
  std::optional<Address> peer_;
  bool is_joining_ = true;
  std::set<Address> joiners_;  // those that have sent through this node before the job began
  Time direct_until_{};
  std::map<NodeInstanceId, Heartbeat> waiting_;  // only the latest of each node
  Time due_at_ = Time::max();                    // when those must go
  Time flushed_at_{};
};

Update make_update(Record record, std::uint64_t base, bool same_view, bool same_commit);

// Returns the whole record, or nothing if `known` is too old to fill in what was left out.
std::optional<Record> apply_update(Update update, const Record& known);

}  // namespace bw
