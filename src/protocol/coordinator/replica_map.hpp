#pragma once

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/coordinator/standing.hpp"
#include "protocol/lasting/lasting_sources.hpp"

namespace bw {

// Where the replicas are at this moment, according to the nodes that are present, and which
// machines could take more. The record's lists of holders are only a guide for fetching.
class ReplicaMap {
 public:
  // `view` is the record's, or the one that is about to replace it.
  ReplicaMap(const FailureDetector& detector, const Standings& standings, const View& view,
             const Record& record, Time now);

  // The machines that hold this manifest, by rising id.
  const std::vector<MachineId>& holders(Hash manifest) const;
  // Only those of them that have confirmed it in the present generation. A node that is behind may
  // hold the same content for an earlier checkpoint, and be about to delete it.
  std::vector<MachineId> confirmed_holders(Hash manifest) const;

  // Whether a machine holds it, or one can retrieve it.
  bool can_be_had(const Shard& shard) const {
    return !holders(shard.manifest).empty() || sources_.can_give(shard);
  }
  const LastingSources& sources() const { return sources_; }

  // A target is a live member that is present and can take replicas. Its Standing may make it a
  // preferred target, or else flapping, and then it is no target. Each list is by rising id.
  const std::vector<MachineId>& targets() const { return targets_; }
  const std::vector<MachineId>& preferred() const { return preferred_; }
  const std::vector<MachineId>& flapping() const { return flapping_; }
  // The targets that stay, and whose only flaw is a slow link or disk.
  const std::vector<MachineId>& slow() const { return slow_; }
  // The targets that have had no notice. The others are targets only while these are too few.
  const std::vector<MachineId>& staying() const { return staying_; }
  std::vector<MachineId> staying_holders(Hash manifest) const;

  // A machine's place in the order of names, which the ids have only until a machine joins late.
  std::size_t place_of(MachineId machine) const { return places_[machine.value]; }
  std::vector<MachineId> by_name(std::vector<MachineId> machines) const;
  bool share_a_host(MachineId one, MachineId other) const;  // both must be present

  const PeerState* peer(MachineId machine) const;  // null unless it is present

  // Returns the commit with these holders added to its lists, or the same one if none is new.
  std::shared_ptr<const Commit> with_holders(const std::shared_ptr<const Commit>& commit) const;

  // As holders(), staying_holders() and with_holders(), for the parts of Record::set_aside.
  const std::vector<MachineId>& set_aside_holders(Hash manifest) const;
  std::vector<MachineId> staying_set_aside_holders(Hash manifest) const;
  std::shared_ptr<const Commit> with_set_aside_holders(
      const std::shared_ptr<const Commit>& commit) const;

 private:
  std::vector<MachineId> those_staying(std::vector<MachineId> machines) const;
  void find_sources(const View& view, const Record& record);
  void spare_leavers();

  std::map<Hash, std::vector<MachineId>> holders_;
  std::map<Hash, std::vector<MachineId>> set_aside_holders_;
  LastingSources sources_;
  std::vector<const PeerState*> present_;  // by machine; null if it is not
  std::vector<bool> up_to_date_;           // by machine: whether it knows the present generation
  std::vector<std::size_t> places_;
  std::vector<MachineId> targets_;
  std::vector<MachineId> preferred_;
  std::vector<MachineId> flapping_;
  std::vector<MachineId> slow_;
  std::vector<MachineId> staying_;
};

}  // namespace bw
