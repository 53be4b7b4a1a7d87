#pragma once

#include "protocol/coordinator/replica_map.hpp"
#include "protocol/launches.hpp"
#include "protocol/notes.hpp"

namespace bw {

// The first versions of the record that had the present view and the present commit. A node whose
// record is at least that new need not be sent them again.
struct RecordVersions {
  std::uint64_t view = 0;
  std::uint64_t commit = 0;

  void on_record(const Record& before, const Record& after);
};

struct MemberHeartbeat {
  MachineId machine;
  const Heartbeat& heartbeat;
};

// All that the coordinator knows at the moment of one decision: the record, the latest heartbeat of
// each node, and the time. It refers to those and copies none, so it lasts for that decision only.
struct ClusterSnapshot {
  ClusterSnapshot(const NodeContext& context, const Record& record, RecordVersions versions,
                  const FailureDetector& detector, const Standings& standings, Notes& notes);

  // A member's latest heartbeat, if that speaks for its admitted workers in this generation.
  const Heartbeat* current_heartbeat(const Member& member) const;
  // Whether any node that is present, member or not, has sent a heartbeat for which `test` holds.
  bool is_any_present(const std::function<bool(const Heartbeat&)>& test) const;

  // How many holders each shard of a commit needs, if `targets` machines can take replicas. It is 0
  // if no commit may be made.
  std::size_t replicas_needed(std::size_t targets) const;
  // Input that is not re-readable has not been saved on two machines yet, so no round may run.
  bool is_input_unsaved() const;
  // That is so, and one machine has done all that it can about it.
  bool awaits_second_copy_of_input() const;
  // Whether some shard of the last commit has no live replica.
  bool is_commit_at_risk() const;
  // It has been suspected for long enough to prepare for its eviction.
  bool seems_dead(const PeerState& peer) const;
  // Whether that machine's node has said that it has had notice.
  bool is_leaving(MachineId machine) const;
  // Whether some node has asked for one last commit, or needs one to hand its work over.
  bool is_about_to_stop() const;

  // Describes the record that this decision proposes. It is logged only if the ledger takes that.
  void note_if_recorded(Event event, std::string detail) const {
    notes_.push_back({event, std::move(detail)});
  }

  bool may_work(MachineId machine) const {
    return may_work_for(record.launch, view.member(machine).worker_group.ticket);
  }
  // What the windows of a job that slides gather is made as it goes, so commits must cover it too.
  bool has_outputs() const {
    return !plan.outputs.empty() || (plan.slide && !plan.gathered_lists.empty());
  }
  std::uint32_t block_count() const { return plan.decomposition.block_count(); }
  BlockRanges every_block() const { return {{BlockId(), BlockId(block_count())}}; }

  const detail::Plan& plan;
  const Settings& settings;
  const Time now;
  const Record& record;
  const View& view;
  const RecordVersions versions;

  const FailureDetector& detector;
  const Standings& standings;
  const FailureDetector::Absences absences;
  const std::vector<MemberHeartbeat> heartbeats;  // the current ones, by rising id
  const std::optional<Progress> total;            // only if every live member has a current one
  const ReplicaMap replicas;
  const bool is_any_leaving;
  // Some machine that has had no notice can both work and save. If none can, notices cost their
  // machines no blocks, since those have nowhere to go.
  const bool goes_on;

 private:
  std::vector<MemberHeartbeat> current_heartbeats() const;
  std::optional<Progress> total_progress() const;

  Notes& notes_;
};

}  // namespace bw
