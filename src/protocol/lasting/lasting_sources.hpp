#pragma once

#include <span>

#include "protocol/messages/node.hpp"

namespace bw {

// The part of a ReplicaMap that is about shards and logs which no live machine holds: whether they
// can be retrieved, from the lasting place or from an orphaned store, and by whom.
class LastingSources {
 public:
  explicit LastingSources(const Record& record) : record_(&record) {}

  // These two build it. The first is for each machine that is present, by rising id.
  // A newcomer is a node that the next epoch would admit.
  void add_machine(MachineId machine, const Heartbeat& heartbeat, bool is_preferred,
                   bool is_newcomer);
  void add_unheld(const Shard& shard);

  bool can_give(const Shard& shard) const;
  // The machines that are to retrieve it. Those of `wanted` that can are all among them, and so are
  // those that have failed, since the cause may pass.
  std::vector<MachineId> retrievers(const Shard& shard,
                                    std::span<const MachineId> wanted = {}) const;

  // The absent holders whose stores are worth looking for, and whether a machine has yet to.
  std::vector<MachineId> orphans() const { return {orphans_.begin(), orphans_.end()}; }
  bool is_looking() const;

 private:
  struct Machine {
    MachineId id;
    const LastingReport* report;
    bool has_room;
    bool is_preferred;
    bool is_newcomer;
    bool lacks_folder;
  };

  const Machine* find(MachineId machine) const;
  bool is_in_place(const Shard& shard) const;
  bool may_try(const Machine& machine, const Shard& shard) const;
  std::optional<MachineId> choose(const Shard& shard) const;

  const Record* record_;
  std::vector<Machine> machines_;
  bool is_any_store_seen_ = false;
  std::multimap<Hash, MachineId> failures_;
  std::set<MachineId> orphans_;
};

}  // namespace bw
