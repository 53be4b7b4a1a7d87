#pragma once

// The tree that keeps the coordinator's load from growing with the job. The members of a large job
// form groups of consecutive ids, and the last live member of each is its relay. A relay folds its
// group's progress into one, and passes news up, and replies and records down. Nothing rests on it:
// a node whose relay fails goes around it, and no machine is evicted for the lack of heartbeats.
//
// Each node may choose its own way up, since replies and any record that it has missed come back by
// that way. It begins with the peer that greeted it, until the path to its relay is open.

#include "protocol/context.hpp"

namespace bw {

// The live members of each group, apart from the coordinator. The groups follow from the ids, so a
// death changes the relay of one group at most, and the others keep their connections.
std::vector<std::vector<const NodeInfo*>> groups_of(const View& view, const Settings& settings);

// Whether the two differ in something that a decision of the coordinator may be waiting for.
bool is_news(const Heartbeat& now, const Heartbeat& before);

class Relay {
 public:
  Relay(NodeContext& context, const Record& record) : context_(context), record_(record) {}

  void join_through(Address peer) { peer_ = std::move(peer); }
  void leave_peer() { peer_.reset(); }
  // Sends the new record to this node's children, which are assumed to know `before`.
  void on_record(const Record& before);

  // Sends this node's own heartbeat, and with it any that are waiting.
  void send(Heartbeat own, bool is_direct);
  void on_heartbeat(Heartbeat of_child);
  // Sends the record to a child that has missed it. An adopted child is also sent each new one.
  void on_child(const Address& node, std::uint64_t version, bool adopts);
  void tick();

  void on_probe(const Address& from);
  void on_broken(const Address& node);

 private:
  struct Child {
    Time heard_at{};
    bool is_adopted = false;
    std::uint64_t version = 0;  // of the record that it last said it knows
    Time resend_at{};           // until then, a newer record may be on its way to it
    std::optional<Heartbeat> waiting;
    Heartbeat passed;  // the last that went up whole
    Time passed_at{};
  };

  void send_record(const Record& before);
  Update update_since(std::uint64_t version) const;
  Duration resend_after() const;
  void flush(std::vector<Heartbeat> own);
  void go_around();

  NodeContext& context_;
  const Record& record_;
  std::uint64_t view_since_ = 0;    // the first version that had the present view
  std::uint64_t commit_since_ = 0;  // and the present commit
  Address probed_by_;               // last, over a connection
  std::optional<Address> relay_;
  std::optional<Address> peer_;
  Time direct_until_{};
  std::map<Address, Child> children_;
  Time due_at_ = Time::max();  // when the waiting heartbeats must go
  Time flushed_at_{};
};

// Returns the whole record, or nothing if `known` is too old to fill in what was left out.
std::optional<Record> apply_update(Update update, const Record& known);

}  // namespace bw
